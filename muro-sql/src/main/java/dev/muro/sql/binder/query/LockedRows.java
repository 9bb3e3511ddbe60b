package dev.muro.sql.binder.query;

import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.routine.RoutineUsage;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.List;

/** The primary keys of the tables that a statement's locking clauses name. */
public final class LockedRows {
  private record Key(int tableId, List<ColumnReference> columns) {}

  private final List<Key> keys = new ArrayList<>(0);

  /** The conditions of SKIP LOCKED that no query block has taken yet. */
  private final List<Expression> lockCalls = new ArrayList<>(0);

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

  void addLockCall(Expression call) {
    usage.recordGatewayCall(call);
    lockCalls.add(call);
  }

  /** Returns {@code block}, which with SKIP LOCKED locks its rows between ORDER BY and LIMIT. */
  QueryBlock applyLockCalls(QueryBlock block, BlockPlanner planner) {
    List<Expression> calls =
        lockCalls.stream()
            .filter(
                call ->
                    block.from().columns().containsAll(BindContext.collectColumns(List.of(call))))
            .toList();
    lockCalls.removeAll(calls);
    return calls.isEmpty()
        ? block
        : QueryBinder.selectAll(
            block.firstColumnId(), planner.planBlock(block, calls), block.getOutputNames());
  }

  private List<Key> findKeys(Relation rows) {
    return keys.stream().filter(key -> rows.columns().containsAll(key.columns())).toList();
  }
}
