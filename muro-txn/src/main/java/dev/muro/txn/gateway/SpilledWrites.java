package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.DiskFullException;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.common.WorkClass;
import dev.muro.storage.Direction;
import dev.muro.storage.KeyFilter;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a large transaction that have left its buffer. They are node records in the
 * gateway's store, which sorts them and finds them again for the transaction's own reads. Only
 * {@link #discard} may be called concurrently with other methods.
 */
final class SpilledWrites {
  private static final Bytes SECTION = StoreKeys.encodeNodeKey(Bytes.ofUtf8("spill/"));
  private static final int INSERT_FLAG = 1;
  private static final int DELETION_FLAG = 2;
  private static final int REFERENCE_FLAG = 4;

  /** A value of this size is worth the system call that reads it from {@link SpilledValues}. */
  private static final int MIN_SEPARATE_BYTES = 512;

  /** The node loop's own write waits for a running one, so these are short. */
  private static final int MAX_BATCH_WRITE_COUNT = 256;

  /** Lets 4% of the absent keys pass at 4 million keys. */
  private static final int FILTER_BYTES = 4 << 20;

  /** A first spill of this many writes releases more heap than the filter takes. */
  private static final int MIN_FILTERED_WRITE_COUNT = 32_768;

  /** What is known about the writes of one key space. */
  private static final class KeySpace {
    Span coveringSpan;
    boolean hasInserts;
    boolean hasDeletions;

    KeySpace(Span coveringSpan) {
      this.coveringSpan = coveringSpan;
    }
  }

  /** {@code storedValue} is null if the key had no write. */
  record JournalEntry(Bytes key, @Nullable Bytes storedValue) {}

  /** What one batch has replaced. */
  record JournalPage(List<JournalEntry> entries) {}

  private static final Codec<JournalPage> JOURNAL_CODEC = Codec.of(JournalPage.class);

  private final Environment environment;
  private final long id;
  private final Store store;
  private final ValueSizes valueSizes;
  private final Bytes prefix;

  /** By the start of the key space. */
  private final NavigableMap<Bytes, KeySpace> keySpaces = new TreeMap<>();

  /** Has all keys. It spares each scattered insert a lookup in the store. */
  private @Nullable KeyFilter keyFilter;

  /** Created for the first long value. */
  private volatile @Nullable SpilledValues longValues;

  private volatile boolean discarded;
  private long journalLength;
  private long keyBytes;

  SpilledWrites(Environment environment, Store store, ValueSizes valueSizes, long id) {
    this.environment = environment;
    this.id = id;
    this.valueSizes = valueSizes;
    this.store = store;
    prefix = new BytesWriter().writeRaw(SECTION).writeLong(id).toBytes();
  }

  /** Deletes what the transactions of an earlier process have left in {@code store}. */
  static void deleteAll(Store store) {
    boolean hasLeftovers;
    try (StoreIterator iterator = store.openIterator(Span.ofPrefix(SECTION), Direction.FORWARD)) {
      hasLeftovers = iterator.next();
    }
    if (hasLeftovers) {
      deletePrefix(store, SECTION);
    }
  }

  long getHeapBytes() {
    return keyFilter == null ? 0 : FILTER_BYTES;
  }

  /**
   * Adds {@code writes}, which are sorted by key and replace earlier writes of their keys.
   *
   * @param isUndoable whether the journal keeps what they replace, for {@link #undoWrites}
   */
  synchronized void addWrites(List<Write> writes, boolean isUndoable) {
    if (discarded) {
      return;
    }
    if (keySpaces.isEmpty() && writes.size() >= MIN_FILTERED_WRITE_COUNT) {
      keyFilter = new KeyFilter(FILTER_BYTES / Long.BYTES);
      keyFilter.markComplete();
    }
    // First, so that a failure adds none of the writes.
    Iterator<Bytes> references = writeLongValues(writes).iterator();
    for (int start = 0; start < writes.size(); start += MAX_BATCH_WRITE_COUNT) {
      WriteBatch batch = store.createBatch();
      List<JournalEntry> replaced = new ArrayList<>();
      for (Write write :
          writes.subList(start, Math.min(writes.size(), start + MAX_BATCH_WRITE_COUNT))) {
        if (isUndoable) {
          replaced.add(new JournalEntry(write.key(), findStoredValue(write.key())));
        }
        recordKey(write);
        batch.put(
            prefix.concat(write.key()),
            encodeValue(write, hasLongValue(write) ? references.next() : null));
      }
      if (isUndoable) {
        batch.put(
            encodeJournalKey(journalLength++), JOURNAL_CODEC.encode(new JournalPage(replaced)));
      }
      store.write(batch);
    }
  }

  long getJournalLength() {
    return journalLength;
  }

  /**
   * Restores the writes from when the journal had {@code length}. {@code pacer} precedes each
   * batch.
   */
  void undoWrites(long length, Runnable pacer) {
    while (journalLength > length) {
      pacer.run();
      undoLastPage();
    }
  }

  private synchronized void undoLastPage() {
    if (discarded) {
      throw LockingSession.createCancellation();
    }
    Bytes journalKey = encodeJournalKey(journalLength - 1);
    WriteBatch batch = store.createBatch();
    for (JournalEntry entry :
        JOURNAL_CODEC.decode(requireNonNull(store.get(journalKey))).entries()) {
      Bytes storedValue = entry.storedValue();
      if (storedValue == null) {
        batch.delete(prefix.concat(entry.key()));
      } else {
        batch.put(prefix.concat(entry.key()), storedValue);
      }
    }
    batch.delete(journalKey);
    store.write(batch);
    journalLength--;
  }

  /** The journal follows the keys of all writes. */
  private Bytes encodeJournalKey(long index) {
    return new BytesWriter().writeRaw(prefix).writeRaw(Span.ALL.end()).writeLong(index).toBytes();
  }

  private static boolean hasLongValue(Write write) {
    Bytes value = write.value();
    return value != null && value.length() >= MIN_SEPARATE_BYTES;
  }

  private List<Bytes> writeLongValues(List<Write> writes) {
    List<Bytes> references = new ArrayList<>();
    try {
      SpilledValues values = longValues;
      for (Write write : writes) {
        if (hasLongValue(write)) {
          if (values == null) {
            values = new SpilledValues(environment.disk(), id);
            longValues = values;
          }
          references.add(values.appendValue(requireNonNull(write.value())));
        }
      }
      if (values != null) {
        values.flush();
      }
    } catch (IOException e) {
      throw new MuroException(
          DiskFullException.isCauseOf(e) ? SqlState.DISK_FULL : SqlState.IO_ERROR,
          "the gateway could not spill the writes of a large transaction: " + e.getMessage(),
          e);
    }
    return references;
  }

  ValueSizes getValueSizes() {
    return valueSizes;
  }

  @Nullable Write findWrite(Bytes key) {
    Bytes value = findStoredValue(key);
    return value == null ? null : decodeWrite(key, value);
  }

  private @Nullable Bytes findStoredValue(Bytes key) {
    boolean isAbsent =
        findKeySpace(key) == null || (keyFilter != null && keyFilter.excludesKey(key));
    return isAbsent ? null : store.get(prefix.concat(key));
  }

  /** Returns whether {@code key} has a write of the kind {@code INSERT}. */
  boolean hasInsert(Bytes key) {
    KeySpace keySpace = findKeySpace(key);
    Write write = keySpace != null && keySpace.hasInserts ? findWrite(key) : null;
    return write != null && write.kind() == Write.Kind.INSERT;
  }

  /** Returns the first writes of {@code scan} in its order, within its limits. */
  List<Write> listWrites(ReadRequest.Scan scan) {
    return keySpaces.values().stream()
            .anyMatch(keySpace -> keySpace.coveringSpan.overlaps(scan.span()))
        ? readWrites(store, scan)
        : List.of();
  }

  /** As {@link #listWrites}, from {@code reader}, which is the store or a view of it. */
  List<Write> readWrites(StoreReader reader, ReadRequest.Scan scan) {
    List<Write> writes = new ArrayList<>();
    long byteCount = 0;
    Span range = new Span(prefix.concat(scan.span().start()), prefix.concat(scan.span().end()));
    try (StoreIterator iterator =
        reader.openIterator(range, scan.reverse() ? Direction.REVERSE : Direction.FORWARD)) {
      while (writes.size() < scan.maxRows() && byteCount < scan.maxBytes() && iterator.next()) {
        Bytes storeKey = iterator.getKey();
        writes.add(
            decodeWrite(storeKey.slice(prefix.length(), storeKey.length()), iterator.getValue()));
        byteCount += writes.getLast().getSizeBytes();
      }
    }
    return writes;
  }

  /** Returns the span of all writes in the key space of {@code key}, or null if it has none. */
  @Nullable StagedSpan findCoveringSpan(Bytes key) {
    KeySpace keySpace = keySpaces.get(PackedWrites.getKeySpace(key).start());
    return keySpace == null ? null : new StagedSpan(keySpace.coveringSpan, keySpace.hasDeletions);
  }

  /** Returns an upper bound of the size of the keys. It is 0 only if there has been no write. */
  long getKeyBytes() {
    return keyBytes;
  }

  /** Deletes the writes, and ignores later ones. Idempotent. */
  synchronized void discard() {
    if (!discarded) {
      discarded = true;
      deletePrefix(store, prefix);
      SpilledValues values = longValues;
      if (values != null) {
        // Freeing a large file takes long. A failure leaves nothing to clean up.
        var _ =
            environment
                .loop()
                .offload(
                    WorkClass.REBALANCE,
                    () -> {
                      values.close();
                      return true;
                    });
      }
    }
  }

  private static void deletePrefix(Store store, Bytes prefix) {
    WriteBatch batch = store.createBatch();
    batch.deleteRange(Span.ofPrefix(prefix));
    store.write(batch);
  }

  /** Returns the key space whose covering span contains {@code key}, or null. */
  private @Nullable KeySpace findKeySpace(Bytes key) {
    Map.Entry<Bytes, KeySpace> floor = keySpaces.floorEntry(key);
    return floor != null && floor.getValue().coveringSpan.contains(key) ? floor.getValue() : null;
  }

  private void recordKey(Write write) {
    Bytes key = write.key();
    keyBytes += 1 + key.length();
    if (keyFilter != null) {
      keyFilter.addKey(key);
    }
    KeySpace keySpace =
        keySpaces.computeIfAbsent(
            PackedWrites.getKeySpace(key).start(), _ -> new KeySpace(Span.ofKey(key)));
    Span covering = keySpace.coveringSpan;
    if (!covering.contains(key)) {
      keySpace.coveringSpan =
          new Span(Bytes.min(covering.start(), key), Bytes.max(covering.end(), key.successor()));
    }
    keySpace.hasInserts |= write.kind() == Write.Kind.INSERT;
    keySpace.hasDeletions |= write.value() == null;
  }

  private static Bytes encodeValue(Write write, @Nullable Bytes reference) {
    Bytes value = write.value();
    int flags = write.kind() == Write.Kind.INSERT ? INSERT_FLAG : 0;
    if (reference != null) {
      return Bytes.of(flags | REFERENCE_FLAG).concat(reference);
    }
    return value == null ? Bytes.of(flags | DELETION_FLAG) : Bytes.of(flags).concat(value);
  }

  private Write decodeWrite(Bytes key, Bytes stored) {
    int flags = stored.get(0);
    return new Write(
        key,
        (flags & DELETION_FLAG) == 0 ? resolveValue(flags, stored.slice(1, stored.length())) : null,
        (flags & INSERT_FLAG) == 0 ? Write.Kind.REPLACE : Write.Kind.INSERT);
  }

  private Bytes resolveValue(int flags, Bytes content) {
    try {
      return (flags & REFERENCE_FLAG) == 0
          ? content
          : requireNonNull(longValues).readValue(content);
    } catch (IOException e) {
      throw discarded
          ? LockingSession.createCancellation()
          : new MuroException(
              SqlState.IO_ERROR,
              "the gateway could not read its spilled writes: " + e.getMessage(),
              e);
    }
  }
}
