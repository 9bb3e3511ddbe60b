package dev.muro.sql.binder.query;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Query;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a query of WITH RECURSIVE that may refer to itself. */
final class RecursionBinder {
  private final BindContext context;
  private final QueryBinder queries;
  private final Query.CommonTable table;

  RecursionBinder(BindContext context, Query.CommonTable table) {
    this.context = context;
    this.queries = new QueryBinder(context);
    this.table = table;
  }

  private CommonTable rejectReference() {
    throw new MuroException(
        SqlState.INVALID_RECURSION,
        "recursive query \""
            + table.name()
            + "\" does not have the form non-recursive-term UNION [ALL] recursive-term");
  }

  /** Returns the rows of the table, whether or not it refers to itself. */
  QueryBlock bindTable(Query query, Scope outer) {
    return bindTable(query, outer, null);
  }

  /**
   * With {@code widenedTypes}, the recursive term reads those instead of the first term's types.
   */
  private QueryBlock bindTable(Query query, Scope outer, @Nullable List<SqlType> widenedTypes) {
    Scope withoutSelf = outer.addCommonTables(Map.of(table.name(), this::rejectReference));
    if (!(query.body() instanceof Query.SetOperation union)
        || union.operator() != Query.SetOperator.UNION) {
      return queries.bindQuery(query, withoutSelf);
    }
    int firstColumnId = context.getNextColumnId();
    Scope scope = queries.bindWith(query.with(), withoutSelf);
    QueryBlock anchor = queries.bindQuery(union.left(), scope);
    List<SqlType> types =
        widenedTypes != null
            ? widenedTypes
            : anchor.getOutputValues().stream()
                .map(value -> context.getBuilder().resolveUnknown(value).type())
                .toList();
    ColumnReference previousRows = context.createColumn(SqlType.RECORD);
    CommonTable self =
        new CommonTable(
            new RowSetPlanner(context).readRows(previousRows, types),
            FromBinder.applyColumnAliases(table.name(), anchor.getOutputNames(), table.columns()));
    QueryBlock step = queries.bindQuery(union.right(), scope.addCommonTable(table.name(), self));
    if (self.getReferenceCount() == 0) {
      return queries.bindTrailingClauses(
          queries.combineBlocks(union, anchor, step, firstColumnId), query, scope);
    }
    if (self.getReferenceCount() > 1
        || (step.grouping() != null && !step.grouping().calls().isEmpty())) {
      throw new MuroException(
          SqlState.INVALID_RECURSION,
          "the recursive term of \""
              + table.name()
              + "\" must refer to it once, and must not aggregate");
    }
    if (!query.orderBy().isEmpty()
        || query.limit() != null
        || query.offset() != null
        || query.locking() != null) {
      throw SqlErrors.createUnsupported(
          "ORDER BY, LIMIT, OFFSET or FOR UPDATE in a recursive query");
    }
    List<Relation> terms = queries.planTerms(union, anchor, step);
    for (int index = 0; index < types.size(); index++) {
      SqlType type = terms.getFirst().columns().get(index).type();
      if (type.kind() != types.get(index).kind()) {
        throw new MuroException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(table.name(), index + 1, types.get(index), type));
      }
    }
    List<SqlType> overallTypes = terms.getFirst().columns().stream().map(Expression::type).toList();
    if (IntStream.range(0, types.size())
        .anyMatch(
            index ->
                !Objects.equals(types.get(index).rowType(), overallTypes.get(index).rowType()))) {
      // The records of the recursive term have wider fields, which it must also read.
      return context.bindNested(() -> bindTable(query, outer, overallTypes));
    }
    LogicalPlan plan =
        new LogicalPlan.Recursion(
            terms.getFirst().plan(),
            terms.getLast().plan(),
            OuterReferences.toParameter(previousRows).index(),
            !union.all());
    return QueryBinder.selectAll(
        firstColumnId,
        new Relation(
            plan,
            context.createColumnsFor(terms.getFirst().columns()),
            terms.stream().mapToInt(Relation::operatorCount).sum() + 1),
        anchor.getOutputNames());
  }
}
