package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of a node, and the keys that changed since they were built or patched. Thread-safe.
 *
 * <p>A change is forgotten only when a block that contains it is installed, or when the minimum
 * sequence of its key space rises above it. So a block is installed only if its view is newer than
 * that minimum and than the blocks that it replaces.
 */
final class BlockIndex {
  /**
   * What the index has at one key.
   *
   * @param block the block that contains the key, if any
   * @param changedKeys the changed keys of that block, ascending
   * @param nextStart the start of the following block, if any
   * @param minSequence no block is accepted from a view that was requested before this
   */
  record Lookup(
      @Nullable ColumnBlock block,
      List<Bytes> changedKeys,
      @Nullable Bytes nextStart,
      long minSequence) {}

  private static final int CHANGE_BYTES = 112;

  /** A younger block is not evicted for another, or a scan beyond the budget would hit nothing. */
  private static final long MIN_RESIDENCY_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Recording and patching a change costs about as much as building this many rows. */
  private static final int BUILT_ROWS_PER_CHANGE = 12;

  private final ChangeLog log;
  private final BlockLimits limits;
  private final NavigableMap<Bytes, ColumnBlock> blocks = new TreeMap<>();

  /** For each key, a sequence from after its last change. */
  private final NavigableMap<Bytes, Long> changes = new TreeMap<>();

  /** By tracked key space. */
  private final NavigableMap<Integer, Long> minSequences = new TreeMap<>();

  /** By key space, the changes since a scan last looked a block up. */
  private final Int2LongOpenHashMap unscannedChangeCounts = new Int2LongOpenHashMap();

  private long appliedChangeCount;
  private long heapBytes;
  private long diskBytes;
  private long evictedAtNanos = System.nanoTime();

  BlockIndex(ChangeLog log, BlockLimits limits) {
    this.log = log;
    this.limits = limits;
  }

  synchronized long getHeapBytes() {
    return heapBytes;
  }

  synchronized long getDiskBytes() {
    return diskBytes;
  }

  /** Returns how many written keys were recorded since the last call. */
  synchronized long takeAppliedChangeCount() {
    long count = appliedChangeCount;
    appliedChangeCount = 0;
    return count;
  }

  /** Starts to record the changes of {@code keySpaceId}. Call it before requesting a view. */
  synchronized void trackKeySpace(int keySpaceId) {
    applyChanges();
    if (!minSequences.containsKey(keySpaceId)) {
      minSequences.put(keySpaceId, 0L);
      publishKeySpaces();
      minSequences.put(keySpaceId, log.takeSequence());
    }
  }

  /** Looks {@code key} up. Call it after opening the view that will resolve the changed keys. */
  synchronized Lookup findBlock(Bytes key, boolean isUse) {
    applyChanges();
    Map.Entry<Bytes, ColumnBlock> floor = blocks.floorEntry(key);
    ColumnBlock block =
        floor != null && floor.getValue().span.contains(key) ? floor.getValue() : null;
    if (block != null && isUse) {
      block.usedAtNanos = System.nanoTime();
    }
    if (isUse) {
      unscannedChangeCounts.remove(StorageKeys.getKeySpaceId(key));
    }
    return new Lookup(
        block,
        block == null ? List.of() : new ArrayList<>(getChanges(block.span).keySet()),
        blocks.higherKey(key),
        getMinSequence(key));
  }

  /** Returns whether a file of a new block would fit, after evicting old blocks if necessary. */
  synchronized boolean makeRoom() {
    long nowNanos = System.nanoTime();
    if (!hasRoom() && nowNanos - evictedAtNanos > MIN_RESIDENCY_NANOS / 16) {
      evictedAtNanos = nowNanos;
      dropBlocksUnusedFor(MIN_RESIDENCY_NANOS);
    }
    return hasRoom();
  }

  /**
   * Installs {@code block} unless the index has changed too much since {@code view} was requested.
   *
   * @param original the block that was patched, or null if {@code block} was read from the store
   * @param newerKeys the keys with a version above the view's timestamp; they stay changed
   */
  synchronized boolean installBlock(
      ColumnBlock block, @Nullable ColumnBlock original, SourceView view, List<Bytes> newerKeys) {
    applyChanges();
    List<ColumnBlock> replaced = listBlocks(block.span);
    if (view.requestSequence() < getMinSequence(block.span.start())
        || !replaced.stream().allMatch(view::isAtOrAfter)
        || (original != null && !replaced.equals(List.of(original)))) {
      return false;
    }
    for (ColumnBlock old : replaced) {
      if (block.span.contains(old.span)) {
        removeBlock(old, !old.base.equals(block.base));
      } else {
        dropBlock(old);
      }
    }
    removeChanges(getChanges(block.span), view.requestSequence());
    newerKeys.forEach(key -> addChange(key, view.requestSequence()));
    block.usedAtNanos = original == null ? System.nanoTime() : original.usedAtNanos;
    blocks.put(block.span.start(), block);
    heapBytes += block.estimateHeapBytes();
    diskBytes += block.base.getSizeBytes();
    return true;
  }

  /** Drops {@code block} if it is still installed. */
  synchronized void dropBlock(ColumnBlock block) {
    if (block.equals(blocks.get(block.span.start()))) {
      removeBlock(block, true);
      raiseMinSequence(StorageKeys.getKeySpaceId(block.span.start()), block.viewSequence);
    }
  }

  synchronized void dropBlocksUnusedFor(long ageNanos) {
    long nowNanos = System.nanoTime();
    blocks.values().stream()
        .filter(block -> nowNanos - block.usedAtNanos >= ageNanos)
        .toList()
        .forEach(this::dropBlock);
  }

  /**
   * Drops each key space whose upkeep since its last scan has cost more than a rebuild, and ignores
   * its writes.
   */
  synchronized void dropUnscannedKeySpaces() {
    applyChanges();
    for (int keySpaceId : unscannedChangeCounts.keySet().toIntArray()) {
      long changeCount = unscannedChangeCounts.get(keySpaceId);
      Span span = getKeySpaceSpan(keySpaceId);
      if (changeCount > limits.blockRowCount()
          && changeCount * BUILT_ROWS_PER_CHANGE
              > listBlocks(span).stream().mapToLong(block -> block.base.rowCount()).sum()) {
        listBlocks(span).forEach(this::dropBlock);
        removeChanges(getChanges(span), Long.MAX_VALUE);
        minSequences.remove(keySpaceId);
        publishKeySpaces();
      }
    }
    unscannedChangeCounts.keySet().retainAll(minSequences.keySet());
  }

  /** Forgets the changes before {@code sequence} that lie in no block, and unused key spaces. */
  synchronized void forgetUncoveredChanges(long sequence) {
    applyChanges();
    Bytes start = Span.ALL.start();
    for (ColumnBlock block : blocks.values()) {
      removeChanges(getChanges(new Span(start, block.span.start())), sequence);
      start = block.span.end();
    }
    removeChanges(changes.tailMap(start, true), sequence);
    minSequences
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() < sequence
                    && listBlocks(getKeySpaceSpan(entry.getKey())).isEmpty());
    minSequences.replaceAll((_, minimum) -> Math.max(minimum, sequence));
    publishKeySpaces();
  }

  private static Span getKeySpaceSpan(int keySpaceId) {
    return StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES);
  }

  private boolean hasRoom() {
    return diskBytes < limits.diskBytes() && heapBytes < limits.heapBytes() / 4 * 3;
  }

  private long getMinSequence(Bytes key) {
    return minSequences.getOrDefault(StorageKeys.getKeySpaceId(key), Long.MAX_VALUE);
  }

  private void raiseMinSequence(int keySpaceId, long sequence) {
    minSequences.computeIfPresent(keySpaceId, (_, minimum) -> Math.max(minimum, sequence));
  }

  private void publishKeySpaces() {
    log.setTrackedKeySpaces(minSequences.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private void applyChanges() {
    ChangeLog.Changes taken = log.takeChanges();
    long sequence = log.takeSequence();
    for (Bytes key : taken.keys()) {
      addChange(key, sequence);
      unscannedChangeCounts.addTo(StorageKeys.getKeySpaceId(key), 1);
    }
    appliedChangeCount += taken.keys().size();
    taken.invalidSpans().forEach(this::invalidateSpan);
    if (heapBytes > limits.heapBytes()) {
      // Writes outpace the refresh, as in a bulk load. Building anew is cheaper than patching.
      invalidateSpan(Span.ALL);
      removeChanges(changes, Long.MAX_VALUE);
      minSequences.clear();
      publishKeySpaces();
    }
  }

  private void invalidateSpan(Span span) {
    listBlocks(span).forEach(this::dropBlock);
    for (int keySpaceId : List.copyOf(minSequences.keySet())) {
      if (span.overlaps(getKeySpaceSpan(keySpaceId))) {
        raiseMinSequence(keySpaceId, log.takeSequence());
      }
    }
  }

  private List<ColumnBlock> listBlocks(Span span) {
    Bytes first = Objects.requireNonNullElse(blocks.floorKey(span.start()), span.start());
    return blocks.subMap(first, span.end()).values().stream()
        .filter(block -> block.span.overlaps(span))
        .toList();
  }

  private NavigableMap<Bytes, Long> getChanges(Span span) {
    return changes.subMap(span.start(), true, span.end(), false);
  }

  private void addChange(Bytes key, long sequence) {
    int previousCount = changes.size();
    changes.merge(key, sequence, Math::max);
    heapBytes += changes.size() > previousCount ? CHANGE_BYTES + key.length() : 0;
  }

  private void removeChanges(Map<Bytes, Long> range, long maxSequence) {
    for (Iterator<Map.Entry<Bytes, Long>> entries = range.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Bytes, Long> entry = entries.next();
      if (entry.getValue() <= maxSequence) {
        heapBytes -= CHANGE_BYTES + entry.getKey().length();
        entries.remove();
      }
    }
  }

  private void removeBlock(ColumnBlock block, boolean deletesFile) {
    blocks.remove(block.span.start());
    heapBytes -= block.estimateHeapBytes();
    diskBytes -= block.base.getSizeBytes();
    if (deletesFile) {
      block.base.deleteFile();
    }
  }
}
