package dev.muro.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.check.checker.Anomaly;
import dev.muro.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code muro check} against real processes. */
class FaultRoundTest {
  private static final Pattern ANOMALY_HEADING = Pattern.compile("(?m)^\\w+, ([A-Z_]+): \\d+$");

  /** A reported call with an SQLSTATE that no missed time limit or open bug explains. */
  private static final String UNEXPLAINED_FAILURE =
      "(?m)^  call \\d+ of \\S+ \\(\\S+ s, \\w+, (?!08|40001|40003|53|55P03|57014|57P03)";

  /** A reported loss of a connection, with the call's start and end in seconds. */
  private static final Pattern CONNECTION_LOSS =
      Pattern.compile("\\(([\\d.]+)-([\\d.]+) s, \\w+, 08006 ");

  private record CheckResult(int exitCode, String report) {
    List<Anomaly> listAnomalies() {
      return ANOMALY_HEADING
          .matcher(report)
          .results()
          .map(heading -> Anomaly.valueOf(heading.group(1)))
          .toList();
    }
  }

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
  void checkPassesOneRoundOfCrashesAndPartitions() throws IOException {
    CheckResult result =
        runCheck(
            "--workers=2",
            "--tellers=1",
            "--faults=kill,pause,restart,wipe,rollback,partition,partition-restart,kill-all,old-majority,outage-restart");

    assertThat(result.listAnomalies())
        .isSubsetOf(
            Anomaly.LATE_REFUSAL,
            Anomaly.LATE_INTERRUPTION,
            Anomaly.SLOW_RECOVERY,
            Anomaly.UNJUSTIFIED_REFUSAL,
            Anomaly.UNEXPECTED_SQLSTATE,
            Anomaly.CONNECTION_LOST);
    assertThat(result.report()).doesNotContain("XX000").doesNotContainPattern(UNEXPLAINED_FAILURE);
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
  void checkPassesWithARolledBackDisk() throws IOException {
    CheckResult result =
        runCheck(
            "--seconds=10",
            "--workers=2",
            "--faults=rollback",
            "--workloads=core,ledger,interruptions");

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
      CheckResult result = new CheckResult(exitCode, report.toString(UTF_8));
      assertThat(exitCode).as("the result of a complete run").isIn(0, 1);
      if (exitCode == 1) {
        // An exception in the checker has that exit code too.
        assertThat(result.report()).endsWith("FAILED\n");
        assertThat(result.listAnomalies()).isNotEmpty();
      }
      return result;
    } finally {
      System.setOut(standardOutput);
      standardOutput.print(report.toString(UTF_8));
    }
  }
}
