package dev.muro.sql.binder.expression;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Assigns an aggregate that reads only columns of enclosing queries to the innermost of those. */
public final class OuterAggregates {
  /** The subqueries that are being bound, outermost first. */
  private final List<Subquery> subqueries = new ArrayList<>();

  /**
   * A subquery whose columns start at {@code firstColumnId}.
   *
   * @param registrar adds an aggregate to the clause that contains the subquery
   * @param lateColumns the results of {@code registrar} from {@code firstColumnId} on
   */
  private record Subquery(
      int firstColumnId,
      Function<AggregateCall, ColumnReference> registrar,
      List<ColumnReference> lateColumns) {}

  /**
   * Runs {@code binder}. A column counts as outer only if it precedes the subquery's own, so this
   * binds the subquery again if it has added an aggregate through {@code registrar}.
   */
  QueryBlock bindSubquery(
      BindContext context,
      Function<AggregateCall, ColumnReference> registrar,
      Supplier<QueryBlock> binder) {
    for (int attempt = 0; attempt < 2; attempt++) {
      // The ids of its WITH clause belong to the subquery too.
      subqueries.add(new Subquery(context.getNextColumnId(), registrar, new ArrayList<>()));
      QueryBlock block = binder.get();
      Subquery subquery = subqueries.removeLast();
      if (subquery.lateColumns().isEmpty()) {
        return block.withFirstColumnId(subquery.firstColumnId());
      }
    }
    throw SqlErrors.createUnsupported(
        "a subquery or volatile call in an aggregate of an enclosing query");
  }

  /** Returns the value of {@code call}, or null if it belongs to the innermost query. */
  @Nullable Expression tryAddAggregate(BindContext context, AggregateCall call) {
    int lastColumnId =
        context.collectInputColumns(call.listExpressions()).stream()
            .mapToInt(ColumnReference::index)
            .max()
            .orElse(Integer.MAX_VALUE);
    for (Subquery subquery : subqueries) {
      if (lastColumnId < subquery.firstColumnId()) {
        ColumnReference column = subquery.registrar().apply(call);
        if (column.index() < subquery.firstColumnId()) {
          return column;
        }
        subquery.lateColumns().add(column);
        return Expression.Constant.of(null, column.type());
      }
    }
    return null;
  }
}
