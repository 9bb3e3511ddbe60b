package dev.muro.sim;

import static dev.muro.sim.KvCluster.getNode;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdmin;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import java.time.Duration;
import java.util.List;

/** A loaded bank in four groups of eight accounts, each led from another site. */
final class BankFixture {
  static final NodeId HOME_LEADER = getNode(0, 0);
  static final NodeId HOME_NEIGHBOR = getNode(0, 1);
  static final NodeId NEAR_LEADER = getNode(1, 1);
  static final NodeId FAR_LEADER = getNode(3, 0);
  static final NodeId QUIET_LEADER = getNode(4, 0);

  static final int HOME_ACCOUNT = 0;
  static final int NEAR_ACCOUNT = 8;
  static final int FAR_ACCOUNT = 16;
  static final int QUIET_ACCOUNT = BankWorkload.FIRST_QUIET_ACCOUNT;

  final KvCluster cluster;
  final BankWorkload bank;
  final GroupId homeGroup;

  BankFixture(long seed) {
    this(new KvCluster(seed), seed);
  }

  /** Loads the bank. The quiet group's followers, in the sites 0 and 2, get read leases. */
  BankFixture(KvCluster cluster, long seed) {
    this.cluster = cluster;
    bank = new BankWorkload(cluster, seed);
    homeGroup = placeAccounts(HOME_ACCOUNT, HOME_LEADER, getNode(1, 0), getNode(2, 0));
    placeAccounts(NEAR_ACCOUNT, NEAR_LEADER, HOME_NEIGHBOR, getNode(2, 1));
    placeAccounts(FAR_ACCOUNT, FAR_LEADER, HOME_NEIGHBOR, getNode(4, 1));
    GroupId quietGroup = placeAccounts(QUIET_ACCOUNT, QUIET_LEADER, HOME_LEADER, getNode(2, 1));
    cluster.await(
        cluster
            .getAdmin(HOME_LEADER)
            .setReadLeaseHolders(
                quietGroup, GroupAdmin.ANY_GENERATION, List.of(HOME_LEADER, getNode(2, 1))));
    cluster.runFor(Duration.ofSeconds(3));
  }

  NodeId findLeader(int account) {
    return cluster.getLayout(NEAR_LEADER).locateKey(BankKeys.encodeAccountKey(account)).leader();
  }

  private GroupId placeAccounts(int first, NodeId... voters) {
    return cluster.placeSpan(BankKeys.getAccountSpan(first, first + 8), List.of(voters));
  }
}
