package dev.muro.sim;

import static dev.muro.replica.GroupAdmin.ANY_GENERATION;
import static dev.muro.sim.BankFixture.HOME_LEADER;
import static dev.muro.sim.KvCluster.getNode;
import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static dev.muro.sim.bank.BankKeys.getAccountSpan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import dev.muro.replica.GroupAdmin;
import dev.muro.storage.mvcc.Mvcc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitReplayTest {
  private static final NodeId LAGGING_NODE = getNode(2, 0);
  private static final NodeId CHILD_LEADER = getNode(1, 0);

  private final BankFixture fixture = new BankFixture(5);
  private final KvCluster cluster = fixture.cluster;
  private final GroupAdmin admin = cluster.getAdmin(HOME_LEADER);

  @Test
  void splitWhoseChildArrivedBySnapshotDropsOnlyTheMovedRows() {
    GroupId sibling = splitAccounts(fixture.homeGroup, 6, 8);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.crashNode(LAGGING_NODE);
    // The child trades the accounts 0 and 1 for 6 and 7, so it no longer overlaps its parent.
    GroupId child = splitAccounts(fixture.homeGroup, 0, 2);
    setThirdVoter(child, getNode(2, 1));
    setThirdVoter(sibling, getNode(2, 1));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.await(admin.merge(child, sibling));
    splitAccounts(child, 0, 2);
    cluster.await(admin.transferLeader(child, CHILD_LEADER));

    setParentLogBlocked(true);
    cluster.startNode(LAGGING_NODE);
    setThirdVoter(child, LAGGING_NODE);
    assertThat(listStoredAccounts()).contains(0, 1);
    setParentLogBlocked(false);
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(listStoredAccounts()).containsExactly(2, 3, 4, 5, 6, 7);
    cluster.crashNode(LAGGING_NODE);
    cluster.startNode(LAGGING_NODE);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(listStoredAccounts()).containsExactly(2, 3, 4, 5, 6, 7);
  }

  private GroupId splitAccounts(GroupId parent, int firstAccount, int endAccount) {
    return cluster
        .await(
            admin.split(parent, ANY_GENERATION, List.of(getAccountSpan(firstAccount, endAccount))))
        .newGroup()
        .groupId();
  }

  private void setThirdVoter(GroupId group, NodeId voter) {
    cluster.await(
        admin.changeReplicas(group, ANY_GENERATION, List.of(HOME_LEADER, CHILD_LEADER, voter)));
  }

  private void setParentLogBlocked(boolean blocked) {
    cluster
        .getNetwork()
        .setMessageFilter(
            (source, destination, service, _) ->
                blocked
                    && service == Service.RAFT
                    && source.equals(HOME_LEADER)
                    && destination.equals(LAGGING_NODE));
  }

  private List<Integer> listStoredAccounts() {
    return IntStream.range(0, 8)
        .filter(
            account ->
                Mvcc.get(
                            cluster.getStore(LAGGING_NODE),
                            encodeAccountKey(account),
                            Mvcc.MAX_TIMESTAMP)
                        .value()
                    != null)
        .boxed()
        .toList();
  }
}
