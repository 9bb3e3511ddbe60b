package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.Condition;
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
  public static final int MAX_ROW_COUNT = 32;

  /** A larger write probably replaces a large row, which the leader should not read twice. */
  private static final int MAX_MARKED_BYTES = 16 << 10;

  private final LeaderLog log;
  private final List<LatestRow> rows;

  /** Prefetched rows are mostly read in their order. */
  private int nextIndex;

  public CommitRows(LeaderLog log) {
    this(log, new ArrayList<>());
  }

  /** Starts with {@code currentRows}, and adds to that list. */
  CommitRows(LeaderLog log, List<LatestRow> currentRows) {
    this.log = log;
    rows = currentRows;
  }

  /**
   * Makes inserts of those {@code writes} whose keys are absent, so that no replica reads them. The
   * caller has their locks. A predecessor may still write the {@code chainedKeys}.
   */
  void markInserts(List<Write> writes, List<Bytes> chainedKeys) {
    for (int index = 0; writes.size() <= MAX_ROW_COUNT && index < writes.size(); index++) {
      Write write = writes.get(index);
      if (write.kind() == Write.Kind.REPLACE
          && write.value() != null
          && write.value().length() <= MAX_MARKED_BYTES
          && !chainedKeys.contains(write.key())
          && readRow(write.key()).value() == null) {
        writes.set(index, new Write(write.key(), write.value(), Write.Kind.INSERT));
      }
    }
  }

  /** Returns the key of the first of {@code conditions} whose presence differs, or null. */
  @Nullable Bytes findFailedKey(List<Condition> conditions) {
    for (Condition condition : conditions) {
      if (condition.present() == (readRow(condition.key()).value() == null)) {
        return condition.key();
      }
    }
    return null;
  }

  public LatestRow readRow(Bytes key) {
    int index = LatestRow.findIndex(rows, key, nextIndex);
    if (index >= 0) {
      nextIndex = index + 1;
      return rows.get(index);
    }
    LatestRow row = log.readLatestRow(key);
    if (rows.size() < MAX_ROW_COUNT) {
      rows.add(row);
    }
    return row;
  }
}
