package dev.muro.check.checker;

import static dev.muro.check.checker.HistoryBuilder.appendTo;
import static dev.muro.check.checker.HistoryBuilder.readList;
import static dev.muro.check.checker.HistoryBuilder.readStaleList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.history.Call;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void rejectsSlowRestartDuringAnOutage() {
    List<String> sites = List.of("r01", "r02");
    history.faults.add(new FaultEvent("outage-restart", sites, sites, 0, 50_000_000, null));
    history.addTransaction(history.createSuccess(1, 9_000));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(30_000, 34_000, "57P03"));
    history.addTransaction(history.createSuccess(41_000, 41_100));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.NO_RECOVERY);
  }

  @Test
  void rejectsInternalError() {
    history.addTransaction(history.createFailure(0, 10, "XX000"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNEXPECTED_SQLSTATE);
  }

  @Test
  void rejectsUnknownOutcomeWithoutCommit() {
    history.addTransaction(
        history.createCall(0, 10, Outcome.REFUSED, new Call.Failure("40003", "", 0, false)));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNEXPECTED_SQLSTATE);
  }

  @Test
  void rejectsMissingRow() {
    history.addTransaction(history.createFailure(0, 10, Call.Failure.WRONG_ROW_COUNT));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.WRONG_ROW_COUNT);
  }

  @Test
  void rejectsLateRefusal() {
    history.addTransaction(history.createFailure(0, 5001, "57P03"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsConnectionLossAtRunningNode() {
    history.addTransaction(history.createFailure(0, 10, "08006"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.CONNECTION_LOST);
  }

  @Test
  void acceptsConnectionLossAtKilledNode() {
    history.faults.add(new FaultEvent("kill", List.of("hq"), List.of("hq"), 5000, 9000, null));
    history.addTransaction(history.createFailure(0, 10, "08006"));

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void acceptsOnlyFirstConnectionLossAfterRestart() {
    history.faults.add(new FaultEvent("kill", List.of("hq"), List.of("hq"), 50_000, 90_000, null));
    history.addTransaction(history.createSuccess(0, 10));
    history.addTransaction(history.createFailure(100, 110, "08006"));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(120, 130, "08006"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsRefusedConnectionAfterRestart() {
    history.faults.add(new FaultEvent("kill", List.of("hq"), List.of("hq"), 50_000, 90_000, null));
    history.addTransaction(history.createSuccess(0, 10));
    history.addTransaction(history.createFailure(100, 110, "08001"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsLossOfConnectionOpenedAfterRestart() {
    history.faults.add(new FaultEvent("kill", List.of("hq"), List.of("hq"), 50_000, 90_000, null));
    history.addTransaction(history.createFailure(60, 70, "08006"));
    history.addTransaction(history.createFailure(100, 110, "08006"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsConnectionLossAfterPause() {
    history.faults.add(new FaultEvent("pause", List.of("hq"), List.of("hq"), 50_000, 90_000, null));
    history.addTransaction(history.createSuccess(0, 10));
    history.addTransaction(history.createFailure(100, 110, "08006"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsUnrequestedStaleRead() {
    history.addTransaction(history.createSuccess(0, 10), readStaleList(1, 0));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNREQUESTED_STALE_READ);
  }

  @Test
  void rejectsStaleReadOfWriter() {
    history.addStaleTransaction(
        history.createSuccess(0, 10), 1000, readStaleList(2, 0), appendTo(1, 11));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNREQUESTED_STALE_READ);
  }

  @Test
  void rejectsPartlyMarkedTransaction() {
    history.addStaleTransaction(
        history.createSuccess(0, 10), 1000, readStaleList(1, 0), readList(2));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.WRONG_STALE_TIMESTAMP);
  }

  @Test
  void acceptsCorrectCutOffSite() {
    addPartition();
    history.addTransaction(history.createSuccess(1500, 1510), readList(1));
    history.addTransaction(history.createFailure(1500, 5000, "40003"), appendTo(1, 11));
    history.addTransaction(history.createFailure(5000, 9000, "57P03"), appendTo(1, 12));
    history.addStaleTransaction(history.createSuccess(9000, 9010), 300_000, readStaleList(1, 900));
    history.addTransaction(history.createSuccess(19_000, 21_000), readList(1));

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsWriteAtCutOffSite() {
    addPartition();
    history.addTransaction(history.createSuccess(1500, 1510), appendTo(1, 11));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.CUT_OFF_SITE_ANSWERED);
  }

  @Test
  void rejectsDefaultReadAtCutOffSite() {
    addPartition();
    history.addTransaction(history.createSuccess(3500, 3510), readList(1));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.CUT_OFF_SITE_ANSWERED);
  }

  @Test
  void rejectsUnknownOutcomeAfterDetection() {
    addPartition();
    history.addTransaction(history.createFailure(3500, 3510, "40003"), appendTo(1, 11));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNEXPECTED_SQLSTATE);
  }

  @Test
  void rejectsWaitingForPartitionToEnd() {
    addPartition();
    history.addTransaction(history.createSuccess(3500, 21_000), readList(1));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.LATE_REFUSAL);
  }

  /** Cuts hq off from 1 s to 20 s. */
  private void addPartition() {
    FaultEvent.CutOff cutOff = new FaultEvent.CutOff("hq", 1_000_000, 20_000_000);
    history.faults.add(
        new FaultEvent("partition", List.of("hq"), List.of(), 1_000_000, 20_000_000, cutOff));
  }
}
