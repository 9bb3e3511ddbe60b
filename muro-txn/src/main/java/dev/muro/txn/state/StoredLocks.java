package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The explicit locks in one group's records. After a split they can include keys of other groups,
 * which a merge removes.
 */
public final class StoredLocks {
  /** {@code sequence} ascends among the records of one transaction. */
  record LockRecord(long sequence, Command.HoldLocks locks) {}

  private static final Codec<LockRecord> CODEC = Codec.ofStored(LockRecord.class);

  private final Bytes keyPrefix;
  private final Map<TransactionId, List<LockRecord>> records = new LinkedHashMap<>();

  /** Loads {@code storedValues}, those of the keys with {@code keyPrefix} in key order. */
  StoredLocks(Bytes keyPrefix, List<Bytes> storedValues) {
    this.keyPrefix = keyPrefix;
    for (Bytes value : storedValues) {
      LockRecord loaded = CODEC.decode(value);
      getRecords(loaded.locks().contender().id()).add(loaded);
    }
  }

  public List<Command.HoldLocks> listLocks() {
    return records.values().stream().flatMap(List::stream).map(LockRecord::locks).toList();
  }

  void addLocks(Command.HoldLocks locks, WriteBatch batch) {
    List<LockRecord> own = getRecords(locks.contender().id());
    own.add(new LockRecord(own.isEmpty() ? 0 : own.getLast().sequence() + 1, locks));
    batch.put(encodeKey(own.getLast()), CODEC.encode(own.getLast()));
  }

  void removeLocks(Command.ReleaseLocks release, WriteBatch batch) {
    List<LockRecord> retained = new ArrayList<>();
    for (LockRecord stored : records.getOrDefault(release.transaction(), List.of())) {
      long number = stored.locks().contender().savepointNumber();
      if (number < release.firstNumber() || number > release.lastNumber()) {
        retained.add(stored);
      } else {
        batch.delete(encodeKey(stored));
      }
    }
    records.compute(release.transaction(), (_, _) -> retained.isEmpty() ? null : retained);
  }

  /** Adds the parts of {@code source} that lie in the normalized {@code spans}. */
  void addLocksWithin(List<Command.HoldLocks> source, List<Span> spans, WriteBatch batch) {
    for (Command.HoldLocks locks : source) {
      List<KeyRange> ranges = new ArrayList<>();
      for (KeyRange range : locks.ranges()) {
        if (range.end() != null) {
          ranges.addAll(KeyRange.ofSpans(SpanSets.intersect(List.of(range.toSpan()), spans)));
        } else if (SpanSets.findContaining(spans, range.start()) != null) {
          ranges.add(range);
        }
      }
      if (!ranges.isEmpty()) {
        addLocks(
            new Command.HoldLocks(
                locks.contender(), locks.stamp(), locks.isExclusive(), ranges, locks.locksKey()),
            batch);
      }
    }
  }

  /**
   * Keeps the locks in {@code ownedSpans}, and takes those on all other keys from {@code source}.
   */
  void mergeLocks(StoredLocks source, List<Span> ownedSpans, WriteBatch batch) {
    List<Command.HoldLocks> own = listLocks();
    records.values().forEach(list -> list.forEach(stored -> batch.delete(encodeKey(stored))));
    records.clear();
    addLocksWithin(own, ownedSpans, batch);
    addLocksWithin(source.listLocks(), SpanSets.subtract(List.of(Span.ALL), ownedSpans), batch);
  }

  private List<LockRecord> getRecords(TransactionId transaction) {
    return records.computeIfAbsent(transaction, _ -> new ArrayList<>(1));
  }

  private Bytes encodeKey(LockRecord stored) {
    TransactionId transaction = stored.locks().contender().id();
    return new BytesWriter()
        .writeRaw(keyPrefix)
        .writeInt(transaction.gateway().value())
        .writeLong(transaction.incarnation())
        .writeLong(transaction.sequence())
        .writeLong(stored.sequence())
        .toBytes();
  }
}
