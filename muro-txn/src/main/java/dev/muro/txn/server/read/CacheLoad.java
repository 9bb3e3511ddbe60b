package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.CacheEntry;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CacheLoadRequest;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupServer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a span that reads cache entries in the background, a chunk at a time. An entry is
 * dropped if its keys were written between the read and {@link #takeEntries}.
 */
public final class CacheLoad {

  /** Caching a chunk takes the node loop about 0.2 ms. */
  private static final int CHUNK_BYTES = 32 << 10;

  private static final int MAX_WRITTEN_KEY_COUNT = 1024;
  private static final int MAX_VOID_CHUNK_COUNT = 200;

  private final NodeServices node;
  private final Store store;
  private final GroupServer owner;
  private final ValueTransformer transformer;
  private final CacheLoadRequest request;

  /** Store keys in {@link #remainder} that were written since the chunk's view was opened. */
  private final NavigableSet<Bytes> writtenKeys = new TreeSet<>();

  /** The store keys that are left, or null at the end. */
  private @Nullable Span remainder;

  /** While it lasts, only applied batches change the span. */
  private long generation;

  private boolean isChunkVoid;

  private @Nullable CacheChunk chunk;
  private boolean isReading;
  private boolean isSizeChecked;
  private int voidChunkCount;

  CacheLoad(GroupServer owner, CacheLoadRequest request) {
    this.owner = owner;
    node = owner.getContext().node();
    store = owner.getContext().replica().getStore();
    transformer = owner.getContext().transformer();
    this.request = request;
    remainder = Mvcc.getStoreRanges(request.span()).getFirst();
  }

  public boolean isFinished() {
    return remainder == null;
  }

  public void cancel() {
    remainder = null;
  }

  void recordBatch(WriteBatch batch) {
    Span range = remainder;
    if (range == null || isChunkVoid) {
      return;
    }
    for (Bytes key : batch.getPointWrites().keySet()) {
      if (range.contains(key)) {
        writtenKeys.add(key);
      }
    }
    if (writtenKeys.size() > MAX_WRITTEN_KEY_COUNT || RowCache.isClearedBy(batch)) {
      isChunkVoid = true;
    }
  }

  /** Returns entries that match the store now, possibly none, and starts to read the next. */
  public List<CacheEntry> takeEntries() {
    List<CacheEntry> entries = new ArrayList<>();
    GroupDescriptor descriptor = owner.getContext().replica().getDescriptor();
    if (owner.getCopy().isDiscarded() || !descriptor.containsSpan(request.span())) {
      cancel();
    }
    if (isReading || isFinished()) {
      return entries;
    }
    if (chunk != null && !isChunkVoid && generation == descriptor.generation()) {
      for (CacheEntry entry : chunk.entries()) {
        Bytes written = writtenKeys.ceiling(entry.key());
        if (entry.isCacheable() && (written == null || !written.startsWith(entry.key()))) {
          entries.add(entry);
        }
      }
      remainder = chunk.remainder();
    } else if (++voidChunkCount > MAX_VOID_CHUNK_COUNT) {
      cancel();
    }
    chunk = null;
    writtenKeys.clear();
    isChunkVoid = false;
    generation = descriptor.generation();
    if (remainder != null) {
      startChunk(remainder);
    }
    return entries;
  }

  private void startChunk(Span range) {
    boolean checksSize = !isSizeChecked;
    isSizeChecked = true;
    isReading = true;
    StoreView view = store.openScanView();
    node.offloadRead(
        WorkClass.BACKGROUND,
        view,
        () ->
            checksSize && store.estimateSizeBytes(range) > request.maxBytes()
                ? new CacheChunk(List.of(), null)
                : readChunk(view, range),
        result -> {
          isReading = false;
          chunk = result;
          if (result == null) {
            cancel();
          }
        });
  }

  private CacheChunk readChunk(StoreReader view, Span range) {
    if (!(request.example() instanceof ReadRequest.Scan scan)) {
      return CacheChunk.readRows(view, range, CHUNK_BYTES);
    }
    return CacheChunk.readScans(
        view,
        range,
        CHUNK_BYTES,
        scan.reverse() ? Direction.REVERSE : Direction.FORWARD,
        scan.maxRows(),
        // A store key is a section byte and the user key.
        key ->
            key.slice(
                0,
                1 + transformer.findPrefixLength(key.slice(1, key.length()), scan.span().start())));
  }
}
