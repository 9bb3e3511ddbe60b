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
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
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

  /** A transaction with staged deltas. They block nothing until it has {@code prepare}. */
  private static final class StagedTransaction {
    Command.@Nullable Prepare prepare;
  }

  /** Exists while the key has a staged delta, or an unresolved prepare with one. */
  private static final class KeyQueue {
    final NavigableSet<Long> prepareTimestamps = new TreeSet<>();

    /** By serial position. */
    final NavigableMap<Bytes, QueuedDelta> deltas = new TreeMap<>();

    final List<StagedTransaction> stagedTransactions = new ArrayList<>(0);

    /** Returns the lowest timestamp at which a pending delta can commit, or Long.MAX_VALUE. */
    long findBlockedTimestamp() {
      long timestamp = prepareTimestamps.isEmpty() ? Long.MAX_VALUE : prepareTimestamps.first();
      for (StagedTransaction staged : stagedTransactions) {
        timestamp =
            staged.prepare == null ? timestamp : Math.min(timestamp, staged.prepare.timestamp());
      }
      return timestamp;
    }

    boolean isUnused() {
      return prepareTimestamps.isEmpty() && stagedTransactions.isEmpty();
    }
  }

  private final ValueTransformer transformer;
  private final LongFunction<Bytes> recordKeyEncoder;
  private final LongSupplier collectionThreshold;
  private final Map<Bytes, KeyQueue> queues = new HashMap<>();
  private final Map<TransactionId, StagedTransaction> stagedTransactions = new HashMap<>();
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

  /** Returns false only if no key that {@code prepare} writes has a queued delta. */
  public boolean hasQueuedBehind(Command.Prepare prepare) {
    return !queues.isEmpty()
        && (hasStagedDeltas(prepare)
            || prepare.writes().stream()
                .anyMatch(write -> write.isDelta() && countQueued(write.key()) > 0));
  }

  public boolean hasStagedDeltas(Command.Prepare prepare) {
    return prepare.hasStagedWrites() && stagedTransactions.containsKey(prepare.id().transaction());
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
    if (hasStagedDeltas(prepare)) {
      requireNonNull(stagedTransactions.get(prepare.id().transaction())).prepare = prepare;
    }
  }

  /** Adds the deltas among the {@code writes} of a chunk, before its prepare. Idempotent. */
  void addChunk(TransactionId transaction, List<Write> writes) {
    for (Write write : SortedWrites.listDeltaCandidates(writes)) {
      if (write.isDelta()) {
        StagedTransaction staged =
            stagedTransactions.computeIfAbsent(transaction, _ -> new StagedTransaction());
        KeyQueue queue = queues.computeIfAbsent(write.key(), _ -> new KeyQueue());
        if (!queue.stagedTransactions.contains(staged)) {
          queue.stagedTransactions.add(staged);
        }
      }
    }
  }

  /** Commits the deltas among the {@code writes} of a chunk at {@code timestamp}. */
  void commitChunk(
      TransactionId transaction, List<Write> writes, long timestamp, WriteBatch batch) {
    for (Write write : SortedWrites.listDeltaCandidates(writes)) {
      if (write.isDelta()) {
        StagedTransaction staged = requireNonNull(stagedTransactions.get(transaction));
        KeyQueue queue = requireNonNull(queues.get(write.key()));
        queue.stagedTransactions.remove(staged);
        commitDelta(queue, write, requireNonNull(staged.prepare).id(), timestamp, batch);
        releaseDeltas(write.key(), queue, batch);
      }
    }
  }

  /** Ends the staged deltas of {@code transaction} that were not committed. */
  void discardChunks(TransactionId transaction, WriteBatch batch) {
    StagedTransaction staged = stagedTransactions.remove(transaction);
    if (staged != null) {
      for (Bytes key : List.copyOf(queues.keySet())) {
        KeyQueue queue = requireNonNull(queues.get(key));
        if (queue.stagedTransactions.remove(staged)) {
          releaseDeltas(key, queue, batch);
        }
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
      commitDelta(queue, write, id, timestamp, batch);
    }
  }

  private void commitDelta(
      KeyQueue queue, Write write, CommitId id, long timestamp, WriteBatch batch) {
    if (queue.deltas.isEmpty() && timestamp < queue.findBlockedTimestamp()) {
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
      if (SortedWrites.findIndex(evaluated, write.key()) >= 0) {
        Invariants.check(
            queue.deltas.isEmpty() && queue.findBlockedTimestamp() == Long.MAX_VALUE,
            "the evaluated key %s has another pending delta",
            write.key());
      } else if (timestamp != Request.Resolve.ABORTED) {
        commitDelta(queue, write, prepare.id(), timestamp, batch);
      }
      releaseDeltas(write.key(), queue, batch);
    }
  }

  /** Writes the deltas of {@code queue} that are no longer blocked. */
  private void releaseDeltas(Bytes key, KeyQueue queue, WriteBatch batch) {
    long blockedTimestamp = queue.findBlockedTimestamp();
    while (!queue.deltas.isEmpty()
        && queue.deltas.firstEntry().getValue().timestamp() < blockedTimestamp) {
      QueuedDelta queued = queue.deltas.pollFirstEntry().getValue();
      batch.delete(recordKeyEncoder.apply(queued.sequence()));
      writeVersion(key, queued.timestamp(), queued.delta(), batch);
    }
    if (queue.isUnused()) {
      queues.remove(key);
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
