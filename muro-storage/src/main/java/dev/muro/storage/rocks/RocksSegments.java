package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.segment.MergedReader;
import dev.muro.storage.segment.MergedView;
import dev.muro.storage.segment.SegmentManifest;
import dev.muro.storage.segment.SegmentSealer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Range;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/** Connects the column segments of a store to its RocksDB instance. */
final class RocksSegments implements SegmentSealer.Host {
  private final RocksStore store;
  private final Path storeDirectory;
  private final SegmentManifest manifest;
  private final FailureReporter failures;
  private boolean isPrepared;

  RocksSegments(RocksStore store, Path storeDirectory, FailureReporter failures) {
    this.store = store;
    this.failures = failures;
    this.storeDirectory = storeDirectory;
    manifest = new SegmentManifest(storeDirectory.resolve("segments"), failures::reportFailure);
  }

  SegmentManifest getManifest() {
    return manifest;
  }

  /** Opens a view of RocksDB and the segments. */
  StoreView openView(RocksView.Mode mode) {
    if (mode != RocksView.Mode.SAMPLING) {
      return MergedView.open(manifest, () -> store.openDatabaseView(mode));
    }
    // Without a snapshot, it must follow the rows that a seal moves.
    StoreView database = store.openDatabaseView(mode);
    StoreReader reader = new MergedReader(manifest, database, database, /* mayBlock= */ true);
    return new StoreView() {
      @Override
      public @Nullable Bytes get(Bytes key) {
        return reader.get(key);
      }

      @Override
      public StoreIterator openIterator(Span range, Direction direction) {
        return reader.openIterator(range, direction);
      }

      @Override
      public void close() {
        database.close();
      }
    };
  }

  @Override
  public StoreView openBaseView() {
    return openView(RocksView.Mode.SCANNING);
  }

  /** Leaves out the entries that a seal has deleted from RocksDB, but no compaction yet. */
  long estimateSizeBytes(Span range) {
    long sizeBytes = manifest.estimateSizeBytes(range);
    for (Span unsealed : manifest.listUnsealedRanges(range)) {
      sizeBytes += estimateDatabaseBytes(unsealed);
    }
    return sizeBytes;
  }

  @Override
  public long estimateDatabaseBytes(Span range) {
    long[] sizeBytes = {0};
    store.runNative(
        "estimate of a size",
        () -> {
          try (Slice start = new Slice(range.start().unwrap());
              Slice end = new Slice(range.end().unwrap())) {
            sizeBytes[0] =
                store.getDatabase()
                    .getApproximateSizes(
                        List.of(new Range(start, end)),
                        SizeApproximationFlag.INCLUDE_FILES,
                        SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
          }
        });
    return sizeBytes[0];
  }

  @Override
  public synchronized void prepareForSegments() {
    if (!isPrepared) {
      // It takes no reference, since a closing store still drains its buffer.
      try {
        Files.createDirectories(manifest.getDirectory());
        StoreFormat.markSegments(storeDirectory);
      } catch (IOException e) {
        throw failures.reportFailure("upgrade of the format failed: " + e.getMessage(), e);
      }
      isPrepared = true;
    }
  }

  @Override
  public boolean isLoading() {
    return store.isLoading();
  }

  @Override
  public void compactRanges(List<Span> ranges) {
    store.getCompactor().recordDeletions(ranges);
  }
}
