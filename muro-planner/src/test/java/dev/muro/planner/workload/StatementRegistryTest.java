package dev.muro.planner.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.exec.QueryMeasurement;
import dev.muro.sql.parser.StatementText;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StatementRegistryTest {
  @Test
  void evictsTheStatementsWithTheLeastTime() {
    StatementRegistry registry = new StatementRegistry();
    StatementRegistry.Entry heavy = registry.register(new StatementText("heavy", "heavy"), null);
    heavy.recordExecution(
        1_000_000_000, 1, CompletableFuture.completedFuture(new QueryMeasurement(7, List::of)));
    for (int index = 0; index < 3 * StatementRegistry.MAX_ENTRY_COUNT; index++) {
      registry
          .register(new StatementText("q" + index, "q" + index), null)
          .recordExecution(1 + index, 1, null);
    }
    List<StatementSummary> summaries = registry.listSummaries(Integer.MAX_VALUE);
    assertThat(summaries).hasSizeLessThanOrEqualTo(StatementRegistry.MAX_ENTRY_COUNT);
    assertThat(summaries.getFirst().wideAreaBytes()).isEqualTo(7);
    assertThat(heavy.isEvicted()).isFalse();
  }
}
