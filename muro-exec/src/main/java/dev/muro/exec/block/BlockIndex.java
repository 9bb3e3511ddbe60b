package dev.muro.exec.block;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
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
 * that minimum and than the blocks that it replaces. All changes of one key are in one list, in
 * order.
 */
final class BlockIndex {
  /**
   * What the index has at one key.
   *
   * @param block the block that contains the key, if any
   * @param changes the writes that this block may lack
   * @param nextStart the start of the following block, if any
   * @param minSequence no block is accepted from a view that was requested before this
   */
  record Lookup(
      @Nullable ColumnBlock block,
      List<Change> changes,
      @Nullable Bytes nextStart,
      long minSequence) {}

  /** A key space whose changes are recorded. */
  private static final class KeySpace {
    private long minSequence;

    /** The recent changes that lie in no block, for the blocks that are being built. */
    private final ChangeList uncoveredChanges = new ChangeList();
  }

  /** A younger block is not evicted for another, or a scan beyond the budget would hit nothing. */
  private static final long MIN_RESIDENCY_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Recording and patching a change costs about as much as building this many rows. */
  private static final int BUILT_ROWS_PER_CHANGE = 6;

  private final ChangeLog log;
  private final BlockLimits limits;
  private final NavigableMap<Bytes, ColumnBlock> blocks = new TreeMap<>();

  private final NavigableMap<Integer, KeySpace> keySpaces = new TreeMap<>();

  /** By key space, the changes of blocks since a scan last looked a block up. */
  private final Int2LongOpenHashMap unscannedChangeCounts = new Int2LongOpenHashMap();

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

  /**
   * Returns the start of the first block above {@code key} with at least {@code minChangeCount}
   * changes.
   */
  synchronized @Nullable Bytes findChangedBlock(Bytes key, int minChangeCount) {
    for (ColumnBlock block : blocks.tailMap(key, false).values()) {
      if (block.changes.size() >= minChangeCount) {
        return block.span.start();
      }
    }
    return null;
  }

  /** Starts to record the changes of {@code keySpaceId}. Call it before requesting a view. */
  synchronized void trackKeySpace(int keySpaceId) {
    applyChanges();
    if (!keySpaces.containsKey(keySpaceId)) {
      KeySpace keySpace = new KeySpace();
      keySpaces.put(keySpaceId, keySpace);
      publishKeySpaces();
      keySpace.minSequence = log.takeSequence();
    }
  }

  /** Looks {@code key} up. Call it after opening the view that will resolve the changed keys. */
  synchronized Lookup findBlock(Bytes key, boolean isUse) {
    applyChanges();
    ColumnBlock block = findContainingBlock(key);
    if (block != null && isUse) {
      block.usedAtNanos = System.nanoTime();
    }
    if (isUse) {
      unscannedChangeCounts.remove(StorageKeys.getKeySpaceId(key));
    }
    return new Lookup(
        block,
        block == null ? List.of() : block.changes.copyChanges(),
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
      ColumnBlock block, @Nullable ColumnBlock original, SourceView view, List<Change> newerKeys) {
    applyChanges();
    List<ColumnBlock> replaced = listBlocks(block.span);
    if (view.requestSequence() < getMinSequence(block.span.start())
        || !replaced.stream().allMatch(view::isAtOrAfter)
        || (original != null && !replaced.equals(List.of(original)))) {
      return false;
    }
    ChangeList changes = new ChangeList();
    for (ColumnBlock old : replaced) {
      if (block.span.contains(old.span)) {
        removeBlock(old, !old.base.equals(block.base));
        old.changes.moveChanges(changes);
      } else {
        dropBlock(old);
      }
    }
    if (original == null) {
      getKeySpace(block)
          .uncoveredChanges
          .moveChanges(changes, change -> block.span.contains(change.key()));
    }
    heapBytes -= changes.removeChangesBelow(view.requestSequence());
    newerKeys.forEach(change -> block.changes.addChange(chargeChange(change)));
    changes.listChanges().forEach(block.changes::addChange);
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
      KeySpace keySpace = getKeySpace(block);
      block.changes.moveChanges(keySpace.uncoveredChanges);
      keySpace.minSequence = Math.max(keySpace.minSequence, block.viewSequence);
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
        dropKeySpace(keySpaceId);
      }
    }
  }

  /** Forgets the changes before {@code sequence} that lie in no block, and unused key spaces. */
  synchronized void forgetUncoveredChanges(long sequence) {
    applyChanges();
    Map.copyOf(keySpaces)
        .forEach(
            (keySpaceId, keySpace) -> {
              if (keySpace.minSequence < sequence
                  && listBlocks(getKeySpaceSpan(keySpaceId)).isEmpty()) {
                dropKeySpace(keySpaceId);
              } else {
                heapBytes -= keySpace.uncoveredChanges.removeChangesBelow(sequence);
                keySpace.minSequence = Math.max(keySpace.minSequence, sequence);
              }
            });
  }

  private void dropKeySpace(int keySpaceId) {
    listBlocks(getKeySpaceSpan(keySpaceId)).forEach(this::dropBlock);
    heapBytes -=
        Objects.requireNonNull(keySpaces.remove(keySpaceId))
            .uncoveredChanges
            .removeChangesBelow(Long.MAX_VALUE);
    unscannedChangeCounts.remove(keySpaceId);
    publishKeySpaces();
  }

  private static Span getKeySpaceSpan(int keySpaceId) {
    return StorageKeys.createSpan(keySpaceId, StorageKeys.ALL_SUFFIXES);
  }

  private boolean hasRoom() {
    return diskBytes < limits.diskBytes() && heapBytes < limits.heapBytes() / 4 * 3;
  }

  private long getMinSequence(Bytes key) {
    KeySpace keySpace = keySpaces.get(StorageKeys.getKeySpaceId(key));
    return keySpace == null ? Long.MAX_VALUE : keySpace.minSequence;
  }

  private KeySpace getKeySpace(ColumnBlock block) {
    return Objects.requireNonNull(keySpaces.get(StorageKeys.getKeySpaceId(block.span.start())));
  }

  private @Nullable ColumnBlock findContainingBlock(Bytes key) {
    Map.Entry<Bytes, ColumnBlock> floor = blocks.floorEntry(key);
    return floor != null && floor.getValue().span.contains(key) ? floor.getValue() : null;
  }

  private void publishKeySpaces() {
    log.setTrackedKeySpaces(keySpaces.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  private void applyChanges() {
    ChangeLog.Changes taken = log.takeChanges();
    for (Change write : taken.writes()) {
      int keySpaceId = StorageKeys.getKeySpaceId(write.key());
      KeySpace keySpace = keySpaces.get(keySpaceId);
      ColumnBlock block = findContainingBlock(write.key());
      if (block != null) {
        block.changes.addChange(
            chargeChange(heapBytes < limits.heapBytes() / 2 ? write : write.withoutEntry()));
        unscannedChangeCounts.addTo(keySpaceId, 1);
      } else if (keySpace != null) {
        keySpace.uncoveredChanges.addChange(chargeChange(write.withoutEntry()));
      }
    }
    taken.invalidSpans().forEach(this::invalidateSpan);
    if (heapBytes > limits.heapBytes()) {
      // Writes outpace the refresh, as in a bulk load. Building anew is cheaper than patching.
      List.copyOf(keySpaces.keySet()).forEach(this::dropKeySpace);
    }
  }

  private void invalidateSpan(Span span) {
    listBlocks(span).forEach(this::dropBlock);
    keySpaces.forEach(
        (keySpaceId, keySpace) -> {
          if (span.overlaps(getKeySpaceSpan(keySpaceId))) {
            keySpace.minSequence = log.takeSequence();
          }
        });
  }

  private List<ColumnBlock> listBlocks(Span span) {
    Bytes first = Objects.requireNonNullElse(blocks.floorKey(span.start()), span.start());
    return blocks.subMap(first, span.end()).values().stream()
        .filter(block -> block.span.overlaps(span))
        .toList();
  }

  /** Adds the size of {@code change} to {@link #heapBytes}, and returns the change. */
  private Change chargeChange(Change change) {
    heapBytes += change.estimateHeapBytes();
    return change;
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
