package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.FileSync;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.VersionCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the entries of a range into a new segment, while the range is read and written. Nothing
 * that a reader of the store sees changes. All methods block.
 */
public final class SegmentSealer {
  /** What a sealer needs of its store. */
  public interface Host {
    /** Opens a view of RocksDB and the segments, without the write-behind buffer. */
    StoreView openBaseView();

    /** Estimates the bytes of {@code range} in RocksDB. */
    long estimateDatabaseBytes(Span range);

    /** See {@link dev.muro.storage.Store#isLoading}. */
    boolean isLoading();

    /** Makes earlier releases refuse the store, and creates the directory of the segments. */
    void prepareForSegments();

    /** Has RocksDB's files rid of the entries of the sealed {@code ranges}. */
    void compactRanges(List<Span> ranges);
  }

  /** Runs the expensive part of a seal, which holds no lock. */
  public interface Worker {
    /** Runs on the calling thread, at full speed. */
    Worker DIRECT =
        new Worker() {
          @Override
          public void runWork(Runnable work) {
            work.run();
          }

          @Override
          public boolean finishStep() {
            return true;
          }
        };

    /** Returns once {@code work} has, and throws what it throws. */
    void runWork(Runnable work);

    /** Called by the work every few entries. It may pause, and returns false to cancel. */
    boolean finishStep();
  }

  /** A sealed range, and the size of its file. */
  public record Result(Span range, long sizeBytes) {}

  private final SegmentManifest manifest;
  private final OverlayWriter writer;
  private final Host host;

  public SegmentSealer(SegmentManifest manifest, OverlayWriter writer, Host host) {
    this.manifest = manifest;
    this.writer = writer;
    this.host = host;
  }

  SegmentManifest getManifest() {
    return manifest;
  }

  OverlayWriter getWriter() {
    return writer;
  }

  Host getHost() {
    return host;
  }

  /** Lets reads skip the key space of the store key {@code key} for as long as it is empty. */
  public void markIfEmpty(Bytes key) {
    writer.markIfEmpty(key, host::openBaseView);
  }

  /**
   * Lets the runs of a load in {@code ranges} become inline segments, and those elsewhere no
   * longer.
   *
   * @param ranges disjoint ranges of newest versions, each in one key space
   */
  public void setLoadedRanges(List<Span> ranges) {
    writer.setLoadedRanges(ranges.stream().sorted(Comparator.comparing(Span::start)).toList());
  }

  /**
   * Seals the first entries of {@code range}, a range of newest versions. Returns null if there is
   * nothing to seal, or a deletion, an import, many writes or {@code worker} have prevented it.
   */
  public @Nullable Result trySealPrefix(Span range, SegmentLimits limits, Worker worker) {
    Invariants.check(
        VersionCodec.getNewestRange(Span.ALL).contains(range) && !range.isEmpty(),
        "range %s must hold newest versions",
        range);
    host.prepareForSegments();
    OverlayWriter.Seal seal = writer.tryBeginSeal(range, host::openBaseView);
    if (seal == null) {
      return null;
    }
    Build build = new Build(seal, range, limits, worker);
    // After a failure of the commit, the store may list the file.
    boolean keepsFile = false;
    try {
      worker.runWork(build);
      Span sealedRange = build.sealedRange;
      LiveSegment segment = build.segment;
      if (sealedRange == null) {
        return null;
      }
      keepsFile = true;
      keepsFile = writer.tryCommitSeal(seal, sealedRange, segment);
      return keepsFile
          ? new Result(sealedRange, segment == null ? 0 : segment.getFile().getSizeBytes())
          : null;
    } finally {
      writer.endSeal(seal);
      if (!keepsFile) {
        // A restart deletes what this cannot.
        var _ = manifest.getPath(build.id).toFile().delete();
      }
    }
  }

  /** Writes, syncs and verifies one file. */
  private final class Build implements Runnable {
    private final long id = manifest.allocateId();
    private final OverlayWriter.Seal seal;
    private final Span range;
    private final SegmentLimits limits;
    private final Worker worker;

    /** Null unless the build is complete. */
    private @Nullable Span sealedRange;

    /** Null for a range without entries. */
    private @Nullable LiveSegment segment;

    Build(OverlayWriter.Seal seal, Span range, SegmentLimits limits, Worker worker) {
      this.seal = seal;
      this.range = range;
      this.limits = limits;
      this.worker = worker;
    }

    @Override
    public void run() {
      Path path = manifest.getPath(id);
      try (StoreIterator entries = seal.getView().openIterator(range, Direction.FORWARD)) {
        if (!entries.next()) {
          sealedRange = manifest.overlapsExtent(range) ? range : null;
          return;
        }
        Bytes end;
        boolean hasEncodedEntries;
        try (SegmentWriter output = new SegmentWriter(path)) {
          end = writeRange(output);
          if (end == null) {
            return;
          }
          output.finishFile();
          hasEncodedEntries = output.getEntryBytes() > 0;
        }
        // Damage that is found now costs only the new file, so it is not reported as the store's.
        try (SegmentFile written = new SegmentFile(path, StoreException::new)) {
          if (!hasEncodedEntries) {
            written.verifyPages();
          } else if (!written.tryVerifyContent(this::mayContinue)) {
            return;
          }
        }
        FileSync.syncPath(manifest.getDirectory());
        segment = manifest.openSegment(id);
        sealedRange = new Span(range.start(), end);
      } catch (IOException e) {
        throw new StoreException("cannot write segment " + path, e);
      }
    }

    /** Returns the first key that the limits omit, or the range's end, or null if cancelled. */
    private @Nullable Bytes writeRange(SegmentWriter output) throws IOException {
      Bytes position = range.start();
      boolean hasSkippedExtent = false;
      for (Extent extent : seal.getExtents()) {
        if (extent.segment().getKeyHashes() == null
            || !range.contains(extent.range())
            || !extent.isExact()) {
          hasSkippedExtent = true;
        } else {
          Bytes end =
              seal.hasOnlySegments() && !hasSkippedExtent
                  ? extent.range().start()
                  : encodeEntries(output, new Span(position, extent.range().start()));
          hasSkippedExtent = false;
          if (!extent.range().start().equals(end) || limits.isReachedBy(output)) {
            return end;
          }
          if (!mayContinue()) {
            return null;
          }
          output.copyBlocks(extent.segment());
          position = extent.range().end();
        }
      }
      return encodeEntries(output, new Span(position, range.end()));
    }

    private @Nullable Bytes encodeEntries(SegmentWriter output, Span part) throws IOException {
      try (StoreIterator entries = seal.getView().openIterator(part, Direction.FORWARD)) {
        return entries.next()
            ? output.addEntries(entries, part.end(), limits, this::mayContinue)
            : part.end();
      }
    }

    private boolean mayContinue() {
      return !seal.isAbandoned() && worker.finishStep();
    }
  }
}
