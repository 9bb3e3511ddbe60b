package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Prints how 6 TB that start at head office move to 41 sites, in virtual time. */
class LargeBankBenchmark extends SyntheticClusterTestBase {
  private static final int LARGE_SITE_COUNT = 41;

  @Test
  void balancesMoveHome() {
    cluster =
        new SyntheticCluster(
            LARGE_SITE_COUNT, Integer.getInteger("muro.nodesPerSite", 2), 146_000_000_000L, 0.95);
    bank = new SyntheticBank(1, LARGE_SITE_COUNT, true);
    double homeShare = 0;
    for (int minute = 1;
        minute <= Integer.getInteger("muro.minutes", 30) && homeShare < 1;
        minute++) {
      cluster.run(60, createEvenLoad(Integer.getInteger("muro.rate", 34_000)));
      homeShare =
          IntStream.range(0, LARGE_SITE_COUNT)
              .mapToDouble(this::computeHomeShare)
              .average()
              .orElseThrow();
      System.out.printf(
          "minute %d: %.1f%% of the balances at home, %d groups, %d moves, %d GB started, longest round %d ms%n",
          minute,
          100 * homeShare,
          cluster.getGroups().size(),
          cluster.moves.size(),
          cluster.moves.stream().mapToLong(SyntheticCluster.Move::copiedBytes).sum()
              / 1_000_000_000,
          cluster.maxRoundCpuNanos / 1_000_000);
    }
    assertThat(homeShare).isEqualTo(1);
  }

  private double computeHomeShare(int region) {
    return LongStream.range(0, 40)
            .mapToObj(
                step -> SyntheticBank.createKey(SyntheticBank.ACCOUNTS, (long) region, step * 500))
            .filter(key -> cluster.getPlacement(key).leader().value() == region)
            .count()
        / 40.0;
  }
}
