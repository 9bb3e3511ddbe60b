package dev.muro.planner;

import dev.muro.catalog.CheckConstraint;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The part of its table that an UPDATE reads and writes.
 *
 * @param source outputs NULL for the columns of the other groups, which are then not read
 * @param loadedColumns null if it is the whole row
 */
record UpdateProjection(LogicalPlan source, @Nullable BitSet loadedColumns) {
  static UpdateProjection of(BoundStatement.Update update) {
    BitSet referenced = new BitSet();
    Set<Integer> assigned = new HashSet<>();
    for (BoundStatement.Assignment assignment : update.assignments()) {
      assigned.add(assignment.columnIndex());
      referenced.or(Expressions.getReferencedColumns(assignment.value()));
    }
    update.returning().forEach(value -> referenced.or(Expressions.getReferencedColumns(value)));
    // The stored row may violate these checks, whichever columns change.
    update.table().checks().stream()
        .filter(CheckConstraint::isNotValid)
        .forEach(check -> check.listColumns().forEach(referenced::set));
    int columnCount = update.table().columns().size();
    BitSet loaded = update.table().computeUpdateColumns(assigned, referenced);
    if (loaded.cardinality() == columnCount) {
      return new UpdateProjection(update.source(), null);
    }
    List<Expression> outputs = new ArrayList<>();
    for (SqlType type : update.source().outputTypes()) {
      int index = outputs.size();
      outputs.add(
          index >= columnCount || loaded.get(index)
              ? new Expression.ColumnReference(index, type)
              : Expression.Constant.of(null, type));
    }
    return new UpdateProjection(new LogicalPlan.Project(update.source(), outputs), loaded);
  }
}
