package dev.muro.check.checker;

import static dev.muro.check.checker.HistoryBuilder.appendTo;
import static dev.muro.check.checker.HistoryBuilder.readList;
import static dev.muro.check.checker.HistoryBuilder.readStaleList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.history.Call;
import dev.muro.check.history.FaultEvent;
import dev.muro.check.history.FaultEvent.NodeStop;
import dev.muro.check.history.Interruption;
import dev.muro.check.history.LedgerOperation.Abandonment;
import dev.muro.check.history.LedgerOperation.Payment;
import dev.muro.check.history.Operation;
import dev.muro.check.history.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void rejectsSlowRestartDuringAnOutage() {
    List<String> sites = List.of("r01", "r02");
    history.faults.add(new FaultEvent("outage-restart", sites, List.of(), 0, 50_000_000, null));
    history.addTransaction(history.createSuccess(1, 9_000));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(30_000, 34_000, "57P03"));
    history.addTransaction(history.createSuccess(41_000, 41_100));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.SLOW_RECOVERY);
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
    addPartition();
    history.addTransaction(history.createFailure(0, 5001, "57P03"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.LATE_REFUSAL);
  }

  @Test
  void countsRefusalDeadlineFromAFaultOnlyIfItBeganThreeSecondsIntoTheStatement() {
    addStop(new NodeStop("hq-2", 10_000_000, 10_001_000L, 30_000_000));
    history.addTransaction(history.createFailure(6900, 14_900, "57P03"));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(7100, 12_200, "57P03"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsRefusalOverFiveSecondsAfterALateFault() {
    addStop(new NodeStop("hq-2", 10_000_000, 10_001_000L, 30_000_000));
    history.addTransaction(history.createFailure(0, 15_100, "57P03"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsLateRefusalOfAStatementThatBeganDuringAFault() {
    addPartition();
    addStop(new NodeStop("hq-2", 6_000_000, 6_001_000L, 9_000_000));
    history.addTransaction(history.createFailure(2000, 7100, "57P03"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsWriteThatSpansAPartition() {
    addPartition();
    history.addTransaction(history.createSuccess(500, 21_000), appendTo(1, 11));
    history.setFinalList(1, 11L);
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_REFUSAL);
  }

  @Test
  void acceptsConnectionLossAfterAnAnswerThatWasReadAfterTheKill() {
    addStop(new NodeStop("hq-1", 50_000, 65_000L, 90_000));
    history.addTransaction(history.createSuccess(40, 70));
    history.addTransaction(history.createFailure(75, 76, "08006"));
    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsConnectionLossAfterAnAnswerOfTheRestartedNode() {
    addStop(new NodeStop("hq-1", 50_000, 65_000L, 90_000));
    history.addTransaction(history.createSuccess(80, 85));
    history.addTransaction(history.createFailure(100, 110, "08006"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsConnectionLossAtRunningNode() {
    history.addTransaction(history.createFailure(0, 10, "08006"));

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.CONNECTION_LOST);
  }

  @Test
  void acceptsConnectionLossAtKilledNode() {
    addStop(new NodeStop("hq-1", 5000, 6000L, 9000));
    history.addTransaction(history.createFailure(0, 10, "08006"));

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void acceptsOnlyFirstConnectionLossAfterRestart() {
    addStop(new NodeStop("hq-1", 50_000, 65_000L, 90_000));
    history.addTransaction(history.createSuccess(0, 10));
    history.addTransaction(history.createFailure(100, 110, "08006"));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(120, 130, "08006"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsRefusedConnectionAfterRestart() {
    addStop(new NodeStop("hq-1", 50_000, 65_000L, 90_000));
    history.addTransaction(history.createSuccess(0, 10));
    history.addTransaction(history.createFailure(100, 110, "08001"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsLossOfConnectionOpenedAfterRestart() {
    addStop(new NodeStop("hq-1", 50_000, 65_000L, 90_000));
    history.addTransaction(history.createFailure(60, 70, "08006"));
    history.addTransaction(history.createFailure(100, 110, "08006"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void rejectsConnectionLossAfterPause() {
    addStop(new NodeStop("hq-1", 50_000, null, 90_000));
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

  @Test
  void rejectsConflictOnlyOfAReader() {
    history.addTransaction(history.createFailure(0, 10, "40001"), appendTo(1, 11));
    assertThat(history.findAnomalies()).isEmpty();

    history.operations.add(
        new Operation.BatchAudit(history.createFailure(20, 30, "40001"), Map.of()));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.UNEXPECTED_SQLSTATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"57P03", "53200", "40003"})
  void rejectsRefusalLongAfterAFault(String sqlState) {
    addStop(new NodeStop("hq-2", 0, 1000L, 1_000_000));
    history.addTransaction(history.createFailure(10_900, 10_910, sqlState));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(11_100, 11_110, sqlState));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.UNJUSTIFIED_REFUSAL);
  }

  @Test
  void rejectsUnrequestedCancellation() {
    addStop(new NodeStop("hq-2", 0, 1000L, 1_000_000));
    history.addTransaction(history.createFailure(0, 10, "57014"));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.UNEXPECTED_SQLSTATE);
  }

  @Test
  void rejectsFailuresBesideAKilledNode() {
    addStop(new NodeStop("hq-2", 0, 1000L, 9_000_000));
    history.addTransaction(history.createFailure(0, 10, "08006"));
    history.addTransaction(history.createFailure(20, 5100, "57P03"));

    assertThat(history.findAnomalies())
        .containsExactlyInAnyOrder(Anomaly.CONNECTION_LOST, Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsTimeoutAtARestartedNodeWhileOthersStart() {
    addStop(new NodeStop("hq-1", 0, 1000L, 9_000_000));
    history.addTransaction(history.createFailure(10, 20, "08001"));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(8000, 28_000, "08006"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.CONNECTION_LOST);
  }

  @Test
  void extendsRefusalDeadlineOnlyByThePause() {
    addStop(new NodeStop("hq-1", 1_000_000, null, 3_000_000));
    history.addTransaction(history.createFailure(0, 6900, "57P03"));
    assertThat(history.findAnomalies()).isEmpty();

    history.addTransaction(history.createFailure(0, 7100, "57P03"));
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_REFUSAL);
  }

  @Test
  void rejectsLateCancellation() {
    addCancelledPayment(history.createFailure(0, 1500, "57014"), 600_000);
    assertThat(history.findAnomalies()).isEmpty();

    addCancelledPayment(history.createFailure(2000, 3700, "57014"), 2_600_000);
    assertThat(history.findAnomalies()).containsExactly(Anomaly.LATE_INTERRUPTION);
  }

  private void addCancelledPayment(Call call, long cancelMicros) {
    Abandonment abandonment = new Abandonment(Interruption.CANCEL, cancelMicros, null);
    history.operations.add(
        new Payment(call, call.id(), call.id(), null, List.of(), Map.of(), Map.of(), abandonment));
  }

  private void addStop(NodeStop stop) {
    history.faults.add(
        new FaultEvent(
            "stop", List.of("hq"), List.of(stop), stop.startMicros(), stop.endMicros(), null));
  }

  /** Cuts hq off from 1 s to 20 s. */
  private void addPartition() {
    FaultEvent.CutOff cutOff = new FaultEvent.CutOff("hq", 1_000_000, 20_000_000);
    history.faults.add(
        new FaultEvent("partition", List.of("hq"), List.of(), 1_000_000, 20_000_000, cutOff));
  }
}
