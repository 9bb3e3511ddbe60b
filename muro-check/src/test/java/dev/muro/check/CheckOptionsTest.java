package dev.muro.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.fault.FaultKind;
import dev.muro.check.workload.Workload;
import org.junit.jupiter.api.Test;

class CheckOptionsTest {
  @Test
  void defaultsAreOneRoundOfAllFaultsWithAllWorkloads() {
    CheckOptions options = new CheckOptions();

    assertThat(options.resolveFaults(5, true)).containsExactly(FaultKind.values());
    assertThat(options.workloads).containsExactly(Workload.values());
    assertThat(options.isFaultDue(Long.MAX_VALUE, true)).isTrue();
    assertThat(options.isFaultDue(0, false)).isFalse();
  }
}
