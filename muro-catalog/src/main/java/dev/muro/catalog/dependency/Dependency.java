package dev.muro.catalog.dependency;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.InstalledExtension;
import dev.muro.catalog.PublishedTables;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.catalog.UserType;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.types.SearchPath;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A name that a statement has looked up in a catalog, whether or not an object has it.
 *
 * @param name a name in the schema {@code public}, or that of a {@link BaseTable}
 */
public record Dependency(Kind kind, String name) {
  /** The namespace of a name. */
  public enum Kind {
    /** A table, view, sequence or index. */
    RELATION,
    /** An enum. */
    TYPE,
    /** All overloads of a function or procedure. */
    ROUTINE,
    /** A word of a routine's body, which is bound only when it runs: any of the kinds above. */
    IDENTIFIER,
    /** All rows of a table of the system catalog, as for a name that is computed at run time. */
    SYSTEM_TABLE,
    /**
     * Whether a role lacks USAGE on a schema. The name is the role's identifier, a space and the
     * schema.
     */
    HIDDEN_SCHEMA
  }

  /** Returns a dependency on each schema of {@code path} that is hidden from its role. */
  public static Set<Dependency> collectHiddenSchemas(Catalog catalog, SearchPath path) {
    return path.schemas().stream()
        .filter(schema -> Schemas.isHidden(catalog, path.roleId(), schema))
        .map(schema -> new Dependency(Kind.HIDDEN_SCHEMA, path.roleId() + " " + schema))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  public static Dependency of(BaseTable table) {
    return new Dependency(Kind.SYSTEM_TABLE, table.name());
  }

  /**
   * Returns whether the name has the same definition in both catalogs, or is absent from both. This
   * is the rule by which a result of {@code used} also holds for {@code other}.
   */
  public boolean isUnchanged(Catalog used, Catalog other) {
    return switch (kind) {
      case RELATION -> describeRelation(used).equals(describeRelation(other));
      case TYPE -> UserType.findType(used, name).equals(UserType.findType(other, name));
      case ROUTINE ->
          used.listRoutines(name).equals(other.listRoutines(name))
              && InstalledExtension.findByFunction(used, name)
                  .equals(InstalledExtension.findByFunction(other, name));
      case IDENTIFIER ->
          Stream.of(Kind.RELATION, Kind.TYPE, Kind.ROUTINE)
              .allMatch(namespace -> new Dependency(namespace, name).isUnchanged(used, other));
      case SYSTEM_TABLE -> PostgresCatalog.hasEqualRows(used, other, BaseTable.valueOf(name));
      case HIDDEN_SCHEMA -> isHiddenIn(used) == isHiddenIn(other);
    };
  }

  private boolean isHiddenIn(Catalog catalog) {
    int separator = name.indexOf(' ');
    return Schemas.isHidden(
        catalog, Integer.parseInt(name.substring(0, separator)), name.substring(separator + 1));
  }

  private List<?> describeRelation(Catalog catalog) {
    return List.of(
        catalog.containsName(name),
        catalog.findTable(name).map(Dependency::describeTable),
        Optional.ofNullable(catalog.views().get(name)),
        Triggers.listTriggers(catalog, name),
        catalog.findTable(name).map(table -> PublishedTables.describeTable(catalog, table)),
        catalog.findSequence(name));
  }

  /** Returns the columns and constraints of {@code table}. Its layout changes no result. */
  private static List<?> describeTable(TableDescriptor table) {
    return List.of(
        table.columns().stream().filter(column -> !column.hidden()).toList(),
        table.checks(),
        table.foreignKeys().stream().map(ForeignKey::name).toList(),
        table.primaryKey(),
        Optional.ofNullable(table.layout().partitioning()),
        table.indexes().stream()
            .filter(IndexDescriptor::unique)
            .map(
                index ->
                    List.of(
                        index.name(),
                        index.columns(),
                        index.expressions(),
                        Optional.ofNullable(index.predicate())))
            .collect(Collectors.toSet()));
  }
}
