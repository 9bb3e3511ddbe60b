package dev.muro.table.delta;

import dev.muro.common.Codec;
import dev.muro.types.expr.Expression;
import java.util.List;

/**
 * The change that a {@link DeferredUpdate} makes to one row, in a form that needs no catalog. Its
 * expressions are immutable, and their parameters are arguments that the gateway has evaluated.
 *
 * @param filter must be true for the old row
 * @param checks none may be false for the new row
 */
record RowProgram(Expression filter, List<Assignment> assignments, List<Expression> checks) {
  static final Codec<RowProgram> CODEC = Codec.ofStored(RowProgram.class);

  /** The new value of a column, as an expression over the old row. */
  record Assignment(int columnIndex, Expression value, boolean notNull) {}
}
