package dev.muro.raft.log;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.DiskFullException;
import dev.muro.raft.log.LogRecord.EntryRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The segment files of a node's log. All methods block. One thread at a time writes or deletes, and
 * any number read durable records meanwhile.
 */
final class SegmentStore {

  private static final Codec<LogRecord> CODEC = Codec.ofStored(LogRecord.class);
  private static final String SEGMENT_PREFIX = "raft-segment-";

  private static final String SPARE_PREFIX = "raft-spare-";
  private static final String NEW_SPARE_NAME = SPARE_PREFIX + "new";
  private static final int MAX_SPARE_COUNT = 8;

  /** Larger writes would create large folios in the page cache, which cost each later sync more. */
  private static final int PREWRITE_BYTES = 16 << 10;

  /**
   * A sync of the log may have to wait for one of a spare, so that has at most this much to write.
   */
  private static final int PREWRITE_SYNC_BYTES = 512 << 10;

  private static final int WRITE_BUFFER_BYTES = 256 << 10;

  private static final int PAGE_BYTES = 4 << 10;
  private static final byte[] PADDING = new byte[PAGE_BYTES];

  /** Stays small, since it only references a large payload. */
  private final BytesWriter recordWriter = new BytesWriter();

  private final Disk disk;
  private final int segmentBytes;
  private final SplittableRandom salts;
  private final ConcurrentSkipListMap<Integer, Segment> segments = new ConcurrentSkipListMap<>();

  /** The names of files that are allocated already and wait to be reused. */
  private final Queue<String> spareNames = new ConcurrentLinkedQueue<>();

  private final ByteBuffer writeBuffer;

  /** The length of the last segment, including what {@link #writeBuffer} holds. */
  private int lengthBytes;

  private int syncedLengthBytes;

  /** The size of the last segment's file when it was started. */
  private long allocatedBytes;

  /** Whether a failed append may have left records above {@link #syncedLengthBytes}. */
  private boolean hasUnsyncedTail;

  /** Whether the next record starts a new segment although the last one is not full. */
  private boolean isLastSegmentSealed;

  /** The oldest segment whose deletion has not begun. */
  private final SegmentBound firstBound;

  /** The newest segment whose header is durable. */
  private final SegmentBound lastBound;

  SegmentStore(Disk disk, int segmentBytes, long seed) {
    this.disk = disk;
    this.firstBound = new SegmentBound(disk, "raft-first-");
    this.lastBound = new SegmentBound(disk, "raft-last-");
    this.segmentBytes = segmentBytes;
    this.salts = new SplittableRandom(seed);
    this.writeBuffer = ByteBuffer.allocate(Math.min(WRITE_BUFFER_BYTES, segmentBytes));
  }

  static boolean hasSegments(Disk disk) throws IOException {
    return disk.list().stream().anyMatch(name -> name.startsWith(SEGMENT_PREFIX));
  }

  /** Replays every valid record, then starts a new segment: nothing is appended to a torn tail. */
  void open(BiConsumer<LogRecord, RecordLocation> replay) throws IOException {
    TreeSet<Integer> numbers = new TreeSet<>();
    for (String name : disk.list()) {
      if (name.startsWith(SEGMENT_PREFIX)) {
        numbers.add(Integer.parseInt(name.substring(SEGMENT_PREFIX.length())));
      } else if (name.startsWith(SPARE_PREFIX)) {
        spareNames.add(name);
      }
    }
    int recordedFirstNumber = firstBound.readNumber();
    if (recordedFirstNumber > 0 && !numbers.contains(recordedFirstNumber)) {
      throw new CorruptDataException(
          "segment " + recordedFirstNumber + " of the Raft log is missing");
    }
    int nextNumber = 1;
    for (int number : numbers) {
      DiskFile file = disk.open(formatName(SEGMENT_PREFIX, number));
      if (number == numbers.last()) {
        rewriteAndSync(file);
      }
      Segment segment = Segment.readHeader(file, number);
      if (segment == null && number == numbers.last() && !Segment.hasFirstMarker(file, number)) {
        // A crash interrupted the creation of this segment, which is now repeated.
        file.close();
        nextNumber = number;
        break;
      }
      if (segment == null
          || (!segments.isEmpty()
              && (number != nextNumber || segment.previousLengthBytes() != lengthBytes))) {
        file.close();
        close();
        throw new CorruptDataException(
            "the Raft log is damaged at or before the start of segment " + number);
      }
      segments.put(number, segment);
      lengthBytes = replaySegment(segment, replay);
      if (number == numbers.last() && segment.hasMarkerAfter(lengthBytes)) {
        close();
        throw new CorruptDataException(
            "the Raft log is damaged at offset " + lengthBytes + " of segment " + number);
      }
      nextNumber = number + 1;
    }
    int recordedLastNumber = lastBound.readNumber();
    if (nextNumber <= recordedLastNumber) {
      close();
      throw new CorruptDataException(
          "segment " + recordedLastNumber + " of the Raft log is missing or empty");
    }
    startSegment(nextNumber);
    firstBound.recordNumber(segments.firstKey());
  }

  /**
   * Makes the readable content of {@code file} durable. A sync alone would not: after a failed one,
   * Linux keeps the unwritten pages in its cache and marks them clean. This precedes the replay,
   * since such a page can be evicted at any time. Every earlier segment was synced before the next
   * was created.
   */
  private void rewriteAndSync(DiskFile file) throws IOException {
    long sizeBytes = file.size();
    for (long offset = 0; offset < sizeBytes; offset += writeBuffer.capacity()) {
      file.read(
          offset, writeBuffer.limit((int) Math.min(writeBuffer.capacity(), sizeBytes - offset)));
      file.write(offset, writeBuffer.flip());
      writeBuffer.clear();
    }
    file.sync();
  }

  private static int replaySegment(Segment segment, BiConsumer<LogRecord, RecordLocation> replay)
      throws IOException {
    Segment.ReadBuffer buffer = new Segment.ReadBuffer();
    int offset = Segment.HEADER_BYTES;
    while (true) {
      int start = segment.hasMarkerAt(offset, buffer) ? offset + Segment.MARKER_BYTES : offset;
      byte[] body = segment.readRecord(start, buffer);
      if (body == null) {
        return offset;
      }
      int length = Segment.RECORD_HEADER_BYTES + body.length;
      replay.accept(decodeRecord(body), new RecordLocation(segment.number(), start, length));
      offset = start + length;
    }
  }

  private void startSegment(int number) throws IOException {
    String name = formatName(SEGMENT_PREFIX, number);
    String spareName = spareNames.poll();
    // A spare holds no data, so one that was deleted is not missed.
    if (spareName != null && disk.list().contains(spareName)) {
      disk.rename(spareName, name);
    }
    Segment segment = new Segment(disk.open(name), number, salts.nextLong(), lengthBytes);
    try {
      segment.writeHeader();
      segment.file().sync();
      allocatedBytes = segment.file().size();
      lastBound.recordNumber(number);
    } catch (IOException e) {
      segment.file().close();
      throw e;
    }
    segments.put(number, segment);
    lengthBytes = Segment.HEADER_BYTES;
    syncedLengthBytes = lengthBytes;
    isLastSegmentSealed = false;
  }

  /**
   * Deletes the recycled spares, and makes the next record start a segment in a file without old
   * records. Does nothing after a failed append, whose records must be overwritten first.
   */
  void sealLastSegment() throws IOException {
    if (hasUnsyncedTail) {
      return;
    }
    for (String name : List.copyOf(spareNames)) {
      if (!name.equals(NEW_SPARE_NAME)) {
        spareNames.remove(name);
        disk.delete(name);
      }
    }
    isLastSegmentSealed = true;
  }

  /**
   * Appends {@code records} durably and returns their locations. If the disk is full, the result
   * covers only a prefix, and the next call must start with the remaining records: it overwrites
   * what was written of them with the same bytes.
   */
  List<RecordLocation> appendAndSync(List<LogRecord> records) throws IOException {
    List<RecordLocation> locations = new ArrayList<>(records.size());
    try {
      hasUnsyncedTail |= !records.isEmpty();
      appendRecords(records, locations);
      hasUnsyncedTail &= records.isEmpty();
    } catch (IOException e) {
      if (!DiskFullException.isCauseOf(e)) {
        throw e;
      }
      writeBuffer.clear();
      lengthBytes = syncedLengthBytes;
      locations.removeIf(
          location ->
              location.segmentNumber() == getLastSegmentNumber()
                  && location.offset() >= syncedLengthBytes);
    }
    return locations;
  }

  private void appendRecords(List<LogRecord> records, List<RecordLocation> locations)
      throws IOException {
    Segment segment = getLastSegment();
    for (LogRecord record : records) {
      if (lengthBytes >= segmentBytes || isLastSegmentSealed) {
        syncSegment(segment);
        startSegment(segment.number() + 1);
        segment = getLastSegment();
      }
      if (lengthBytes == syncedLengthBytes) {
        appendBytes(segment, ByteBuffer.wrap(segment.encodeMarker(lengthBytes)));
      }
      recordWriter.clear();
      CODEC.write(recordWriter, record);
      locations.add(
          new RecordLocation(
              segment.number(), lengthBytes, Segment.RECORD_HEADER_BYTES + recordWriter.size()));
      appendBytes(segment, ByteBuffer.wrap(segment.encodeRecordHeader(recordWriter)));
      for (ByteBuffer part : recordWriter.listParts()) {
        appendBytes(segment, part);
      }
    }
    recordWriter.clear();
    if (!records.isEmpty()) {
      syncSegment(segment);
    }
  }

  private void appendBytes(Segment segment, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      if (!writeBuffer.hasRemaining()) {
        drainWriteBuffer(segment);
      }
      int length = Math.min(writeBuffer.remaining(), bytes.remaining());
      writeBuffer.put(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      lengthBytes += length;
    }
  }

  /** Fills the last page, since Linux would read one that has left its cache to write a part. */
  private void drainWriteBuffer(Segment segment) throws IOException {
    long position = (long) lengthBytes - writeBuffer.position();
    int paddingBytes = Math.floorMod(-lengthBytes, PAGE_BYTES);
    if (paddingBytes <= Math.min(writeBuffer.remaining(), allocatedBytes - lengthBytes)) {
      writeBuffer.put(PADDING, 0, paddingBytes);
    }
    segment.file().write(position, writeBuffer.flip());
    writeBuffer.clear();
  }

  private void syncSegment(Segment segment) throws IOException {
    drainWriteBuffer(segment);
    segment.file().sync();
    syncedLengthBytes = lengthBytes;
  }

  /** Reads the entries at {@code locations}, which are in ascending order. */
  List<Entry> readEntries(List<RecordLocation> locations) throws IOException {
    List<Entry> entries = new ArrayList<>(locations.size());
    @Nullable Segment segment = null;
    Segment.ReadBuffer buffer = new Segment.ReadBuffer();
    for (RecordLocation location : locations) {
      if (segment == null || segment.number() != location.segmentNumber()) {
        segment = segments.get(location.segmentNumber());
        buffer = new Segment.ReadBuffer();
      }
      byte[] body = segment == null ? null : segment.readRecord(location.offset(), buffer);
      switch (body == null ? null : decodeRecord(body)) {
        case EntryRecord record -> entries.add(record.entry());
        case LogRecord.CopyRecord copy -> entries.add(copy.original().entry());
        case null, default ->
            throw new CorruptDataException("the Raft log has no valid entry at " + location);
      }
    }
    return entries;
  }

  /** Deletes or recycles segments, oldest first, so that a crash leaves a contiguous sequence. */
  void deleteSegmentsBelow(int number) throws IOException {
    while (segments.firstKey() < number) {
      firstBound.recordNumber(number);
      Segment segment = segments.pollFirstEntry().getValue();
      boolean reusable =
          spareNames.size() < MAX_SPARE_COUNT && segment.file().size() <= 2L * segmentBytes;
      segment.file().close();
      String name = formatName(SEGMENT_PREFIX, segment.number());
      if (reusable && disk.list().contains(name)) {
        String spareName = formatName(SPARE_PREFIX, segment.number());
        disk.rename(name, spareName);
        try (DiskFile spare = disk.open(spareName)) {
          // A reuse overwrites only the first segmentBytes for certain.
          spare.truncate(Math.min(spare.size(), segmentBytes));
        }
        spareNames.add(spareName);
      } else {
        disk.delete(name);
      }
    }
  }

  /** Thread-safe and non-blocking. */
  boolean hasSpare() {
    return !spareNames.isEmpty();
  }

  /**
   * Adds a spare of zeros, unless the disk is full. A sync within written blocks takes half the
   * time of one that extends its file. Call it only without a spare; it may run beside a write.
   */
  boolean tryPrewriteSpare() throws IOException {
    ByteBuffer zeros = ByteBuffer.allocate(Math.min(PREWRITE_BYTES, segmentBytes));
    try (DiskFile file = disk.open(NEW_SPARE_NAME)) {
      for (int offset = 0; offset < segmentBytes; offset += zeros.capacity()) {
        file.write(offset, zeros.clear());
        if (offset % PREWRITE_SYNC_BYTES == 0) {
          file.sync();
        }
      }
      file.sync();
    } catch (IOException e) {
      if (!DiskFullException.isCauseOf(e)) {
        throw e;
      }
      disk.delete(NEW_SPARE_NAME);
      return false;
    }
    return spareNames.add(NEW_SPARE_NAME);
  }

  int getFirstSegmentNumber() {
    return segments.firstKey();
  }

  int getLastSegmentNumber() {
    return segments.lastKey();
  }

  private Segment getLastSegment() {
    return segments.lastEntry().getValue();
  }

  void close() {
    try {
      for (Segment segment : segments.values()) {
        segment.file().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close the Raft log", e);
    }
  }

  private static LogRecord decodeRecord(byte[] body) {
    return CODEC.decode(Bytes.wrap(body));
  }

  static String formatName(String prefix, int number) {
    return String.format(Locale.ROOT, "%s%010d", prefix, number);
  }
}
