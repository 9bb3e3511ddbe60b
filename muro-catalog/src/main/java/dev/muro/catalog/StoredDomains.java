package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.types.DomainType;
import dev.muro.types.SqlType;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Stores the constraints and the default of a domain once, although each use has them in memory.
 */
public final class StoredDomains {
  private StoredDomains() {}

  /** Returns {@code catalog} with only the name and the base type in each use of a domain. */
  public static Catalog omitDefinitions(Catalog catalog) {
    Map<String, DomainType> declared = mapDeclared(catalog);
    return mapUses(catalog, declared, use -> toReference(use, declared));
  }

  /** Undoes {@link #omitDefinitions}. All uses of a domain then share its definition. */
  public static Catalog restoreDefinitions(Catalog catalog) {
    Map<String, DomainType> declared = mapDeclared(catalog);
    Map<String, DomainType> restored = new HashMap<>();
    return mapUses(catalog, declared, use -> restoreDefinition(use, declared, restored));
  }

  private static DomainType toReference(DomainType use, Map<String, DomainType> declared) {
    return use.equals(declared.get(use.name()))
        ? new DomainType(
            use.name(),
            mapType(use.baseType(), base -> toReference(base, declared)),
            false,
            List.of(),
            null)
        : use;
  }

  private static DomainType restoreDefinition(
      DomainType use, Map<String, DomainType> declared, Map<String, DomainType> restored) {
    DomainType definition = declared.get(use.name());
    if (definition == null
        || use.notNull()
        || !use.checks().isEmpty()
        || use.defaultValue() != null) {
      return use;
    }
    if (restored.putIfAbsent(use.name(), use) == null) {
      restored.put(
          use.name(),
          definition.mapTypes(
              type -> mapType(type, inner -> restoreDefinition(inner, declared, restored))));
    }
    return requireNonNull(restored.get(use.name()));
  }

  private static Map<String, DomainType> mapDeclared(Catalog catalog) {
    return catalog.listObjects(DomainDescriptor.class).stream()
        .collect(Collectors.toMap(DomainDescriptor::name, DomainDescriptor::domain));
  }

  private static Catalog mapUses(
      Catalog catalog, Map<String, DomainType> declared, UnaryOperator<DomainType> mapper) {
    if (declared.isEmpty()) {
      return catalog;
    }
    UnaryOperator<SqlType> typeMapper = type -> mapType(type, mapper);
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((_, table) -> EnumTypes.mapTypes(table, typeMapper));
    return UserTypes.mapOtherTypes(catalog, typeMapper, domain -> domain.mapTypes(typeMapper))
        .withTables(Collections.unmodifiableMap(tables))
        .withVersion(catalog.version());
  }

  /** Maps the outermost domains of {@code type}. */
  private static SqlType mapType(SqlType type, UnaryOperator<DomainType> mapper) {
    if (type.rowType() != null) {
      return type.withRowType(type.rowType().mapTypes(field -> mapType(field, mapper)));
    }
    return type.domain() == null ? type : type.withDomain(mapper.apply(type.domain()));
  }
}
