package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.Event;
import dev.muro.sim.FaultInjector.Fault;
import dev.muro.sim.bank.BlockWorkload;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link BlockWorkload} beside the bank. Seeds are chosen as for {@link BankSimulationTest}.
 */
class BlockSimulationTest {
  private static final Logger LOG = LoggerFactory.getLogger(BlockSimulationTest.class);
  private static final Duration RUN_TIME = Duration.ofSeconds(20);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);
  private static final int BLOCK_COUNT = 1000;

  /** The third write of a transfer exceeds the buffer. */
  private static final StagingLimits STAGE_EVERY_TRANSFER = new StagingLimits(100, 1, 2, 1 << 20);

  static LongStream listSeeds() {
    return BankSimulationTest.listSeeds();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void layoutChangesFailNoBlock(long seed) {
    BlockWorkload blocks = runBlocks(seed, List.of());

    assertThat(blocks.countEvents(Event.LOST_GUARDS)).isZero();
    assertThat(blocks.countEvents(Event.GUARD_WAITS)).isPositive();
    assertThat(blocks.countEvents(Event.INCOMPLETE_ROUNDS)).isZero();
    assertThat(blocks.getRefusedCount()).isZero();
    assertThat(blocks.getCompletedCount()).isEqualTo(BLOCK_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void blocksSurviveFaultsDuringLayoutChanges(long seed) {
    BlockWorkload blocks = runBlocks(seed, BankSimulationTest.listFaultsWithoutDiskLoss());

    assertThat(blocks.getCompletedCount()).isGreaterThan(BLOCK_COUNT / 10);
  }

  private static BlockWorkload runBlocks(long seed, List<Fault> faults) {
    StagingLimits limits = seed % 4 == 3 ? STAGE_EVERY_TRANSFER : StagingLimits.DEFAULT;
    BankFixture fixture = new BankFixture(KvCluster.createWithMirrors(seed, limits), seed);
    // Otherwise most accounts always have a pending write.
    fixture.bank.divideArrivalRate(seed % 4 == 3 ? 8 : 2);
    if (seed % 3 > 0) {
      fixture.cluster.directCalls.enableCalls();
    }
    BlockWorkload blocks = new BlockWorkload(fixture.cluster, fixture.bank.getHistory(), seed);
    blocks.scheduleBlocks(BLOCK_COUNT, RUN_TIME);

    BankSimulationTest.runBank(
        fixture, seed, faults, true, RUN_TIME, () -> fixture.cluster.runFor(SETTLING_TIME));

    LOG.info(
        "seed {}: {} blocks completed, {} began locally, {} refused",
        seed,
        blocks.getCompletedCount(),
        blocks.getLocalCount(),
        blocks.getRefusedCount());
    assertThat(blocks.countPendingBlocks()).isZero();
    assertThat(fixture.bank.countPendingOperations()).isZero();
    assertThat(blocks.getLocalCount()).isGreaterThan(BLOCK_COUNT / 20);
    return blocks;
  }
}
