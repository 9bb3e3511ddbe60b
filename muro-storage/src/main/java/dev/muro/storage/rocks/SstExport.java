package dev.muro.storage.rocks;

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
 * Exports ranges as a sequence of SST files, of which one at a time exists on disk. A chunk is a
 * flag byte and the next bytes of the current file.
 *
 * <p>A file never covers two ranges. Otherwise its bounds could include keys that the receiver is
 * writing, and RocksDB would block all writes during a flush before it ingests the file.
 */
final class SstExport implements RangeExport {
  static final byte FIRST_CHUNK_OF_FILE = 1;

  /** Uncompressed. Building a file of this size delays the stream by about 50 ms. */
  private static final long MAX_FILE_BYTES = 8 << 20;

  private final RocksStore store;
  private final StoreView view;
  private final ExportRanges remainingRanges;
  private final Path path;
  private final List<FileManifest.Entry> files = new ArrayList<>();
  private @Nullable InputStream currentFile;
  private long remainingFileBytes;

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
      boolean startsFile = currentFile == null;
      while (currentFile == null) {
        Span range = remainingRanges.pollRange();
        if (range == null) {
          return null;
        }
        if (writeFile(range)) {
          remainingFileBytes = Files.size(path);
          currentFile = Files.newInputStream(path);
        }
      }
      int length = (int) Math.min(maxBytes, remainingFileBytes);
      byte[] chunk = new byte[1 + length];
      chunk[0] = startsFile ? FIRST_CHUNK_OF_FILE : 0;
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

  /** Writes a prefix of {@code range} and queues the rest. Returns false if it has no entries. */
  private boolean writeFile(Span range) throws IOException, RocksDBException {
    Bytes end = range.end();
    try (StoreIterator iterator = view.openIterator(range, Direction.FORWARD)) {
      if (!iterator.next()) {
        return false;
      }
      try (EnvOptions environment = new EnvOptions();
          SstFileWriter writer = new SstFileWriter(environment, store.getOptions())) {
        writer.open(path.toString());
        long byteCount = 0;
        do {
          Bytes key = iterator.getKey();
          if (byteCount >= MAX_FILE_BYTES) {
            end = key;
            remainingRanges.addRange(new Span(key, range.end()));
            break;
          }
          Bytes value = iterator.getValue();
          writer.put(key.unwrap(), value.unwrap());
          byteCount += key.length() + value.length();
        } while (iterator.next());
        writer.finish();
      }
      files.add(
          new FileManifest.Entry(new Span(range.start(), end), TransferFiles.computeDigest(path)));
      return true;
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
