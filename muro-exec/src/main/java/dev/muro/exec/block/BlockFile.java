package dev.muro.exec.block;

import dev.muro.common.BytesWriter;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.Checksums;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.column.VectorKind;
import dev.muro.exec.kernel.LongRange;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The description of a file with one encoded vector per column. Without rows there is no file. */
record BlockFile(Path path, int rowCount, List<Page> pages) {
  /**
   * One column.
   *
   * @param range the smallest and largest long; null if the longs do not order the values
   */
  record Page(
      long offset,
      int length,
      int checksum,
      VectorKind kind,
      int scale,
      @Nullable LongRange range) {}

  /** Describes {@code rowCount} rows that exist only in the reader that built them. */
  static BlockFile describeUnwritten(int rowCount) {
    return new BlockFile(Path.of(""), rowCount, List.of());
  }

  /** Writes {@code rows}. The file is not synced, because a restart discards it. */
  static BlockFile writeRows(Path path, ColumnBatch rows, BatchCodec codec, BytesWriter writer)
      throws IOException {
    int rowCount = rows.getRowCount();
    if (rowCount == 0) {
      return describeUnwritten(0);
    }
    List<Page> pages = new ArrayList<>();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int index = 0; index < rows.getWidth(); index++) {
        Vector column = rows.getColumn(index);
        writer.clear();
        codec.writeVector(writer, column, rowCount);
        byte[] data = writer.toBytes().unwrap();
        pages.add(
            new Page(
                file.getFilePointer(),
                data.length,
                Checksums.computeCrc(data, data.length),
                column.getKind(),
                column.getScale(),
                computeRange(column, rowCount)));
        file.write(data);
      }
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
    return new BlockFile(path, rowCount, pages);
  }

  long getSizeBytes() {
    return pages.isEmpty() ? 0 : pages.getLast().offset() + pages.getLast().length();
  }

  /** Deletes the file. A reader that has it open is not affected. */
  void deleteFile() {
    if (!pages.isEmpty()) {
      // A file that can't be deleted wastes space until the next restart.
      var _ = path.toFile().delete();
    }
  }

  private static @Nullable LongRange computeRange(Vector column, int rowCount) {
    if (!column.getKind().isOrderedByLong()) {
      return null;
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (!column.isNull(row)) {
        minimum = Math.min(minimum, column.getLongs()[row]);
        maximum = Math.max(maximum, column.getLongs()[row]);
      }
    }
    return new LongRange(minimum, maximum);
  }
}
