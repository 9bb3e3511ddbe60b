package dev.muro.types;

/** A SQL type without its modifiers, with the identifiers that PostgreSQL gives it. */
public enum TypeKind {
  BOOLEAN(16, 1, "bool", "boolean"),
  INT2(21, 2, "int2", "smallint"),
  INT4(23, 4, "int4", "integer"),
  INT8(20, 8, "int8", "bigint"),
  NUMERIC(1700, -1, "numeric", "numeric"),
  FLOAT8(701, 8, "float8", "double precision"),
  TEXT(25, -1, "text", "text"),
  VARCHAR(1043, -1, "varchar", "character varying"),
  DATE(1082, 4, "date", "date"),
  TIMESTAMP(1114, 8, "timestamp", "timestamp without time zone"),
  TIMESTAMPTZ(1184, 8, "timestamptz", "timestamp with time zone"),
  INTERVAL(1186, 16, "interval", "interval"),
  UUID(2950, 16, "uuid", "uuid"),
  BYTEA(17, -1, "bytea", "bytea"),
  /** A string literal, NULL or parameter whose type is not yet inferred. */
  UNKNOWN(705, -2, "unknown", "unknown"),
  CHAR(1042, -1, "bpchar", "character");

  private final int oid;
  private final int lengthBytes;
  private final String catalogName;
  private final String sqlName;

  TypeKind(int oid, int lengthBytes, String catalogName, String sqlName) {
    this.oid = oid;
    this.lengthBytes = lengthBytes;
    this.catalogName = catalogName;
    this.sqlName = sqlName;
  }

  public int getOid() {
    return oid;
  }

  /** Returns {@code pg_type.typlen}, which is negative for a type of variable length. */
  public int getLengthBytes() {
    return lengthBytes;
  }

  /** Returns {@code pg_type.typname}, such as {@code int8}. */
  public String getCatalogName() {
    return catalogName;
  }

  /** Returns the name used in error messages, such as {@code bigint}. */
  public String getSqlName() {
    return sqlName;
  }

  public boolean isInteger() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  public boolean isNumber() {
    return isInteger() || this == NUMERIC || this == FLOAT8;
  }

  public boolean isString() {
    return this == TEXT || this == VARCHAR;
  }

  /** Returns whether this is a string or {@code char(n)}, whose values have another Java class. */
  public boolean isCharacter() {
    return isString() || this == CHAR;
  }

  public boolean isDateTime() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  /** Returns whether values of both kinds have one Java class, and so compare without a cast. */
  public boolean hasSameRepresentation(TypeKind other) {
    return this == other || (isInteger() && other.isInteger()) || (isString() && other.isString());
  }

  /** Returns whether equal values are identical, unlike 1.0 and 1.00, or 1 day and 24 hours. */
  public boolean hasOneFormPerValue() {
    return this != NUMERIC && this != FLOAT8 && this != INTERVAL && this != CHAR;
  }
}
