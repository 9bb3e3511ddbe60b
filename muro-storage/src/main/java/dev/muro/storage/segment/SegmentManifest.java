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
import java.util.Comparator;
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

  /** Followed by the start of the extent. The value is its end, the file and its checksum. */
  private static final Bytes RECORD_PREFIX = Bytes.ofUtf8("\0segment/");

  private static final String FILE_SUFFIX = ".segment";

  private final Path directory;
  private final SegmentFile.FailureTranslator failures;
  private final AtomicLong lastId = new AtomicLong();

  /** The segments without an extent whose files still exist. */
  private final List<LiveSegment> obsoleteSegments = new CopyOnWriteArrayList<>();

  private volatile SegmentSet current = new SegmentSet(List.of(), false);
  private volatile boolean isClosed;

  /** The {@link OverlayWriter} removes a key space before RocksDB gets an entry in it. */
  private volatile EmptyKeySpaces emptyKeySpaces = EmptyKeySpaces.NONE;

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
        LiveSegment segment = segments.computeIfAbsent(value.readVarLong(), this::openSegment);
        if (segment.getFile().getIndex().getContentChecksum() != value.readInt()) {
          throw new CorruptDataException(
              "file " + segment.getFile().getPath() + " is not the segment that the store lists");
        }
        extents.add(new Extent(range, segment));
        markOverlaidBlocks(database, extents.getLast());
        lastId.accumulateAndGet(segment.getId(), Math::max);
      }
    }
    publishExtents(extents, false);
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

  LiveSegment openSegment(long id) {
    return new LiveSegment(id, new SegmentFile(getPath(id), failures));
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

  public List<Span> listExtentRanges() {
    return current.getExtents().stream().map(Extent::range).toList();
  }

  /** Returns the files that have an extent, by their identifiers. */
  public NavigableMap<Long, SegmentFile> mapFiles() {
    NavigableMap<Long, SegmentFile> files = new TreeMap<>();
    current.getExtents().forEach(e -> files.put(e.segment().getId(), e.segment().getFile()));
    return files;
  }

  /** Estimates the bytes of {@code range} in segments. */
  public long estimateSizeBytes(Span range) {
    long sizeBytes = 0;
    for (Extent extent : current.listExtents(range)) {
      sizeBytes +=
          extent
              .segment()
              .getFile()
              .estimateSizeBytes(requireNonNull(extent.range().intersect(range)));
    }
    return sizeBytes;
  }

  /** Returns the parts of {@code range} in which RocksDB may have entries. */
  public List<Span> listUnsealedRanges(Span range) {
    List<Span> sealed =
        current.listExtents(range).stream()
            .filter(extent -> extent.segment().getOverlayWriteCount() == 0)
            .map(Extent::range)
            .toList();
    return SpanSets.subtract(List.of(range), sealed);
  }

  /**
   * Replaces the extents with {@code extents}, in any order, and passes the changed records to
   * {@code writer}, which must write them with the entries that they affect. One call at a time.
   *
   * <p>Readers get the new extents first, which must thus be right with and without that write.
   */
  void replaceExtents(List<Extent> extents, SortedWrites batch, Consumer<NetWrites> writer) {
    List<Extent> sorted =
        extents.stream().sorted(Comparator.comparing(extent -> extent.range().start())).toList();
    Set<Extent> removed = new LinkedHashSet<>(current.getExtents());
    List<Extent> added = sorted.stream().filter(extent -> !removed.contains(extent)).toList();
    sorted.forEach(removed::remove);
    removed.forEach(extent -> batch.addWrite(encodeRecordKey(extent), null));
    added.forEach(extent -> batch.addWrite(encodeRecordKey(extent), encodeRecordValue(extent)));
    publishExtents(sorted, true);
    VarHandle.fullFence();
    writer.accept(batch);
    publishExtents(sorted, false);
    Set<LiveSegment> unused = new LinkedHashSet<>();
    removed.forEach(extent -> unused.add(extent.segment()));
    sorted.forEach(extent -> unused.remove(extent.segment()));
    obsoleteSegments.addAll(unused);
  }

  private void publishExtents(List<Extent> extents, boolean isTransient) {
    SegmentSet previous = current;
    current = new SegmentSet(extents, isTransient);
    previous.release();
  }

  private static Bytes encodeRecordKey(Extent extent) {
    return RECORD_PREFIX.concat(extent.range().start());
  }

  private static Bytes encodeRecordValue(Extent extent) {
    return new BytesWriter()
        .writeBytes(extent.range().end())
        .writeVarLong(extent.segment().getId())
        .writeInt(extent.segment().getFile().getIndex().getContentChecksum())
        .toBytes();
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
