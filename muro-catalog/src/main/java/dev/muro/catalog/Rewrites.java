package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Span;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's side of an online rewrite: each step returns the next version. */
public final class Rewrites {
  private Rewrites() {}

  /**
   * Gives each table that {@code target} changes its new form as an unmaintained shadow. The
   * rewrite's identifier is the version of the result.
   *
   * @param evaluation evaluates the parts of added columns' defaults that are the same for all rows
   */
  public static Catalog begin(
      Catalog catalog, RewriteTarget rewrite, EvaluationContext evaluation) {
    Catalog target = rewrite.catalog();
    checkNoConflict(catalog, target);
    long rewriteId = catalog.version() + 1;
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    for (TableDescriptor table : listChangedTables(catalog, target)) {
      RowRewrite.checkNotLost(catalog, table);
      TableDescriptor newForm = requireNonNull(findCounterpart(table, target), "new form");
      // Writers must keep the values of an added column before any of them can assign it.
      List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
      for (ColumnDescriptor added :
          newForm.columns().subList(columns.size(), newForm.columns().size())) {
        Expression value = rewrite.fillValues().get(columns.size());
        // A value that its domain rejects is an error only if the table has a row.
        if (value != null
            && !(value instanceof Expression.DomainCheck)
            && !added.isGenerated()
            && Expressions.getVolatility(value) != Volatility.VOLATILE) {
          value = Expression.Constant.of(Expressions.evaluate(value, evaluation), value.type());
        } else if (value != null && !added.isGenerated()) {
          value = Expressions.foldConstants(value, evaluation);
        }
        columns.add(ColumnDescriptor.createPlaceholder(added.type(), value));
      }
      boolean changesPath = !describePath(catalog, table).equals(describePath(target, newForm));
      if (changesPath) {
        target = TablePlacement.keepInherited(catalog, table, target, newForm);
      }
      tables.put(
          table.id(),
          table
              .withColumns(table.name(), columns)
              .withShadow(new Shadow(rewriteId, newForm, changesPath, Shadow.Mode.UNMAINTAINED)));
    }
    return new Catalog(
        rewriteId,
        target.nextKeySpaceId(),
        Collections.unmodifiableMap(tables),
        target.views(),
        target.objects());
  }

  /** Returns the tables that have a shadow of {@code rewriteId}. */
  public static List<TableDescriptor> listTables(Catalog catalog, long rewriteId) {
    return catalog.tables().values().stream().filter(table -> isMember(table, rewriteId)).toList();
  }

  /**
   * Returns the keys of the tables of {@code rewriteId}, and of those whose writers must consider
   * its shadows.
   */
  public static List<Span> listUsedSpans(Catalog catalog, long rewriteId) {
    return listUsedTables(catalog, rewriteId).stream()
        .flatMap(table -> table.listSpans().stream())
        .toList();
  }

  /** Returns the identifiers of the rewrites that change a clustering path. */
  public static Stream<Long> streamPathRewrites(Catalog catalog) {
    return catalog.tables().values().stream()
        .map(TableDescriptor::shadow)
        .filter(Objects::nonNull)
        .filter(Shadow::changesPath)
        .map(Shadow::rewriteId);
  }

  /** Returns the roots of the families that contain a table of {@link #listUsedSpans}. */
  public static List<TableDescriptor> listUsedRoots(Catalog catalog, long rewriteId) {
    return listUsedTables(catalog, rewriteId).stream().map(catalog::findRoot).toList();
  }

  private static List<TableDescriptor> listUsedTables(Catalog catalog, long rewriteId) {
    Set<TableDescriptor> used = new LinkedHashSet<>();
    for (TableDescriptor table : listTables(catalog, rewriteId)) {
      used.add(table);
      Shadow shadow = requireNonNull(table.shadow());
      Stream.concat(
              shadow.table().listForeignKeysNotIn(table).stream(),
              table.listForeignKeysNotIn(shadow.table()).stream())
          .map(key -> catalog.tables().get(key.referencedTableId()))
          .filter(Objects::nonNull)
          .forEach(used::add);
      ForeignKey parentKey = shadow.changesPath() ? shadow.table().parentKey() : null;
      TableDescriptor ancestor =
          parentKey == null ? null : catalog.tables().get(parentKey.referencedTableId());
      for (; ancestor != null; ancestor = catalog.findParent(ancestor)) {
        used.add(ancestor);
      }
    }
    return List.copyOf(used);
  }

  /**
   * Returns {@code key}, a foreign key of a shadow, with the form of its target that readers use.
   */
  public static ForeignKey redirectToReadForm(Catalog catalog, ForeignKey key) {
    return catalog.tables().values().stream()
        .filter(
            table ->
                table.shadow() != null && table.shadow().table().id() == key.referencedTableId())
        .findFirst()
        .map(table -> key.withTarget(table.id()))
        .orElse(key);
  }

  /** Sets the mode of all shadows of {@code rewriteId}. */
  public static Catalog setMode(Catalog catalog, long rewriteId, Shadow.Mode mode) {
    return mapTables(
        catalog,
        rewriteId,
        Map.of(),
        (table, shadow) ->
            table.withShadow(new Shadow(rewriteId, shadow.table(), shadow.changesPath(), mode)));
  }

  /** Exchanges the tables of {@code rewriteId} with their shadows. */
  public static Catalog switchForms(Catalog catalog, long rewriteId) {
    Map<Integer, Integer> newIds = new HashMap<>();
    listTables(catalog, rewriteId)
        .forEach(table -> newIds.put(table.id(), requireNonNull(table.shadow()).table().id()));
    return mapTables(
        catalog,
        rewriteId,
        newIds,
        (table, shadow) -> shadow.table().withShadow(shadow.withTable(table.withShadow(null))));
  }

  /** Removes the shadows of {@code rewriteId}, and the defaults that only they needed. */
  public static Catalog finish(Catalog catalog, long rewriteId) {
    return SchemaObjects.removeOrphans(removeShadows(catalog, rewriteId));
  }

  private static Catalog removeShadows(Catalog catalog, long rewriteId) {
    return mapTables(
        catalog,
        rewriteId,
        Map.of(),
        (table, _) ->
            table
                .withShadow(null)
                .withColumns(
                    table.name(),
                    table.columns().stream()
                        .map(
                            column ->
                                column.hidden()
                                    ? new ColumnDescriptor(
                                        column.name(), column.type(), column.notNull(), null, true)
                                    : column)
                        .toList()));
  }

  /** Returns the keys that only the shadows of {@code rewriteId} use. */
  public static List<Span> listShadowSpans(Catalog catalog, long rewriteId) {
    List<Span> spans = new ArrayList<>();
    for (TableDescriptor table : listTables(catalog, rewriteId)) {
      List<Span> all = table.listSpans();
      spans.addAll(all.subList(table.listKeySpaces().size(), all.size()));
    }
    return spans;
  }

  /** Fails with 55006 if the change from {@code catalog} to {@code target} disturbs a rewrite. */
  public static void checkNoConflict(Catalog catalog, Catalog target) {
    List<TableDescriptor> changed = listChangedTables(catalog, target);
    for (TableDescriptor table : catalog.tables().values()) {
      Shadow shadow = table.shadow();
      if (shadow == null) {
        continue;
      }
      boolean gainsDependent =
          countDependents(target, table) > countDependents(catalog, table)
              || (shadow.changesPath()
                  && !listChildNames(target, table).equals(listChildNames(catalog, table)));
      if (gainsDependent
          || !Collections.disjoint(changed, listUsedTables(catalog, shadow.rewriteId()))) {
        throw new RewriteInProgressException(table.name(), shadow.rewriteId());
      }
    }
  }

  /**
   * Returns the tables of {@code catalog} that differ in {@code target} by more than the
   * identifiers that they reference.
   */
  public static List<TableDescriptor> listChangedTables(Catalog catalog, Catalog target) {
    Map<Integer, Integer> newIds = new HashMap<>();
    for (TableDescriptor table : catalog.tables().values()) {
      TableDescriptor counterpart = findCounterpart(table, target);
      newIds.put(table.id(), counterpart == null ? table.id() : counterpart.id());
    }
    return catalog.tables().values().stream()
        .filter(table -> !table.redirectForeignKeys(newIds).equals(findCounterpart(table, target)))
        .toList();
  }

  private static List<String> listChildNames(Catalog catalog, TableDescriptor table) {
    return catalog.listChildren(table).stream().map(TableDescriptor::name).toList();
  }

  private static int countDependents(Catalog catalog, TableDescriptor table) {
    return catalog.listForeignKeysTo(table).size();
  }

  /** No change gives a table both another name and another identifier. */
  private static @Nullable TableDescriptor findCounterpart(TableDescriptor table, Catalog target) {
    TableDescriptor sameId = target.tables().get(table.id());
    return sameId != null ? sameId : target.findTable(table.name()).orElse(null);
  }

  /** Returns a value that is equal for two forms of a table exactly if their suffixes are. */
  private static List<Object> describePath(Catalog catalog, TableDescriptor table) {
    List<Object> path = new ArrayList<>();
    for (TableDescriptor member = table; member != null; member = catalog.findParent(member)) {
      path.add(member.getClusteredIndex().columns());
      path.add(member.parentKey() == null ? "" : member.parentKey().name());
    }
    return path;
  }

  private static boolean isMember(TableDescriptor table, long rewriteId) {
    return table.shadow() != null && table.shadow().rewriteId() == rewriteId;
  }

  private static Catalog mapTables(
      Catalog catalog,
      long rewriteId,
      Map<Integer, Integer> newIds,
      BiFunction<TableDescriptor, Shadow, TableDescriptor> memberMapper) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>();
    Catalog renamed = catalog;
    Map<String, String> newNames = new LinkedHashMap<>();
    List<Map.Entry<TableDescriptor, TableDescriptor>> newForms = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      TableDescriptor mapped =
          isMember(table, rewriteId)
              ? memberMapper.apply(table, requireNonNull(table.shadow()))
              : table.redirectForeignKeys(newIds);
      tables.put(mapped.id(), mapped);
      if (isMember(table, rewriteId) && !mapped.hasSameNames(table)) {
        newForms.add(Map.entry(table, mapped));
        renamed =
            RowTypes.updateResults(
                Views.preserveNames(renamed, table, mapped.name()), table, mapped);
      }
      if (!mapped.name().equals(table.name())) {
        newNames.put(table.name(), mapped.name());
        renamed = SchemaObjects.renameTable(renamed, table.name(), mapped.name());
      }
    }
    Catalog result =
        new Catalog(
            catalog.version() + 1,
            catalog.nextKeySpaceId(),
            Collections.unmodifiableMap(tables),
            renamed.views(),
            renamed.objects());
    for (Map.Entry<TableDescriptor, TableDescriptor> forms : newForms) {
      result = StoredRows.adaptTables(result, forms.getKey(), forms.getValue());
    }
    for (Map.Entry<String, String> entry : newNames.entrySet()) {
      result = RelationLiterals.renameRelation(result, entry.getKey(), entry.getValue());
    }
    return result;
  }
}
