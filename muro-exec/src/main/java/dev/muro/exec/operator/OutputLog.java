package dev.muro.exec.operator;

import static java.util.Objects.requireNonNull;

import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.exec.operator.spill.SpillPartitions;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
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
    RowSpool otherRows = new RowSpool(context, RowBatch.TARGET_BYTES);
    Iterator<Digest> digests = readDigests().iterator();
    if (!isComplete
        || !(isOrdered
            ? matchRows(input, rowCount, digest -> digest.equals(digests.next()), true, otherRows)
            : matchUnorderedRows(input, digests, rowCount, 0, context, otherRows))) {
      throw failure;
    }
    return () -> {
      List<@Nullable Object[]> rows = otherRows.takeGroup();
      return rows == null ? input.nextBatch() : new RowBatch(rows);
    };
  }

  @Override
  public void close() {
    file.close();
  }

  /**
   * Reads {@code input} until {@code matcher} has accepted {@code count} rows, and adds the others
   * to {@code otherRows}. Returns false if it ends before, or if {@code isPrefix} and one comes
   * between.
   */
  private boolean matchRows(
      Operator input, long count, Predicate<Digest> matcher, boolean isPrefix, RowSpool otherRows) {
    for (long missingCount = count; missingCount > 0; ) {
      RowBatch batch = input.nextBatch();
      if (batch == null) {
        return false;
      }
      for (@Nullable Object[] row : batch) {
        if (missingCount > 0 && matcher.test(Digest.read(hashRow(row)))) {
          missingCount--;
        } else if (missingCount > 0 && isPrefix) {
          return false;
        } else {
          otherRows.addRow(row);
        }
      }
    }
    return true;
  }

  /** As {@link #matchRows}, for {@code count} {@code digests} in the partition {@code level}. */
  private boolean matchUnorderedRows(
      Operator input,
      Iterator<Digest> digests,
      long count,
      int level,
      TaskContext context,
      RowSpool otherRows) {
    MemoryAccount memory = context.memory();
    // Only equal digests, which share an entry, keep a partition large up to the last level.
    long heapBytes = level == SpillPartitions.MAX_LEVEL ? 0 : count * HEAP_BYTES_PER_COUNTED_DIGEST;
    if (heapBytes <= RowBatch.TARGET_BYTES) {
      memory.allocate(heapBytes);
    } else if (heapBytes > memory.getPool().getTaskShareBytes() / 2
        || !memory.tryAllocate(heapBytes)) {
      return matchPartitions(input, digests, level, context, otherRows);
    }
    Map<Digest, Integer> counts = new HashMap<>();
    digests.forEachRemaining(digest -> counts.merge(digest, 1, Integer::sum));
    boolean hasAll =
        matchRows(input, count, digest -> decrementCount(counts, digest), false, otherRows);
    memory.free(heapBytes);
    return hasAll;
  }

  /** Divides {@code digests} and all of {@code input} on disk, and matches each partition. */
  private boolean matchPartitions(
      Operator input,
      Iterator<Digest> digests,
      int level,
      TaskContext context,
      RowSpool otherRows) {
    SpillPartitions digestPartitions = new SpillPartitions(context, level);
    long[] digestCounts = new long[SpillPartitions.COUNT];
    ColumnBatch columns = new ColumnBatch(2);
    digests.forEachRemaining(
        digest -> {
          columns.clear();
          columns.appendRow(new Object[] {digest.high(), digest.low()});
          digestCounts[digestPartitions.addRow(columns, 0, digest.high())]++;
        });
    digestPartitions.finishWriting();
    SpillPartitions rowPartitions = partitionRows(input, level, context);
    for (int partition = 0; partition < SpillPartitions.COUNT; partition++) {
      Operator rows = rowPartitions.readPartition(partition);
      Iterator<Digest> ownDigests =
          streamRows(digestPartitions.readPartition(partition))
              .map(row -> new Digest((Long) requireNonNull(row[0]), (Long) requireNonNull(row[1])))
              .iterator();
      if (!matchUnorderedRows(
          rows, ownDigests, digestCounts[partition], level + 1, context, otherRows)) {
        return false;
      }
      streamRows(rows).forEach(otherRows::addRow);
    }
    return true;
  }

  private SpillPartitions partitionRows(Operator input, int level, TaskContext context) {
    SpillPartitions partitions = new SpillPartitions(context, level);
    for (RowBatch batch = input.nextBatch(); batch != null; batch = input.nextBatch()) {
      if (!batch.isEmpty()) {
        ColumnBatch columns = new ColumnBatch(batch.get(0).length);
        batch.forEach(columns::appendRow);
        for (int index = 0; index < batch.size(); index++) {
          partitions.addRow(columns, index, Digest.read(hashRow(batch.get(index))).high());
        }
      }
    }
    partitions.finishWriting();
    return partitions;
  }

  private static Stream<@Nullable Object[]> streamRows(Operator input) {
    return Stream.generate(() -> Optional.ofNullable(input.nextBatch()))
        .takeWhile(Optional::isPresent)
        .flatMap(batch -> batch.orElseThrow().getRows().stream());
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
