package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Runs PostgreSQL's client programs against a loopback port, with files in {@code directory}. */
record PostgresPrograms(Path directory) {
  String runPsql(int port, String input, String option) throws Exception {
    return runProgram("psql", port, input, "--no-psqlrc", option);
  }

  /** Returns the output of the program {@code name}, which must succeed. */
  String runProgram(String name, int port, String input, String... options) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.of(PostgresServer.locateProgram(name).toString()),
                        Stream.of(options))
                    .toList())
            .redirectErrorStream(true)
            .redirectInput(Files.writeString(directory.resolve("input"), input).toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                Integer.toString(port),
                "PGUSER",
                "muro",
                "PGPASSWORD",
                "secret",
                "PGDATABASE",
                "muro"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
