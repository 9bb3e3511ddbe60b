package dev.muro.txn.api;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.function.Function;

/** Runs internal transactions on a thread that may block. */
public final class Transactions {
  private static final int MAX_ATTEMPTS = 50;

  /** What a committed transaction returned. */
  public record Committed<T>(T value, long timestamp) {}

  private Transactions() {}

  /**
   * Runs {@code body} and commits, again after each conflict other than a schema fence or a failed
   * condition.
   */
  public static <T> Committed<T> runWithRetries(
      KvClient client, long schemaVersion, Function<KvTransaction, T> body) {
    KvTransaction transaction = null;
    for (int attempt = 1; ; attempt++) {
      transaction = client.begin(schemaVersion, transaction);
      try {
        T value;
        try {
          value = body.apply(transaction);
        } catch (MuroException e) {
          if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
            Futures.await(transaction.confirmReads());
          }
          throw e;
        }
        return new Committed<>(value, Futures.await(transaction.commit()));
      } catch (MuroException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE
            || e instanceof StaleSchemaException
            || e instanceof ConditionFailedException
            || attempt == MAX_ATTEMPTS) {
          throw e;
        }
      } finally {
        transaction.rollback();
      }
    }
  }
}
