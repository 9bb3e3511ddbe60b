package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.Direction;
import dev.muro.storage.FileSync;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.StoreView;
import dev.muro.storage.buffer.NetWrites;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes batches to RocksDB so that they override the segments: a deletion in an extent becomes a
 * {@link #DELETION_MARKER}, and a range deletion cuts the extents. It also installs new segments,
 * between two batches. Thread-safe.
 */
public final class OverlayWriter {
  /** The value that hides a segment's entry. It is shorter than any version. */
  static final Bytes DELETION_MARKER = Bytes.of(0xFF, 'd', 'e', 'l', 'e', 't', 'e', 'd');

  /** A seal is abandoned once more than this has been written to its range. */
  private static final int MAX_CONCURRENT_WRITE_BYTES = 1 << 20;

  private static final int PREFIX_LENGTH = StoreKeys.PARTITION_PREFIX_LENGTH;

  /** The writes to a range since a segment of it began to be built. Guarded by the lock. */
  static final class Seal {
    private final Span range;
    private final StoreView view;
    private final List<Extent> extents;
    private final boolean hasOnlySegments;
    private final NavigableMap<Bytes, Bytes> laterWrites = new TreeMap<>();
    private long laterWriteBytes;
    private volatile boolean isAbandoned;

    private Seal(Span range, StoreView view, List<Extent> extents, boolean hasOnlySegments) {
      this.hasOnlySegments = hasOnlySegments;
      this.extents = extents;
      this.range = range;
      this.view = view;
    }

    /** Returns the store as it was when the seal began. */
    StoreView getView() {
      return view;
    }

    /** Returns the extents that overlap the range in the view. */
    List<Extent> getExtents() {
      return extents;
    }

    /** Returns true only if RocksDB has no entry of the range in the view. */
    boolean hasOnlySegments() {
      return hasOnlySegments;
    }

    boolean isAbandoned() {
      return isAbandoned;
    }

    /**
     * Readers get a segment just before RocksDB gets the batch that installs it. Meanwhile, nothing
     * would hide an entry that was deleted without a marker, so that abandons the seal.
     */
    private void recordWrite(Bytes key, @Nullable Bytes value) {
      laterWriteBytes += key.length() + (value == null ? 0 : value.length());
      if (value == null || laterWriteBytes > MAX_CONCURRENT_WRITE_BYTES) {
        isAbandoned = true;
      } else {
        laterWrites.put(key, value);
      }
    }
  }

  private final SegmentManifest manifest;
  private final Consumer<NetWrites> database;
  private final ReentrantLock lock = new ReentrantLock();

  /** The following fields are guarded by {@link #lock}. */
  private final List<Span> importedRanges = new ArrayList<>();

  private final RunInliner inliner;
  private final Function<Span, Bytes> vacantEndFinder;

  /** The writes to each key space, by its key prefix; null until they are first taken. */
  private @Nullable Map<Bytes, WriteActivity> activities;

  private @Nullable Seal activeSeal;

  /** After a failed write, RocksDB may list other extents than the manifest has. */
  private @Nullable RuntimeException failure;

  /**
   * Creates a writer that inlines no run until {@link #setLoadedRanges}.
   *
   * @param database applies a batch to RocksDB atomically
   * @param vacantEndFinder returns a key of a range, or its end, below which RocksDB has no entry
   *     of it
   * @param formatUpgrade see {@link SegmentSealer.Host#prepareForSegments}
   * @param maxInlineBytes bounds the heap that inline segments take
   */
  public OverlayWriter(
      SegmentManifest manifest,
      Consumer<NetWrites> database,
      Function<Span, Bytes> vacantEndFinder,
      Runnable formatUpgrade,
      long maxInlineBytes) {
    this.vacantEndFinder = vacantEndFinder;
    inliner = new RunInliner(manifest, vacantEndFinder, formatUpgrade, maxInlineBytes);
    this.manifest = manifest;
    this.database = writes -> writeUnlessFailed(writes, database);
  }

  private void writeUnlessFailed(NetWrites writes, Consumer<NetWrites> writer) {
    if (failure != null) {
      throw new StoreException("an earlier write has failed: " + failure.getMessage(), failure);
    }
    try {
      writer.accept(writes);
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  /** Applies {@code writes} atomically. */
  public void writeBatch(NetWrites writes) {
    lock.lock();
    try {
      List<Span> deletedRanges = SpanSets.normalize(writes.getDeletedRanges());
      deletedRanges.forEach(this::abandonSeal);
      SegmentSet set = manifest.getSet();
      if (deletedRanges.stream().anyMatch(manifest::overlapsExtent)) {
        writeWithChange(set.planChange(deletedRanges, List.of()), writes);
        return;
      }
      RunInliner.Result inlined = inliner.inlineRuns(writes, this::isSealedOrImported);
      if (inlined == null) {
        database.accept(prepareWrites(writes, set));
        return;
      }
      List<Extent> added = inlined.runs().stream().map(RunInliner.Run::extent).toList();
      for (RunInliner.Run run : inlined.runs()) {
        markNotEmpty(run.extent().range().start());
        recordActivity(run.extent().range(), run.sizeBytes(), run.endIndex() - run.startIndex());
      }
      writeWithChange(
          set.planChange(inlined.vacantRanges(), added),
          RunInliner.removeRuns(writes, inlined.runs()));
    } finally {
      lock.unlock();
    }
  }

  private boolean isSealedOrImported(Span range) {
    return (activeSeal != null && activeSeal.range.overlaps(range))
        || importedRanges.stream().anyMatch(range::overlaps);
  }

  private void writeWithChange(SegmentSet.Change change, NetWrites writes) {
    manifest.applyChange(change, next -> prepareWrites(writes, next), database);
  }

  /** Returns the form in which {@code writes} override {@code set}. */
  private NetWrites prepareWrites(NetWrites writes, SegmentSet set) {
    return inspectWrites(writes, set) ? replaceDeletions(writes, set) : writes;
  }

  /** Marks the overlaid blocks of {@code set}, and returns whether a deletion needs a marker. */
  private boolean inspectWrites(NetWrites writes, SegmentSet set) {
    if (set.getExtents().isEmpty()
        && activeSeal == null
        && activities == null
        && inliner.getLoadedRanges().getRanges().isEmpty()) {
      return false;
    }
    Inspector inspector = new Inspector(set);
    writes.visitWrites(inspector);
    inspector.finishKeySpace();
    return inspector.needsMarker;
  }

  /** Takes a comparison per write in the key spaces that have no extent. */
  private final class Inspector implements NetWrites.Visitor {
    private final SegmentSet set;
    private byte[] prefix = {};
    private Bytes firstKey = Bytes.EMPTY;
    private byte[] lastData = {};
    private int lastKeyOffset;
    private int lastKeyEnd;
    private long keySpaceBytes;
    private long keySpaceWriteCount;
    private boolean isWatched;
    private boolean needsMarker;

    Inspector(SegmentSet set) {
      this.set = set;
    }

    @Override
    public void visitWrite(
        byte[] data, int keyOffset, int valueOffset, int endOffset, boolean isDeletion) {
      if (keyOffset == valueOffset || data[keyOffset] != StoreKeys.NEWEST_VERSION_SECTION) {
        return;
      }
      int prefixEnd = Math.min(valueOffset, keyOffset + PREFIX_LENGTH);
      if (!Arrays.equals(data, keyOffset, prefixEnd, prefix, 0, prefix.length)) {
        finishKeySpace();
        prefix = Arrays.copyOfRange(data, keyOffset, prefixEnd);
        firstKey = Bytes.wrap(Arrays.copyOfRange(data, keyOffset, valueOffset));
        markNotEmpty(firstKey);
        Span keySpace = Span.ofPrefix(Bytes.wrap(prefix));
        inliner.getLoadedRanges().recordWrites(keySpace);
        isWatched =
            !set.listExtents(keySpace).isEmpty()
                || (activeSeal != null && activeSeal.range.overlaps(keySpace));
      }
      lastData = data;
      lastKeyOffset = keyOffset;
      lastKeyEnd = valueOffset;
      keySpaceBytes += endOffset - keyOffset;
      keySpaceWriteCount++;
      if (!isWatched) {
        return;
      }
      Bytes key = Bytes.wrap(Arrays.copyOfRange(data, keyOffset, valueOffset));
      Extent extent = set.findExtent(key);
      if (extent != null) {
        extent.segment().markOverlaid(key);
        needsMarker |= isDeletion;
      }
      if (activeSeal != null && !activeSeal.isAbandoned && activeSeal.range.contains(key)) {
        activeSeal.recordWrite(
            key, decodeValue(data, valueOffset, endOffset, isDeletion, extent != null));
      }
    }

    void finishKeySpace() {
      if (activities != null && keySpaceBytes > 0) {
        Bytes lastKey = Bytes.wrap(Arrays.copyOfRange(lastData, lastKeyOffset, lastKeyEnd));
        recordActivity(new Span(firstKey, lastKey.successor()), keySpaceBytes, keySpaceWriteCount);
      }
      keySpaceWriteCount = 0;
      keySpaceBytes = 0;
    }
  }

  private void markNotEmpty(Bytes key) {
    if (manifest.getEmptyKeySpaces().containsKey(key)) {
      manifest.setEmptyKeySpaces(manifest.getEmptyKeySpaces().withKeySpace(key, false));
    }
  }

  private void recordActivity(Span range, long sizeBytes, long writeCount) {
    if (activities != null) {
      Bytes prefix = range.start().slice(0, Math.min(PREFIX_LENGTH, range.start().length()));
      activities
          .computeIfAbsent(prefix, _ -> new WriteActivity())
          .addBatch(range, sizeBytes, writeCount);
    }
  }

  private static @Nullable Bytes decodeValue(
      byte[] data, int valueOffset, int endOffset, boolean isDeletion, boolean isInExtent) {
    if (isDeletion) {
      return isInExtent ? DELETION_MARKER : null;
    }
    return Bytes.wrap(Arrays.copyOfRange(data, valueOffset, endOffset));
  }

  private static SortedWrites replaceDeletions(NetWrites writes, SegmentSet set) {
    SortedWrites replaced = new SortedWrites(writes.getDeletedRanges());
    writes.visitWrites(
        (data, keyOffset, valueOffset, endOffset, isDeletion) -> {
          Bytes key = Bytes.wrap(Arrays.copyOfRange(data, keyOffset, valueOffset));
          replaced.addWrite(
              key,
              decodeValue(data, valueOffset, endOffset, isDeletion, set.findExtent(key) != null));
        });
    return replaced;
  }

  private void abandonSeal(Span range) {
    if (activeSeal != null && activeSeal.range.overlaps(range)) {
      activeSeal.isAbandoned = true;
    }
  }

  /**
   * Lets the runs of later batches in {@code ranges} become inline segments.
   *
   * @param ranges disjoint and ascending ranges of newest versions, each in one key space
   */
  void setLoadedRanges(List<Span> ranges) {
    lock.lock();
    try {
      inliner.getLoadedRanges().setRanges(ranges);
    } finally {
      lock.unlock();
    }
  }

  long getMaxInlineBytes() {
    return inliner.getMaxHeapBytes();
  }

  /** Returns the writes to each key space since the last call, by its key prefix. */
  Map<Bytes, WriteActivity> takeActivities() {
    lock.lock();
    try {
      manifest.pruneRetiredSets();
      Map<Bytes, WriteActivity> taken = activities == null ? Map.of() : activities;
      activities = new HashMap<>();
      return taken;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Lets reads skip the key space of {@code key} until it is written, if it is empty. Blocking.
   *
   * @param viewOpener opens a view of RocksDB and the segments
   */
  void markIfEmpty(Bytes key, Supplier<StoreView> viewOpener) {
    Span keySpace = StoreKeys.getKeySpaceRange(key);
    // The first check spares the lock, and loads the blocks that the second one reads.
    if (!EmptyKeySpaces.hasKeySpace(key) || !isEmpty(keySpace, viewOpener)) {
      return;
    }
    lock.lock();
    try {
      if (importedRanges.stream().noneMatch(keySpace::overlaps) && isEmpty(keySpace, viewOpener)) {
        // Writes are inspected from now on.
        activities = activities == null ? new HashMap<>() : activities;
        manifest.setEmptyKeySpaces(manifest.getEmptyKeySpaces().withKeySpace(key, true));
      }
    } finally {
      lock.unlock();
    }
  }

  private static boolean isEmpty(Span range, Supplier<StoreView> viewOpener) {
    try (StoreView view = viewOpener.get();
        StoreIterator entries = view.openIterator(range, Direction.FORWARD)) {
      return !entries.next();
    }
  }

  /** Keeps new extents out of {@code ranges} until {@link #endImport}, since it bypasses this. */
  public void beginImport(List<Span> ranges) {
    lock.lock();
    try {
      importedRanges.addAll(ranges);
      manifest.setEmptyKeySpaces(EmptyKeySpaces.NONE);
      ranges.forEach(this::abandonSeal);
    } finally {
      lock.unlock();
    }
  }

  public void endImport(List<Span> ranges) {
    lock.lock();
    try {
      ranges.forEach(importedRanges::remove);
      ranges.forEach(inliner.getLoadedRanges()::recordWrites);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Makes each file of {@code extents} the segment of its range, in which RocksDB has no entry. A
   * repetition replaces those segments. Blocking.
   */
  public void attachSegments(Map<Path, Span> extents) throws IOException {
    List<Extent> added = new ArrayList<>();
    for (Map.Entry<Path, Span> extent : extents.entrySet()) {
      added.add(new Extent(extent.getValue(), manifest.linkSegment(extent.getKey())));
    }
    FileSync.syncPath(manifest.getDirectory());
    lock.lock();
    try {
      manifest.applyChange(
          manifest.getSet().planChange(List.copyOf(extents.values()), added),
          _ -> new SortedWrites(List.of()),
          database);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Starts to record the writes to {@code range}, until {@link #endSeal}. Returns null during an
   * import into it, or another seal.
   *
   * @param viewOpener opens a view of RocksDB and the segments
   */
  @Nullable Seal tryBeginSeal(Span range, Supplier<StoreView> viewOpener) {
    lock.lock();
    try {
      if (activeSeal != null
          || failure != null
          || importedRanges.stream().anyMatch(range::overlaps)) {
        return null;
      }
      List<Extent> extents = manifest.getSet().listExtents(range);
      boolean hasOnlySegments =
          extents.stream().anyMatch(Extent::isRun)
              && vacantEndFinder.apply(range).equals(range.end());
      activeSeal = new Seal(range, viewOpener.get(), extents, hasOnlySegments);
      return activeSeal;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Replaces the entries of {@code range}, a part of the seal's, with {@code segment} and the later
   * writes, in one batch. Returns false if the seal was abandoned.
   *
   * @param segment the entries of {@code range} in the seal's view, or null if there are none
   */
  boolean tryCommitSeal(Seal seal, Span range, @Nullable LiveSegment segment) {
    lock.lock();
    try {
      if (seal.isAbandoned || failure != null) {
        return false;
      }
      // Each range deletion slows later seeks until a compaction drops it.
      boolean isVacant = seal.hasOnlySegments && seal.laterWrites.isEmpty();
      SortedWrites batch = new SortedWrites(isVacant ? List.of() : List.of(range));
      seal.laterWrites
          .subMap(range.start(), range.end())
          .forEach(
              (key, value) -> {
                if (segment != null) {
                  segment.markOverlaid(key);
                }
                if (segment != null || !value.equals(DELETION_MARKER)) {
                  batch.addWrite(key, value);
                }
              });
      List<Extent> added = segment == null ? List.of() : List.of(new Extent(range, segment));
      manifest.applyChange(
          manifest.getSet().planChange(List.of(range), added), _ -> batch, database);
      return true;
    } finally {
      lock.unlock();
    }
  }

  void endSeal(Seal seal) {
    lock.lock();
    try {
      activeSeal = null;
    } finally {
      lock.unlock();
    }
    seal.view.close();
  }
}
