package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.search.SyntheticCluster.Move;
import dev.muro.allocator.search.SyntheticCluster.Source;
import dev.muro.allocator.workload.OperationSample;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The clients of a region shift to a site where its leader is faster or slower than predicted. */
class MoveEvaluatorTest extends SyntheticClusterTestBase {
  private static final SiteId OLD_SITE = new SiteId(3);
  private static final SiteId NEW_SITE = new SiteId(4);

  @Test
  void moveThatGainsStaysAndShowsItsLatency() {
    List<Move> moves = runShift(70, 2_000);

    assertThat(moves).hasSize(1);
    assertThat(cluster.getMoveLatencies())
        .containsEntry(moves.getFirst().decision(), new MoveLatency(50, 2));
  }

  @Test
  void moveThatLosesIsUndoneAndNotRepeated() {
    List<Move> moves = runShift(400, 200_000);

    assertThat(moves).hasSize(2);
    assertThat(moves.getLast().decision().reason()).contains("from 50.0 to 200.0 ms");
    assertThat(getRegionPlacement(3).leader()).isEqualTo(OLD_SITE);
  }

  private List<Move> runShift(int seconds, int newLatencyMicros) {
    convergeUnderEvenLoad();
    return cluster.run(
        seconds,
        _ -> {
          int micros = getRegionPlacement(3).leader().equals(NEW_SITE) ? newLatencyMicros : 50_000;
          List<Source> sources = new ArrayList<>(createEvenLoad(OPERATIONS_PER_SECOND));
          sources.set(
              3,
              new Source(
                  NEW_SITE.value(),
                  sources.get(3).operationsPerSecond(),
                  () -> new OperationSample(1, bank.drawTellerOperation(3).accesses(), micros)));
          return sources;
        });
  }
}
