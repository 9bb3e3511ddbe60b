package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.Write;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deltas whose admission a transaction has reported. An admission or decline shows a row's
 * state without a timestamp, so it agrees with the transaction's other results only if those still
 * hold after it. Confined to the node loop.
 */
final class ReservedDeltas {
  private final Map<Bytes, Write> deltas = new TreeMap<>();
  private volatile boolean confirmed = true;
  private boolean followsReads;

  /** The key of the last request, if that was for one delta, which then needs no confirmation. */
  private @Nullable Bytes newestKey;

  /** Thread-safe. */
  boolean isConfirmed() {
    return confirmed;
  }

  /** Precedes a request for the deltas of {@code part}. */
  void recordRequest(CommitPart part, boolean hasReads) {
    long deltaCount = part.writes().stream().filter(Write::isDelta).count();
    if (deltaCount > 0) {
      followsReads |= hasReads;
      newestKey = part.writes().size() == 1 ? part.writes().getFirst().key() : null;
      if (hasReads || deltaCount + deltas.size() > 1) {
        confirmed = false;
      }
    }
  }

  void recordAdmission(CommitPart part) {
    part.writes().stream().filter(Write::isDelta).forEach(delta -> deltas.put(delta.key(), delta));
  }

  void recordRead() {
    newestKey = null;
    if (!deltas.isEmpty()) {
      confirmed = false;
    }
  }

  /** Records that a locking read of {@code key} has replaced its reservation. */
  void removeDelta(Bytes key) {
    deltas.remove(key);
  }

  /**
   * Returns what the leaders must confirm. A delta that has lost its reservation is admitted again.
   */
  CommitPart toUnconfirmedPart(List<Condition> conditions, List<ObservedRead> reads) {
    return new CommitPart(
        deltas.values().stream().filter(delta -> !delta.key().equals(newestKey)).toList(),
        conditions,
        followsReads ? List.copyOf(reads) : List.of());
  }

  void recordConfirmation() {
    followsReads = false;
    confirmed = true;
  }
}
