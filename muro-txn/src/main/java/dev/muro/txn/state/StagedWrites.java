package dev.muro.txn.state;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The writes that large transactions have staged at one replica. Each chunk is a group record, and
 * so are its bounds. Only short bounds are also in memory, since those of long keys are as large as
 * their chunks.
 */
public final class StagedWrites {
  /** The keys of one chunk lie in {@code span}. The chunks of a transaction are disjoint. */
  record ChunkBounds(TransactionId transaction, Span span) {}

  /** The chunks of one transaction. */
  private static final class ChunkIndex {
    int count;

    /** The size of the chunks that this process has staged and not yet applied. */
    long sizeBytes;

    /** The end of each chunk by its first key; null once a chunk's bounds were too long. */
    @Nullable NavigableMap<Bytes, Bytes> cachedBounds = new TreeMap<>();

    /** No chunk starts below it. It spares a scan of the store the records of removed chunks. */
    Bytes lowestKey = Bytes.EMPTY;

    /** The first keys of the chunks that have deltas. */
    final NavigableSet<Bytes> deltaChunkKeys = new TreeSet<>();
  }

  /** The largest transaction then caches at most 16 MiB of keys. */
  private static final int MAX_CACHED_BOUNDS_BYTES = 256;

  static final Codec<ChunkBounds> BOUNDS_CODEC = Codec.ofStored(ChunkBounds.class);
  private static final Codec<TransactionId> ID_CODEC = Codec.ofStored(TransactionId.class);
  private static final Codec<List<Write>> WRITES_CODEC = new PackedWrites.ListCodec();

  private final StoreReader store;
  private final Bytes boundsSection;
  private final Bytes chunkSection;
  private final Bytes format3ChunkSection;

  /** Has a second record of the bounds of each chunk with deltas. */
  private final Bytes deltaSection;

  /** No index is empty. */
  private final Map<TransactionId, ChunkIndex> chunks = new LinkedHashMap<>();

  StagedWrites(
      StoreReader store,
      Bytes boundsSection,
      Bytes chunkSection,
      Bytes format3ChunkSection,
      Bytes deltaSection) {
    this.deltaSection = deltaSection;
    this.format3ChunkSection = format3ChunkSection;
    this.store = store;
    this.boundsSection = boundsSection;
    this.chunkSection = chunkSection;
  }

  /** Returns the transactions that have a chunk, as a view. */
  public Set<TransactionId> getTransactions() {
    return chunks.keySet();
  }

  /** Returns about how many bytes the application of all chunks will write. */
  public long getSizeBytes() {
    return chunks.isEmpty()
        ? 0
        : chunks.values().stream().mapToLong(index -> index.sizeBytes).sum();
  }

  public int countChunks(TransactionId transaction) {
    ChunkIndex index = chunks.get(transaction);
    return index == null ? 0 : index.count;
  }

  /**
   * Returns how many chunks {@link #listWrites} would read for all {@code ranges}, up to {@code
   * limit}.
   */
  public int countChunkReads(TransactionId transaction, List<KeyRange> ranges, int limit) {
    int count = 0;
    for (KeyRange range : ranges) {
      count += findChunks(transaction, range, limit - count).size();
      if (count == limit) {
        break;
      }
    }
    return count;
  }

  /** Reads the writes of {@code transaction} in {@code range} that are still staged. */
  public List<Write> listWrites(TransactionId transaction, KeyRange range) {
    List<Write> writes = new ArrayList<>();
    for (Bytes firstKey : findChunks(transaction, range, Integer.MAX_VALUE)) {
      writes.addAll(SortedWrites.selectRange(readChunk(transaction, firstKey), range));
    }
    return writes;
  }

  /** Reads the deltas of all remaining chunks of {@code transaction}. */
  public List<Write> listDeltas(TransactionId transaction) {
    ChunkIndex index = chunks.get(transaction);
    return index == null
        ? List.of()
        : index.deltaChunkKeys.stream()
            .flatMap(firstKey -> readDeltas(transaction, firstKey).stream())
            .toList();
  }

  /** Reads the deltas of the one at {@code position} among the remaining chunks. */
  public List<Write> listDeltas(TransactionId transaction, int position) {
    ChunkIndex index = requireNonNull(chunks.get(transaction), "no chunk is staged");
    if (index.deltaChunkKeys.isEmpty()) {
      return List.of();
    }
    Bytes firstKey = findChunks(transaction, KeyRange.ofSpan(Span.ALL), position + 1).get(position);
    return index.deltaChunkKeys.contains(firstKey) ? readDeltas(transaction, firstKey) : List.of();
  }

  private List<Write> readDeltas(TransactionId transaction, Bytes firstKey) {
    return readChunk(transaction, firstKey).stream().filter(Write::isDelta).toList();
  }

  /** Records that the chunk with {@code bounds}, which were added, has deltas. */
  void addDeltaBounds(ChunkBounds bounds) {
    requireNonNull(chunks.get(bounds.transaction())).deltaChunkKeys.add(bounds.span().start());
  }

  void addBounds(ChunkBounds bounds) {
    ChunkIndex index = chunks.computeIfAbsent(bounds.transaction(), _ -> new ChunkIndex());
    index.count++;
    index.lowestKey = Bytes.EMPTY;
    Span span = bounds.span();
    if (span.start().length() + span.end().length() > MAX_CACHED_BOUNDS_BYTES) {
      index.cachedBounds = null;
    } else if (index.cachedBounds != null) {
      index.cachedBounds.put(span.start(), span.end());
    }
  }

  void addChunk(Command.Stage stage, WriteBatch batch) {
    Bytes firstKey = SortedWrites.getKey(stage.writes(), 0);
    Bytes lastKey = SortedWrites.getKey(stage.writes(), stage.writes().size() - 1);
    ChunkBounds bounds =
        new ChunkBounds(stage.transaction(), new Span(firstKey, lastKey.successor()));
    boolean repeated =
        findChunks(stage.transaction(), KeyRange.ofKey(firstKey), 1).contains(firstKey);
    addBounds(bounds);
    ChunkIndex index = requireNonNull(chunks.get(stage.transaction()));
    if (repeated) {
      index.count--;
    } else {
      index.sizeBytes += SortedWrites.computeSizeBytes(stage.writes());
    }
    batch.put(encodeKey(boundsSection, stage.transaction(), firstKey), BOUNDS_CODEC.encode(bounds));
    if (SortedWrites.listDeltaCandidates(stage.writes()).stream().anyMatch(Write::isDelta)) {
      addDeltaBounds(bounds);
      batch.put(
          encodeKey(deltaSection, stage.transaction(), firstKey), BOUNDS_CODEC.encode(bounds));
    }
    batch.put(
        encodeKey(chunkSection, stage.transaction(), firstKey),
        WRITES_CODEC.encode(stage.writes()));
  }

  /**
   * Removes the first chunk of {@code transaction}, which must have one, and returns its writes.
   */
  List<Write> removeFirstChunk(TransactionId transaction, WriteBatch batch) {
    ChunkIndex index = requireNonNull(chunks.get(transaction), "no chunk is staged");
    Bytes firstKey =
        index.cachedBounds != null
            ? index.cachedBounds.pollFirstEntry().getKey()
            : readBounds(
                    new Span(
                        encodeKey(boundsSection, transaction, index.lowestKey),
                        Span.ofPrefix(encodeKey(boundsSection, transaction, Bytes.EMPTY)).end()),
                    Direction.FORWARD,
                    1)
                .getFirst()
                .start();
    index.lowestKey = firstKey;
    if (index.deltaChunkKeys.remove(firstKey)) {
      batch.delete(encodeKey(deltaSection, transaction, firstKey));
    }
    if (--index.count == 0) {
      // One range deletion lets a compaction drop the chunks' files without reading them.
      discardChunks(transaction, batch);
    } else {
      batch.delete(encodeKey(boundsSection, transaction, firstKey));
    }
    List<Write> writes = readChunk(transaction, firstKey);
    index.sizeBytes = Math.max(0, index.sizeBytes - SortedWrites.computeSizeBytes(writes));
    return writes;
  }

  void discardChunks(TransactionId transaction, WriteBatch batch) {
    ChunkIndex index = chunks.remove(transaction);
    if (index != null) {
      index.deltaChunkKeys.forEach(key -> batch.delete(encodeKey(deltaSection, transaction, key)));
      for (Bytes section : List.of(boundsSection, chunkSection, format3ChunkSection)) {
        batch.deleteRange(Span.ofPrefix(encodeKey(section, transaction, Bytes.EMPTY)));
      }
    }
  }

  /** Returns the first keys of up to {@code limit} chunks that overlap {@code range}. */
  private List<Bytes> findChunks(TransactionId transaction, KeyRange range, int limit) {
    ChunkIndex index = chunks.get(transaction);
    Span span = range.toSpan();
    if (index == null || span.end().compareTo(index.lowestKey) <= 0) {
      return List.of();
    }
    if (index.cachedBounds != null) {
      Map.Entry<Bytes, Bytes> floor = index.cachedBounds.floorEntry(span.start());
      Bytes start =
          floor != null && span.start().compareTo(floor.getValue()) < 0
              ? floor.getKey()
              : span.start();
      return index.cachedBounds.subMap(start, span.end()).keySet().stream().limit(limit).toList();
    }
    Bytes start = index.lowestKey;
    if (span.start().compareTo(start) > 0) {
      List<Span> previous =
          readBounds(encodeBoundsRange(transaction, start, span.start()), Direction.REVERSE, 1);
      start =
          !previous.isEmpty() && previous.getFirst().contains(span.start())
              ? previous.getFirst().start()
              : span.start();
    }
    return readBounds(encodeBoundsRange(transaction, start, span.end()), Direction.FORWARD, limit)
        .stream()
        .map(Span::start)
        .toList();
  }

  private Span encodeBoundsRange(TransactionId transaction, Bytes start, Bytes end) {
    return new Span(
        encodeKey(boundsSection, transaction, start), encodeKey(boundsSection, transaction, end));
  }

  private List<Span> readBounds(Span storeRange, Direction direction, int limit) {
    List<Span> spans = new ArrayList<>();
    try (StoreIterator iterator = store.openIterator(storeRange, direction)) {
      while (spans.size() < limit && iterator.next()) {
        spans.add(BOUNDS_CODEC.decode(iterator.getValue()).span());
      }
    }
    return spans;
  }

  private List<Write> readChunk(TransactionId transaction, Bytes firstKey) {
    Bytes chunk = store.get(encodeKey(chunkSection, transaction, firstKey));
    return WRITES_CODEC.decode(
        requireNonNull(
            chunk != null
                ? chunk
                : store.get(encodeKey(format3ChunkSection, transaction, firstKey)),
            "a staged chunk is missing"));
  }

  private static Bytes encodeKey(Bytes section, TransactionId transaction, Bytes firstKey) {
    return section.concat(ID_CODEC.encode(transaction)).concat(firstKey);
  }
}
