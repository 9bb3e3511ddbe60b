package dev.muro.txn.api;

/**
 * How much of its deadline for 57P03 a statement has used.
 *
 * @param ageNanos since it began, or 0 outside a statement
 * @param stalledNanos since any of its calls first stalled, or 0
 */
public record StatementAge(long ageNanos, long stalledNanos) {
  public static final StatementAge NONE = new StatementAge(0, 0);
}
