package dev.muro.catalog;

import dev.muro.types.RowType;
import dev.muro.types.SqlType;

/** A composite type. Its attributes never change. */
public record CompositeDescriptor(RowType rowType) implements SchemaObject, UserType {
  @Override
  public String name() {
    return rowType.name();
  }

  @Override
  public SqlType toSqlType() {
    return rowType.toSqlType();
  }

  @Override
  public Catalog dropFrom(Catalog catalog) {
    return UserTypes.dropType(catalog, this);
  }
}
