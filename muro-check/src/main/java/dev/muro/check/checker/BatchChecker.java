package dev.muro.check.checker;

import dev.muro.check.history.Call;
import dev.muro.check.history.FinalState;
import dev.muro.check.history.History;
import dev.muro.check.history.Operation.BatchAudit;
import dev.muro.check.history.Operation.BatchInsert;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that each large insert is present whole or not at all, in every audit and at the end. */
final class BatchChecker {
  private BatchChecker() {}

  static void check(History history, FinalState state, Findings findings) {
    List<BatchInsert> inserts = history.listOperations(BatchInsert.class);
    Map<Long, Integer> unmatched = new HashMap<>(state.batchRowCounts());
    for (BatchInsert insert : inserts) {
      Integer presentCount = unmatched.remove(insert.call().id());
      Presence.check(
          insert.call(), insert.rowCount(), presentCount == null ? 0 : presentCount, findings);
    }
    if (!unmatched.isEmpty()) {
      findings.add(Anomaly.UNEXPECTED_DATA, "batch rows by call: %s", unmatched);
    }
    for (BatchAudit audit : history.listOperations(BatchAudit.class)) {
      if (audit.call().wasAcknowledged()) {
        checkAudit(audit, inserts, state, findings);
      }
    }
  }

  private static void checkAudit(
      BatchAudit audit, List<BatchInsert> inserts, FinalState state, Findings findings) {
    if (!state.batchRowCounts().entrySet().containsAll(audit.rowCounts().entrySet())) {
      findings.add(Anomaly.WRONG_TOTAL, "%s differs from the final counts", audit);
    }
    for (BatchInsert insert : inserts) {
      Call call = insert.call();
      if (call.wasAcknowledgedBefore(audit.call().startMicros())
          && !audit.rowCounts().containsKey(call.id())) {
        findings.add(Anomaly.OUTDATED_READ, "%s missed %s", audit.call(), call);
      }
    }
  }
}
