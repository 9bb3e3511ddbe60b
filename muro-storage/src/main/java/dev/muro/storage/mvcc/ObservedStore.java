package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeExport;
import dev.muro.storage.RangeImport;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.RowCache;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A store that reports the changes of user keys to a listener. */
public final class ObservedStore implements Store {
  private static final Span NEWEST_VERSIONS = VersionCodec.getNewestRange(Span.ALL);

  private final Store store;
  private final List<StoreListener> listeners = new CopyOnWriteArrayList<>();

  /** Wraps {@code store}, which nobody may change directly from now on. */
  public ObservedStore(Store store, StoreListener listener) {
    this.store = store;
    listeners.add(listener);
  }

  /** Wraps {@code store} without a listener yet. */
  public ObservedStore(Store store) {
    this.store = store;
  }

  /** Reports all later changes to {@code listener} too. */
  public void addListener(StoreListener listener) {
    listeners.add(listener);
  }

  @Override
  public WriteBatch createBatch() {
    return store.createBatch();
  }

  @Override
  public @Nullable RowCache getRowCache() {
    return store.getRowCache();
  }

  @Override
  public RowCache createRemoteCache() {
    return store.createRemoteCache();
  }

  @Override
  public void write(WriteBatch batch) {
    store.write(batch);
    reportReplacements(batch.getDeletedRanges());
    for (StoreListener listener : listeners) {
      if (!listener.isListening()) {
        continue;
      }
      for (Map.Entry<Bytes, @Nullable Bytes> write : batch.getPointWrites().entrySet()) {
        if (write.getValue() != null && write.getKey().get(0) == StoreKeys.NEWEST_VERSION_SECTION) {
          listener.recordWrite(VersionCodec.decodeNewestKey(write.getKey()), write.getValue());
        }
      }
    }
  }

  @Override
  public boolean hasCapacity(int batchBytes) {
    return store.hasCapacity(batchBytes);
  }

  @Override
  public boolean isCompactionBehind() {
    return store.isCompactionBehind();
  }

  @Override
  public boolean isLoading() {
    return store.isLoading();
  }

  @Override
  public List<Long> listImports() {
    return store.listImports();
  }

  @Override
  public RangeImport openImport(long id) {
    RangeImport staged = store.openImport(id);
    return new RangeImport() {
      @Override
      public List<Integer> listParts() {
        return staged.listParts();
      }

      @Override
      public void visitPart(int part, BiConsumer<Bytes, Bytes> visitor) {
        staged.visitPart(part, visitor);
      }

      @Override
      public void replacePart(int part, EntrySource entries) {
        staged.replacePart(part, entries);
      }

      @Override
      public void discard() {
        staged.discard();
      }

      @Override
      public void appendChunk(Bytes chunk) {
        staged.appendChunk(chunk);
      }

      @Override
      public void finishStaging() {
        staged.finishStaging();
      }

      @Override
      public List<FileManifest.Digest> listReceivedFiles() {
        return staged.listReceivedFiles();
      }

      @Override
      public void commit(List<Span> clearedRanges) {
        // A view that is opened during the commit can see any part of it.
        reportReplacements(clearedRanges);
        try {
          staged.commit(clearedRanges);
        } finally {
          reportReplacements(clearedRanges);
        }
      }

      @Override
      public void close() {
        staged.close();
      }
    };
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return store.get(key);
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    return store.getAll(keys);
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    return store.openIterator(range, direction);
  }

  @Override
  public boolean isWaitingForDisk() {
    return store.isWaitingForDisk();
  }

  @Override
  public StoreReader getNonBlockingReader() {
    return store.getNonBlockingReader();
  }

  @Override
  public StoreReader getMemoryReader() {
    return store.getMemoryReader();
  }

  @Override
  public DeletedRuns getDeletedRuns() {
    return store.getDeletedRuns();
  }

  @Override
  public StoreView openView() {
    return store.openView();
  }

  @Override
  public StoreView openScanView() {
    return store.openScanView();
  }

  @Override
  public StoreView openSamplingView() {
    return store.openSamplingView();
  }

  @Override
  public void flush() {
    store.flush();
  }

  @Override
  public long estimateSizeBytes(Span range) {
    return store.estimateSizeBytes(range);
  }

  @Override
  public RangeExport openExport(StoreView view, List<Span> ranges) {
    return store.openExport(view, ranges);
  }

  @Override
  public void close() {
    store.close();
  }

  private void reportReplacements(List<Span> storeRanges) {
    for (Span range : storeRanges) {
      Span newest = range.intersect(NEWEST_VERSIONS);
      if (newest != null) {
        Span span =
            new Span(
                VersionCodec.decodeNewestKey(newest.start()),
                VersionCodec.decodeNewestKey(newest.end()));
        listeners.forEach(listener -> listener.recordReplacement(span));
      }
    }
  }
}
