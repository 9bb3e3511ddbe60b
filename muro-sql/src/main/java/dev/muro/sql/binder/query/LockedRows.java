package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.routine.RoutineUsage;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.LockFunctions;
import java.util.ArrayList;
import java.util.List;

/** The primary keys of the tables that a statement's locking clauses name. */
public final class LockedRows {
  private record Key(int tableId, List<ColumnReference> columns) {}

  private record Candidates(int tableId, boolean isExclusive, List<ColumnReference> columns) {
    /** The call tests a changed row with those {@code conjuncts} that need nothing else. */
    Expression buildLockCall(List<Expression> conjuncts) {
      List<Expression> filters =
          conjuncts.stream()
              .filter(
                  conjunct ->
                      columns.containsAll(BindContext.collectColumns(List.of(conjunct)))
                          && !Expressions.isVolatile(conjunct)
                          && !GatewayFunctions.callsGatewayFunction(conjunct))
              .toList();
      return LockFunctions.buildRowLock(
          tableId,
          isExclusive,
          columns,
          Expressions.replaceColumns(
              Expressions.combineConjuncts(filters),
              column -> new ColumnReference(columns.indexOf(column), column.type())));
    }
  }

  private final List<Key> keys = new ArrayList<>(0);

  /** The tables of SKIP LOCKED that no query block has taken yet. */
  private final List<Candidates> candidates = new ArrayList<>(0);

  private final RoutineUsage usage;

  public LockedRows(RoutineUsage usage) {
    this.usage = usage;
  }

  void addKey(int tableId, List<ColumnReference> columns) {
    keys.add(new Key(tableId, columns));
  }

  /**
   * Returns the conditions that the transaction has not replaced the locked rows in {@code rows}.
   */
  public List<Expression> buildRechecks(Relation rows) {
    List<Expression> rechecks =
        findKeys(rows).stream()
            .map(key -> GatewayFunctions.buildRowRecheck(key.tableId(), key.columns()))
            .toList();
    rechecks.forEach(usage::recordGatewayCall);
    return rechecks;
  }

  /** Plans the locking {@code block}, with the keys of its tables after its outputs. */
  Relation planWithKeys(QueryBlock block, BlockPlanner planner, boolean isCursor) {
    if (isCursor && block.ordering().limitsRows()) {
      // Further rows take the places of the omitted ones.
      return planner.planBlock(block, buildRechecks(block.from()));
    }
    List<Key> inputKeys = findKeys(block.from());
    List<NamedValue> outputs = new ArrayList<>(block.outputs());
    inputKeys.forEach(
        key -> key.columns().forEach(column -> outputs.add(new NamedValue("", column))));
    Relation rows = planner.planBlock(block.withOutputs(outputs));
    int start = block.outputs().size();
    for (Key key : inputKeys) {
      addKey(key.tableId(), rows.columns().subList(start, start + key.columns().size()));
      start += key.columns().size();
    }
    return rows;
  }

  /** Adds a table of SKIP LOCKED, whose {@code columns} end with its storage key. */
  void addCandidates(int tableId, boolean isExclusive, List<ColumnReference> columns) {
    candidates.add(new Candidates(tableId, isExclusive, columns));
  }

  /** Returns {@code block}, which with SKIP LOCKED locks its rows between ORDER BY and LIMIT. */
  QueryBlock applyLockCalls(QueryBlock block, BlockPlanner planner) {
    List<Candidates> tables =
        candidates.stream()
            .filter(table -> block.from().columns().containsAll(table.columns()))
            .toList();
    candidates.removeAll(tables);
    List<Expression> calls =
        tables.stream().map(table -> table.buildLockCall(block.where())).toList();
    calls.forEach(usage::recordGatewayCall);
    return calls.isEmpty()
        ? block
        : QueryBinder.selectAll(
            block.firstColumnId(), planner.planBlock(block, calls), block.getOutputNames());
  }

  private List<Key> findKeys(Relation rows) {
    return keys.stream().filter(key -> rows.columns().containsAll(key.columns())).toList();
  }
}
