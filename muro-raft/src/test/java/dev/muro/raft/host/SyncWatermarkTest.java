package dev.muro.raft.host;

import static dev.muro.raft.host.TestCluster.ROOT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.raft.host.TestCluster.DiskImage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The process of B crashes on a host that keeps running. The cluster fails on any lost write. */
final class SyncWatermarkTest {
  private static final NodeId A = new NodeId(1);
  private static final NodeId B = new NodeId(2);
  private static final NodeId C = new NodeId(3);
  private static final Duration TIMEOUT = ofSeconds(10);

  private TestCluster cluster;

  @Test
  void survivorsRestartInTurnSoonAfterAnotherWasLost() {
    startCluster();
    cluster.crashNode(C);
    for (NodeId node : List.of(B, A, B)) {
      cluster.killProcess(node);
      cluster.startNode(node);
      cluster.runFor(ofSeconds(4));
      cluster.commitWrite(ROOT, TIMEOUT);

      assertThat(cluster.findGroup(node, ROOT).isIntact()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskIsNotTrusted(boolean restartsAgain) {
    startCluster();
    DiskImage oldDisk = cluster.copyDisk(B);
    commitWithout(A);
    cluster.replaceDisk(B, oldDisk);
    if (restartsAgain) {
      isolateNode(B);
      cluster.startNode(B);
      cluster.runFor(ofSeconds(3));
      cluster.killProcess(B);
    }

    assertRestartWaitsFor(C);
  }

  @Test
  void formerHostIsNotTrusted() {
    startCluster();
    cluster.moveToHost(B, 1);
    DiskImage formerDisk = cluster.copyDisk(B);
    cluster.startNode(B);
    cluster.runFor(ofSeconds(3));
    commitWithout(A);
    cluster.moveToHost(B, 0);
    cluster.replaceDisk(B, formerDisk);

    assertRestartWaitsFor(C);
  }

  /** After a commit with C, a rolled-back B could still redeem its token at A. */
  @Test
  void watermarkDoesNotBypassAToken() {
    startCluster();
    commitWithout(C);
    cluster.runFor(ofSeconds(22));
    cluster.killProcess(B);

    assertRestartWaitsFor(A);
  }

  @ParameterizedTest
  @ValueSource(longs = {4, 5, 6})
  void staysSafeUnderRestartsDuringOutages(long seed) {
    FaultRun.createWithWatermarks(seed).run();
  }

  private void startCluster() {
    cluster = new TestCluster(1, 3, 3, TestCluster.SMALL_LOG, /* hasWatermarks= */ true);
    cluster.commitWrite(ROOT, TIMEOUT);
    cluster.runFor(ofSeconds(1));
  }

  private void commitWithout(NodeId node) {
    isolateNode(node);
    cluster.runFor(ofSeconds(2));
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  private void assertRestartWaitsFor(NodeId node) {
    isolateNode(node);
    cluster.startNode(B);
    cluster.runFor(TIMEOUT);
    assertThat(cluster.findGroup(B, ROOT).isRecovering()).isTrue();

    cluster.getNetwork().heal();
    cluster.commitWrite(ROOT, TIMEOUT);
  }

  private void isolateNode(NodeId node) {
    cluster.getNetwork().heal();
    cluster.getNetwork().partition(List.of(node));
  }
}
