package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuQuotaTest {
  @Test
  void lowestQuotaOfTheAncestorsAppliesWithItsFraction(@TempDir Path root) throws IOException {
    Path membership = Files.writeString(root.resolve("cgroup"), "1:cpu:/other\n0::/slice/node\n");
    Path group = Files.createDirectories(root.resolve("slice/node"));
    Files.writeString(group.resolve("cpu.max"), "max 100000\n");
    assertThat(CpuQuota.readCores(membership, root)).isInfinite();

    Files.writeString(root.resolve("slice/cpu.max"), "150000 100000\n");
    assertThat(CpuQuota.readCores(membership, root)).isEqualTo(1.5);
  }
}
