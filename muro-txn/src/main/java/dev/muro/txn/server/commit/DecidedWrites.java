package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Lets a leader's snapshot reads see prepares whose outcome is appended but not applied. That
 * outcome is final, so waiting for its replication would only cost a round trip.
 */
public final class DecidedWrites {
  /** A read that needs more staged chunks than this waits until they are applied. */
  private static final int MAX_CHUNK_READS = 16;

  private DecidedWrites() {}

  /**
   * Returns whether {@link #listOverrides} is a short step. The outcomes of {@code prepares} are
   * known.
   */
  public static boolean hasFewOverrides(
      GroupContext group, List<UnresolvedPrepare> prepares, List<KeyRange> ranges, long timestamp) {
    for (UnresolvedPrepare prepare : prepares) {
      if (needsChunks(group, prepare, timestamp)
          && group.countChunkReads(prepare, ranges, MAX_CHUNK_READS + 1) > MAX_CHUNK_READS) {
        return false;
      }
    }
    return true;
  }

  /** Committed deltas can be queued behind the staged ones of a prepare that is not visible. */
  private static boolean needsChunks(
      GroupContext group, UnresolvedPrepare prepare, long timestamp) {
    return prepare.getCommand().hasStagedWrites()
        && (isVisible(prepare, timestamp)
            || group.state().getDeltaQueues().hasStagedDeltas(prepare.getCommand()));
  }

  private static boolean isVisible(UnresolvedPrepare prepare, long timestamp) {
    long outcome = requireNonNull(prepare.getOutcomeTimestamp());
    return outcome != Request.Resolve.ABORTED && outcome <= timestamp;
  }

  /**
   * Returns the values at {@code timestamp} that the store lacks in {@code ranges}, sorted by key.
   * The caller has waited for all unapplied commits, and for the outcomes of all prepares, up to
   * that timestamp. A key then has either only deltas or the writes of one chain, which {@code
   * prepares} has in their order.
   */
  public static List<Write> listOverrides(
      GroupContext group, List<UnresolvedPrepare> prepares, List<KeyRange> ranges, long timestamp) {
    NavigableMap<Bytes, Write> overrides = new TreeMap<>();
    Map<Bytes, NavigableMap<Bytes, Bytes>> deltasByKey = new TreeMap<>();
    for (UnresolvedPrepare prepare : prepares) {
      if (group.state().findPrepare(prepare.getCommand().id()) == null) {
        continue;
      }
      boolean visible = isVisible(prepare, timestamp);
      Set<Write> writes = new LinkedHashSet<>();
      ranges.forEach(
          range -> writes.addAll(SortedWrites.selectRange(prepare.getCommand().writes(), range)));
      if (needsChunks(group, prepare, timestamp)) {
        TransactionId transaction = prepare.getCommand().id().transaction();
        ranges.forEach(
            range -> writes.addAll(group.state().getStagedWrites().listWrites(transaction, range)));
      }
      for (Write write : writes) {
        if (write.isDelta()) {
          NavigableMap<Bytes, Bytes> deltas =
              deltasByKey.computeIfAbsent(
                  write.key(), key -> group.state().getDeltaQueues().copyQueued(key, timestamp));
          if (visible) {
            deltas.put(
                prepare
                    .getCommand()
                    .id()
                    .encodeSerialPosition(requireNonNull(prepare.getOutcomeTimestamp())),
                write.getDelta());
          }
        } else if (visible) {
          overrides.put(write.key(), write);
        }
      }
    }
    deltasByKey.forEach(
        (key, deltas) ->
            overrides.put(key, readWithDeltas(group, key, timestamp, deltas.values())));
    return List.copyOf(overrides.values());
  }

  /**
   * Returns {@code results}, one for each of {@code reads}, as they are after {@code overrides}.
   */
  public static List<ReadResult> overlayResults(
      List<ReadRequest> reads, List<ReadResult> results, List<Write> overrides) {
    if (overrides.isEmpty()) {
      return results;
    }
    List<ReadResult> merged = new ArrayList<>(results.size());
    for (int index = 0; index < results.size(); index++) {
      List<Write> writes = SortedWrites.selectRange(overrides, KeyRange.ofRead(reads.get(index)));
      merged.add(
          switch (reads.get(index)) {
            case ReadRequest.Get get ->
                writes.isEmpty()
                    ? results.get(index)
                    : ReadResult.ofValue(get.key(), writes.getFirst().value());
            case ReadRequest.Scan scan ->
                SortedWrites.overlayScan(scan, results.get(index), writes);
          });
    }
    return merged;
  }

  private static Write readWithDeltas(
      GroupContext group, Bytes key, long timestamp, Collection<Bytes> deltas) {
    Bytes value = Mvcc.get(group.replica().getStore(), key, timestamp).value();
    for (Bytes delta : deltas) {
      value = value == null ? null : group.transformer().applyDelta(value, delta);
    }
    return new Write(key, value);
  }
}
