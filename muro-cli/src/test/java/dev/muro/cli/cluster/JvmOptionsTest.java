package dev.muro.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  @Test
  void largeNodeKeepsDynamicCollectorWorkers() {
    String option = "-XX:-UseDynamicNumberOfGCThreads";
    assertThat(JvmOptions.createSized(8192, 4, List.of())).contains(option);
    assertThat(JvmOptions.createSized(8192, 5, List.of())).doesNotContain(option);
  }

  @Test
  void choosesTheCollectorAndTheHeapByMemory() {
    assertThat(JvmOptions.createSized(1000, 2, List.of())).contains("-XX:+UseG1GC", "-Xmx400m");
    assertThat(JvmOptions.createSized(4096, 2, List.of())).contains("-XX:+UseZGC", "-Xmx1638m");
  }

  @Test
  void touchesOnlyPartOfALargeHeapAtTheStart() {
    assertThat(JvmOptions.createSized(100_000, 2, List.of()))
        .contains("-Xmx40000m", "-XX:InitialHeapSize=1638m");
  }

  @Test
  void leavesPartOfTheHeapToResidentSpansOnlyUnderZgc() {
    assertThat(JvmOptions.createSized(4096, 2, List.of()))
        .contains("-Xmx1638m", "-XX:InitialHeapSize=1638m", "-XX:MinHeapSize=1146m");
    assertThat(JvmOptions.createSized(1000, 2, List.of()))
        .contains("-Xmx400m", "-XX:InitialHeapSize=400m", "-XX:MinHeapSize=400m");
  }

  @Test
  void omitsOptionsThatConflictWithOverrides() {
    List<String> overrides = List.of("-Xmx300m", "-XX:+UseSerialGC");
    assertThat(JvmOptions.createSized(4096, 2, overrides))
        .filteredOn(option -> option.startsWith("-Xm") || option.endsWith("GC"))
        .isEqualTo(overrides);
  }

  @Test
  void jvmStartsWithTheOptionsOfANode() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(JvmOptions.createSized(4096, 2, List.of("-Xmx64m", "-version")));

    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("exit code after %s", output).isZero();
  }
}
