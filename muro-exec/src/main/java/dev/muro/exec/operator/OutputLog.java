package dev.muro.exec.operator;

import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.exec.operator.spill.TemporaryFile;
import dev.muro.types.RowCodec;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the rows that a query has output, so that another attempt can output the rest.
 * That attempt outputs nothing until it has produced all of them again. The query's output is
 * therefore that attempt's result, also if attempts can differ. Not thread-safe.
 */
public final class OutputLog implements AutoCloseable {
  private static final int DIGEST_BYTES = 2 * Long.BYTES;

  /** At most one page is in memory. */
  private static final int PAGE_BYTES = 64 << 10;

  private static final long HEAP_BYTES_PER_COUNTED_DIGEST = 80;

  private record Digest(long high, long low) {
    static Digest read(ByteBuffer buffer) {
      return new Digest(buffer.getLong(), buffer.getLong());
    }
  }

  private final Set<Integer> ignoredColumns;
  private final MessageDigest hasher;
  private final BytesWriter encodedRow = new BytesWriter();
  private final BytesWriter lastPage = new BytesWriter();
  private final TemporaryFile file;
  private final List<TemporaryFile.Extent> spilledPages = new ArrayList<>();
  private long rowCount;
  private boolean isComplete = true;

  /** {@code ignoredColumns} have values that are as valid for any other row. */
  public OutputLog(MemoryPool pool, Set<Integer> ignoredColumns) {
    this.ignoredColumns = ignoredColumns;
    file = new TemporaryFile(pool);
    try {
      hasher = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public void recordRows(RowBatch batch) {
    try {
      for (int index = 0; isComplete && index < batch.size(); index++) {
        if (lastPage.size() == PAGE_BYTES) {
          spilledPages.add(file.appendBytes(lastPage.toBytes().unwrap()));
          lastPage.clear();
        }
        lastPage.writeRaw(hashRow(batch.get(index)).array(), 0, DIGEST_BYTES);
        rowCount++;
      }
    } catch (MuroException _) {
      // A lack of spill space must fail the query only if it needs another attempt.
      isComplete = false;
      file.close();
    }
  }

  /**
   * Reads the recorded rows from {@code input}, and returns an operator with its other rows.
   *
   * @param isOrdered whether the recorded rows must be the first of {@code input}, in their order
   * @param failure is thrown if {@code input} lacks them, or if spill space was short
   */
  public Operator skipRecordedRows(
      Operator input, TaskContext context, boolean isOrdered, MuroException failure) {
    long heapBytes = isOrdered ? 0 : rowCount * HEAP_BYTES_PER_COUNTED_DIGEST;
    if (!isComplete) {
      throw failure;
    }
    context.memory().allocate(heapBytes);
    Iterator<Digest> digests = readDigests().iterator();
    Map<Digest, Integer> counts = new HashMap<>();
    if (!isOrdered) {
      digests.forEachRemaining(digest -> counts.merge(digest, 1, Integer::sum));
    }
    RowSpool otherRows = new RowSpool(context, RowBatch.TARGET_BYTES);
    for (long missingCount = rowCount; missingCount > 0; ) {
      RowBatch batch = input.nextBatch();
      if (batch == null) {
        throw failure;
      }
      for (@Nullable Object[] row : batch) {
        Digest digest = Digest.read(hashRow(row));
        if (missingCount > 0
            && (isOrdered ? digest.equals(digests.next()) : decrementCount(counts, digest))) {
          missingCount--;
        } else if (missingCount > 0 && isOrdered) {
          throw failure;
        } else {
          otherRows.addRow(row);
        }
      }
    }
    context.memory().free(heapBytes);
    return () -> {
      List<@Nullable Object[]> rows = otherRows.takeGroup();
      return rows == null ? input.nextBatch() : new RowBatch(rows);
    };
  }

  @Override
  public void close() {
    file.close();
  }

  /** Returns false if the count of {@code digest} is already 0. */
  private static boolean decrementCount(Map<Digest, Integer> counts, Digest digest) {
    return counts.remove(digest, 1)
        || counts.computeIfPresent(digest, (_, count) -> count - 1) != null;
  }

  private ByteBuffer hashRow(@Nullable Object[] row) {
    for (int column = 0; column < row.length; column++) {
      encodedRow.clear();
      RowCodec.writeValue(encodedRow, ignoredColumns.contains(column) ? null : row[column]);
      hasher.update(encodedRow.getBuffer(), 0, encodedRow.size());
    }
    return ByteBuffer.wrap(hasher.digest());
  }

  private Stream<Digest> readDigests() {
    return Stream.concat(
            spilledPages.stream().map(this::readPage),
            Stream.of(ByteBuffer.wrap(lastPage.toBytes().unwrap())))
        .flatMap(
            page ->
                Stream.generate(() -> Digest.read(page)).limit(page.remaining() / DIGEST_BYTES));
  }

  private ByteBuffer readPage(TemporaryFile.Extent extent) {
    byte[] page = new byte[extent.length()];
    file.readBytes(extent, page);
    return ByteBuffer.wrap(page);
  }
}
