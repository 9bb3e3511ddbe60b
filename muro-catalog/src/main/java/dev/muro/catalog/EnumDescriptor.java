package dev.muro.catalog;

import dev.muro.types.EnumType;
import dev.muro.types.NamedOid;
import dev.muro.types.SqlType;
import java.util.List;

/** An enum type of the schema. Unlike an {@link EnumType}, it is compared with its labels. */
public record EnumDescriptor(int oid, String name, List<NamedOid> labels)
    implements SchemaObject, UserType {
  public static EnumDescriptor of(EnumType type) {
    return new EnumDescriptor(type.oid(), type.name(), type.labels());
  }

  public EnumType toEnumType() {
    return new EnumType(oid, name, labels);
  }

  @Override
  public SqlType toSqlType() {
    return SqlType.ofEnum(toEnumType());
  }

  @Override
  public Catalog dropFrom(Catalog catalog) {
    return EnumTypes.dropEnum(catalog, this);
  }
}
