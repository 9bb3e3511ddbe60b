package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.ObjectKeys;
import dev.muro.catalog.RelationOid;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.parser.SourceRanges;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.RowType;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the meaning of {@code VALUES (t.*)} and {@code VALUES ((row).*)} in stored definitions. Up
 * to protocol version 8, such a star was one column with the whole row, except in an INSERT. A new
 * definition with one is therefore marked, and in the others it becomes {@code COALESCE(row)},
 * which means the whole row in all releases and in PostgreSQL.
 */
public final class ValuesStars {
  private ValuesStars() {}

  static ViewDescriptor markView(ViewDescriptor view, Catalog catalog) {
    return view.withText(view.sql(), !parseRanges(view, catalog).listValuesStars().isEmpty());
  }

  static RoutineDescriptor markRoutine(RoutineDescriptor routine, Catalog catalog) {
    return routine.withBody(
        routine.body(), !parseRanges(routine, catalog).listValuesStars().isEmpty());
  }

  /** Spells out the whole rows in the routines that protocol version 8 or an earlier one stored. */
  public static Catalog migrateRoutines(Catalog catalog) {
    return SchemaObjects.mapObjects(
        catalog,
        object ->
            object instanceof RoutineDescriptor routine && !routine.expandsValuesStars()
                ? migrateRoutine(routine, catalog)
                : object);
  }

  private static RoutineDescriptor migrateRoutine(RoutineDescriptor routine, Catalog catalog) {
    SourceRanges ranges;
    try {
      ranges = parseRanges(routine, catalog);
    } catch (MuroException e) {
      if (e.getSqlState() == SqlState.OUT_OF_MEMORY || e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      // Each call reports the error.
      return routine;
    }
    if (ranges.listValuesStars().isEmpty()) {
      return routine;
    }
    // Early builds of version 9 stored no mark, but only that version stores a routine's OID.
    return hasStoredOid(catalog, ObjectKeys.ofRoutine(routine.getSignature()))
        ? routine
        : routine.withBody(spellWholeRows(routine.body(), ranges, _ -> true), false);
  }

  /**
   * Returns the possible meanings of {@code view}, the likeliest first. Early builds of version 9
   * stored no mark, and wrote an expanded star either as it was typed or as {@code (t.*).*}.
   */
  static List<ViewDescriptor> listReadings(ViewDescriptor view, Catalog catalog) {
    if (view.expandsValuesStars() || view.columnTypes().isEmpty()) {
      return List.of(view);
    }
    SourceRanges ranges = parseRanges(view, catalog);
    if (ranges.listValuesStars().isEmpty()) {
      return List.of(view);
    }
    boolean isOfVersion9 = hasStoredOid(catalog, ObjectKeys.ofType(view.name()));
    return Stream.of(
            spellWholeRows(
                view.sql(),
                ranges,
                star ->
                    !(isOfVersion9
                        && star instanceof Expr.Field field
                        && field.row() instanceof Expr.WholeRow)),
            view.sql(),
            spellWholeRows(view.sql(), ranges, _ -> true))
        .distinct()
        .map(sql -> view.withText(sql, false))
        .toList();
  }

  private static boolean hasStoredOid(Catalog catalog, String key) {
    return catalog.listObjects(RelationOid.class).stream()
        .anyMatch(oid -> oid.relationName().equals(key));
  }

  private static String spellWholeRows(
      String sql, SourceRanges ranges, Predicate<Expr> isWholeRow) {
    StringBuilder text = new StringBuilder(sql);
    // From right to left, also for a star in the subquery of another.
    NavigableMap<Integer, Runnable> edits = new TreeMap<>();
    for (Expr star : ranges.listValuesStars()) {
      if (isWholeRow.test(star)) {
        SourceRanges.Selection range = requireNonNull(ranges.findSelection(star));
        int rowEnd = star instanceof Expr.Field ? range.dotStart() : range.end();
        edits.put(range.start(), () -> text.insert(range.start(), "COALESCE("));
        edits.put(rowEnd, () -> text.replace(rowEnd, range.end(), ")"));
      }
    }
    edits.descendingMap().values().forEach(Runnable::run);
    return text.toString();
  }

  private static SourceRanges parseRanges(ViewDescriptor view, Catalog catalog) {
    SourceRanges ranges = new SourceRanges();
    if (mayHaveStar(view.sql())) {
      SqlParser.parseWithRanges(
          view.sql(), new LongNames(catalog, view.truncatesByBytes()), ranges);
    }
    return ranges;
  }

  private static SourceRanges parseRanges(RoutineDescriptor routine, Catalog catalog) {
    return mayHaveStar(routine.body())
        ? RoutineParser.parseRanges(
            routine.returnsTrigger()
                ? TriggerFunctions.specializeFor(routine, new RowType("", List.of()))
                : routine,
            catalog)
        : new SourceRanges();
  }

  private static boolean mayHaveStar(String sql) {
    return sql.contains("*") && sql.toLowerCase(Locale.ROOT).contains("values");
  }
}
