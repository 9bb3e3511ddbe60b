package dev.muro.types;

import static java.util.Objects.requireNonNull;

import dev.muro.common.AddedField;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type with its modifiers. {@link Values} lists the Java class of each type's values.
 *
 * @param precision digits of a numeric, characters of a varchar or char, fractional digits of a
 *     timestamp, the type modifier of an {@link IntervalField}, or {@link #UNCONSTRAINED}
 * @param scale fractional digits of a numeric that has a precision, otherwise 0
 * @param enumType that of an enum or of its array
 * @param rowType that of a composite type or of its array
 * @param domain that of a domain or of its array. The other components describe the base type
 * @param userTypeOid the OID of the composite type or domain in the catalog. It is set only in the
 *     types that a client sees, and equality ignores it
 */
public record SqlType(
    TypeKind kind,
    int precision,
    int scale,
    @AddedField @Nullable EnumType enumType,
    @AddedField @Nullable RowType rowType,
    @AddedField @Nullable DomainType domain,
    @AddedField int userTypeOid) {
  public static final int UNCONSTRAINED = -1;

  public static final SqlType BOOLEAN = new SqlType(TypeKind.BOOLEAN, UNCONSTRAINED, 0);
  public static final SqlType INT2 = new SqlType(TypeKind.INT2, UNCONSTRAINED, 0);
  public static final SqlType INT4 = new SqlType(TypeKind.INT4, UNCONSTRAINED, 0);
  public static final SqlType INT8 = new SqlType(TypeKind.INT8, UNCONSTRAINED, 0);
  public static final SqlType NUMERIC = new SqlType(TypeKind.NUMERIC, UNCONSTRAINED, 0);
  public static final SqlType FLOAT8 = new SqlType(TypeKind.FLOAT8, UNCONSTRAINED, 0);
  public static final SqlType TEXT = new SqlType(TypeKind.TEXT, UNCONSTRAINED, 0);
  public static final SqlType VARCHAR = new SqlType(TypeKind.VARCHAR, UNCONSTRAINED, 0);
  public static final SqlType DATE = new SqlType(TypeKind.DATE, UNCONSTRAINED, 0);
  public static final SqlType TIMESTAMP = new SqlType(TypeKind.TIMESTAMP, UNCONSTRAINED, 0);
  public static final SqlType TIMESTAMPTZ = new SqlType(TypeKind.TIMESTAMPTZ, UNCONSTRAINED, 0);
  public static final SqlType INTERVAL = new SqlType(TypeKind.INTERVAL, UNCONSTRAINED, 0);
  public static final SqlType UUID = new SqlType(TypeKind.UUID, UNCONSTRAINED, 0);
  public static final SqlType BYTEA = new SqlType(TypeKind.BYTEA, UNCONSTRAINED, 0);
  public static final SqlType FLOAT4 = of(TypeKind.FLOAT4);
  public static final SqlType NAME = of(TypeKind.NAME);
  public static final SqlType OID = of(TypeKind.OID);
  public static final SqlType RECORD = of(TypeKind.RECORD);
  public static final SqlType UNKNOWN = new SqlType(TypeKind.UNKNOWN, UNCONSTRAINED, 0);

  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_VARCHAR_LENGTH = 10 * 1024 * 1024;
  private static final int MAX_TIMESTAMP_PRECISION = 6;
  private static final int REAL_MANTISSA_BITS = 24;
  private static final int DOUBLE_MANTISSA_BITS = 53;

  /** Creates a type without a {@link #userTypeOid}. */
  public SqlType(
      TypeKind kind,
      int precision,
      int scale,
      @Nullable EnumType enumType,
      @Nullable RowType rowType,
      @Nullable DomainType domain) {
    this(kind, precision, scale, enumType, rowType, domain, 0);
  }

  /** Creates a built-in type. */
  public SqlType(TypeKind kind, int precision, int scale) {
    this(kind, precision, scale, null, null, null);
  }

  public static SqlType ofEnum(EnumType enumType) {
    return new SqlType(TypeKind.ENUM, UNCONSTRAINED, 0, enumType, null, null);
  }

  /** Returns the type of {@code kind} without modifiers. */
  public static SqlType of(TypeKind kind) {
    return new SqlType(kind, UNCONSTRAINED, 0);
  }

  /** Returns {@code numeric(precision, scale)}. */
  public static SqlType ofNumeric(int precision, int scale) {
    checkModifier("NUMERIC precision", precision, 1, MAX_NUMERIC_PRECISION);
    checkModifier("NUMERIC scale", scale, -MAX_NUMERIC_PRECISION, MAX_NUMERIC_PRECISION);
    return new SqlType(TypeKind.NUMERIC, precision, scale);
  }

  /** Returns {@code varchar(maxLength)}. */
  public static SqlType ofVarchar(int maxLength) {
    checkModifier("length for type varchar", maxLength, 1, MAX_VARCHAR_LENGTH);
    return new SqlType(TypeKind.VARCHAR, maxLength, 0);
  }

  /**
   * Resolves a lower-case type name, such as {@code int} or {@code timestamp with time zone}.
   *
   * @throws MuroException 0A000 for a PostgreSQL type that is not supported, 42704 for another name
   */
  public static SqlType resolveName(String name, List<Integer> modifiers) {
    if (name.endsWith("[]")) {
      return resolveName(name.substring(0, name.length() - 2), modifiers).getArrayType();
    }
    TypeKind kind = TypeNames.resolveKind(name);
    if (modifiers.isEmpty()) {
      return of(kind);
    }
    int first = modifiers.getFirst();
    if (kind == TypeKind.NUMERIC && modifiers.size() <= 2) {
      return ofNumeric(first, modifiers.size() == 2 ? modifiers.get(1) : 0);
    }
    if (kind == TypeKind.VARCHAR && modifiers.size() == 1) {
      return ofVarchar(first);
    }
    if (kind == TypeKind.CHAR && modifiers.size() == 1) {
      checkModifier("length for type char", first, 1, MAX_VARCHAR_LENGTH);
      return new SqlType(kind, first, 0);
    }
    if (name.equals("float") && modifiers.size() == 1) {
      checkModifier("precision for type float", first, 1, DOUBLE_MANTISSA_BITS);
      return first <= REAL_MANTISSA_BITS ? FLOAT4 : FLOAT8;
    }
    if ((kind == TypeKind.TIME || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
        && modifiers.size() == 1) {
      checkModifier("TIMESTAMP precision", first, 0, Integer.MAX_VALUE);
      return new SqlType(kind, Math.min(first, MAX_TIMESTAMP_PRECISION), 0);
    }
    if (kind == TypeKind.INTERVAL) {
      for (IntervalField field : IntervalField.values()) {
        if (field.listModifiers().equals(modifiers)) {
          return new SqlType(kind, field.getTypeModifier(), 0);
        }
      }
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "a precision for type " + name + " is not supported");
    }
    throw new MuroException(
        SqlState.SYNTAX_ERROR, "type modifier is not allowed for type \"" + name + "\"");
  }

  /**
   * Returns the type whose PostgreSQL object identifier is {@code oid}. An enum type lacks its name
   * and labels.
   */
  public static Optional<SqlType> findByOid(int oid) {
    if (oid >= EnumType.FIRST_OID) {
      SqlType type = ofEnum(new EnumType(oid & ~1, Integer.toString(oid), List.of()));
      return Optional.of(oid % 2 == 0 ? type : type.getArrayType());
    }
    for (TypeKind kind : TypeKind.values()) {
      if (kind.getOid() == oid
          && !kind.isPseudoType()
          && !kind.hasEnumType()
          && !kind.hasRowType()) {
        return Optional.of(of(kind));
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@link #resolveName} knows {@code name}. */
  public static boolean isBuiltInName(String name) {
    return TypeNames.findKind(name) != null;
  }

  /** Returns whether PostgreSQL has a built-in type {@code name}, supported or not. */
  public static boolean isSystemName(String name) {
    return TypeNames.isUnsupported(name) || isBuiltInName(name);
  }

  /** Returns the identifier in the system catalog. Only for a domain is it not {@link #getOid}. */
  public int getCatalogOid() {
    return domain == null ? getOid() : getUserTypeOid(domain.name()) + (isDomain() ? 0 : 1);
  }

  /** Returns the identifier in the protocol, where a domain has that of its base type. */
  public int getOid() {
    if (rowType != null && !rowType.isAnonymous()) {
      return getUserTypeOid(rowType.name()) + (kind.isArray() ? 1 : 0);
    }
    return enumType == null ? kind.getOid() : enumType.oid() + (kind.isArray() ? 1 : 0);
  }

  private int getUserTypeOid(String name) {
    return userTypeOid == 0 ? RowType.computeOid(name) : userTypeOid;
  }

  public SqlType withUserTypeOid(int oid) {
    return new SqlType(kind, precision, scale, enumType, rowType, domain, oid);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SqlType type
        && kind == type.kind
        && precision == type.precision
        && scale == type.scale
        && Objects.equals(enumType, type.enumType)
        && Objects.equals(rowType, type.rowType)
        && Objects.equals(domain, type.domain);
  }

  @Override
  public int hashCode() {
    int hash = 31 * (31 * kind.hashCode() + precision) + scale;
    hash = 31 * (31 * hash + Objects.hashCode(enumType)) + Objects.hashCode(rowType);
    return 31 * hash + Objects.hashCode(domain);
  }

  /** Returns this type with the labels of {@code current}, if that is its enum type. */
  public SqlType refreshLabels(EnumType current) {
    if (rowType != null) {
      return withRowType(rowType.mapTypes(type -> type.refreshLabels(current)));
    }
    SqlType result =
        current.isUsedBy(toBaseType())
            ? new SqlType(kind, precision, scale, current, null, domain)
            : this;
    return domain == null
        ? result
        : result.withDomain(domain.mapTypes(type -> type.refreshLabels(current)));
  }

  /**
   * Applies {@code mapper} to the domains in this type and in their definitions, innermost first.
   */
  public SqlType mapDomains(UnaryOperator<DomainType> mapper) {
    if (rowType != null) {
      return withRowType(rowType.mapTypes(type -> type.mapDomains(mapper)));
    }
    return domain == null
        ? this
        : withDomain(mapper.apply(domain.mapTypes(type -> type.mapDomains(mapper))));
  }

  public SqlType withDomain(@Nullable DomainType newDomain) {
    return new SqlType(kind, precision, scale, enumType, rowType, newDomain);
  }

  /** Returns this type without its domain. The fields of a composite type keep theirs. */
  public SqlType toBaseType() {
    return domain == null ? this : withDomain(null);
  }

  /** Returns whether this is a domain, and not an array of one. */
  public boolean isDomain() {
    return domain != null && domain.baseType().kind == kind;
  }

  /** Returns whether this type, its elements or one of its fields has a domain. */
  public boolean containsDomain() {
    return domain != null
        || (rowType != null
            && getFields().stream().anyMatch(field -> field.type().containsDomain()));
  }

  /** Returns the domains that apply to a value of this type or to a part of it. */
  public Stream<DomainType> streamDomains() {
    return streamNestedTypes()
        .flatMap(type -> Stream.ofNullable(type.domain))
        .flatMap(found -> Stream.concat(Stream.of(found), found.baseType().streamDomains()));
  }

  /** Returns this composite type or array of one with {@code newRowType}. */
  public SqlType withRowType(RowType newRowType) {
    return new SqlType(kind, precision, scale, null, newRowType, null);
  }

  /** Returns the fields of this composite type. */
  public List<RowType.Field> getFields() {
    return requireNonNull(rowType, "rowType").fields();
  }

  /** Returns this type and the types of its fields, at any depth. */
  public Stream<SqlType> streamNestedTypes() {
    return rowType == null
        ? Stream.of(this)
        : Stream.concat(
            Stream.of(this),
            getFields().stream().flatMap(field -> field.type().streamNestedTypes()));
  }

  /** Returns whether both types have enum types, and different ones. No cast exists then. */
  public boolean hasOtherEnumThan(SqlType other) {
    return enumType != null && other.enumType != null && enumType.oid() != other.enumType.oid();
  }

  /** Returns the type of the elements of this array type. The modifiers belong to the elements. */
  public SqlType getElementType() {
    return domain != null && isDomain()
        ? domain.baseType().getElementType()
        : new SqlType(
            kind.getElementKind(), precision, scale, enumType, rowType, domain, userTypeOid);
  }

  /** Returns the type of the arrays of this type, or fails with 0A000. */
  public SqlType getArrayType() {
    TypeKind arrayKind =
        kind.findArrayKind()
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "an array of " + this + " is not supported"));
    return new SqlType(arrayKind, precision, scale, enumType, rowType, domain, userTypeOid);
  }

  public boolean hasModifiers() {
    return precision != UNCONSTRAINED;
  }

  /**
   * Returns whether equal values are identical. A numeric's scale and a char's length ensure that.
   */
  public boolean hasOneFormPerValue() {
    return kind.hasOneFormPerValue()
        || (hasModifiers() && (kind == TypeKind.NUMERIC || kind == TypeKind.CHAR));
  }

  /** Returns the base type without its modifiers. */
  public SqlType withoutModifiers() {
    return hasModifiers() ? of(kind) : toBaseType();
  }

  /**
   * As {@link #withoutModifiers}, but keeps a domain, whose modifiers are part of its definition.
   */
  public SqlType withoutWrittenModifiers() {
    return domain == null ? withoutModifiers() : this;
  }

  /** Returns the modifiers encoded as {@code pg_attribute.atttypmod}. */
  public int getTypeModifier() {
    if (!hasModifiers()) {
      return -1;
    }
    return switch (kind) {
      case NUMERIC -> ((precision << 16) | (scale & 0x7ff)) + 4;
      case VARCHAR, CHAR -> precision + 4;
      default -> kind.isArray() ? getElementType().getTypeModifier() : precision;
    };
  }

  /**
   * Returns this type with the modifiers of {@code typeModifier}, a result of {@link
   * #getTypeModifier}.
   */
  public SqlType withTypeModifier(int typeModifier) {
    if (typeModifier < 0) {
      return this;
    }
    return switch (kind) {
      case NUMERIC ->
          new SqlType(
              kind, (typeModifier - 4) >> 16, (((typeModifier - 4) & 0x7ff) ^ 0x400) - 0x400);
      case VARCHAR, CHAR -> new SqlType(kind, typeModifier - 4, 0);
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> new SqlType(kind, typeModifier, 0);
      default ->
          kind.isArray() ? getElementType().withTypeModifier(typeModifier).getArrayType() : this;
    };
  }

  /** Returns the stored name of this type or of its elements; empty for a built-in type. */
  public String getUserTypeName() {
    if (domain != null) {
      return domain.name();
    }
    return enumType != null ? enumType.name() : rowType != null ? rowType.name() : "";
  }

  /** Returns the type as it is written in SQL, such as {@code numeric(18,2)}. */
  @Override
  public String toString() {
    if (!getUserTypeName().isEmpty()) {
      return StoredNames.quoteName(getUserTypeName()) + (kind.isArray() && !isDomain() ? "[]" : "");
    }
    if (!hasModifiers()) {
      return kind.getSqlName();
    }
    return switch (kind) {
      case NUMERIC -> "numeric(" + precision + "," + scale + ")";
      case TIMESTAMP -> "timestamp(" + precision + ") without time zone";
      case TIMESTAMPTZ -> "timestamp(" + precision + ") with time zone";
      case INTERVAL ->
          IntervalField.findRestriction(this)
              .map(field -> "interval " + field.getKeyword())
              .orElse("interval");
      case TIME -> "time(" + precision + ") without time zone";
      default ->
          kind.isArray() ? getElementType() + "[]" : kind.getSqlName() + "(" + precision + ")";
    };
  }

  private static void checkModifier(String description, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          description + " " + value + " must be between " + minimum + " and " + maximum);
    }
  }
}
