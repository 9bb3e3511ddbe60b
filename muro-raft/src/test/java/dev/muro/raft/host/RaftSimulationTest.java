package dev.muro.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults; {@code -Dmuro.seeds=N} and {@code -Dmuro.firstSeed=N} select the seeds. */
final class RaftSimulationTest {

  /** A shorter range, because such a run is several times as long. */
  static LongStream listOutageSeeds() {
    return listSeeds().limit(Math.ceilDiv(listSeeds().count(), 4));
  }

  static LongStream listChangeSeeds() {
    return listSeeds().limit(Math.ceilDiv(listSeeds().count(), 16));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("muro.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("muro.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void staysSafeUnderFaultsAndResumesAfterThem(long seed) {
    new FaultRun(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listOutageSeeds")
  void staysSafeAndResumesAfterCleanStops(long seed) {
    FaultRun.createWithCleanStops(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listOutageSeeds")
  void staysSafeUnderRestartsDuringOutages(long seed) {
    FaultRun.createWithOutages(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listChangeSeeds")
  void staysSafeUnderChangesAndRestartsDuringOutages(long seed) {
    FaultRun.createWithChangesDuringOutages(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listOutageSeeds")
  void staysSafeAfterTheRemovalOfARunningHolder(long seed) {
    FaultRun.createWithRemoval(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void staysSafeAndResumesOnSlowLinks(long seed) {
    FaultRun.createWithSlowLinks(seed).run();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listChangeSeeds")
  void staysSafeUnderRestartsWithExtendedLeases(long seed) {
    FaultRun.createWithExtendedLeases(seed).run();
  }

  @Test
  void sameSeedGivesSameTrace() {
    assertThat(new FaultRun(7).run().getSimulation().getTraceHash())
        .isEqualTo(new FaultRun(7).run().getSimulation().getTraceHash())
        .isNotEqualTo(new FaultRun(8).run().getSimulation().getTraceHash());
  }

  @Test
  void faultRunExercisesElectionsSnapshotsAndSplits() {
    TestCluster cluster = new FaultRun(1).run();

    assertThat(cluster.getHistory(TestCluster.ROOT).getAcknowledgedCount()).isGreaterThan(200);
    assertThat(cluster.getHistory(TestCluster.ROOT).getLeaderCount()).isGreaterThan(3);
    assertThat(cluster.getSnapshotCount()).isPositive();
    assertThat(cluster.getGroupIds()).hasSizeGreaterThan(1);
  }
}
