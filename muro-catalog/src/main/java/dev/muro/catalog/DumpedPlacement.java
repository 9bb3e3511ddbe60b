package dev.muro.catalog;

import dev.muro.common.ClusterTopology;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A {@link TablePlacement} as pg_dump writes it: the text in a CHECK that is always true.
 * PostgreSQL accepts and keeps that, no option of pg_dump omits it, and it precedes the rows.
 *
 * @param siteNames the allowed sites; empty for all
 */
public record DumpedPlacement(int minCopyCount, List<String> siteNames) {
  private static final String CHECK_NAME = "muro_placement";
  private static final Pattern TEXT =
      Pattern.compile("min_copies=([3-9]|[1-9][0-9]{1,3}) allowed_sites=([a-z0-9_,-]*)");

  /** pg_dump turns this setting off in each session, and its application name can be changed. */
  public static boolean isDumpSession(Map<String, String> settings) {
    return "off".equals(settings.get("synchronize_seqscans"));
  }

  /**
   * Returns {@code catalog} with a check in each constrained table. An inherited constraint is
   * repeated, since a dump adds the foreign keys after the rows, and may omit the ancestor.
   */
  public static Catalog addChecks(Catalog catalog, ClusterTopology topology) {
    if (catalog.listObjects(TablePlacement.class).isEmpty()) {
      return catalog;
    }
    Function<TableDescriptor, Optional<TablePlacement>> finder =
        TablePlacement.createFinder(catalog);
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll(
        (_, table) ->
            finder
                .apply(table)
                .map(placement -> of(placement, topology).addCheck(table))
                .orElse(table));
    return catalog.withTables(tables);
  }

  public static DumpedPlacement of(TablePlacement placement, ClusterTopology topology) {
    return new DumpedPlacement(
        placement.minCopyCount(),
        placement.allowedSites().stream().map(topology::getSiteName).toList());
  }

  /** Returns the constraint in the checks of {@code table}. The last by name is the newest. */
  public static Optional<DumpedPlacement> findIn(TableDescriptor table) {
    return table.checks().reversed().stream()
        .flatMap(check -> parseCheck(check).stream())
        .findFirst();
  }

  /** Returns {@code catalog} without the checks of {@code table} that hold a constraint. */
  public static Catalog removeChecks(Catalog catalog, TableDescriptor table) {
    return catalog.putTable(
        table.withConstraints(
            table.foreignKeys(),
            table.checks().stream().filter(check -> parseCheck(check).isEmpty()).toList()));
  }

  public boolean isEquivalentTo(DumpedPlacement other) {
    return minCopyCount == other.minCopyCount
        && siteNames.containsAll(other.siteNames)
        && other.siteNames.containsAll(siteNames);
  }

  public String formatText() {
    return "min_copies=" + minCopyCount + " allowed_sites=" + String.join(",", siteNames);
  }

  private TableDescriptor addCheck(TableDescriptor table) {
    String name =
        Stream.iterate(CHECK_NAME, previous -> previous + "_")
            .filter(candidate -> !table.listConstraintNames().contains(candidate))
            .findFirst()
            .orElseThrow();
    List<CheckConstraint> checks = new ArrayList<>(table.checks());
    checks.add(
        new CheckConstraint(
            name,
            new Expression.Not(
                new Expression.IsNull(Expression.Constant.of(formatText(), SqlType.TEXT)))));
    return table.withConstraints(table.foreignKeys(), checks);
  }

  private static Optional<DumpedPlacement> parseCheck(CheckConstraint check) {
    if (check.name().startsWith(CHECK_NAME)
        && check.condition() instanceof Expression.Not(Expression.IsNull(var operand))
        && operand instanceof Expression.Constant constant
        && constant.getValue() instanceof String text) {
      Matcher matcher = TEXT.matcher(text);
      if (matcher.matches()) {
        return Optional.of(
            new DumpedPlacement(
                Integer.parseInt(matcher.group(1)),
                matcher.group(2).isEmpty() ? List.of() : List.of(matcher.group(2).split(",", -1))));
      }
    }
    return Optional.empty();
  }
}
