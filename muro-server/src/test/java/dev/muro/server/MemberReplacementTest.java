package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Member;
import dev.muro.server.membership.ClusterJoin;
import dev.muro.server.membership.MemberDeparture;
import dev.muro.server.membership.MembershipProtocol;
import dev.muro.server.membership.NodeDescription;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removes a dead node while the system group is blocked, and replaces it with a new member. */
@Timeout(180)
class MemberReplacementTest {
  private static final Duration SILENCE = Duration.ofSeconds(4);

  @TempDir Path directory;

  @Test
  void deadNodeIsRemovedAndReturnsOnlyAsANewMember() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.executeWhenAvailable(
          0, "CREATE TABLE accounts (id int PRIMARY KEY)", "INSERT INTO accounts VALUES (1)");
      assertThatThrownBy(() -> removeSite(cluster, "s2")).hasMessageContaining("still reaches it");
      cluster.getNode(2).closeAbruptly();
      cluster.getNode(1).closeAbruptly();
      cluster.getNode(0).closeAbruptly();
      cluster.restartNode(0);
      assertThatThrownBy(() -> removeSite(cluster, "s2"))
          .hasMessageContaining("most of the 3 members must answer");
      long restartNanos = System.nanoTime();
      cluster.restartNode(1);

      removeSite(cluster, "s2");

      assertThat(System.nanoTime() - restartNanos)
          .as("uptime of the last member of the majority")
          .isGreaterThan(SILENCE.toNanos());
      cluster.executeWhenAvailable(1, "INSERT INTO accounts VALUES (2)");
      assertNodeRetires(cluster, 2);
      cluster.restartNode(0);
      assertReplacementGetsCopies(cluster);
    }
  }

  /** The upgrade is not finalized, which it cannot be while a member is dead. */
  @Test
  void onlyOneOfTwoConcurrentRemovalsTakesAVoterOfAGroup() throws Exception {
    try (TestCluster cluster = TestCluster.createAtVersion(directory, 5, 9);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.executeWhenAvailable(
          0,
          "CALL muro.pause_allocator()",
          "CREATE TABLE accounts (id int PRIMARY KEY)",
          "CALL muro.place_rows('accounts', NULL, NULL, 's2', 's2,s3,s4')");
      cluster.stopNode(3);
      cluster.stopNode(4);
      CyclicBarrier start = new CyclicBarrier(2);

      List<Future<String>> outcomes =
          executor.invokeAll(
              Stream.of("s3", "s4")
                  .<Callable<String>>map(site -> () -> tryRemoveSite(cluster, site, start))
                  .toList());

      assertThat(outcomes.stream().map(Future::resultNow))
          .satisfiesExactlyInAnyOrder(
              outcome -> assertThat(outcome).isEqualTo("removed"),
              outcome -> assertThat(outcome).contains("half of its copies"));
    }
  }

  @Test
  void decommissionWithoutAQuorumLeavesItsNodeRunning() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4)) {
      cluster.executeWhenAvailable(0, "CALL muro.pause_allocator()");
      cluster.stopNode(2);
      MemberDeparture departure = new MemberDeparture(cluster.openSession(), "s3", _ -> {});

      assertThatThrownBy(departure::decommissionMembers).hasMessageContaining("only 2 answer");

      assertThat(
              cluster
                  .openSession()
                  .call(
                      "s3-1",
                      MembershipProtocol.DESCRIBE,
                      new MembershipProtocol.NoContent(),
                      MembershipProtocol.READ_TIMEOUT)
                  .running())
          .isTrue();
    }
  }

  /** Two of the three members that stay are a majority. */
  @Test
  void decommissionEndsAfterACrashThatFollowsItsNodesStop() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 4)) {
      cluster.executeWhenAvailable(0, "CALL muro.pause_allocator()");
      cluster.stopNode(3);
      cluster.startNode(3, () -> {});
      MemberDeparture departure =
          new MemberDeparture(
              cluster.openSession(),
              "s3",
              progress -> {
                if (progress.startsWith("waiting until")) {
                  cluster.stopNode(2);
                }
              });

      assertThat(departure.decommissionMembers().listCurrentMembers())
          .extracting(Member::name)
          .containsExactly("s0-1", "s1-1", "s2-1");
    }
  }

  /**
   * All but three members are stopped by interrupted commands. The repetition is cancelled after
   * the revocation, since the next step takes 135 s.
   */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void repeatedDecommissionRevokesItsStoppedNodeAfterACrash(int memberCount) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, memberCount)) {
      cluster.executeWhenAvailable(0, "CALL muro.pause_allocator()");
      for (int index = memberCount - 1; index >= 3; index--) {
        interruptDecommission(cluster, index);
      }
      cluster.stopNode(2);
      while (MembershipProtocol.describeNodes(cluster.openSession()).responses().values().stream()
          .anyMatch(NodeDescription::reachesMajority)) {
        Thread.sleep(100);
      }
      MemberDeparture repetition =
          new MemberDeparture(
              cluster.openSession(),
              "s3",
              progress -> {
                if (progress.startsWith("waiting until")) {
                  throw new CancellationException();
                }
              });

      assertThatThrownBy(repetition::decommissionMembers, "the repeated decommission")
          .isInstanceOf(CancellationException.class);
    }
  }

  /** The member that has not started yet is half of the cluster. */
  @Test
  void interruptedJoinOfASingleNodeCanBeRepeated() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.awaitService(0);
      String token = ClusterJoin.createToken(cluster.openSession(), "s2");
      NodeConfig config =
          ClusterJoin.joinCluster(
              createConfig(cluster.createConfig(0), TestCluster.findFreePorts(3), "s2-1"), token);

      assertThat(ClusterJoin.joinCluster(config, token)).isEqualTo(config);
    }
  }

  /** Ends a decommission between the node's stop and its revocation, with a failed response. */
  private static void interruptDecommission(TestCluster cluster, int index) throws Exception {
    cluster.stopNode(index);
    cluster.startNode(
        index,
        () -> {
          throw new IllegalStateException("injected failure of the node's exit");
        });
    assertThatThrownBy(
            new MemberDeparture(cluster.openSession(), "s" + index, _ -> {})::decommissionMembers)
        .hasMessageContaining("injected failure");
    cluster.stopNode(index);
  }

  /** Reads the member record before {@code start}. Returns "removed", or the refusal. */
  private static String tryRemoveSite(TestCluster cluster, String site, CyclicBarrier start)
      throws Exception {
    MemberDeparture departure = new MemberDeparture(cluster.openSession(), site, _ -> {});
    start.await();
    while (true) {
      try {
        departure.removeMembers(Duration.ZERO);
        return "removed";
      } catch (IOException e) {
        if (!e.getMessage().contains("still reaches it")) {
          return e.getMessage();
        }
        Thread.sleep(100);
      }
    }
  }

  private static void assertNodeRetires(TestCluster cluster, int index) throws Exception {
    CountDownLatch restart = new CountDownLatch(1);
    cluster.startNode(index, restart::countDown);
    restart.await();
    assertThatThrownBy(() -> cluster.restartNode(index)).hasMessageContaining("was removed");
  }

  private void assertReplacementGetsCopies(TestCluster cluster) throws Exception {
    cluster.awaitService(0);
    String token = ClusterJoin.createToken(cluster.openSession(), "s2");
    assertThatThrownBy(() -> ClusterJoin.joinCluster(createConfig(cluster, "s2-1"), token))
        .hasMessageContaining("needs a new name");
    assertThatThrownBy(() -> ClusterJoin.joinCluster(createConfig(cluster, "s2-2"), "x"))
        .hasMessageContaining("is not a token");
    String expired = ClusterJoin.createToken(cluster.openSession(), "s2", Duration.ZERO);
    assertThatThrownBy(() -> ClusterJoin.joinCluster(createConfig(cluster, "s2-2"), expired))
        .hasMessageContaining("has expired");
    NodeConfig config = ClusterJoin.joinCluster(createConfig(cluster, "s2-2"), token);
    assertThat(ClusterJoin.joinCluster(config, token)).as("a repeated join").isEqualTo(config);
    assertThatThrownBy(() -> ClusterJoin.joinCluster(createConfig(cluster, "s2-3"), token))
        .hasMessageContaining("is spent");

    try (MuroNode replacement = MuroNode.open(config, () -> {});
        Connection connection = cluster.connect(1)) {
      replacement.start();
      String query = "SELECT count(*) FROM muro.moves WHERE bytes_copied > 0 AND state = 'done'";
      while (Integer.parseInt(TestCluster.executeSql(connection, query).getFirst()) < 2) {
        Thread.sleep(100);
      }
      // Every majority now includes the new member.
      cluster.stopNode(0);
      cluster.executeWhenAvailable(2, "INSERT INTO accounts VALUES (3)");
      assertThat(TestCluster.executeSql(connection, "SELECT sum(id) FROM accounts"))
          .containsExactly("6");
    }
  }

  /** Returns the configuration of a new node on the ports of the removed one. */
  private NodeConfig createConfig(TestCluster cluster, String name) {
    NodeConfig removed = cluster.createConfig(2);
    return createConfig(
        removed, new int[] {removed.sqlPort(), removed.httpPort(), removed.peerPort()}, name);
  }

  private NodeConfig createConfig(NodeConfig template, int[] ports, String name) {
    Path root = directory.resolve(name);
    return new NodeConfig(
        name,
        root.resolve("data").toString(),
        template.host(),
        ports[0],
        ports[1],
        ports[2],
        List.of(new NodeConfig.Member(name, "s2", template.host(), ports[2])),
        new NodeConfig.Tls(
            root.resolve("ca.crt").toString(),
            root.resolve("node.crt").toString(),
            root.resolve("node.key").toString()),
        template.database(),
        template.user(),
        template.password());
  }

  private static void removeSite(TestCluster cluster, String site) throws Exception {
    new MemberDeparture(cluster.openSession(), site, _ -> {}).removeMembers(SILENCE);
  }
}
