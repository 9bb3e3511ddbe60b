package dev.muro.check.checker;

import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FinalState;
import dev.muro.check.history.History;
import java.time.Duration;

/** Runs every checker. */
public final class HistoryChecker {
  private static final long MAX_RESTART_OUTAGE_MICROS = 10_000_000;

  private HistoryChecker() {}

  private static void checkRestartsDuringOutages(History history, Findings findings) {
    OutageMeter meter = new OutageMeter(history.operations());
    for (FaultEvent fault : history.faults()) {
      if (fault.kind().equals("outage-restart")) {
        meter
            .findLongest(fault.startMicros(), fault.endMicros(), fault.sites())
            .filter(outage -> outage.computeMicros() > MAX_RESTART_OUTAGE_MICROS)
            .ifPresent(
                outage -> findings.add(Anomaly.SLOW_RECOVERY, "%s during %s", outage, fault));
      }
    }
  }

  /**
   * Adds the history's anomalies to {@code findings}.
   *
   * @param clockTolerance how far a stale read's timestamp may be from the client's wall clock
   */
  public static void check(History history, Duration clockTolerance, Findings findings) {
    ResponseChecker.check(history, findings);
    checkRestartsDuringOutages(history, findings);
    TransferChecker.checkAudits(history, findings);
    FinalState state = history.finalState();
    if (state != null) {
      long toleranceMicros = clockTolerance.toNanos() / 1000;
      new ListChecker(history, state, toleranceMicros, findings).check();
      TransferChecker.checkFinalState(history, state, findings);
      InsertChecker.checkBookings(history, state, findings);
      InsertChecker.checkClaims(history, state, findings);
      InsertChecker.checkPayouts(history, state, findings);
      BatchChecker.check(history, state, findings);
      if (state.ledger() != null) {
        new LedgerChecker(history, state.ledger(), toleranceMicros, findings).check();
      }
      for (String mismatch : state.indexMismatches()) {
        findings.add(Anomaly.INDEX_MISMATCH, "%s", mismatch);
      }
    }
  }
}
