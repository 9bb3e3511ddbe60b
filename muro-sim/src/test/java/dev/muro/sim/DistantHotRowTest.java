package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A row that is locked from a site 80 ms away from its leader. */
class DistantHotRowTest {
  /** A tenth of the transfers of {@code chainedPreparesSurviveFaults}, in a tenth of its time. */
  @Test
  void backlogOfLockingTransfersEnds() {
    BankFixture fixture = new BankFixture(1);
    AtomicInteger commitCount = new AtomicInteger();
    for (int count = 0; count < 125; count++) {
      fixture
          .bank
          .runTransferWithRetries(HOME_LEADER, FAR_ACCOUNT, count % FAR_ACCOUNT, true)
          .thenRun(commitCount::incrementAndGet);
      fixture.cluster.runFor(Duration.ofMillis(24));
    }

    fixture.cluster.runFor(Duration.ofSeconds(18));

    assertThat(commitCount).as("committed transfers").hasValue(125);
  }
}
