package dev.muro.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterOptionTest {
  @ParameterizedTest
  @ValueSource(strings = {"plans", "tpcc"})
  void commandReadsTheGivenClusterFile(String command, @TempDir Path directory) {
    Path clusterFile = directory.resolve("missing.json");
    List<Exception> failures = new ArrayList<>();

    Main.createCommandLine()
        .setExecutionExceptionHandler(
            (failure, _, _) -> {
              failures.add(failure);
              return 1;
            })
        .execute(command, "--cluster=" + clusterFile);

    assertThat(failures).singleElement().asString().contains(clusterFile.toString());
  }
}
