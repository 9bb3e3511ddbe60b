package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.RaftGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class LeaderlessLogTest {
  private static final NodeId LEADER = new NodeId(1);
  private static final GroupId CHILD = new GroupId(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void logStaysBoundedWhileAnotherGroupHasNoMajority() throws IOException {
    assertLogStaysBounded(1, 0);
  }

  @Test
  void logStaysBoundedBesideLargeUnappliedEntries() throws IOException {
    assertLogStaysBounded(7, 7 << 20);
  }

  private static void assertLogStaysBounded(int entryCount, int entryBytes) throws IOException {
    TestCluster cluster = new TestCluster(1, 5, 3, TestCluster.SMALL_LOG);
    cluster.commitWrite(ROOT, TIMEOUT);
    RaftGroup root = cluster.findGroup(LEADER, ROOT);
    cluster.await(cluster.proposeCommand(root, ChainMachine.encodeSplit(CHILD)), TIMEOUT);
    cluster.commitWrite(CHILD, TIMEOUT);
    List<NodeId> rootVoters = List.of(LEADER, new NodeId(4), new NodeId(5));
    for (NodeId learner : rootVoters.subList(1, 3)) {
      root.addLearner(learner);
      cluster.runFor(TIMEOUT);
    }
    root.changeVoters(rootVoters);
    cluster.runFor(TIMEOUT);

    // CHILD loses its majority, and keeps entries that it cannot commit.
    List.of(new NodeId(2), new NodeId(3)).forEach(cluster::crashNode);
    Stream.generate(() -> cluster.proposeWrite(cluster.findGroup(LEADER, CHILD), entryBytes))
        .limit(entryCount)
        .toList()
        .forEach(proposal -> cluster.await(proposal, TIMEOUT));
    for (int count = 0; count < 100; count++) {
      assertThat(cluster.await(cluster.proposeWrite(root, 4 << 10), TIMEOUT))
          .isEqualTo(ProposalOutcome.APPLIED);
    }
    cluster.runFor(TIMEOUT);

    int fileCount = cluster.getSimulation().getNode(LEADER).getDisk().list().size();
    assertThat(fileCount)
        .as("log file count")
        .isLessThan(2 * TestCluster.SMALL_LOG.maxSegmentCount());

    long lastIndex = cluster.findGroup(LEADER, CHILD).getLastIndex();
    cluster.crashNode(LEADER);
    cluster.getNodeIds().forEach(cluster::startNode);
    assertThat(cluster.findGroup(LEADER, CHILD).getLastIndex()).isEqualTo(lastIndex);
    cluster.commitWrite(CHILD, TIMEOUT);
  }
}
