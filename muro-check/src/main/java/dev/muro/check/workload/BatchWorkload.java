package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.Operation.BatchAudit;
import dev.muro.check.history.Operation.BatchInsert;
import dev.muro.check.workload.Session.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Large inserts whose keys interleave, and scans of a table that has many column blocks. */
final class BatchWorkload {
  /** Counts only rows whose payload, which can be in another column group, is intact. */
  static final String COUNT_ROWS_BY_CALL =
      """
      SELECT call_id, count(CASE WHEN length(payload) = 200 THEN 1 END)
      FROM muro_check_batch_rows GROUP BY call_id
      UNION ALL SELECT call_id, count(*) FROM muro_check_staged_rows GROUP BY call_id
      """;

  private static final int MAX_ROW_COUNT = 3000;
  private static final int PAYLOAD_BYTES = 200;

  /** These rows exceed the 8 MiB from which a commit is staged. */
  private static final int STAGED_ROW_COUNT = 2200;

  private static final int STAGED_PAYLOAD_BYTES = 4000;

  private BatchWorkload() {}

  static BatchInsert runInsert(Session session, long callId, RandomGenerator random) {
    boolean isStaged = random.nextInt(6) == 0;
    int rowCount = isStaged ? STAGED_ROW_COUNT : 1 + random.nextInt(MAX_ROW_COUNT);
    Request insert =
        Request.of(
            """
            INSERT INTO %s SELECT row_index::bigint * %d + %d, %d, repeat('x', %d)
            FROM generate_series(1, %d) AS series (row_index)
            """
                .formatted(
                    isStaged ? "muro_check_staged_rows" : "muro_check_batch_rows",
                    Schema.computeInsertKey(1, 0),
                    callId,
                    callId,
                    isStaged ? STAGED_PAYLOAD_BYTES : PAYLOAD_BYTES,
                    rowCount));
    Call call =
        session.runCall(
            callId,
            0,
            () ->
                Session.requireRowCount(
                    rowCount, session.commitBatch(List.of(insert)).getFirst().getLong(0)));
    return new BatchInsert(call, rowCount);
  }

  static BatchAudit runAudit(Session session, long callId) {
    Map<Long, Integer> rowCounts = new TreeMap<>();
    Call call =
        session.runCall(
            callId,
            0,
            () -> {
              List<List<String>> rows = session.execute(Request.of(COUNT_ROWS_BY_CALL)).rows();
              for (List<String> row : rows) {
                rowCounts.put(Long.parseLong(row.getFirst()), Integer.parseInt(row.getLast()));
              }
              Session.requireRowCount(rowCounts.size(), rows.size());
            });
    return new BatchAudit(call, rowCounts);
  }
}
