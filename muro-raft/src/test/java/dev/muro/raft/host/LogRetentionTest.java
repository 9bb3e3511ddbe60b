package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.CorruptDataException;
import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.log.GroupLog;
import dev.muro.simenv.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LogRetentionTest {
  private static final NodeId LEADER = new NodeId(1);

  private static final Bytes VALUE = Bytes.ofUtf8("a value that the store does not retain");

  /** With more than one write, the value is also in spares and in the tail of a recycled file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void idleNodeErasesAppliedEntries(int writeCount) {
    TestCluster cluster = new TestCluster(1, 3, 3, TestCluster.SMALL_LOG);
    commitValue(cluster, writeCount);

    cluster.runFor(Duration.ofMinutes(21));

    assertThat(countFilesContaining(cluster, VALUE))
        .as("log files with the applied value")
        .isZero();
    cluster.crashNode(LEADER);
    cluster.startNode(LEADER);
    cluster.commitWrite(TestCluster.ROOT, Duration.ofSeconds(10));
  }

  @Test
  void entriesForAnAbsentFollowerExpire() {
    TestCluster cluster =
        new TestCluster(1, 3, 3, new RaftOptions(4 << 10, 2, 1000, 100_000, 8 << 10));
    cluster.commitWrite(TestCluster.ROOT, Duration.ofSeconds(10));
    cluster.crashNode(new NodeId(3));
    commitValue(cluster, 1);

    cluster.runFor(Duration.ofHours(6));
    assertThat(countFilesContaining(cluster, VALUE)).isPositive();
    cluster.runFor(Duration.ofMinutes(21));

    assertThat(countFilesContaining(cluster, VALUE)).isZero();
  }

  private static void commitValue(TestCluster cluster, int writeCount) {
    Duration timeout = Duration.ofSeconds(10);
    cluster.commitWrite(TestCluster.ROOT, timeout);
    for (int count = 0; count < writeCount; count++) {
      cluster.await(
          cluster.proposeCommand(
              cluster.findGroup(LEADER, TestCluster.ROOT),
              ChainMachine.encodeWrite(0, 0).concat(VALUE)),
          timeout);
    }
    assertThat(countFilesContaining(cluster, VALUE)).isPositive();
  }

  private static long countFilesContaining(TestCluster cluster, Bytes value) {
    return cluster.copyDisk(LEADER).files().files().values().stream()
        .filter(
            file ->
                IntStream.rangeClosed(0, file.length() - value.length())
                    .anyMatch(
                        offset ->
                            IntStream.range(0, value.length())
                                .allMatch(index -> file.get(offset + index) == value.get(index))))
        .count();
  }

  @Test
  void entriesForAnAbsentFollowerAreGivenUpWhenSpaceIsShort() throws IOException {
    TestCluster cluster =
        new TestCluster(1, 3, 3, new RaftOptions(4 << 10, 2, 1000, 100_000, 8 << 10));
    Duration timeout = Duration.ofSeconds(10);
    cluster.commitWrite(TestCluster.ROOT, timeout);
    cluster.crashNode(new NodeId(3));
    for (int count = 0; count < 60; count++) {
      cluster.await(
          cluster.proposeWrite(cluster.findGroup(LEADER, TestCluster.ROOT), 4 << 10), timeout);
    }
    SimulatedDisk disk = cluster.getSimulation().getNode(LEADER).getDisk();
    assertThat(disk.list()).hasSizeGreaterThan(50);

    disk.setReportedSpace(DiskSpace.LOW);
    cluster.runFor(timeout);

    assertThat(disk.list()).hasSizeLessThan(15);
  }

  @Test
  void truncatedLogIsNotDiscardedForAnOlderStore() {
    TestCluster cluster = new TestCluster(1, 3, 3, TestCluster.SMALL_LOG);
    Duration timeout = Duration.ofSeconds(10);
    cluster.commitWrite(TestCluster.ROOT, timeout);
    TestCluster.DiskImage oldDisk = cluster.copyDisk(LEADER);
    for (int count = 0; count < 20; count++) {
      cluster.await(
          cluster.proposeWrite(cluster.findGroup(LEADER, TestCluster.ROOT), 4 << 10), timeout);
    }
    cluster.runFor(timeout);
    cluster.replaceDisk(
        LEADER, new TestCluster.DiskImage(cluster.copyDisk(LEADER).files(), oldDisk.store()));

    assertThatThrownBy(() -> cluster.startNode(LEADER))
        .rootCause()
        .isInstanceOf(CorruptDataException.class);
  }

  @Test
  void newGroupRetainsItsLogForAFollowerThatAwaitsTheSplitUntilATimeout() {
    TestCluster cluster =
        new TestCluster(1, 3, 3, new RaftOptions(4 << 10, 2, 1000, 100_000, 8 << 10));
    Duration timeout = Duration.ofSeconds(10);
    GroupId child = new GroupId(2);
    cluster.commitWrite(TestCluster.ROOT, timeout);
    cluster.getProcesses().getLast().setStoreCongested(true);
    cluster.await(
        cluster.proposeCommand(
            cluster.findGroup(LEADER, TestCluster.ROOT), ChainMachine.encodeSplit(child)),
        timeout);
    cluster.commitWrite(child, timeout);
    GroupLog log =
        ((HostedGroup) cluster.findGroup(cluster.findLeaseHolder(child), child)).getLog();
    long initialBaseIndex = log.getBaseIndex();
    cluster.getProcesses().forEach(TestProcess::flushStore);

    cluster.runFor(timeout);
    assertThat(log.getBaseIndex()).isEqualTo(initialBaseIndex);

    cluster.runFor(Duration.ofMinutes(5));
    assertThat(log.getBaseIndex()).isGreaterThan(initialBaseIndex);
  }
}
