package dev.muro.check.checker;

import static dev.muro.check.checker.HistoryBuilder.appendTo;
import static dev.muro.check.checker.HistoryBuilder.readList;
import static dev.muro.check.checker.HistoryBuilder.readStaleList;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ListCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsSerialHistory() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addTransaction(history.createSuccess(5, 8), readList(1));
    history.addTransaction(
        history.createSuccess(20, 30), readList(1, 11L), appendTo(1, 12), readList(1, 11L, 12L));
    history.addTransaction(
        history.createFailure(20, 30, "40001"), appendTo(1, 13), readList(1, 11L, 13L));
    history.setFinalList(1, 11L, 12L);

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void acceptsUnknownOutcomeEitherWay() {
    history.addRemoteFault();
    history.addTransaction(history.createFailure(0, 10, "40003"), appendTo(1, 11));
    history.addTransaction(history.createFailure(0, 10, "40003"), appendTo(1, 12));
    history.addTransaction(history.createSuccess(20, 30), readList(1));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsLostAppend() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.setFinalList(1);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.LOST_UPDATE);
  }

  @Test
  void rejectsDuplicatedAppend() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.setFinalList(1, 11L, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNEXPECTED_DATA);
  }

  @Test
  void rejectsAppendInOtherList() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.setFinalList(1, 11L);
    history.setFinalList(2, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.UNEXPECTED_DATA);
  }

  @Test
  void rejectsAppliedRefusal() {
    history.addRemoteFault();
    history.addTransaction(history.createFailure(0, 10, "57P03"), appendTo(1, 11));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.REFUSED_UPDATE_APPLIED);
  }

  @Test
  void rejectsPartialUnknownTransaction() {
    history.addRemoteFault();
    history.addTransaction(history.createFailure(0, 10, "40003"), appendTo(1, 11), appendTo(2, 12));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.PARTIAL_TRANSACTION);
  }

  @Test
  void rejectsDirtyReadOfAbortedReader() {
    history.addTransaction(history.createFailure(0, 10, "40001"), appendTo(1, 11));
    history.addTransaction(history.createFailure(0, 10, "40001"), readList(1, 11L));

    assertThat(history.findAnomalies())
        .containsExactlyInAnyOrder(Anomaly.INVALID_READ, Anomaly.UNEXPECTED_SQLSTATE);
  }

  @Test
  void rejectsReadWithoutOwnAppend() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11), readList(1));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.INVALID_READ);
  }

  @Test
  void rejectsReadOfLaterAppend() {
    history.addTransaction(history.createSuccess(0, 10), readList(1, 11L));
    history.addTransaction(history.createSuccess(20, 30), appendTo(1, 11));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.INVALID_READ);
  }

  @Test
  void rejectsWriteCycle() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11), appendTo(2, 12));
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 21), appendTo(2, 22));
    history.setFinalList(1, 11L, 21L);
    history.setFinalList(2, 22L, 12L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.SERIALIZATION_CYCLE);
  }

  @Test
  void rejectsWriteSkew() {
    history.addRemoteFault();
    history.addTransaction(history.createSuccess(0, 10), readList(2), appendTo(1, 11));
    history.addTransaction(history.createFailure(0, 10, "40003"), readList(1), appendTo(2, 22));
    history.setFinalList(1, 11L);
    history.setFinalList(2, 22L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.SERIALIZATION_CYCLE);
  }

  @Test
  void rejectsFracturedRead() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11), appendTo(2, 12));
    history.addTransaction(history.createSuccess(0, 10), readList(1, 11L), readList(2));
    history.setFinalList(1, 11L);
    history.setFinalList(2, 12L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.SERIALIZATION_CYCLE);
  }

  @Test
  void rejectsLongFork() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addTransaction(history.createSuccess(0, 10), appendTo(2, 22));
    history.addTransaction(history.createSuccess(0, 10), readList(1, 11L), readList(2));
    history.addTransaction(history.createSuccess(0, 10), readList(1), readList(2, 22L));
    history.setFinalList(1, 11L);
    history.setFinalList(2, 22L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.SERIALIZATION_CYCLE);
  }

  @Test
  void rejectsOutdatedDefaultRead() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addTransaction(history.createSuccess(11, 12), readList(1));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.OUTDATED_READ);
  }

  @Test
  void rejectsUnmarkedStaleRead() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(11, 12), 1000, readList(1));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.OUTDATED_READ);
  }

  @Test
  void acceptsMarkedStaleRead() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, 5));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, 6, 11L));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsStaleReadOlderThanBound() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(50, 60), 20, readStaleList(1, 5));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.STALENESS_EXCEEDED);
  }

  @Test
  void rejectsStaleReadOlderThanItsTimestamp() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, 40));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.WRONG_STALE_TIMESTAMP);
  }

  @Test
  void rejectsStaleReadNewerThanItsTimestamp() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, -40, 11L));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.WRONG_STALE_TIMESTAMP);
  }

  @Test
  void rejectsStaleReadsOutOfTimestampOrder() {
    history.addTransaction(history.createSuccess(0, 10), appendTo(1, 11));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, 6));
    history.addStaleTransaction(history.createSuccess(50, 60), 1000, readStaleList(1, 5, 11L));
    history.setFinalList(1, 11L);

    assertThat(history.findAnomalies()).containsExactlyInAnyOrder(Anomaly.WRONG_STALE_TIMESTAMP);
  }
}
