package dev.muro.txn.protocol;

import java.util.Comparator;

/**
 * A transaction with its wound-wait priority. The natural order puts the oldest first.
 *
 * @param priority the timestamp at which the first attempt began; lower wins
 * @param lockTimeoutNanos how long the request that carries this contender may wait for its locks
 * @param savepointNumber marks that request's locks for {@link Request.ReleaseSavepoint}; 0 for a
 *     commit, and before the first savepoint
 */
public record Contender(
    TransactionId id, long priority, long lockTimeoutNanos, long savepointNumber)
    implements Comparable<Contender> {
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final Comparator<Contender> ORDER =
      Comparator.comparingLong(Contender::priority)
          .thenComparingInt(contender -> contender.id.gateway().value())
          .thenComparingLong(contender -> contender.id.incarnation())
          .thenComparingLong(contender -> contender.id.sequence());

  /** Creates a contender whose locks no savepoint releases. */
  public Contender(TransactionId id, long priority, long lockTimeoutNanos) {
    this(id, priority, lockTimeoutNanos, 0);
  }

  /** Creates a contender that waits without a timeout. */
  public Contender(TransactionId id, long priority) {
    this(id, priority, NO_TIMEOUT);
  }

  /**
   * Returns this contender with the shortest timeout that still respects the locks that it holds.
   */
  public Contender withoutWaiting() {
    return new Contender(id, priority, 1, savepointNumber);
  }

  @Override
  public int compareTo(Contender other) {
    return ORDER.compare(this, other);
  }
}
