package dev.muro.storage.rocks;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.ExportRanges;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeExport;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.segment.SealedRange;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Exports ranges as a sequence of SST files and column segments. An unchanged segment is sent as it
 * is. The other files are built one at a time. A chunk is a flag byte and the next bytes of the
 * current file.
 *
 * <p>A file never covers two ranges. Otherwise its bounds could include keys that the receiver is
 * writing, and RocksDB would block all writes during a flush before it ingests the file.
 */
final class SstExport implements RangeExport {
  static final byte LATER_CHUNK = 0;
  static final byte FIRST_CHUNK_OF_TABLE_FILE = 1;

  /** Only a store that has segments sends one, so the cluster's upgrade has been finalized. */
  static final byte FIRST_CHUNK_OF_SEGMENT = 2;

  /** Building a segment of this size delays the stream by about 150 ms. */
  private static final SegmentLimits SEGMENT_LIMITS = new SegmentLimits(1 << 17, 16 << 20);

  /** Uncompressed. Building a file of this size delays the stream by about 50 ms. */
  private static final long MAX_FILE_BYTES = 8 << 20;

  private final RocksStore store;
  private final StoreView view;
  private final ExportRanges remainingRanges;
  private final Path path;
  private final List<FileManifest.Entry> files = new ArrayList<>();
  private @Nullable InputStream currentFile;
  private long remainingFileBytes;
  private byte nextChunkFlag;

  /** Thrown again by each later read, which would otherwise skip the range that failed. */
  private @Nullable StoreException failure;

  SstExport(RocksStore store, StoreView view, List<Span> ranges, Path path) {
    this.store = store;
    this.view = view;
    this.remainingRanges = new ExportRanges(ranges);
    this.path = path;
  }

  @Override
  public StoreReader getReader() {
    return view;
  }

  @Override
  public boolean containsRange(Span range) {
    return remainingRanges.containsRange(range);
  }

  @Override
  public void excludeRange(Span range) {
    remainingRanges.excludeRange(range);
  }

  @Override
  public @Nullable Bytes readChunk(int maxBytes) {
    if (failure != null) {
      throw failure;
    }
    try {
      return readNextChunk(maxBytes);
    } catch (StoreException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public FileManifest getManifest() {
    return new FileManifest(List.copyOf(files));
  }

  private @Nullable Bytes readNextChunk(int maxBytes) {
    try {
      while (currentFile == null) {
        Span range = remainingRanges.pollRange();
        if (range == null) {
          return null;
        }
        openFirstFile(range);
      }
      int length = (int) Math.min(maxBytes, remainingFileBytes);
      byte[] chunk = new byte[1 + length];
      chunk[0] = nextChunkFlag;
      nextChunkFlag = LATER_CHUNK;
      if (currentFile.readNBytes(chunk, 1, length) != length) {
        throw new IOException("unexpected end of file");
      }
      remainingFileBytes -= length;
      if (remainingFileBytes == 0) {
        deleteFile();
      }
      return Bytes.wrap(chunk);
    } catch (IOException | RocksDBException e) {
      throw new StoreException("export through file " + path + " failed", e);
    }
  }

  /**
   * Opens a file with a prefix of {@code range}, unless that has no entries, and queues the rest.
   */
  private void openFirstFile(Span range) throws IOException, RocksDBException {
    SealedRange sealed = view.findSealedRange(range);
    Bytes end;
    if (sealed == null || !sealed.range().start().equals(range.start())) {
      end =
          writeTableFile(sealed == null ? range : new Span(range.start(), sealed.range().start()));
    } else if (sealed.isWholeFile()) {
      // Damage must be reported here, or the receiver would refuse the file again and again.
      sealed.file().verifyPages();
      end = sealed.range().end();
      openFile(sealed.file().getPath(), sealed.range(), FIRST_CHUNK_OF_SEGMENT);
    } else {
      Bytes sealedEnd = Bytes.max(sealed.range().end(), sealed.file().getKeyRange().end());
      end = writeSegment(new Span(range.start(), Bytes.min(range.end(), sealedEnd)));
    }
    remainingRanges.addRange(new Span(end, range.end()));
  }

  private void openFile(Path file, Span range, byte flag) throws IOException {
    FileManifest.Digest digest = TransferFiles.computeDigest(file);
    files.add(new FileManifest.Entry(range, digest));
    remainingFileBytes = digest.sizeBytes();
    nextChunkFlag = flag;
    currentFile = Files.newInputStream(file);
  }

  /** Like {@link #writeTableFile}, for a segment that has changed or that the range cuts. */
  private Bytes writeSegment(Span range) throws IOException {
    try (StoreIterator iterator = view.openIterator(range, Direction.FORWARD)) {
      if (!iterator.next()) {
        return range.end();
      }
      Bytes end =
          requireNonNull(
              SegmentWriter.writeEntries(path, iterator, range.end(), SEGMENT_LIMITS, () -> true));
      openFile(path, new Span(range.start(), end), FIRST_CHUNK_OF_SEGMENT);
      return end;
    }
  }

  /**
   * Writes and opens a file of the first entries of {@code range}, if any, and returns their end.
   */
  private Bytes writeTableFile(Span range) throws IOException, RocksDBException {
    Bytes end = range.end();
    try (StoreIterator iterator = view.openIterator(range, Direction.FORWARD)) {
      if (!iterator.next()) {
        return end;
      }
      try (EnvOptions environment = new EnvOptions();
          SstFileWriter writer = new SstFileWriter(environment, store.getOptions())) {
        writer.open(path.toString());
        long byteCount = 0;
        do {
          Bytes key = iterator.getKey();
          if (byteCount >= MAX_FILE_BYTES) {
            end = key;
            break;
          }
          Bytes value = iterator.getValue();
          writer.put(key.unwrap(), value.unwrap());
          byteCount += key.length() + value.length();
        } while (iterator.next());
        writer.finish();
      }
      openFile(path, new Span(range.start(), end), FIRST_CHUNK_OF_TABLE_FILE);
      return end;
    }
  }

  private void deleteFile() throws IOException {
    if (currentFile != null) {
      currentFile.close();
      currentFile = null;
    }
    Files.deleteIfExists(path);
  }

  @Override
  public void close() {
    view.close();
    try {
      deleteFile();
    } catch (IOException e) {
      throw new StoreException("cannot delete export file " + path, e);
    }
  }
}
