package dev.muro.txn.server.mirror;

import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.StoreReader;
import dev.muro.storage.cache.CacheEntry;
import dev.muro.storage.cache.RecordingReader;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.server.read.DirectRead;
import dev.muro.txn.server.read.VersionReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the cache entries that one mirror lacks. Its node has just sent the same reads here, so
 * they are in this node's row cache, unless their results are too large for any cache.
 */
final class MissReader {

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** After a result that is too large, this many misses in its key space are ignored. */
  private static final int SKIPPED_MISS_COUNT = 32;

  private final StoreReader store;
  private final Map<Span, Integer> skipCountsByKeySpace = new HashMap<>();

  MissReader(StoreReader store) {
    this.store = store;
  }

  /** Returns the entries of {@code misses}, and of the rows that their index scans name. */
  List<CacheEntry> readEntries(List<ReadRequest> misses, GroupDescriptor descriptor) {
    List<CacheEntry> entries = new ArrayList<>(0);
    StoreReader recorder = new RecordingReader(store, entries::add);
    VersionReader reader = new VersionReader(recorder, Mvcc.MAX_TIMESTAMP, MAX_BATCH_BYTES);
    for (ReadRequest miss : misses) {
      if (miss instanceof ReadRequest.Scan scan
          && tryRecordTail(scan, reader, recorder, descriptor)) {
        continue;
      }
      Span keySpace = PackedWrites.getKeySpace(KeyRange.ofRead(miss).start());
      if (skipCountsByKeySpace.computeIfPresent(
              keySpace, (_, count) -> count == 0 ? null : count - 1)
          != null) {
        continue;
      }
      List<ReadRequest> reads = List.of(miss);
      while (!reads.isEmpty()
          && reader.getReadBytes() < MAX_BATCH_BYTES
          && KeyOwnership.ownsAll(descriptor, KeyRange.ofReads(reads))) {
        int previousCount = entries.size();
        List<ReadResult> results = reader.tryReadAll(reads);
        if (results != null
            && (entries.size() == previousCount
                || results.getFirst().rows().size() >= RowCache.MAX_SCAN_ENTRY_COUNT)) {
          skipCountsByKeySpace.put(keySpace, SKIPPED_MISS_COUNT);
        }
        reads = DirectRead.listRowReads(reads, results);
      }
    }
    return entries;
  }

  /** Returns false if the mirror needs the entries of {@code scan} itself. */
  private static boolean tryRecordTail(
      ReadRequest.Scan scan,
      VersionReader reader,
      StoreReader recorder,
      GroupDescriptor descriptor) {
    try {
      return scan.tail() != null
          && KeyOwnership.ownsAll(descriptor, KeyRange.ofSpans(scan.listSpans()))
          && reader.tryReadTail(scan, recorder) != null;
    } catch (ColdReadException _) {
      return true;
    }
  }
}
