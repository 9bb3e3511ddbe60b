package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CorruptDataException;
import dev.muro.common.FileChecks;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.Direction;
import dev.muro.storage.FileSync;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.buffer.NetWrites;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The segment files of a store, and their extents. Each extent has a record in RocksDB, which
 * changes in the batch that changes the entries, so any prefix of the batches is consistent. A file
 * is durable before its first record, and deleted after the removal of its last one is.
 * Thread-safe.
 */
public final class SegmentManifest implements AutoCloseable {
  /** A segment with more overlay entries per row is worth rewriting at once. */
  static final int ROWS_PER_OVERLAY_ENTRY = 8;

  /**
   * Followed by the start of the extent. The value is its end, the segment's identifier and
   * checksum, and for a run its inline content, which is empty if it has a file.
   */
  private static final Bytes RECORD_PREFIX = Bytes.ofUtf8("\0segment/");

  private static final String FILE_SUFFIX = ".segment";

  private final Path directory;
  private final SegmentFile.FailureTranslator failures;
  private final AtomicLong lastId = new AtomicLong();

  /** The segments without an extent whose files still exist. */
  private final List<LiveSegment> obsoleteSegments = new CopyOnWriteArrayList<>();

  private volatile SegmentSet current = new SegmentSet();
  private volatile boolean isClosed;

  /** The {@link OverlayWriter} removes a key space before RocksDB gets an entry in it. */
  private volatile EmptyKeySpaces emptyKeySpaces = EmptyKeySpaces.NONE;

  /** A replaced set with inline segments, and {@link #removedRunBytes} just before that. */
  private record RetiredSet(SegmentSet set, long removedRunBytes) {}

  /** Those that may be in use. Confined to the caller of {@link #applyChange}, like the next. */
  private final List<RetiredSet> retiredSets = new ArrayList<>();

  private long removedRunBytes;

  /** Creates a manifest that is empty until {@link #loadExtents}. */
  public SegmentManifest(Path directory, SegmentFile.FailureTranslator failures) {
    this.directory = directory;
    this.failures = failures;
  }

  /** Opens the segments that {@code database} lists, and deletes the other files. Blocking. */
  public void loadExtents(StoreReader database) throws IOException {
    Map<Long, LiveSegment> segments = new HashMap<>();
    List<Extent> extents = new ArrayList<>();
    try (StoreIterator records =
        database.openIterator(Span.ofPrefix(RECORD_PREFIX), Direction.FORWARD)) {
      while (records.next()) {
        Bytes key = records.getKey();
        BytesReader value = new BytesReader(records.getValue());
        Span range = new Span(key.slice(RECORD_PREFIX.length(), key.length()), value.readBytes());
        long segmentId = value.readVarLong();
        int checksum = value.readInt();
        LiveSegment segment = segments.computeIfAbsent(segmentId, id -> loadSegment(id, value));
        if (!segment.getFile().hasDamagedIndex()
            && segment.getFile().getIndex().getContentChecksum() != checksum) {
          throw new CorruptDataException(
              segment.getFile().describeSource() + " is not the segment that the store lists");
        }
        extents.add(new Extent(range, segment));
        markOverlaidBlocks(database, extents.getLast());
        lastId.accumulateAndGet(segment.getId(), Math::max);
      }
    }
    publishSet(current.applyChange(new SegmentSet.Change(List.of(), extents)));
    publishSet(current.copyAsSettled());
    if (FileChecks.exists(directory)) {
      Set<Path> livePaths =
          segments.keySet().stream().map(this::getPath).collect(Collectors.toSet());
      try (Stream<Path> paths = Files.list(directory)) {
        for (Path path : paths.filter(path -> !livePaths.contains(path)).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /**
   * Finds the entries that {@code database} has got in {@code ranges} by an ingestion. Blocking.
   */
  public void markOverlaidBlocks(StoreReader database, Collection<Span> ranges) {
    for (Span range : ranges) {
      current.listExtents(range).forEach(extent -> markOverlaidBlocks(database, extent));
    }
  }

  private static void markOverlaidBlocks(StoreReader database, Extent extent) {
    LiveSegment segment = extent.segment();
    try (StoreIterator overlay = database.openIterator(extent.range(), Direction.FORWARD)) {
      while (overlay.next()) {
        segment.markOverlaid(overlay.getKey());
        if (segment.getOverlayWriteCount() * ROWS_PER_OVERLAY_ENTRY
            > segment.getFile().getRowCount()) {
          segment.markAllOverlaid();
          return;
        }
      }
    }
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  public Path getDirectory() {
    return directory;
  }

  Path getPath(long id) {
    return directory.resolve(id + FILE_SUFFIX);
  }

  /** Gives the durable {@code file} a second name among the segments. Sync the directory next. */
  LiveSegment linkSegment(Path file) throws IOException {
    long id = allocateId();
    try {
      Files.createLink(getPath(id), file);
    } catch (UnsupportedOperationException | FileSystemException _) {
      FileSync.syncPath(Files.copy(file, getPath(id)));
    }
    return openSegment(id);
  }

  private LiveSegment loadSegment(long id, BytesReader recordEnd) {
    boolean isRun = recordEnd.hasRemaining();
    Bytes content = isRun ? recordEnd.readBytes() : Bytes.EMPTY;
    return new LiveSegment(
        id,
        content.isEmpty()
            ? SegmentFile.openDespiteDamage(getPath(id), failures)
            : new SegmentFile(content.unwrap(), failures),
        isRun,
        null);
  }

  SegmentFile openFile(long id) {
    return new SegmentFile(getPath(id), failures);
  }

  LiveSegment openSegment(long id) {
    return new LiveSegment(id, openFile(id), /* isRun= */ false, null);
  }

  /** Returns the current set, whose files the caller may read only after acquiring it. */
  SegmentSet getSet() {
    return current;
  }

  EmptyKeySpaces getEmptyKeySpaces() {
    return emptyKeySpaces;
  }

  void setEmptyKeySpaces(EmptyKeySpaces newValue) {
    emptyKeySpaces = newValue;
  }

  SegmentSet acquireSet() {
    while (!isClosed) {
      SegmentSet set = current;
      if (set.tryAcquire()) {
        return set;
      }
    }
    throw new IllegalStateException("the store is closed");
  }

  /** Returns whether a read of RocksDB since {@link #getSet} returned {@code set} belongs to it. */
  @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
  boolean isCurrent(SegmentSet set) {
    // Orders RocksDB's reads before this one.
    VarHandle.acquireFence();
    return set == current;
  }

  /** Returns whether an extent overlaps {@code range}. */
  public boolean overlapsExtent(Span range) {
    return !current.listExtents(range).isEmpty();
  }

  /** Returns the extents of the files. */
  public List<Span> listExtentRanges() {
    return current.getFileExtents().stream().map(Extent::range).toList();
  }

  /** Returns the files that have an extent, by their identifiers. */
  public NavigableMap<Long, SegmentFile> mapFiles() {
    NavigableMap<Long, SegmentFile> files = new TreeMap<>();
    current.getFileExtents().forEach(e -> files.put(e.segment().getId(), e.segment().getFile()));
    return files;
  }

  /** Estimates the bytes of {@code range} in segments. */
  public long estimateSizeBytes(Span range) {
    long sizeBytes = 0;
    for (Extent extent : current.listExtents(range)) {
      sizeBytes +=
          range.contains(extent.range())
              ? extent.sizeBytes()
              : extent
                  .segment()
                  .getFile()
                  .estimateSizeBytes(requireNonNull(extent.range().intersect(range)));
    }
    return sizeBytes;
  }

  /** Returns the parts of {@code range} in which RocksDB may have entries. */
  public List<Span> listUnsealedRanges(Span range) {
    List<Span> sealed =
        current.listSealedExtents(range).stream()
            .filter(extent -> extent.segment().getOverlayWriteCount() == 0)
            .map(Extent::range)
            .toList();
    return SpanSets.subtract(List.of(range), sealed);
  }

  /**
   * Applies {@code change}, which was planned on the current set, and passes a batch with the
   * changed records to {@code writer}. One call at a time.
   *
   * <p>Readers get the new extents first, which must thus be right with and without that write.
   *
   * @param batchPlanner gets the new set before readers do, and returns the writes that must be
   *     atomic with the records
   */
  void applyChange(
      SegmentSet.Change change,
      Function<SegmentSet, NetWrites> batchPlanner,
      Consumer<NetWrites> writer) {
    SegmentSet next = current.applyChange(change);
    SortedWrites records = new SortedWrites(List.of());
    change.removed().forEach(extent -> records.addWrite(encodeRecordKey(extent), null));
    change.added().forEach(e -> records.addWrite(encodeRecordKey(e), encodeRecordValue(e)));
    NetWrites batch = records.concatWrites(batchPlanner.apply(next));
    publishSet(next);
    removedRunBytes += SegmentSet.sumRunHeapBytes(change.removed());
    VarHandle.fullFence();
    writer.accept(batch);
    publishSet(next.copyAsSettled());
    Set<LiveSegment> unused = new LinkedHashSet<>();
    change.removed().stream().filter(e -> !e.isInline()).forEach(e -> unused.add(e.segment()));
    if (!unused.isEmpty()) {
      next.getFileExtents().forEach(extent -> unused.remove(extent.segment()));
      obsoleteSegments.addAll(unused);
    }
  }

  private void publishSet(SegmentSet next) {
    SegmentSet previous = current;
    current = next;
    previous.release();
    if (previous.getRunHeapBytes() > 0) {
      retiredSets.add(new RetiredSet(previous, removedRunBytes));
    }
    pruneRetiredSets();
  }

  /**
   * Forgets the replaced sets that are no longer in use. For the caller of {@link #applyChange}.
   */
  void pruneRetiredSets() {
    retiredSets.removeIf(retired -> !retired.set().isInUse());
  }

  /**
   * Returns an upper bound of the inline segments that only views and iterators still hold. For the
   * caller of {@link #applyChange}.
   */
  long estimateRetainedHeapBytes() {
    pruneRetiredSets();
    long heapBytes = 0;
    for (RetiredSet retired : retiredSets) {
      heapBytes +=
          Math.min(retired.set().getRunHeapBytes(), removedRunBytes - retired.removedRunBytes());
    }
    return heapBytes;
  }

  private static Bytes encodeRecordKey(Extent extent) {
    return RECORD_PREFIX.concat(extent.range().start());
  }

  private static Bytes encodeRecordValue(Extent extent) {
    SegmentFile file = extent.segment().getFile();
    BytesWriter value =
        new BytesWriter()
            .writeBytes(extent.range().end())
            .writeVarLong(extent.segment().getId())
            .writeInt(file.getIndex().getContentChecksum());
    if (extent.isRun()) {
      value.writeBytes(file.isInline() ? Bytes.wrap(file.getInlineContent()) : Bytes.EMPTY);
    }
    return value.toBytes();
  }

  /** Deletes the files that neither an extent nor a view needs, after {@code flush}. Blocking. */
  public void deleteObsoleteFiles(Runnable flush) throws IOException {
    List<LiveSegment> unused =
        obsoleteSegments.stream().filter(segment -> !segment.isInUse()).toList();
    if (!unused.isEmpty()) {
      flush.run();
    }
    for (LiveSegment segment : unused) {
      Files.deleteIfExists(segment.getFile().getPath());
      obsoleteSegments.remove(segment);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    current.release();
  }
}
