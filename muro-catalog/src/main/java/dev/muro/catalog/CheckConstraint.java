package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;

/** A condition over a table's row that must not be false. */
public record CheckConstraint(String name, Expression condition) {
  /** Returns the indexes of the columns that the condition reads. */
  public List<Integer> listColumns() {
    return Expressions.getReferencedColumns(condition).stream().boxed().toList();
  }
}
