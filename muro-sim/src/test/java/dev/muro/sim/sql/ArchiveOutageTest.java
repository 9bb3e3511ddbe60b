package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.common.NodeId;
import dev.muro.net.Service;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A continuous archive while the system group has no leader, and another group collects versions.
 */
class ArchiveOutageTest {
  private final SqlCluster cluster = new SqlCluster(1);
  private final NodeId ownerId = cluster.listSiteNodes(4).getLast();

  @TempDir Path directory;

  @Test
  void outageOfSystemGroupLeavesNoGap() {
    runOutage(() -> {});
  }

  @Test
  void longOutageOfSystemGroupLeavesNoGap() {
    runOutage(() -> cluster.getSimulation().runFor(Duration.ofMinutes(15)));
  }

  @Test
  void restartOfOwnerDuringThatOutageLeavesNoGap() {
    runOutage(
        () -> {
          cluster.crashNode(ownerId);
          cluster.startStoppedNodes();
        });
  }

  @Test
  void restartOfSystemGroupAndOwnerDuringThatOutageLeavesNoGap() {
    runOutage(
        () -> {
          cluster.listRunningNodes().stream()
              .map(SqlNode::getId)
              .filter(node -> isFirstOfSite(node) || node.equals(ownerId))
              .forEach(cluster::crashNode);
          cluster.startStoppedNodes();
        });
  }

  private void runOutage(Runnable ownerFault) {
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    executeSql("CREATE TABLE accounts (id int PRIMARY KEY, balance int)");
    executeSql("INSERT INTO accounts VALUES (1, 0)");
    executeSql("CALL muro.place_rows('accounts', NULL, NULL, 'hq-2', 'hq-2,r01-2,r02-2')");
    cluster.await(
        cluster
            .listRunningNodes()
            .getLast()
            .submitTask(
                node -> {
                  node.getData().backups().startArchive(location, Set.of());
                  return true;
                }));

    // The first node of each site votes in the system group. All nodes stay reachable.
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (source, target, service, _) ->
                service == Service.RAFT && isFirstOfSite(source) && isFirstOfSite(target));
    ownerFault.run();
    for (int step = 0; step < 12; step++) {
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
      executeSql("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
    }
    long outageEndNanos = cluster.getSimulation().getNode(ownerId).getClock().getWallNanos();
    cluster.getSimulation().getNetwork().setMessageFilter((_, _, _, _) -> false);
    cluster.getSimulation().runFor(Duration.ofSeconds(25));

    try (BackupRepository repository = new BackupRepository(location)) {
      List<RestoreChain> chains = repository.listChains();
      assertThat(chains).as("chains of the archive").hasSize(1);
      assertThat(chains.getFirst().getLast().timestamp()).isGreaterThan(outageEndNanos);
    }
  }

  private static boolean isFirstOfSite(NodeId node) {
    return node.value() % 2 == 1;
  }

  private void executeSql(String sql) {
    cluster.runStatement(0, sql);
  }
}
