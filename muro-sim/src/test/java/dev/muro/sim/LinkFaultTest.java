package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static dev.muro.sim.KvCluster.SITE_COUNT;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.KvCluster.listSiteNodes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Service;
import dev.muro.sim.bank.BankWorkload;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of single links and messages, which leave every node connected to a majority. */
class LinkFaultTest {
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(2);

  private final BankFixture fixture = new BankFixture(1);
  private final KvCluster cluster = fixture.cluster;
  private final BankWorkload bank = fixture.bank;

  @Test
  void everySiteIsServedWithEachDirectedLinkCut() {
    cluster.setDetectionDelay(DETECTION_DELAY);
    for (int source = 0; source < SITE_COUNT; source++) {
      for (int target = 0; target < SITE_COUNT; target++) {
        if (source != target) {
          cutLink(source, target);
          cluster.runFor(DETECTION_DELAY.multipliedBy(3));
          assertEverySiteIsServed("with the link from site " + source + " to " + target + " cut");
          cluster.getNetwork().heal();
          cluster.runFor(DETECTION_DELAY);
        }
      }
    }
    bank.checkFinalState(HOME_LEADER);
  }

  /** The recipients give a commit in one group and one in two. */
  @ParameterizedTest
  @ValueSource(ints = {HOME_ACCOUNT + 1, NEAR_ACCOUNT})
  void commitIsAppliedOnceWhicheverMessageOfAnyNodeIsLost(int recipient) {
    int transferCount = 0;
    boolean lastWasDropped = true;
    // It ends with a number beyond the commit's messages, so none is left out. Polls count too.
    while (transferCount < 60 || lastWasDropped) {
      assertThat(++transferCount).isLessThan(120);
      AtomicLong countdown = new AtomicLong(transferCount);
      cluster
          .getNetwork()
          .setMessageFilter(
              (_, _, service, _) ->
                  (service == Service.TXN || service == Service.RAFT)
                      && countdown.decrementAndGet() == 0);

      cluster.await(bank.runDeferredTransfer(getNode(2, 0), HOME_ACCOUNT, recipient));
      lastWasDropped = countdown.get() <= 0;
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(cluster.await(bank.readAccount(HOME_LEADER, HOME_ACCOUNT)).version())
        .isEqualTo(transferCount);
    bank.checkFinalState(HOME_LEADER);
  }

  private void cutLink(int sourceSite, int targetSite) {
    for (NodeId source : listSiteNodes(sourceSite)) {
      listSiteNodes(targetSite)
          .forEach(target -> cluster.getNetwork().blockDirection(source, target));
    }
  }

  private void assertEverySiteIsServed(String description) {
    for (int site = 0; site < SITE_COUNT; site++) {
      for (int recipient : new int[] {NEAR_ACCOUNT, FAR_ACCOUNT}) {
        assertThat(
                cluster.awaitSqlState(bank.runTransfer(getNode(site, 1), HOME_ACCOUNT, recipient)))
            .as("a transfer at site %d %s", site, description)
            .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
      }
    }
  }
}
