package dev.muro.types;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The fields of a composite type, of a relation's rows or of an anonymous record. A value is a
 * {@link SqlArray} with field names.
 *
 * @param name empty for an anonymous record
 */
public record RowType(String name, List<Field> fields) {
  /** The object identifiers of named row types and domains lie between this and those of enums. */
  private static final int FIRST_OID = EnumType.FIRST_OID / 2;

  /** No identifier has this character. */
  private static final String PLACEHOLDER_PREFIX = "\0";

  /** An attribute. */
  public record Field(String name, SqlType type) {}

  public boolean isAnonymous() {
    return name.isEmpty();
  }

  public List<String> listFieldNames() {
    return fields.stream().map(Field::name).toList();
  }

  public SqlType toSqlType() {
    return new SqlType(TypeKind.COMPOSITE, SqlType.UNCONSTRAINED, 0, null, this, null);
  }

  public RowType mapTypes(UnaryOperator<SqlType> mapper) {
    return new RowType(
        name,
        fields.stream().map(field -> new Field(field.name(), mapper.apply(field.type()))).toList());
  }

  /**
   * Returns what stands for the composite type or domain {@code oid}, or its array, until a catalog
   * resolves it. Returns empty for an OID of another range.
   */
  public static Optional<SqlType> createPlaceholder(int oid) {
    return oid >= FIRST_OID && oid < EnumType.FIRST_OID
        ? Optional.of(new RowType(PLACEHOLDER_PREFIX + oid, List.of()).toSqlType())
        : Optional.empty();
  }

  /** Returns the argument of {@link #createPlaceholder}, or 0 for a real type. */
  public int getPlaceholderOid() {
    return name.startsWith(PLACEHOLDER_PREFIX) ? Integer.parseInt(name.substring(1)) : 0;
  }

  /** Returns an even number. The array type has the next one. */
  static int computeOid(String typeName) {
    return FIRST_OID + 2 * Math.floorMod(typeName.hashCode(), FIRST_OID / 2);
  }
}
