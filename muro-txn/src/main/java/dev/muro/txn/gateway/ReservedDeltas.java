package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Write;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The deltas whose admission a transaction has reported. Admissions agree with each other if their
 * intervals share a timestamp. Otherwise an admission or decline agrees with the transaction's
 * other results only if those still hold after it. Confined to the node loop.
 */
final class ReservedDeltas {
  private final Map<Bytes, Write> deltas = new TreeMap<>();
  private volatile boolean confirmed = true;
  private boolean followsReads;

  /**
   * The intersection of all intervals. A read, or a request that gets no interval, empties it for
   * good.
   */
  private long firstTimestamp;

  private long lastTimestamp = Long.MAX_VALUE;
  private boolean awaitsInterval;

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
      if (hasReads || awaitsInterval || !part.isSingleDelta()) {
        discardIntervals();
      }
      awaitsInterval = true;
      followsReads |= hasReads;
      newestKey = part.writes().size() == 1 ? part.writes().getFirst().key() : null;
      if (hasReads || deltaCount + deltas.size() > 1) {
        confirmed = false;
      }
    }
  }

  /** Records the answer to the last request. */
  void recordInterval(Response.Admitted interval) {
    firstTimestamp = Math.max(firstTimestamp, interval.firstTimestamp());
    lastTimestamp = Math.min(lastTimestamp, interval.lastTimestamp());
    awaitsInterval = false;
  }

  private void discardIntervals() {
    lastTimestamp = Long.MIN_VALUE;
  }

  void recordAdmission(CommitPart part) {
    part.writes().stream().filter(Write::isDelta).forEach(delta -> deltas.put(delta.key(), delta));
    if (!awaitsInterval && firstTimestamp <= lastTimestamp) {
      confirmed = true;
    }
  }

  void recordRead() {
    discardIntervals();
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
    // The answers to a confirmation say nothing about the last request.
    discardIntervals();
    return new CommitPart(
        deltas.values().stream().filter(delta -> !delta.key().equals(newestKey)).toList(),
        conditions,
        followsReads ? List.copyOf(reads) : List.of());
  }

  void recordConfirmation() {
    followsReads = false;
    confirmed = true;
  }

  /** Reads the keys of {@code deltas} in {@code session}, and fails unless each delta applies. */
  static CompletableFuture<Void> validateDeltas(
      LockingSession session, ValueTransformer transformer, Map<Bytes, Bytes> deltas) {
    return session
        .read(deltas.keySet().stream().<ReadRequest>map(ReadRequest.Get::new).toList(), false)
        .thenAccept(results -> checkDeltas(transformer, deltas, results.iterator()));
  }

  /** Fails unless each of {@code deltas} applies to its one of {@code results}. */
  static void checkDeltas(
      ValueTransformer transformer, Map<Bytes, Bytes> deltas, Iterator<ReadResult> results) {
    deltas.forEach(
        (key, delta) -> {
          Bytes value = results.next().getValue();
          if (value == null || transformer.transformValue(value, delta) == null) {
            throw new ConditionFailedException(key);
          }
        });
  }
}
