package dev.muro.sql.binder.dml;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.catalog.access.Privilege;
import dev.muro.sql.ast.MergeClause;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.BlockPlanner;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Assignment;
import dev.muro.sql.plan.JoinType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expression.Constant;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds one MERGE. Its source computes the index of each row's WHEN clause, and every new value is
 * a CASE over that index.
 */
final class MergeBinder {
  private final BindContext context;
  private final Statement.Merge merge;
  private final TableDescriptor table;
  private final ColumnReference clauseIndex;
  private final List<Expression> conditions = new ArrayList<>();

  /** The maps below have the index of a clause as their innermost key. */
  private final Map<Integer, Event> clauseEvents = new TreeMap<>();

  private final Map<Integer, Map<Integer, Expression>> updatesByColumn = new TreeMap<>();
  private final Map<Integer, Map<Integer, Expression>> insertionsByColumn = new TreeMap<>();

  MergeBinder(BindContext context, Statement.Merge merge) {
    this.context = context;
    this.merge = merge;
    this.table =
        context.getNames().resolveTable(PartitionTargets.requireName(context, merge.table()));
    this.clauseIndex = context.createColumn(SqlType.INT4);
  }

  BoundStatement bindMerge(Scope outer) {
    new ModificationBinder(context).recordCatalogLookups(table);
    FromBinder from = new FromBinder(context, outer, null);
    FromBinder.Source source =
        from.addItems(
            new FromBinder.Source(Relation.SINGLE_ROW, outer.createChild(List.of())),
            List.of(merge.source()));
    FromBinder.Source target = from.bindTable(table, merge.table().alias(), true);
    Scope joinScope = FromBinder.mergeScopes(target, source);
    Relation joined =
        from.planJoin(
            merge.clauses().stream().allMatch(MergeClause::isMatched)
                ? JoinType.INNER
                : JoinType.LEFT,
            source.relation(),
            target.relation(),
            new ExpressionBinder(context, joinScope, "JOIN conditions")
                .bindConjuncts(merge.joinCondition()));
    List<ColumnReference> oldRow = target.relation().columns();
    merge
        .clauses()
        .forEach(
            clause ->
                bindClause(
                    clause, clause.isMatched() ? joinScope : source.scope(), oldRow.getLast()));

    List<Event> events = clauseEvents.values().stream().distinct().sorted().toList();
    if (events.isEmpty()) {
      context.getNames().requireTablePrivilege(table.name(), Privilege.SELECT, List.of());
    }
    Map<Integer, Expression> eventIndexes = new TreeMap<>();
    clauseEvents.forEach(
        (index, event) -> eventIndexes.put(index, createInteger(events.indexOf(event))));
    List<Assignment> assignments = new ArrayList<>();
    updatesByColumn.forEach(
        (column, values) ->
            assignments.add(new Assignment(column, chooseByClause(values, oldRow.get(column)))));
    List<Expression> insertedValues = new ArrayList<>();
    insertionsByColumn.forEach(
        (column, values) ->
            insertedValues.add(
                chooseByClause(values, Constant.of(null, oldRow.get(column).type()))));

    Relation rows =
        planRows(
            joined,
            oldRow,
            Stream.concat(assignments.stream().map(Assignment::value), insertedValues.stream())
                .toList());
    return new BoundStatement(
        new BoundStatement.Merge(
            table,
            rows.plan(),
            events,
            rows.resolve(chooseByClause(eventIndexes, Constant.of(null, SqlType.INT4))),
            ModificationBinder.resolveAssignments(assignments, rows),
            rows.resolveAll(insertedValues)),
        context.getParameterTypes(),
        List.of());
  }

  private void bindClause(MergeClause clause, Scope scope, ColumnReference storageKey) {
    int index = conditions.size();
    ExpressionBinder binder = new ExpressionBinder(context, scope, "MERGE WHEN clauses");
    Expression isAbsent = new Expression.IsNull(storageKey);
    conditions.add(
        Expressions.combineConjuncts(
            Relation.concatenate(
                List.of(clause.isMatched() ? new Expression.Not(isAbsent) : isAbsent),
                binder.bindConjuncts(clause.condition()))));
    switch (clause.action()) {
      case null -> {}
      case MergeClause.Insert insert -> {
        clauseEvents.put(index, Event.INSERT);
        List<Expression> values =
            new ModificationBinder(context).bindMergeInsertion(table, insert, binder);
        for (int column = 0; column < values.size(); column++) {
          insertionsByColumn
              .computeIfAbsent(column, _ -> new TreeMap<>())
              .put(index, values.get(column));
        }
      }
      case MergeClause.Update update -> {
        clauseEvents.put(index, Event.UPDATE);
        for (Assignment assignment :
            new ModificationBinder(context).bindAssignments(table, update.assignments(), binder)) {
          updatesByColumn
              .computeIfAbsent(assignment.columnIndex(), _ -> new TreeMap<>())
              .put(index, assignment.value());
        }
      }
      case MergeClause.Delete _ -> {
        clauseEvents.put(index, Event.DELETE);
        context.getNames().requireTablePrivilege(table.name(), Privilege.DELETE, List.of());
      }
    }
  }

  /**
   * Returns {@code joined} with {@code oldRow} first, the clause index, and the subqueries of
   * {@code values}.
   */
  private Relation planRows(
      Relation joined, List<ColumnReference> oldRow, List<Expression> values) {
    BlockPlanner planner = new BlockPlanner(context);
    Expression firstMatch =
        new Expression.Case(
            List.copyOf(conditions),
            IntStream.range(0, conditions.size()).mapToObj(MergeBinder::createInteger).toList(),
            Constant.of(null, SqlType.INT4),
            SqlType.INT4);
    Relation rows =
        planner.addDeferredValues(
            planner.addDeferredValues(joined, List.of(firstMatch)).append(firstMatch, clauseIndex),
            values);
    List<ColumnReference> columns =
        Stream.concat(oldRow.stream(), rows.columns().stream()).distinct().toList();
    return rows.project(columns, columns);
  }

  private Expression chooseByClause(Map<Integer, Expression> values, Expression otherwise) {
    return values.isEmpty()
        ? otherwise
        : new Expression.Case(
            values.keySet().stream()
                .<Expression>map(
                    index ->
                        new Expression.Comparison(
                            ComparisonOperator.EQUAL, clauseIndex, createInteger(index)))
                .toList(),
            List.copyOf(values.values()),
            otherwise,
            otherwise.type());
  }

  private static Expression createInteger(int value) {
    return Constant.of((long) value, SqlType.INT4);
  }
}
