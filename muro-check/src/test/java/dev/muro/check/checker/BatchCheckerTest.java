package dev.muro.check.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.history.Call;
import dev.muro.check.history.Operation.BatchAudit;
import dev.muro.check.history.Operation.BatchInsert;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchCheckerTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void acceptsConcurrentAuditsWithAllRowsOrNone() {
    long callId = addInsert(history.createSuccess(0, 10), 100);
    history.operations.add(new BatchAudit(history.createSuccess(1, 5), Map.of()));
    history.operations.add(new BatchAudit(history.createSuccess(6, 9), Map.of(callId, 100)));

    assertThat(history.findAnomalies()).isEmpty();
  }

  @Test
  void rejectsAuditOfPartialInsert() {
    long callId = addInsert(history.createSuccess(0, 10), 100);
    history.operations.add(new BatchAudit(history.createSuccess(1, 5), Map.of(callId, 40)));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.WRONG_TOTAL);
  }

  @Test
  void rejectsAuditThatMissesAcknowledgedInsert() {
    addInsert(history.createSuccess(0, 10), 100);
    history.operations.add(new BatchAudit(history.createSuccess(11, 15), Map.of()));

    assertThat(history.findAnomalies()).containsExactly(Anomaly.OUTDATED_READ);
  }

  @Test
  void rejectsPartialInsertWithUnknownOutcome() {
    history.addRemoteFault();
    addInsert(history.createFailure(0, 10, "40003"), 99);

    assertThat(history.findAnomalies()).containsExactly(Anomaly.PARTIAL_TRANSACTION);
  }

  @Test
  void rejectsRowsWithoutInsert() {
    history.state.batchRowCounts().put(7L, 1);

    assertThat(history.findAnomalies()).containsExactly(Anomaly.UNEXPECTED_DATA);
  }

  private long addInsert(Call call, int finalRowCount) {
    history.operations.add(new BatchInsert(call, 100));
    history.state.batchRowCounts().put(call.id(), finalRowCount);
    return call.id();
  }
}
