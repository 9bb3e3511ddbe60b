package dev.muro.txn.state;

import static java.util.Objects.requireNonNull;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes committed deltas to the store as whole versions, in timestamp order. Deltas commit out of
 * that order, so one is queued while its key has an unresolved prepare at or below its timestamp.
 * No snapshot at that timestamp can read the key meanwhile, since it waits for the same prepare.
 */
public final class DeltaQueues {
  /** A committed delta that is not in the store's versions. {@code sequence} names its record. */
  record QueuedDelta(
      long timestamp,
      long sequence,
      Bytes key,
      Bytes delta,
      @AddedField @Nullable Bytes serialPosition) {
    /** A record without a position has only additions, whose order does not matter. */
    Bytes getPosition() {
      return serialPosition != null
          ? serialPosition
          : new BytesWriter().writeLong(timestamp).writeLong(sequence).toBytes();
    }
  }

  static final Codec<QueuedDelta> CODEC = Codec.ofStored(QueuedDelta.class);

  /** Exists while the key has an unresolved prepare with a delta. */
  private static final class KeyQueue {
    final NavigableSet<Long> prepareTimestamps = new TreeSet<>();

    /** By serial position. */
    final NavigableMap<Bytes, QueuedDelta> deltas = new TreeMap<>();
  }

  private final ValueTransformer transformer;
  private final LongFunction<Bytes> recordKeyEncoder;
  private final LongSupplier collectionThreshold;
  private final Map<Bytes, KeyQueue> queues = new HashMap<>();
  private long lastSequence;

  DeltaQueues(
      ValueTransformer transformer,
      LongFunction<Bytes> recordKeyEncoder,
      LongSupplier collectionThreshold) {
    this.collectionThreshold = collectionThreshold;
    this.transformer = transformer;
    this.recordKeyEncoder = recordKeyEncoder;
  }

  /** Returns the number of committed deltas that the versions of {@code key} lack. */
  public int countQueued(Bytes key) {
    KeyQueue queue = queues.get(key);
    return queue == null ? 0 : queue.deltas.size();
  }

  /** Returns the queued deltas of {@code key} up to {@code timestamp}, by serial position. */
  public NavigableMap<Bytes, Bytes> copyQueued(Bytes key, long timestamp) {
    NavigableMap<Bytes, Bytes> copy = new TreeMap<>();
    KeyQueue queue = queues.get(key);
    if (queue != null) {
      queue.deltas.forEach(
          (position, queued) -> {
            if (queued.timestamp() <= timestamp) {
              copy.put(position, queued.delta());
            }
          });
    }
    return copy;
  }

  /** Returns {@code storedValue}, the newest version of {@code key}, with its queued deltas. */
  public Bytes applyQueued(Bytes key, Bytes storedValue) {
    KeyQueue queue = queues.get(key);
    Bytes value = storedValue;
    if (queue != null) {
      for (QueuedDelta queued : queue.deltas.values()) {
        value = transformer.applyDelta(value, queued.delta());
      }
    }
    return value;
  }

  /** Returns whether a key that {@code prepare} writes has a queued delta. */
  public boolean hasQueuedBehind(Command.Prepare prepare) {
    return !queues.isEmpty()
        && prepare.writes().stream()
            .anyMatch(write -> write.isDelta() && countQueued(write.key()) > 0);
  }

  void addPrepare(Command.Prepare prepare) {
    for (Write write : SortedWrites.listDeltaCandidates(prepare.writes())) {
      if (write.isDelta()) {
        queues
            .computeIfAbsent(write.key(), _ -> new KeyQueue())
            .prepareTimestamps
            .add(prepare.timestamp());
      }
    }
  }

  /** Adds a record that was read from the store, after the prepares. */
  void loadDelta(QueuedDelta queued) {
    requireNonNull(queues.get(queued.key()), "a queued delta has no prepare")
        .deltas
        .put(queued.getPosition(), queued);
    lastSequence = Math.max(lastSequence, queued.sequence());
  }

  /** Commits {@code write} in a transaction that has no prepare. */
  void commitDelta(Write write, CommitId id, long timestamp, WriteBatch batch) {
    KeyQueue queue = queues.get(write.key());
    if (queue == null) {
      writeVersion(write.key(), timestamp, write.getDelta(), batch);
    } else {
      enqueueDelta(queue, write, id, timestamp, batch);
    }
  }

  /**
   * Commits the deltas of {@code prepare} at {@code timestamp}, unless that is an abort. The caller
   * stores those whose keys are in {@code evaluated}.
   */
  void resolvePrepare(
      Command.Prepare prepare, long timestamp, List<Write> evaluated, WriteBatch batch) {
    for (Write write : SortedWrites.listDeltaCandidates(prepare.writes())) {
      if (!write.isDelta()) {
        continue;
      }
      KeyQueue queue = requireNonNull(queues.get(write.key()));
      queue.prepareTimestamps.remove(prepare.timestamp());
      long blockedFrom =
          queue.prepareTimestamps.isEmpty() ? Long.MAX_VALUE : queue.prepareTimestamps.first();
      boolean committed = timestamp != Request.Resolve.ABORTED;
      if (SortedWrites.findIndex(evaluated, write.key()) >= 0) {
        Invariants.check(
            queue.deltas.isEmpty() && queue.prepareTimestamps.isEmpty(),
            "the evaluated key %s has another pending delta",
            write.key());
      } else if (committed && queue.deltas.isEmpty() && timestamp < blockedFrom) {
        writeVersion(write.key(), timestamp, write.getDelta(), batch);
      } else if (committed) {
        enqueueDelta(queue, write, prepare.id(), timestamp, batch);
      }
      while (!queue.deltas.isEmpty()
          && queue.deltas.firstEntry().getValue().timestamp() < blockedFrom) {
        QueuedDelta queued = queue.deltas.pollFirstEntry().getValue();
        batch.delete(recordKeyEncoder.apply(queued.sequence()));
        writeVersion(queued.key(), queued.timestamp(), queued.delta(), batch);
      }
      if (queue.prepareTimestamps.isEmpty()) {
        queues.remove(write.key());
      }
    }
  }

  private void enqueueDelta(
      KeyQueue queue, Write write, CommitId id, long timestamp, WriteBatch batch) {
    QueuedDelta queued =
        new QueuedDelta(
            timestamp,
            ++lastSequence,
            write.key(),
            transformer.stripConditions(write.getDelta()),
            id.encodeSerialPosition(timestamp));
    queue.deltas.put(queued.getPosition(), queued);
    batch.insert(recordKeyEncoder.apply(queued.sequence()), CODEC.encode(queued));
  }

  private void writeVersion(Bytes key, long timestamp, Bytes delta, WriteBatch batch) {
    // The key is absent only if its span was cleared, as when its table is dropped.
    Mvcc.updateIfPresent(
        batch,
        key,
        timestamp,
        value -> transformer.applyDelta(value, delta),
        collectionThreshold.getAsLong());
  }
}
