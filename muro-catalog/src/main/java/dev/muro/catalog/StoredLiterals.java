package dev.muro.catalog;

import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Gives the time literals that release 0.2.0 stored as text one value in all sessions: that in UTC,
 * the default zone. The zone of the defining session is unknown.
 */
public final class StoredLiterals {
  private static final Instant LATER_TIME = Instant.EPOCH.plus(Duration.ofHours(25));
  private static final EvaluationContext LATER_CONTEXT =
      new EvaluationContext(new Object[0], LATER_TIME, LATER_TIME, ZoneOffset.UTC, Map.of());

  private static final List<EvaluationContext> OTHER_SESSIONS =
      List.of(
          new EvaluationContext(
              new Object[0], LATER_TIME, LATER_TIME, ZoneOffset.ofHours(1), Map.of()),
          LATER_CONTEXT.withOnlyDateStyle("ISO, DMY"),
          LATER_CONTEXT.withOnlyDateStyle("ISO, YMD"));

  private StoredLiterals() {}

  /** Returns {@code catalog} with {@link #resolveLiteral} applied to its checks and defaults. */
  public static Catalog resolveLiterals(Catalog catalog) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.replaceAll((_, table) -> resolveTable(table));
    return catalog.withTables(Collections.unmodifiableMap(tables));
  }

  /**
   * Returns the value of {@code node} if it casts a literal other than a relative one, such as
   * 'today'.
   */
  public static Expression resolveLiteral(Expression node) {
    if (!(node instanceof Expression.Cast cast
        && cast.operand() instanceof Expression.Constant literal
        && literal.type().kind() == TypeKind.UNKNOWN)) {
      return node;
    }
    Expression value = Expressions.foldConstants(cast, EvaluationContext.EMPTY);
    return value.equals(Expressions.foldConstants(cast, LATER_CONTEXT)) ? value : node;
  }

  /**
   * Returns whether the time zone or DateStyle changes the value of the literal in {@code cast}.
   */
  public static boolean dependsOnSession(Expression.Cast cast) {
    Expression value = Expressions.foldConstants(cast, LATER_CONTEXT);
    return OTHER_SESSIONS.stream()
        .anyMatch(session -> !value.equals(Expressions.foldConstants(cast, session)));
  }

  private static TableDescriptor resolveTable(TableDescriptor table) {
    Shadow shadow = table.shadow();
    return table
        .mapDefinitions(
            UnaryOperator.identity(),
            expression -> Expressions.rewrite(expression, StoredLiterals::resolveLiteral))
        .withShadow(shadow == null ? null : shadow.withTable(resolveTable(shadow.table())));
  }
}
