package dev.muro.catalog;

import dev.muro.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A type that CREATE TYPE or CREATE DOMAIN has defined. */
public interface UserType {
  /** Drivers test whether these extensions' types exist, so no new type may have their names. */
  Set<String> EXTENSION_TYPE_NAMES = Set.of("citext", "geometry", "hstore", "lo", "vector");

  String name();

  SqlType toSqlType();

  static List<UserType> listTypes(Catalog catalog) {
    return catalog.objects().stream()
        .filter(UserType.class::isInstance)
        .map(UserType.class::cast)
        .toList();
  }

  static Optional<UserType> findType(Catalog catalog, String name) {
    return listTypes(catalog).stream().filter(type -> type.name().equals(name)).findFirst();
  }

  /** Removes this type, or fails with 2BP01 if another object uses it. */
  Catalog dropFrom(Catalog catalog);
}
