package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;

/**
 * A condition over a table's row that must not be false. With {@code isNotValid}, older rows may
 * violate it.
 */
public record CheckConstraint(String name, Expression condition, @AddedField boolean isNotValid) {
  /** Creates a check that all rows satisfy. */
  public CheckConstraint(String name, Expression condition) {
    this(name, condition, false);
  }

  /** Returns the indexes of the columns that the condition reads. */
  public List<Integer> listColumns() {
    return Expressions.getReferencedColumns(condition).stream().boxed().toList();
  }
}
