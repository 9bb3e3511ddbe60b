package dev.muro.sim;

import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.net.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After the loss of a site, even the rows of its unfinished commits are served within 1.5 s. */
class FailoverTimeTest {
  @ParameterizedTest
  @ValueSource(ints = {15, 25, 35, 45, 55, 65})
  void abandonedCommitIsResolvedWithTheElection(int lossMillis) {
    BankFixture fixture = new BankFixture(lossMillis);
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT);
    cluster.runFor(Duration.ofMillis(lossMillis));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(0));

    var transfer =
        fixture.bank.runTransferWithRetries(NEAR_LEADER, NEAR_ACCOUNT, HOME_ACCOUNT, false);

    assertThat(cluster.measureDuration(transfer)).isLessThan(Duration.ofMillis(1500));
    cluster.await(transfer);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsAreServedAgainWheneverTheyStartDuringAFailover(int seed) {
    BankFixture fixture = new BankFixture(seed);
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    // The successor is 80 ms from the other voter, and rejects requests until it has its lease.
    cluster.getNetwork().partition(KvCluster.listSiteNodes(3));
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int step = 0; step < 75; step++) {
      if (step < 60) {
        reads.add(fixture.bank.readAccount(BankFixture.HOME_NEIGHBOR, BankFixture.FAR_ACCOUNT));
      }
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }

  @Test
  void cleanStopNeedsNoElectionTimeout() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofSeconds(2));
    cluster.stopNodeCleanly(HOME_LEADER);

    var transfer =
        fixture.bank.runTransferWithRetries(NEAR_LEADER, NEAR_ACCOUNT, HOME_ACCOUNT, false);

    assertThat(cluster.measureDuration(transfer)).isLessThan(Duration.ofMillis(400));
    cluster.await(transfer);
  }

  @Test
  void blockedReadsShareTheirRetriesDuringAFailover() {
    BankFixture fixture = new BankFixture(1);
    KvCluster cluster = fixture.cluster;
    cluster.setDetectionDelay(Duration.ofMillis(100));
    cluster.getNetwork().partition(KvCluster.listSiteNodes(3));
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      reads.add(fixture.bank.readAccount(BankFixture.HOME_NEIGHBOR, BankFixture.FAR_ACCOUNT));
    }
    cluster.runFor(Duration.ofMillis(600));
    AtomicInteger messageCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, _, service, _) -> {
              if (source.equals(BankFixture.HOME_NEIGHBOR) && service == Service.TXN) {
                messageCount.incrementAndGet();
              }
              return false;
            });

    cluster.runFor(Duration.ofMillis(250));
    assertThat(reads).noneMatch(CompletableFuture::isDone);
    assertThat(messageCount).hasValueBetween(1, 30);
    cluster.runFor(Duration.ofMillis(650));
    assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
  }
}
