package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_NEIGHBOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.SqlState;
import dev.muro.common.resource.Admission;
import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.ResourceControls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Other requests fill the admission queue of the far leader. */
class OverloadedLeaderTest {
  private static final List<AdmissionClass> OVERLOADING_CLASSES =
      List.of(
          AdmissionClass.REMOTE_PREPARE,
          AdmissionClass.REMOTE_TRANSACTION,
          AdmissionClass.NEIGHBOR_TRANSACTION,
          AdmissionClass.LOCAL_TRANSACTION);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(10);

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final ResourceControls controls =
      cluster.getSimulation().getNode(FAR_LEADER).getControls();
  private boolean overloaded = true;

  @Test
  void lastingBacklogRefusesReadsAndTransfersWithoutAnEffect() {
    runTick(controls.admission());
    runTick(controls.readAdmission());
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.awaitSqlState(fixture.bank.readAccount(HOME_NEIGHBOR, FAR_ACCOUNT)))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(cluster.awaitSqlState(startTransfer(FAR_ACCOUNT + 1)))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(cluster.awaitSqlState(startTransfer(HOME_ACCOUNT)))
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    overloaded = false;
    cluster.runFor(Duration.ofSeconds(1));
    cluster.await(startTransfer(HOME_ACCOUNT));
    fixture.bank.checkFinalState(HOME_NEIGHBOR);
  }

  @Test
  void backlogOfWritesDelaysNoRead() {
    runTick(controls.admission());
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.measureDuration(fixture.bank.readAccount(HOME_NEIGHBOR, FAR_ACCOUNT)))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void briefBacklogOnlyDelaysATransfer() {
    runTick(controls.admission());
    cluster.runFor(Duration.ofMillis(100));
    CompletableFuture<?> transfer = startTransfer(HOME_ACCOUNT);
    cluster.runFor(Duration.ofMillis(600));
    assertThat(transfer).isNotDone();

    overloaded = false;
    cluster.await(transfer);
    fixture.bank.checkFinalState(HOME_NEIGHBOR);
  }

  private CompletableFuture<?> startTransfer(int sourceAccount) {
    return fixture.bank.runTransfer(HOME_NEIGHBOR, sourceAccount, FAR_ACCOUNT);
  }

  private void runTick(AdmissionQueue queue) {
    for (int index = 0; overloaded && index < 90; index++) {
      var _ =
          queue
              .enqueueRequest(OVERLOADING_CLASSES.get(index % OVERLOADING_CLASSES.size()))
              .thenAccept(
                  decision -> {
                    if (!overloaded && decision instanceof Admission.Permit permit) {
                      cluster
                          .getSimulation()
                          .schedule(Duration.ZERO, () -> queue.releasePermit(permit));
                    }
                  });
    }
    queue.runTick(overloaded ? Duration.ofSeconds(1).toNanos() : 0);
    cluster.getSimulation().schedule(TICK_INTERVAL, () -> runTick(queue));
  }
}
