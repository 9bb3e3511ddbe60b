package dev.muro.exec.operator.memory;

import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.table.read.MatchCursor;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accounts for the rows that rounds of many keys fetch, and sizes later rounds by them. */
public final class FetchBudget {
  private static final long TARGET_ROUND_BYTES = 2 << 20;

  private final TableReader reader;
  private final MemoryAccount account;
  private final MemoryReservation memory;
  private long lastRoundBytes;
  private long bytesPerRange = TARGET_ROUND_BYTES / CompiledAccess.MAX_RANGES_PER_SEEK;

  public FetchBudget(TaskContext context) {
    reader = context.tableReader();
    account = context.memory();
    memory = new MemoryReservation(account);
  }

  /** Returns {@code budget}, or a new one if it is null and {@code rangeCount} needs one. */
  public static @Nullable FetchBudget createIfNeeded(
      @Nullable FetchBudget budget, int rangeCount, TaskContext context) {
    return budget == null && rangeCount > TableReader.MAX_UNCOUNTED_REQUESTS
        ? new FetchBudget(context)
        : budget;
  }

  /** Returns the most ranges of the next seek. */
  public static int getMaxRangeCount(@Nullable FetchBudget budget) {
    return budget == null
        ? CompiledAccess.MAX_RANGES_PER_SEEK
        : Math.clamp(
            TARGET_ROUND_BYTES / budget.bytesPerRange,
            TableReader.MAX_UNCOUNTED_REQUESTS + 1,
            CompiledAccess.MAX_RANGES_PER_SEEK);
  }

  /** Calls {@link MatchCursor#readNext}. Its rows stay accounted for until the next call. */
  public @Nullable List<TableCursor.Match> readNext(
      MatchCursor cursor, int rangeCount, int rowCount) {
    // While memory is short, rows beyond the expected size cost another round.
    long reservedBytes =
        Math.max(
            rangeCount * bytesPerRange,
            account.getPool().hasSpareBytes(TableReader.ROUND_POINT_BYTES)
                ? TableReader.ROUND_POINT_BYTES
                : Math.min(2 * lastRoundBytes, TableReader.ROUND_POINT_BYTES));
    if (!memory.tryResizeWithoutWait(reservedBytes)) {
      reservedBytes = rangeCount * bytesPerRange;
      memory.resize(reservedBytes);
    }
    reader.setMaxPointBytes(Math.clamp(reservedBytes, 1, TableReader.ROUND_POINT_BYTES));
    long startBytes = reader.getFetchedBytes();
    // This budget accounts for these rounds itself.
    reader.reportRoundsTo(_ -> {});
    List<TableCursor.Match> matches = cursor.readNext(rowCount);
    reader.reportRoundsTo(account::recordInputBatch);
    reader.setMaxPointBytes(TableReader.ROUND_POINT_BYTES);
    long bytes = reader.getFetchedBytes() - startBytes;
    memory.resize(bytes);
    if (bytes > 0) {
      lastRoundBytes = bytes;
      bytesPerRange = Math.ceilDiv(bytes, rangeCount);
    }
    return matches;
  }
}
