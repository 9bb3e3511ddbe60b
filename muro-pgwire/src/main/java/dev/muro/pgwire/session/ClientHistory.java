package dev.muro.pgwire.session;

import dev.muro.types.RoutineLiterals;
import dev.muro.types.SessionHistory;

/** The {@link SessionHistory} of a client. */
record ClientHistory(TransactionController transactions, Batch batch) implements SessionHistory {
  @Override
  public Object getSettingsToken() {
    return transactions.getState().settings();
  }

  @Override
  public boolean isInTransactionBlock() {
    return transactions.getState().status() != SessionState.Status.NO_BLOCK
        || batch.isInMultiStatementQuery();
  }

  @Override
  public RoutineLiterals getRoutineLiterals() {
    return transactions.getObjects().getRoutineLiterals();
  }
}
