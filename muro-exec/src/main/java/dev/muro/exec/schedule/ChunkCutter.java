package dev.muro.exec.schedule;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Cuts tables into chunks, at their groups' boundaries and at sampled keys. Thread-safe. */
public final class ChunkCutter {
  /** A smaller chunk would cost more to open than to read. */
  static final long MIN_CHUNK_BYTES = 1 << 20;

  /**
   * A node that slows down tenfold must still finish the chunk that it is reading, so a chunk is a
   * small part of a copy's share of the group.
   */
  private static final int MAX_CHUNKS_PER_SEGMENT = 128;

  /** A table with many groups gets fewer chunks in each, since the gateway tracks them all. */
  private static final int MAX_CHUNKS_PER_TABLE = 16_384;

  /** A query waits this long for missing samples. Segments without one are not cut. */
  private static final long SAMPLE_TIMEOUT_MILLIS = 500;

  private static final long SAMPLE_LIFETIME_NANOS = 600_000_000_000L;

  /** A sample is replaced when its table has grown or shrunk by this factor. */
  private static final double RESAMPLE_FACTOR = 1.5;

  /** Six tables of 5,000 groups. */
  private static final int MAX_CACHED_SAMPLES = 32_768;

  private record CachedSample(
      CompletableFuture<SpanSampler.Sample> sample, double tableBytes, long createdAtNanos) {}

  private final SpanSampler sampler;

  /** Oldest first. Guarded by this object. */
  private final SequencedMap<Span, CachedSample> samples = new LinkedHashMap<>();

  public ChunkCutter(SpanSampler sampler) {
    this.sampler = sampler;
  }

  /**
   * Returns the chunks of a table of about {@code tableBytes}, cut within the first {@code
   * cutDepth} values of its keys. Blocks.
   */
  public List<SizedChunk> cutTable(int keySpaceId, int cutDepth, Layout layout, double tableBytes) {
    List<Layout.Segment> segments =
        layout.partitionSpan(StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES));
    SpanSampler.Sample uncut =
        new SpanSampler.Sample((long) tableBytes / segments.size(), List.of());
    int keyCount =
        Math.clamp(MAX_CHUNKS_PER_TABLE / segments.size(), 1, MAX_CHUNKS_PER_SEGMENT) - 1;
    List<CompletableFuture<SpanSampler.Sample>> segmentSamples = new ArrayList<>();
    for (Layout.Segment segment : segments) {
      segmentSamples.add(
          tableBytes < 2 * MIN_CHUNK_BYTES || keyCount == 0
              ? CompletableFuture.completedFuture(uncut)
              : getSample(segment.span(), keyCount, tableBytes)
                  .exceptionally(_ -> uncut)
                  .completeOnTimeout(uncut, SAMPLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }
    // A cut within a parent's descendants moves down to that parent, so several may coincide.
    NavigableMap<Bytes, Piece> pieces = new TreeMap<>();
    for (int index = 0; index < segments.size(); index++) {
      for (Piece piece :
          listPieces(segments.get(index).span(), Futures.await(segmentSamples.get(index)))) {
        Bytes start = StorageKeys.truncateSuffix(StorageKeys.getSuffix(piece.firstKey()), cutDepth);
        pieces.merge(start, piece, Piece::merge);
      }
    }
    List<SizedChunk> chunks = new ArrayList<>();
    pieces.forEach(
        (start, piece) -> {
          Bytes end =
              Objects.requireNonNullElse(pieces.higherKey(start), StorageKeys.ALL_SUFFIXES.end());
          chunks.add(
              new SizedChunk(
                  new Chunk(chunks.size(), new Span(start, end)),
                  piece.firstKey(),
                  piece.sizeBytes()));
        });
    return chunks;
  }

  private record Piece(Bytes firstKey, long sizeBytes) {
    Piece merge(Piece next) {
      return new Piece(
          next.sizeBytes >= sizeBytes ? next.firstKey : firstKey, sizeBytes + next.sizeBytes);
    }
  }

  private static List<Piece> listPieces(Span span, SpanSampler.Sample sample) {
    int partCount = sample.keys().size() + 1;
    int pieceCount = Math.clamp(sample.sizeBytes() / MIN_CHUNK_BYTES, 1, partCount);
    List<Piece> pieces = new ArrayList<>();
    for (int index = 0; index < pieceCount; index++) {
      Bytes firstKey =
          index == 0 ? span.start() : sample.keys().get(index * partCount / pieceCount - 1);
      pieces.add(new Piece(firstKey, 1 + sample.sizeBytes() / pieceCount));
    }
    return pieces;
  }

  private synchronized CompletableFuture<SpanSampler.Sample> getSample(
      Span span, int keyCount, double tableBytes) {
    long nowNanos = System.nanoTime();
    while (!samples.isEmpty()
        && (samples.size() > MAX_CACHED_SAMPLES
            || nowNanos - samples.firstEntry().getValue().createdAtNanos()
                > SAMPLE_LIFETIME_NANOS)) {
      samples.pollFirstEntry();
    }
    CachedSample cached = samples.get(span);
    if (cached == null
        || cached.sample().isCompletedExceptionally()
        || Math.abs(Math.log(tableBytes / cached.tableBytes())) > Math.log(RESAMPLE_FACTOR)) {

      cached = new CachedSample(sampler.sampleSpan(span, keyCount), tableBytes, nowNanos);
      samples.putLast(span, cached);
    }
    return cached.sample();
  }
}
