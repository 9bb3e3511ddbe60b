package dev.muro.exec.operator.scan;

import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.TableRead;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.PointLookup;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query for columns of the one row with a unique key, compiled to run without operators.
 * Thread-safe.
 */
public final class PointQuery {
  private final RowProjector key;
  private final PointLookup lookup;
  private final CompiledRead read;

  private PointQuery(RowProjector key, PointLookup lookup, CompiledRead read) {
    this.key = key;
    this.lookup = lookup;
    this.read = read;
  }

  /** Returns null if {@code root} is another kind of plan. */
  public static @Nullable PointQuery compile(PlanNode root) {
    PlanNode source = root instanceof PlanNode.Project project ? project.input() : root;
    if (!(source instanceof PlanNode.IndexSeek seek) || seek.read().forUpdate()) {
      return null;
    }
    IndexAccess access = seek.access();
    if (access.keys().size() != 1
        || access.arrayKeyIndex() >= 0
        || access.keys().getFirst().size() != access.index().columns().size()) {
      return null;
    }
    List<Integer> outputs = seek.read().outputColumns();
    if (root instanceof PlanNode.Project project) {
      outputs = new ArrayList<>();
      for (Expression expression : project.expressions()) {
        if (!(expression instanceof Expression.ColumnReference column)) {
          return null;
        }
        outputs.add(seek.read().outputColumns().get(column.index()));
      }
    }
    CompiledRead read =
        new CompiledRead(
            new TableRead(seek.read().table(), seek.read().filter(), outputs, false),
            access.index(),
            false);
    PointLookup lookup = PointLookup.compile(read.getUnprunedScan());
    return lookup == null
        ? null
        : new PointQuery(new RowProjector(access.keys().getFirst()), lookup, read);
  }

  /** Returns the result, or null if the operators must find the row through its index. */
  public @Nullable List<@Nullable Object[]> readRows(
      KvSnapshot snapshot, KeyHints hints, EvaluationContext evaluation) {
    @Nullable Object[] keyValues = key.project(Rows.EMPTY, evaluation);
    List<@Nullable Object[]> rows =
        Rows.containsNull(keyValues)
            ? List.of()
            : lookup.findRows(Arrays.asList(keyValues), snapshot, hints);
    if (rows == null || rows.isEmpty()) {
      return rows;
    }
    @Nullable Object[] output = read.toOutputRow(rows.getFirst(), evaluation);
    return output == null ? List.of() : Collections.singletonList(output);
  }
}
