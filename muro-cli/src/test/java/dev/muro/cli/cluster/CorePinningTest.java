package dev.muro.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CorePinningTest {
  @Test
  void nodesMayUseAllCoresOnlyWithoutAnEmulator() throws IOException {
    int coreCount = CorePinning.requireCores(1, 1, false).size();

    assertThat(CorePinning.requireCores(1, coreCount, false)).hasSize(coreCount);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CorePinning.requireCores(1, coreCount, true))
        .withMessageContaining("needs %d cores", coreCount + 1);
  }
}
