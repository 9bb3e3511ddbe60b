package dev.muro.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs {@code muro check} against real processes. */
class FaultRoundTest {
  /** The reports that the expected failure does not cover. */
  private static final String SAFETY_VIOLATION = "(?m)^(P\\d, |Availability, NODE_EXITED)|XX000";

  /** A reported call with an SQLSTATE that no missed time limit or open bug explains. */
  private static final String UNEXPLAINED_FAILURE =
      "(?m)^  call \\d+ of \\S+ \\(\\S+ s, \\w+, (?!08|40001|40003|53|55P03|57014|57P03)";

  /** A reported loss of a connection, with the call's start and end in seconds. */
  private static final Pattern CONNECTION_LOSS =
      Pattern.compile("\\(([\\d.]+)-([\\d.]+) s, \\w+, 08006 ");

  private record CheckResult(int exitCode, String report) {}

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    Main.createCommandLine().execute("cluster", "stop", "--dir=" + directory);
  }

  @Test
  @ExpectedFailure(
      bug = "check-misses-time-limits",
      message = "exit code of muro check",
      deterministic = false)
  void checkPassesOneRoundOfAllFaults() throws IOException {
    CheckResult result = runCheck("--workers=2", "--tellers=1");

    assertThat(result.report())
        .doesNotContainPattern(SAFETY_VIOLATION)
        .doesNotContainPattern(UNEXPLAINED_FAILURE);
    assertThat(
            CONNECTION_LOSS
                .matcher(result.report())
                .results()
                .map(call -> Double.parseDouble(call.group(2)) - Double.parseDouble(call.group(1))))
        .as("durations of calls whose connection was lost before the client's timeout")
        .noneMatch(seconds -> seconds < 19);
    assertThat(result.exitCode()).as("exit code of muro check").isZero();
  }

  @Test
  @ExpectedFailure(
      bug = "check-misses-time-limits",
      message = "exit code of muro check",
      deterministic = false)
  void checkPassesWithARolledBackDisk() throws IOException {
    CheckResult result =
        runCheck(
            "--seconds=10",
            "--workers=2",
            "--faults=rollback",
            "--workloads=core,ledger,interruptions");

    assertThat(result.report())
        .doesNotContainPattern("(?m)^\\w+, (?!LATE_INTERRUPTION)[A-Z_]+: \\d+$");
    assertThat(result.exitCode()).isIn(0, 1);
    assertThat(result.exitCode()).as("exit code of muro check").isZero();
  }

  private CheckResult runCheck(String... options) throws IOException {
    String portOption = "--base-port=" + ClusterCommandTest.findBasePort();
    assertThat(
            Main.createCommandLine()
                .execute("cluster", "start", "--dir=" + directory, "--sites=3", portOption))
        .isZero();
    String[] arguments =
        Stream.concat(
                Stream.of(
                    "check",
                    "--dir=" + directory,
                    "--history=" + directory.resolve("history.json")),
                Stream.of(options))
            .toArray(String[]::new);
    PrintStream standardOutput = System.out;
    ByteArrayOutputStream report = new ByteArrayOutputStream();
    System.setOut(new PrintStream(report, true, UTF_8));
    try {
      int exitCode = Main.createCommandLine().execute(arguments);
      assertThat(exitCode).isNotEqualTo(CommandLine.ExitCode.USAGE);
      if (exitCode == 1) {
        // An exception in the checker has that exit code too.
        assertThat(report.toString(UTF_8)).endsWith("FAILED\n");
      }
      return new CheckResult(exitCode, report.toString(UTF_8));
    } finally {
      System.setOut(standardOutput);
      standardOutput.print(report.toString(UTF_8));
    }
  }
}
