package dev.muro.catalog;

import dev.muro.types.DomainType;
import dev.muro.types.SqlType;

/** A domain. Each use of it in the catalog has a copy of {@code domain}. */
public record DomainDescriptor(DomainType domain) implements SchemaObject, UserType {
  @Override
  public String name() {
    return domain.name();
  }

  @Override
  public SqlType toSqlType() {
    return domain.toSqlType();
  }

  /** Gives this definition to the domain of its name, and to all uses of that. */
  public Catalog replaceIn(Catalog catalog) {
    return UserTypes.replaceDomain(catalog, domain);
  }

  @Override
  public Catalog dropFrom(Catalog catalog) {
    return UserTypes.dropType(catalog, this);
  }
}
