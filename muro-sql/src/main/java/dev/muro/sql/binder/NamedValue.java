package dev.muro.sql.binder;

import dev.muro.types.expr.Expression;

/**
 * A column of a scope or of a select list.
 *
 * @param useListener runs when a name or {@code *} selects the column
 */
public record NamedValue(String name, Expression value, Runnable useListener) {
  public static final Runnable NO_LISTENER = () -> {};

  public NamedValue(String name, Expression value) {
    this(name, value, NO_LISTENER);
  }
}
