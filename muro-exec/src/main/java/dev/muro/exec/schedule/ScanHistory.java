package dev.muro.exec.schedule;

import dev.muro.catalog.TableLayout;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The nodes that have read each chunk for this gateway, and so probably have its column blocks. Any
 * other copy must first build them, which costs as much as dozens of scans. Thread-safe. See
 * journal/audits-on-cached-blocks.md.
 */
public final class ScanHistory {
  /** Stored bytes of a stage's largest table. It allows for the blocks of the table's parents. */
  private static final double BUILD_BYTES_PER_SECOND = 30e6;

  /** A node drops blocks that are written but not read, so an older read says little. */
  private static final long LIFETIME_NANOS = 120_000_000_000L;

  private static final int MAX_CHUNK_COUNT = 65_536;

  /** Identifies stages that need the same blocks for a chunk of {@code keySpaceId}. */
  record ScanKey(int keySpaceId, Set<Integer> tableIds) {}

  private record Read(NodeId node, long timeNanos) {}

  /** The recent readers of one chunk. */
  public static final class Readers {
    private final LongSupplier clock;

    /** One for each node, the latest first. */
    private volatile List<Read> reads = List.of();

    Readers(LongSupplier clock) {
      this.clock = clock;
    }

    /** Returns the nodes that have read the chunk, the latest first. */
    List<NodeId> listNodes() {
      long nowNanos = clock.getAsLong();
      return reads.stream()
          .filter(read -> nowNanos - read.timeNanos() < LIFETIME_NANOS)
          .map(Read::node)
          .toList();
    }

    synchronized void recordRead(NodeId node) {
      reads =
          Stream.concat(
                  Stream.of(new Read(node, clock.getAsLong())),
                  reads.stream().filter(read -> !read.node().equals(node)))
              .toList();
    }
  }

  private final LongSupplier clock;

  /** By the chunk's first suffix. The least recently used scan is first. */
  private final SequencedMap<ScanKey, NavigableMap<Bytes, Readers>> scans = new LinkedHashMap<>();

  private int chunkCount;

  public ScanHistory(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns the core time to build the blocks of {@code chunk}. */
  static double estimateBuildSeconds(SizedChunk chunk) {
    return chunk.sizeBytes() / BUILD_BYTES_PER_SECOND;
  }

  /**
   * Returns the readers of each of {@code chunks} of {@code layout}. Column segments need no
   * blocks, so their chunks remember none, and leave a busy node at once.
   */
  List<Readers> findReaders(ScanKey key, TableLayout layout, List<SizedChunk> chunks) {
    return layout.listSealedKeySpaces(Instant.now()).contains(key.keySpaceId())
        ? chunks.stream().map(_ -> new Readers(clock)).toList()
        : findRecordedReaders(key, chunks);
  }

  /**
   * After a new cut of the table, a chunk inherits those of the earlier chunk that contained its
   * start.
   */
  private synchronized List<Readers> findRecordedReaders(ScanKey key, List<SizedChunk> chunks) {
    NavigableMap<Bytes, Readers> previous = scans.getOrDefault(key, new TreeMap<>());
    NavigableMap<Bytes, Readers> current = new TreeMap<>();
    for (SizedChunk sized : chunks) {
      Bytes start = sized.chunk().suffixes().start();
      Readers readers = previous.get(start);
      if (readers == null) {
        Map.Entry<Bytes, Readers> containing = previous.floorEntry(start);
        readers = new Readers(clock);
        readers.reads = containing == null ? List.of() : containing.getValue().reads;
      }
      current.put(start, readers);
    }
    scans.putLast(key, current);
    chunkCount += current.size() - previous.size();
    while (chunkCount > MAX_CHUNK_COUNT) {
      chunkCount -= scans.sequencedValues().removeFirst().size();
    }
    return List.copyOf(current.values());
  }
}
