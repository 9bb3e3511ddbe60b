package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.HOME_ACCOUNT;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.BankFixture.NEAR_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.routing.NodeServices;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeExpiryTest {
  private static final int OUTCOME_SECTION = 3;
  private static final int PARTNER_SECTION = 11;

  private final BankFixture fixture = new BankFixture(5);
  private final KvCluster cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outcomeIsDeletedOnlyOnceEveryParticipantHasResolved(boolean isMerged) {
    GroupAdmin admin = cluster.getAdmin(HOME_LEADER);
    Span pair = BankKeys.getAccountSpan(HOME_ACCOUNT, HOME_ACCOUNT + 2);
    cluster.await(admin.split(fixture.homeGroup, GroupAdmin.ANY_GENERATION, List.of(pair)));
    cluster.runFor(Duration.ofSeconds(2));
    GroupId owner = cluster.getLayout(HOME_LEADER).locateKey(pair.start()).getGroupId();
    CompletableFuture<Long> transfer =
        fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT);
    // The far participant has the prepare after 120 ms, and never gets the gateway's outcome.
    cluster.runFor(Duration.ofMillis(130));
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, message) ->
                service == Service.TXN
                    && destination.equals(FAR_LEADER)
                    && !asksForOldestPrepare(message));
    cluster.await(transfer);
    if (isMerged) {
      cluster.await(admin.merge(fixture.homeGroup, owner));
    }

    cluster.runFor(Duration.ofSeconds(135));
    assertThat(hasRecords(owner, OUTCOME_SECTION)).isTrue();

    cluster.getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(hasRecords(owner, OUTCOME_SECTION)).isFalse();
    assertThat(hasRecords(isMerged ? fixture.homeGroup : owner, PARTNER_SECTION)).isFalse();
    fixture.bank.checkFinalState(HOME_LEADER);
  }

  @Test
  void outcomesExpireWhileAnUninvolvedPartnerIsUnavailable() {
    cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, FAR_ACCOUNT));
    cluster.runFor(Duration.ofSeconds(2));
    List.of(FAR_LEADER, KvCluster.getNode(4, 1)).forEach(cluster::crashNode);
    for (int count = 0; count < 20; count++) {
      cluster.await(fixture.bank.runTransfer(HOME_LEADER, HOME_ACCOUNT, NEAR_ACCOUNT));
    }

    cluster.runFor(Duration.ofSeconds(300));

    // Only the first transfer involves the unavailable group.
    assertThat(countRecords(fixture.homeGroup, OUTCOME_SECTION)).as("outcome count").isEqualTo(1);
  }

  /** A request starts with a zero byte and the identifier of its call. */
  private static boolean asksForOldestPrepare(Bytes message) {
    return message.get(0) == 0
        && Codec.of(NodeServices.ClockedRequest.class)
                .decode(message.slice(1 + Long.BYTES, message.length()))
                .request()
            instanceof Request.GetOldestPrepare;
  }

  private boolean hasRecords(GroupId group, int section) {
    return countRecords(group, section) > 0;
  }

  private int countRecords(GroupId group, int section) {
    Span range = StoreKeys.getGroupRange(group, Span.ofPrefix(Bytes.of(section)));
    try (StoreIterator records =
        cluster.getStore(HOME_LEADER).openIterator(range, Direction.FORWARD)) {
      int recordCount = 0;
      while (records.next()) {
        recordCount++;
      }
      return recordCount;
    }
  }
}
