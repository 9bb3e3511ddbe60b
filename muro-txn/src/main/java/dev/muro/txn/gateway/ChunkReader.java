package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.Layout;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.gateway.StagedChecks.Item;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the spilled writes of a transaction with its staged checks, and cuts them into chunks. It
 * runs off the node loop.
 *
 * @param layout the layout of all chunks, so that their spans are disjoint
 * @param chunkItemCount the writes, conditions and reads of one chunk, unless they share a key
 * @param locksSpilledKeys whether the spilled writes are few enough for a lock per key
 */
record ChunkReader(
    Layout layout,
    SpilledWrites spill,
    StagedChecks checks,
    int chunkItemCount,
    boolean locksSpilledKeys) {
  static final int MAX_CHUNK_BYTES = 64 << 10;

  /** One read of the spill takes about this many chunks. */
  static final int CHUNKS_PER_READ = 16;

  /** Bounds the estimated size of the stored values that one chunk supersedes. */
  private static final int MAX_SUPERSEDED_BYTES = 128 << 10;

  /** The part of a transaction before {@code endKey}, in one key space and one group. */
  record Chunk(GroupId group, StagedSpan span, boolean locksKeys, CommitPart part, Bytes endKey) {}

  /** Returns the first chunks from {@code startKey} on, or none at the end. */
  List<Chunk> readChunks(StoreView view, Bytes startKey) {
    List<Item> items = readItems(view, startKey);
    List<Chunk> chunks = new ArrayList<>();
    for (int start = 0, end; start < items.size(); start = end) {
      Bytes firstKey = items.get(start).key();
      Layout.Segment segment = layout.locateSegment(firstKey);
      Bytes endKey = Bytes.min(segment.span().end(), PackedWrites.getKeySpace(firstKey).end());
      int valueBytes = Math.max(1, spill.getValueSizes().estimateValueBytes(firstKey));
      int maxCount = Math.clamp(MAX_SUPERSEDED_BYTES / valueBytes, 1, chunkItemCount);
      long sizeBytes = items.get(start).getSizeBytes();
      for (end = start + 1; end < items.size(); end++) {
        Item item = items.get(end);
        sizeBytes += item.getSizeBytes();
        if (item.key().compareTo(endKey) >= 0
            || ((end - start >= maxCount || sizeBytes > MAX_CHUNK_BYTES)
                && !item.key().equals(items.get(end - 1).key()))) {
          break;
        }
      }
      chunks.add(createChunk(segment, items.subList(start, end)));
    }
    return chunks;
  }

  /** Returns all items of the first keys from {@code startKey} on, in key order. */
  private List<Item> readItems(StoreView view, Bytes startKey) {
    ReadRequest.Scan scan =
        new ReadRequest.Scan(
            new Span(startKey, Span.ALL.end()),
            false,
            CHUNKS_PER_READ * chunkItemCount,
            CHUNKS_PER_READ * MAX_CHUNK_BYTES);
    List<Write> writes = spill.readWrites(view, scan);
    boolean isLastRead =
        writes.size() < scan.maxRows() && SortedWrites.computeSizeBytes(writes) < scan.maxBytes();
    Bytes endKey = isLastRead ? Span.ALL.end() : writes.getLast().key().successor();
    List<Item> items = new ArrayList<>(writes.size());
    long sizeBytes = 0;
    for (Item item : checks.listItemsFrom(startKey)) {
      if (item.key().compareTo(endKey) >= 0) {
        break;
      }
      items.add(item);
      sizeBytes += item.getSizeBytes();
      if (items.size() >= scan.maxRows() || sizeBytes >= scan.maxBytes()) {
        endKey = item.key().successor();
      }
    }
    for (Write write : writes) {
      if (write.key().compareTo(endKey) < 0) {
        items.add(Item.ofWrite(write));
      }
    }
    items.sort(StagedChecks.KEY_ORDER);
    return items;
  }

  private Chunk createChunk(Layout.Segment segment, List<Item> items) {
    List<Write> writes = new ArrayList<>(items.size());
    List<Condition> conditions = new ArrayList<>(0);
    List<ObservedRead> reads = new ArrayList<>(0);
    Bytes deltaKey = null;
    for (Item item : items) {
      if (item.write() != null) {
        writes.add(item.write());
        deltaKey = item.write().isDelta() ? item.key() : deltaKey;
      } else if (item.read() != null) {
        reads.add(item.read());
      } else if (!(requireNonNull(item.condition()).present() && item.key().equals(deltaKey))) {
        // A delta needs its key to be present anyway.
        conditions.add(item.condition());
      }
    }
    Bytes firstKey = items.getFirst().key();
    StagedSpan spilled = spill.findCoveringSpan(firstKey);
    Span covering =
        coverSpans(spilled == null ? null : spilled.span(), checks.findCoveringSpan(firstKey));
    return new Chunk(
        segment.route().getGroupId(),
        new StagedSpan(
            requireNonNull(covering.intersect(segment.span())),
            spilled != null && spilled.hasDeletions()),
        locksSpilledKeys || spilled == null,
        new CommitPart(deltaKey == null ? PackedWrites.pack(writes) : writes, conditions, reads),
        items.getLast().key().successor());
  }

  private static Span coverSpans(@Nullable Span first, @Nullable Span second) {
    return first == null || second == null
        ? requireNonNull(first == null ? second : first)
        : new Span(Bytes.min(first.start(), second.start()), Bytes.max(first.end(), second.end()));
  }
}
