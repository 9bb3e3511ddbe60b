package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.segment.SegmentFile;
import dev.muro.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;

/**
 * Reads, writes and verifies the files of an {@link SstImport}: table files and segments. A damaged
 * one makes the transfer fail, and does not count as corruption of the store. All methods block.
 */
record StagedParts(RocksStore store) {
  static final String TABLE_SUFFIX = ".sst";
  static final String SEGMENT_SUFFIX = ".segment";

  static boolean isSegment(String fileName) {
    return fileName.endsWith(SEGMENT_SUFFIX);
  }

  /** Passes the entries of {@code file} to {@code visitor} in order. */
  void visitEntries(Path file, boolean isSegment, BiConsumer<Bytes, Bytes> visitor) {
    if (isSegment) {
      try (SegmentFile segment = openSegment(file);
          StoreIterator entries =
              segment.openIterator(segment.getKeyRange(), Direction.FORWARD, true)) {
        while (entries.next()) {
          visitor.accept(entries.getKey(), entries.getValue());
        }
      }
      return;
    }
    readTableFile(
        file,
        reader -> {
          try (ReadOptions options = new ReadOptions().setFillCache(false).setTotalOrderSeek(true);
              SstFileReaderIterator iterator = reader.newIterator(options)) {
            for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
              visitor.accept(Bytes.wrap(iterator.key()), Bytes.wrap(iterator.value()));
            }
            iterator.status();
          }
        });
  }

  void verifyFile(Path file, boolean isSegment) {
    if (!isSegment) {
      readTableFile(file, SstFileReader::verifyChecksum);
      return;
    }
    try (SegmentFile segment = openSegment(file)) {
      segment.verifyPages();
    }
  }

  Span readKeyRange(Path segmentFile) {
    try (SegmentFile segment = openSegment(segmentFile)) {
      return segment.getKeyRange();
    }
  }

  /** Its failures have no {@code CorruptDataException} as their cause. */
  private static SegmentFile openSegment(Path file) {
    return new SegmentFile(file, (message, _) -> new StoreException(message, null));
  }

  /** Creates {@code file} with {@code entries}. Returns false if there are none. */
  boolean writeFile(Path file, boolean isSegment, RangeImport.EntrySource entries)
      throws IOException, RocksDBException {
    if (isSegment) {
      try (SegmentWriter writer = new SegmentWriter(file)) {
        boolean hasEntries = copyEntries(entries, writer::addEntry);
        if (hasEntries) {
          writer.finishFile();
        }
        return hasEntries;
      }
    }
    try (EnvOptions environment = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(environment, store.getOptions())) {
      writer.open(file.toString());
      boolean hasEntries =
          copyEntries(entries, (key, value) -> writer.put(key.unwrap(), value.unwrap()));
      if (hasEntries) {
        writer.finish();
      }
      return hasEntries;
    }
  }

  private interface EntryWriter {
    void addEntry(Bytes key, Bytes value) throws IOException, RocksDBException;
  }

  private static boolean copyEntries(RangeImport.EntrySource entries, EntryWriter writer) {
    boolean[] hasEntries = {false};
    entries.visitEntries(
        (key, value) -> {
          try {
            writer.addEntry(key, value);
          } catch (IOException | RocksDBException e) {
            throw new StoreException("cannot append to a staged file", e);
          }
          hasEntries[0] = true;
        });
    return hasEntries[0];
  }

  private interface TableFileReading {
    void read(SstFileReader reader) throws RocksDBException;
  }

  private void readTableFile(Path file, TableFileReading reading) {
    store.runNative(
        "verification of file " + file,
        () -> {
          try (SstFileReader reader = new SstFileReader(store.getOptions())) {
            reader.open(file.toString());
            reading.read(reader);
          } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
          }
        });
  }
}
