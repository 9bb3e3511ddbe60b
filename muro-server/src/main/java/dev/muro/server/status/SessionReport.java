package dev.muro.server.status;

import dev.muro.common.AddedField;
import dev.muro.engine.advisory.LockClaim;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.protocol.TransactionId;
import java.util.List;

/**
 * The sessions and lock holders of some nodes. A session's locks lie at the leaders of its rows, so
 * only the report of all nodes relates the two.
 */
record SessionReport(
    List<ClientSession.Activity> activities,
    List<Owner> owners,
    List<HolderReport> holders,
    List<LockClaim> grantedClaims,
    List<LockClaim> waitingClaims,
    boolean isSignalled,
    @AddedField List<RewriteWait> rewriteWaits) {
  /**
   * The session {@code processId} blocks, or waits for, the rewrite in the phase {@code
   * phaseVersion}.
   */
  record RewriteWait(int processId, long phaseVersion, boolean isBlocker) {}

  /** The session {@code processId} runs {@code transaction}. */
  record Owner(TransactionId transaction, int processId) {}

  static SessionReport mergeReports(List<SessionReport> reports) {
    return new SessionReport(
        reports.stream().flatMap(report -> report.activities.stream()).toList(),
        reports.stream().flatMap(report -> report.owners.stream()).toList(),
        reports.stream().flatMap(report -> report.holders.stream()).toList(),
        reports.stream().flatMap(report -> report.grantedClaims.stream()).toList(),
        reports.stream().flatMap(report -> report.waitingClaims.stream()).toList(),
        false,
        reports.stream().flatMap(report -> report.rewriteWaits.stream()).toList());
  }
}
