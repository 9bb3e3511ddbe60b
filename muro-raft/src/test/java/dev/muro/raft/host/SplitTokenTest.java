package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.ProposalOutcome;
import dev.muro.raft.host.TestCluster.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A and B split their group while C is cut off, and B returns with a disk from before the split.
 */
final class SplitTokenTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final GroupId CHILD = new GroupId(2);
  private static final Duration TIMEOUT = ofSeconds(10);

  private TestCluster cluster;
  private DiskImage oldDisk;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void newGroupServesAfterACrashAtAnyTime(boolean leadsSplit, boolean rollsBack) {
    for (int delayMillis = 0; delayMillis < 3000; delayMillis += delayMillis < 600 ? 40 : 300) {
      splitDuringOutage(leadsSplit ? B : A, delayMillis);
      cluster.crashNode(B);
      if (rollsBack) {
        cluster.replaceDisk(B, oldDisk);
      }

      cluster.startNode(B);
      cluster.runFor(ofSeconds(2));

      cluster.commitWrite(ROOT, TIMEOUT);
      cluster.commitWrite(CHILD, TIMEOUT);
    }
  }

  /** The cluster fails the test if a leaseholder lacks the write of B and C. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newGroupCommitsNothingThatTheParentsTokenWouldLose(boolean leadsSplit) {
    for (int delayMillis = 0; delayMillis < 400; delayMillis += 20) {
      splitDuringOutage(leadsSplit ? B : A, delayMillis);
      isolateNode(A);
      cluster.deliverSnapshot(C, ROOT, cluster.getHistory(ROOT).getLatestState());
      cluster.runFor(TIMEOUT);

      assertThat(cluster.findLeaseHolder(CHILD)).isNull();
    }
  }

  private void splitDuringOutage(NodeId leader, int delayMillis) {
    cluster = new TestCluster(1 + delayMillis, 3, 3, TestCluster.SMALL_LOG);
    cluster.commitWrite(ROOT, TIMEOUT);
    isolateNode(C);
    cluster.runFor(ofSeconds(22));
    cluster.findGroup(cluster.findLeaseHolder(ROOT), ROOT).transferLeadership(leader);
    cluster.runFor(ofSeconds(1));
    oldDisk = cluster.copyDisk(B);
    assertThat(
            cluster.await(
                cluster.proposeCommand(
                    cluster.findGroup(leader, ROOT), ChainMachine.encodeSplit(CHILD)),
                TIMEOUT))
        .isEqualTo(ProposalOutcome.APPLIED);
    cluster.runFor(ofMillis(delayMillis));
  }

  private void isolateNode(NodeId node) {
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(node));
  }
}
