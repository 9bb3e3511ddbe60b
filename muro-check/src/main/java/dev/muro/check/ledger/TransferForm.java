package dev.muro.check.ledger;

import java.util.Locale;

/** A way in which an application writes a transfer. */
public enum TransferForm {
  /** Two updates that add to the balances, and the inserts. */
  PLAIN,
  /** Each update also sets a time and increments a version. */
  STAMPED,
  /** Each update returns the new balance. */
  RETURNING,
  /** The client locks both accounts and computes their new balances. */
  LOCKING,
  /** The debit has the funds check in its {@code WHERE}, and the client tests its row count. */
  GUARDED,
  /** One statement with data-modifying CTEs, which ignores a repeated key. */
  STATEMENT,
  /** One call of a PL/pgSQL function. */
  PROCEDURE,
  /** Like {@code RETURNING}, in one batch with the commit. */
  RUNNING;

  /** Returns the name in {@code --transfer-forms}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
