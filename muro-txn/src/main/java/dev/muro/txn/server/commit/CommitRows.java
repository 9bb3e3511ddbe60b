package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.EvaluatedPuts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.LeaderLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one evaluation of a commit reads, each once. Valid until the leader's next append.
 */
public final class CommitRows {
  /**
   * Rows are searched linearly. A larger commit reads some twice, and its replicas read them too.
   */
  static final int MAX_ROW_COUNT = 32;

  /** A larger row costs the links more than its read costs the replicas. */
  private static final int MAX_EVALUATED_BYTES = 1024;

  private final LeaderLog log;
  private final List<LatestRow> rows;

  public CommitRows(LeaderLog log) {
    this(log, new ArrayList<>());
  }

  /** Starts with {@code currentRows}, and adds to that list. */
  CommitRows(LeaderLog log, List<LatestRow> currentRows) {
    this.log = log;
    rows = currentRows;
  }

  public LatestRow readRow(Bytes key) {
    LatestRow row = LatestRow.findRow(rows, key);
    if (row == null) {
      row = log.readLatestRow(key);
      if (rows.size() < MAX_ROW_COUNT) {
        rows.add(row);
      }
    }
    return row;
  }

  /**
   * Returns the write that stores {@code result} at {@code timestamp} without a read, or null if
   * the replicas must evaluate it. Versions that end at or below {@code threshold} may be dropped.
   */
  @Nullable Write tryEvaluate(Write result, long timestamp, long threshold) {
    Bytes value = result.value();
    if (value == null
        || result.kind() == Write.Kind.INSERT
        || value.length() > MAX_EVALUATED_BYTES) {
      return null;
    }
    LatestRow row = readRow(result.key());
    if (row.value() == null
        || row.storedEntry() == null
        || row.value().length() > MAX_EVALUATED_BYTES) {
      return null;
    }
    return new Write(
        result.key(),
        EvaluatedPuts.evaluatePut(row.storedEntry(), timestamp, value, threshold),
        Write.Kind.EVALUATED);
  }
}
