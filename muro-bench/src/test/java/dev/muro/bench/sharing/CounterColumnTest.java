package dev.muro.bench.sharing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.bench.check.Violations;
import org.junit.jupiter.api.Test;

class CounterColumnTest {
  private final Violations violations = new Violations();
  private final CounterColumn column = new CounterColumn("wallets", "balance", 2, violations);

  @Test
  void concurrentIncrementMayOrMayNotBeVisible() {
    int minValue = column.getMinValue(0);
    column.recordSent(0);
    column.recordAcknowledged(0);

    column.checkRead(0, minValue, 0);
    column.checkRead(0, minValue, 1);

    assertThat(violations.getExamples()).isEmpty();
  }

  @Test
  void readMustSeeAnAcknowledgedIncrement() {
    column.recordSent(0);
    column.recordAcknowledged(0);

    column.checkRead(0, column.getMinValue(0), 0);

    assertThat(violations.getExamples())
        .containsExactly("P2: wallets.balance of row 0 is 0, expected 1 to 1");
  }

  @Test
  void readMustSeeWhatAnEarlierReadHasSeen() {
    column.recordSent(1);
    column.checkRead(1, column.getMinValue(1), 1);

    column.checkRead(1, column.getMinValue(1), 0);

    assertThat(violations.getTotalCount()).isOne();
  }

  @Test
  void refusedIncrementMustNotBeVisible() {
    column.recordSent(0);
    column.recordRefused(0);

    column.checkRead(0, column.getMinValue(0), 1);

    assertThat(violations.getTotalCount()).isOne();
  }
}
