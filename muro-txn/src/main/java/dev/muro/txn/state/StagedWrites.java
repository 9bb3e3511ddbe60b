package dev.muro.txn.state;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The writes that large transactions have staged at one replica. Each chunk is a group record, and
 * only its bounds are in memory.
 */
public final class StagedWrites {
  /** The keys of one chunk lie in {@code span}. The chunks of a transaction are disjoint. */
  record ChunkBounds(TransactionId transaction, Span span) {}

  static final Codec<ChunkBounds> BOUNDS_CODEC = Codec.ofStored(ChunkBounds.class);
  private static final Codec<TransactionId> ID_CODEC = Codec.ofStored(TransactionId.class);
  private static final Codec<List<Write>> WRITES_CODEC = new PackedWrites.ListCodec();

  private final StoreReader store;
  private final Bytes boundsSection;
  private final Bytes chunkSection;

  /** By transaction: the end of each chunk by its first key. No inner map is empty. */
  private final Map<TransactionId, NavigableMap<Bytes, Bytes>> chunks = new LinkedHashMap<>();

  StagedWrites(StoreReader store, Bytes boundsSection, Bytes chunkSection) {
    this.store = store;
    this.boundsSection = boundsSection;
    this.chunkSection = chunkSection;
  }

  /** Returns the transactions that have a chunk, as a view. */
  public Set<TransactionId> getTransactions() {
    return chunks.keySet();
  }

  public int countChunks(TransactionId transaction) {
    return getChunks(transaction).size();
  }

  /**
   * Returns how many chunks {@link #listWrites} would read for all {@code ranges}, up to {@code
   * limit}.
   */
  public int countChunkReads(TransactionId transaction, List<KeyRange> ranges, int limit) {
    int count = 0;
    for (KeyRange range : ranges) {
      for (Bytes _ : findChunks(transaction, range)) {
        if (++count == limit) {
          return count;
        }
      }
    }
    return count;
  }

  /** Reads the writes of {@code transaction} in {@code range} that are still staged. */
  public List<Write> listWrites(TransactionId transaction, KeyRange range) {
    List<Write> writes = new ArrayList<>();
    for (Bytes firstKey : findChunks(transaction, range)) {
      writes.addAll(SortedWrites.selectRange(readChunk(transaction, firstKey), range));
    }
    return writes;
  }

  void addBounds(ChunkBounds bounds) {
    chunks
        .computeIfAbsent(bounds.transaction(), _ -> new TreeMap<>())
        .put(bounds.span().start(), bounds.span().end());
  }

  void addChunk(Command.Stage stage, WriteBatch batch) {
    ChunkBounds bounds =
        new ChunkBounds(stage.transaction(), ((PackedWrites) stage.writes()).getCoveringSpan());
    addBounds(bounds);
    Bytes firstKey = bounds.span().start();
    batch.put(encodeKey(boundsSection, stage.transaction(), firstKey), BOUNDS_CODEC.encode(bounds));
    batch.put(
        encodeKey(chunkSection, stage.transaction(), firstKey),
        WRITES_CODEC.encode(stage.writes()));
  }

  /**
   * Deletes the first chunk of {@code transaction}, which must have one, and returns its writes.
   */
  List<Write> removeFirstChunk(TransactionId transaction, WriteBatch batch) {
    NavigableMap<Bytes, Bytes> remaining =
        requireNonNull(chunks.get(transaction), "no chunk is staged");
    Bytes firstKey = remaining.pollFirstEntry().getKey();
    if (remaining.isEmpty()) {
      chunks.remove(transaction);
    }
    batch.delete(encodeKey(boundsSection, transaction, firstKey));
    batch.delete(encodeKey(chunkSection, transaction, firstKey));
    return readChunk(transaction, firstKey);
  }

  void discardChunks(TransactionId transaction, WriteBatch batch) {
    if (chunks.remove(transaction) != null) {
      batch.deleteRange(Span.ofPrefix(encodeKey(boundsSection, transaction, Bytes.EMPTY)));
      batch.deleteRange(Span.ofPrefix(encodeKey(chunkSection, transaction, Bytes.EMPTY)));
    }
  }

  /** Returns the first keys of the chunks that overlap {@code range}. */
  private Set<Bytes> findChunks(TransactionId transaction, KeyRange range) {
    NavigableMap<Bytes, Bytes> all = getChunks(transaction);
    Span span = range.toSpan();
    Map.Entry<Bytes, Bytes> floor = all.floorEntry(span.start());
    Bytes start =
        floor != null && span.start().compareTo(floor.getValue()) < 0
            ? floor.getKey()
            : span.start();
    return all.subMap(start, span.end()).keySet();
  }

  private NavigableMap<Bytes, Bytes> getChunks(TransactionId transaction) {
    return chunks.getOrDefault(transaction, Collections.emptyNavigableMap());
  }

  private List<Write> readChunk(TransactionId transaction, Bytes firstKey) {
    return WRITES_CODEC.decode(
        requireNonNull(
            store.get(encodeKey(chunkSection, transaction, firstKey)),
            "a staged chunk is missing"));
  }

  private static Bytes encodeKey(Bytes section, TransactionId transaction, Bytes firstKey) {
    return section.concat(ID_CODEC.encode(transaction)).concat(firstKey);
  }
}
