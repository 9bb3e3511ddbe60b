package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.FileSync;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.buffer.NetWrites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes each run of a load's batch as an <em>inline segment</em>, whose content lies on the heap
 * and in the record of its extent. RocksDB thus gets one key per run instead of one per row, in the
 * same atomic batch, and a later seal copies the encoded blocks into a file. A run is consecutive
 * puts in a range that has no entry yet. A run of documents would fill the heap, and gets a small
 * file instead. See journal/inline-segments.md. Not thread-safe.
 */
final class RunInliner {
  private static final Logger LOG = LoggerFactory.getLogger(RunInliner.class);

  /** The check of a shorter run's range costs more than the memtable's insertions. */
  static final int MIN_ROW_COUNT = 32;

  /** A run of documents gets a file from this size and row count on, which repay its sync. */
  private static final int MIN_FILE_BYTES = 128 << 10;

  private static final int MIN_FILE_ROW_COUNT = 8;

  /** With the segments that only open views still hold, the heap may take this many limits. */
  private static final int MAX_RETAINED_FACTOR = 3;

  /** The writes {@code startIndex} to {@code endIndex} of a batch, which {@code extent} holds. */
  record Run(int startIndex, int endIndex, long sizeBytes, Extent extent) {}

  /**
   * The runs of a batch.
   *
   * @param vacantRanges ranges without entries, which are cut out of the extents for the runs
   */
  record Result(List<Run> runs, List<Span> vacantRanges) {}

  private final SegmentManifest manifest;
  private final Runnable formatUpgrade;
  private final long maxHeapBytes;
  private final SegmentWriter encoder = SegmentWriter.createInline();

  /** A run lies in one of them. */
  private final LoadedRanges loadedRanges;

  RunInliner(
      SegmentManifest manifest,
      Function<Span, Bytes> vacantEndFinder,
      Runnable formatUpgrade,
      long maxHeapBytes) {
    this.formatUpgrade = formatUpgrade;
    this.manifest = manifest;
    this.maxHeapBytes = maxHeapBytes;
    loadedRanges = new LoadedRanges(vacantEndFinder);
  }

  long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  LoadedRanges getLoadedRanges() {
    return loadedRanges;
  }

  /** Returns null if {@code writes} has no run outside the ranges that {@code isBusy} accepts. */
  @Nullable Result inlineRuns(NetWrites writes, Predicate<Span> isBusy) {
    long heapBytes = manifest.getSet().getRunHeapBytes();
    if (loadedRanges.getRanges().isEmpty()
        || writes.getEntryCount() < MIN_FILE_ROW_COUNT
        || heapBytes >= maxHeapBytes
        || heapBytes + manifest.estimateRetainedHeapBytes() >= MAX_RETAINED_FACTOR * maxHeapBytes) {
      return null;
    }
    RunFinder finder = new RunFinder(isBusy);
    writes.visitWrites(finder);
    finder.finishRun();
    return finder.result.runs().isEmpty() || !trySyncFiles(finder.writtenPaths)
        ? null
        : finder.result;
  }

  /** Makes the files durable before their records are, or else deletes them. */
  private boolean trySyncFiles(List<Path> paths) {
    try {
      for (Path path : paths) {
        FileSync.syncPath(path);
      }
      if (!paths.isEmpty()) {
        FileSync.syncPath(manifest.getDirectory());
      }
      return true;
    } catch (IOException e) {
      LOG.warn("The runs of a batch go to the memtable: {}", e.toString());
      paths.forEach(RunInliner::deleteFile);
      return false;
    }
  }

  /** A restart deletes what this cannot. */
  private static void deleteFile(Path path) {
    var _ = path.toFile().delete();
  }

  private final class RunFinder implements NetWrites.Visitor {
    private final Result result = new Result(new ArrayList<>(), new ArrayList<>());
    private final Predicate<Span> isBusy;
    private final List<Span> ranges = loadedRanges.getRanges();
    private final List<Path> writtenPaths = new ArrayList<>();
    private final List<Bytes> keys = new ArrayList<>();
    private final List<Bytes> values = new ArrayList<>();

    /** The first of the loaded ranges that ends above the last key. */
    private int rangeIndex;

    private int writeIndex;
    private long sizeBytes;

    RunFinder(Predicate<Span> isBusy) {
      this.isBusy = isBusy;
    }

    @Override
    public void visitWrite(
        byte[] data, int keyOffset, int valueOffset, int endOffset, boolean isDeletion) {
      if (rangeIndex < ranges.size()
          && compareKey(data, keyOffset, valueOffset, ranges.get(rangeIndex).end()) >= 0) {
        finishRun();
        rangeIndex = loadedRanges.findFirstEndingAbove(copyBytes(data, keyOffset, valueOffset));
      }
      if (isDeletion
          || rangeIndex == ranges.size()
          || compareKey(data, keyOffset, valueOffset, ranges.get(rangeIndex).start()) < 0) {
        finishRun();
      } else {
        keys.add(copyBytes(data, keyOffset, valueOffset));
        values.add(copyBytes(data, valueOffset, endOffset));
        sizeBytes += endOffset - keyOffset;
      }
      writeIndex++;
    }

    void finishRun() {
      if (keys.size() >= MIN_ROW_COUNT || needsFile()) {
        try {
          addRunIfVacant(new Span(keys.getFirst(), keys.getLast().successor()));
        } catch (IOException | StoreException e) {
          LOG.warn("A run of {} rows goes to the memtable: {}", keys.size(), e.toString());
        }
      }
      keys.clear();
      values.clear();
      sizeBytes = 0;
    }

    private boolean needsFile() {
      return keys.size() >= MIN_FILE_ROW_COUNT
          && sizeBytes >= Math.max(MIN_FILE_BYTES, (long) Documents.MIN_BYTES * keys.size());
    }

    private SegmentFile writeFile(long id, SegmentFile content) throws IOException {
      Path path = manifest.getPath(id);
      try {
        Files.write(path, content.getInlineContent());
        SegmentFile file = manifest.openFile(id);
        writtenPaths.add(path);
        return file;
      } catch (IOException | StoreException e) {
        deleteFile(path);
        throw e;
      }
    }

    private void addRunIfVacant(Span range) throws IOException {
      Span vacantRange = findVacantRange(range);
      if (vacantRange != null
          && !isBusy.test(vacantRange)
          && loadedRanges.isVacant(rangeIndex, vacantRange)) {
        formatUpgrade.run();
        long id = manifest.allocateId();
        SegmentFile content = encoder.encodeInline(keys, values);
        SegmentFile file = needsFile() ? writeFile(id, content) : content;
        Extent extent =
            new Extent(
                range, new LiveSegment(id, file, /* isRun= */ true, encoder.copyKeyHashes()));
        result.runs().add(new Run(writeIndex - keys.size(), writeIndex, sizeBytes, extent));
        result.vacantRanges().add(vacantRange);
      }
    }
  }

  /**
   * Returns null if a segment has an entry in {@code range}. Otherwise it returns that range,
   * extended so that cutting it out leaves no extent without entries, and none ahead of the load.
   */
  private @Nullable Span findVacantRange(Span range) {
    Bytes start = range.start();
    Bytes end = range.end();
    for (Extent extent : manifest.getSet().listExtents(range)) {
      Span covered = requireNonNull(extent.range().intersect(range));
      Bytes nextKey = findFirstKey(extent, new Span(covered.start(), extent.range().end()));
      if (nextKey != null && range.contains(nextKey)) {
        return null;
      }
      end = Bytes.max(end, nextKey == null ? extent.range().end() : nextKey);
      if (findFirstKey(extent, new Span(extent.range().start(), covered.start())) == null) {
        start = Bytes.min(start, extent.range().start());
      }
    }
    return new Span(start, end);
  }

  private static @Nullable Bytes findFirstKey(Extent extent, Span range) {
    try (StoreIterator entries =
        extent.segment().getFile().openIterator(range, Direction.FORWARD, true)) {
      return entries.next() ? entries.getKey() : null;
    }
  }

  private static int compareKey(byte[] data, int start, int end, Bytes key) {
    return Arrays.compareUnsigned(data, start, end, key.unwrap(), 0, key.length());
  }

  private static Bytes copyBytes(byte[] data, int start, int end) {
    return Bytes.wrap(Arrays.copyOfRange(data, start, end));
  }

  /** Returns {@code writes} without {@code runs}. */
  static NetWrites removeRuns(NetWrites writes, List<Run> runs) {
    int rowCount = runs.stream().mapToInt(run -> run.endIndex() - run.startIndex()).sum();
    long sizeBytes = runs.stream().mapToLong(Run::sizeBytes).sum();
    return new NetWrites() {
      @Override
      public List<Span> getDeletedRanges() {
        return writes.getDeletedRanges();
      }

      @Override
      public int getEntryCount() {
        return writes.getEntryCount() - rowCount;
      }

      @Override
      public int getSizeBytes() {
        return (int) (writes.getSizeBytes() - sizeBytes);
      }

      @Override
      public int visitWrites(Visitor visitor) {
        return writes.visitWrites(new RunFilter(runs, visitor)) - rowCount;
      }
    };
  }

  /** Passes on the writes outside {@code runs}. */
  private static final class RunFilter implements NetWrites.Visitor {
    private final List<Run> runs;
    private final NetWrites.Visitor visitor;
    private int runIndex;
    private int writeIndex;

    RunFilter(List<Run> runs, NetWrites.Visitor visitor) {
      this.runs = runs;
      this.visitor = visitor;
    }

    @Override
    public void visitWrite(
        byte[] data, int keyOffset, int valueOffset, int endOffset, boolean isDeletion) {
      if (runIndex == runs.size() || writeIndex < runs.get(runIndex).startIndex()) {
        visitor.visitWrite(data, keyOffset, valueOffset, endOffset, isDeletion);
      } else if (writeIndex + 1 == runs.get(runIndex).endIndex()) {
        runIndex++;
      }
      writeIndex++;
    }
  }
}
