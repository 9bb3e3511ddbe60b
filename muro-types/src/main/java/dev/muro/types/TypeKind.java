package dev.muro.types;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A SQL type without its modifiers, with the identifiers that PostgreSQL gives it. */
public enum TypeKind {
  BOOLEAN(16, 1, "bool", "boolean"),
  INT2(21, 2, "int2", "smallint"),
  INT4(23, 4, "int4", "integer"),
  INT8(20, 8, "int8", "bigint"),
  NUMERIC(1700, -1, "numeric", "numeric"),
  FLOAT4(700, 4, "float4", "real"),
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
  CHAR(1042, -1, "bpchar", "character"),
  NAME(19, 64, "name", "name"),
  /** The one-byte type {@code "char"} of the system catalog. */
  BYTE_CHAR(18, 1, "char", "\"char\""),
  OID(26, 4, "oid", "oid"),
  REGCLASS(2205, 4, "regclass", "regclass"),
  REGTYPE(2206, 4, "regtype", "regtype"),
  REGPROC(24, 4, "regproc", "regproc"),
  REGNAMESPACE(4089, 4, "regnamespace", "regnamespace"),
  TIME(1083, 8, "time", "time without time zone"),
  JSON(114, -1, "json", "json"),
  JSONB(3802, -1, "jsonb", "jsonb"),
  BOOLEAN_ARRAY(1000, BOOLEAN),
  INT2_ARRAY(1005, INT2),
  INT4_ARRAY(1007, INT4),
  INT8_ARRAY(1016, INT8),
  NUMERIC_ARRAY(1231, NUMERIC),
  FLOAT4_ARRAY(1021, FLOAT4),
  FLOAT8_ARRAY(1022, FLOAT8),
  TEXT_ARRAY(1009, TEXT),
  VARCHAR_ARRAY(1015, VARCHAR),
  DATE_ARRAY(1182, DATE),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  INTERVAL_ARRAY(1187, INTERVAL),
  UUID_ARRAY(2951, UUID),
  BYTEA_ARRAY(1001, BYTEA),
  CHAR_ARRAY(1014, CHAR),
  NAME_ARRAY(1003, NAME),
  BYTE_CHAR_ARRAY(1002, BYTE_CHAR),
  OID_ARRAY(1028, OID),
  REGCLASS_ARRAY(2210, REGCLASS),
  REGTYPE_ARRAY(2211, REGTYPE),
  TIME_ARRAY(1183, TIME),
  JSON_ARRAY(199, JSON),
  JSONB_ARRAY(3807, JSONB),
  INT2_VECTOR(22, -1, "int2vector", "int2vector", INT2),
  OID_VECTOR(30, -1, "oidvector", "oidvector", OID),
  /** Values of any types in a {@link SqlArray}, inside a plan. No client or table sees one. */
  RECORD(2249, -1, "record", "record"),
  /** A function parameter that takes every type without a cast. */
  ANY(2276, 4, "any", "\"any\""),
  /** A function parameter or result of the call's common element type. */
  ANY_ELEMENT(2283, 4, "anyelement", "anyelement"),
  /** A function parameter or result that is an array of the call's common element type. */
  ANY_ARRAY(2277, -1, "anyarray", "anyarray"),
  /** The result of a function without one. Its value is the empty string. */
  VOID(2278, 4, "void", "void"),
  /** Any {@link EnumType}. */
  ENUM(3500, 4, "anyenum", "anyenum"),
  ENUM_ARRAY(3501, ENUM),
  INET(869, -1, "inet", "inet"),
  CIDR(650, -1, "cidr", "cidr"),
  INET_ARRAY(1041, INET),
  CIDR_ARRAY(651, CIDR),
  /** Any {@link RowType}. */
  COMPOSITE(2249, -1, "record", "record"),
  COMPOSITE_ARRAY(2287, COMPOSITE),
  /** The declared result of a trigger function. */
  TRIGGER(2279, 4, "trigger", "trigger");

  private final int oid;
  private final int lengthBytes;
  private final String catalogName;
  private final String sqlName;

  private final @Nullable TypeKind elementKind;

  TypeKind(int oid, TypeKind elementKind) {
    this(oid, -1, "_" + elementKind.catalogName, elementKind.sqlName + "[]", elementKind);
  }

  TypeKind(int oid, int lengthBytes, String catalogName, String sqlName) {
    this(oid, lengthBytes, catalogName, sqlName, null);
  }

  TypeKind(
      int oid,
      int lengthBytes,
      String catalogName,
      String sqlName,
      @Nullable TypeKind elementKind) {
    this.elementKind = elementKind;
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
    return isInteger() || this == NUMERIC || isFloat();
  }

  public boolean isString() {
    return this == TEXT || this == VARCHAR || this == NAME || this == BYTE_CHAR;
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
    return this != NUMERIC
        && !isFloat()
        && this != INTERVAL
        && this != CHAR
        && this != CIDR
        && !isJson()
        && !isArray()
        && this != RECORD
        && this != COMPOSITE;
  }

  /** Returns whether this is an enum or an array of one. */
  public boolean hasEnumType() {
    return this == ENUM || this == ENUM_ARRAY;
  }

  /** Returns whether this is a composite type or an array of one. */
  public boolean hasRowType() {
    return this == COMPOSITE || this == COMPOSITE_ARRAY;
  }

  public boolean isFloat() {
    return this == FLOAT4 || this == FLOAT8;
  }

  public boolean isJson() {
    return this == JSON || this == JSONB;
  }

  /** Returns whether the values are {@link NamedOid}s. */
  public boolean isNamedOid() {
    return this == REGCLASS || this == REGTYPE || this == REGPROC || this == REGNAMESPACE;
  }

  /** Returns whether no column, parameter or result can have this kind. */
  public boolean isPseudoType() {
    return (compareTo(RECORD) >= 0 && compareTo(ANY_ARRAY) <= 0) || this == TRIGGER;
  }

  /** Returns whether this is an array or a vector. */
  public boolean isArray() {
    return elementKind != null;
  }

  /** Returns whether this is one of the system catalog's arrays whose subscripts start at 0. */
  public boolean isVector() {
    return this == INT2_VECTOR || this == OID_VECTOR;
  }

  /** Returns whether values of this kind can be compared, sorted and grouped. */
  public boolean isComparable() {
    return this != JSON && this != JSON_ARRAY && this != VOID;
  }

  /** Returns whether a computed value can take far more memory than its inputs. */
  public boolean isLarge() {
    return isCharacter()
        || this == BYTEA
        || isJson()
        || isArray()
        || this == RECORD
        || this == COMPOSITE;
  }

  /** Returns the kind of the elements of this array kind. */
  public TypeKind getElementKind() {
    return Objects.requireNonNull(elementKind, "elementKind");
  }

  /** Returns the kind of the arrays of this kind, if there is one. */
  public Optional<TypeKind> findArrayKind() {
    return Arrays.stream(values()).filter(kind -> kind.elementKind == this).findFirst();
  }
}
