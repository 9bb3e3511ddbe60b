package dev.muro.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MeasuredObjectiveTest {
  @Test
  void objectiveWeighsCostAndResponseTimeEqually() throws IOException {
    String report =
        """
        {"setup": {"seconds": 10},
         "resources": {"nodes": [{"mean_cores": 0.5}, {"mean_cores": 0.18}], "wide_area_bytes": {"bulk": 6e7, "query": 4e7}},
         "tellers": {"classes": [{"count": 9000, "raw": {"mean_ms": 1}}, {"count": 1000, "raw": {"mean_ms": 31}}]}}
        """;

    MeasuredObjective measured = MeasuredObjective.ofReport(new ObjectMapper().readTree(report));

    assertThat(measured.coreMicrosPerOperation()).isCloseTo(1_000, within(1e-6));
    assertThat(measured.normalizeTo(new MeasuredObjective(1_000, 8))).isCloseTo(0.75, within(1e-9));
  }
}
