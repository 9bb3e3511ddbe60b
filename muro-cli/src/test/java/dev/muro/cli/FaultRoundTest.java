package dev.muro.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.muro.check.checker.Anomaly;
import dev.muro.check.history.Call;
import dev.muro.check.history.FaultEvent;
import dev.muro.testing.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code muro check} against real processes. {@code bin/test} runs this class beside the other
 * modules, so the rounds that tolerate nothing come last, when most of those have ended.
 */
@Tag("fault-round")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FaultRoundTest {
  /** An anomaly, its count and its listed occurrences. */
  private static final Pattern ANOMALY_SECTION =
      Pattern.compile("(?m)^\\w+, ([A-Z_]+): (\\d+)\\n((?:  .*\\n)*)");

  private static final Pattern LISTED_CALL = Pattern.compile("(?m)^  call (\\d+) of ");

  /** The report lists this many occurrences of an anomaly, so each tolerated one is checked. */
  private static final int MAX_LATE_CALL_COUNT = 20;

  private static final long RECOVERY_MICROS = 10_000_000;

  /** Just below the clients' timeout of 20 s. */
  private static final long TIMEOUT_MICROS = 19_000_000;

  private record Finding(Anomaly anomaly, int count, List<Long> callIds) {}

  private record CheckResult(int exitCode, String report) {
    List<Finding> listFindings() {
      return ANOMALY_SECTION
          .matcher(report)
          .results()
          .map(
              section ->
                  new Finding(
                      Anomaly.valueOf(section.group(1)),
                      Integer.parseInt(section.group(2)),
                      LISTED_CALL
                          .matcher(section.group(3))
                          .results()
                          .map(call -> Long.valueOf(call.group(1)))
                          .toList()))
          .toList();
    }
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record RecordedOperation(Call call) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record RecordedHistory(List<RecordedOperation> operations, List<FaultEvent> faults) {}

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    Main.createCommandLine().execute("cluster", "stop", "--dir=" + directory);
  }

  @Test
  @Order(1)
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

    assertThat(result.report()).doesNotContain("XX000");
    for (Finding finding : result.listFindings()) {
      assertIsOnlyLate(finding);
    }
    assertThat(result.exitCode()).as("exit code of muro check").isZero();
  }

  @Test
  @Order(2)
  void checkPassesWithARolledBackDisk() throws IOException {
    CheckResult result =
        runCheck(
            "--seconds=10",
            "--workers=2",
            "--faults=rollback",
            "--workloads=core,ledger,interruptions");

    assertThat(result.exitCode()).as("exit code of muro check").isZero();
  }

  @Test
  @Order(3)
  void checkPassesOneRoundOfSlowAndChangingMembers() throws IOException {
    CheckResult result =
        runCheck(
            "--workers=2", "--tellers=1", "--faults=slow-disk,slow-node,join-drain,join-remove");

    assertThat(result.exitCode()).as("exit code of muro check").isZero();
  }

  /** Accepts only a bounded number of answers that a fault has delayed. */
  private void assertIsOnlyLate(Finding finding) throws IOException {
    assertThat(finding.anomaly())
        .isIn(
            Anomaly.LATE_REFUSAL,
            Anomaly.LATE_INTERRUPTION,
            Anomaly.CONNECTION_LOST,
            Anomaly.SLOW_RECOVERY);
    if (finding.anomaly() == Anomaly.SLOW_RECOVERY) {
      // It occurs once at most, and a recovery of over 60 s is NO_RECOVERY.
      return;
    }
    assertThat(finding.count()).as("count of %s", finding).isLessThanOrEqualTo(MAX_LATE_CALL_COUNT);
    assertThat(finding.callIds()).hasSize(finding.count());
    RecordedHistory history =
        new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .readValue(directory.resolve("history.json").toFile(), RecordedHistory.class);
    List<Call> calls =
        history.operations().stream()
            .map(RecordedOperation::call)
            .filter(call -> finding.callIds().contains(call.id()))
            .toList();
    assertThat(calls).extracting(Call::id).containsAll(finding.callIds());
    for (Call call : calls) {
      assertThat(history.faults())
          .as("faults during %s", call)
          .anyMatch(
              fault ->
                  fault.startMicros() <= call.endMicros()
                      && call.startMicros() <= fault.endMicros() + RECOVERY_MICROS);
      if (finding.anomaly() == Anomaly.CONNECTION_LOST) {
        assertThat(call.endMicros() - call.startMicros())
            .as("duration of %s, which only the client's timeout may end", call)
            .isGreaterThanOrEqualTo(TIMEOUT_MICROS);
      }
    }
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
        assertThat(result.listFindings()).isNotEmpty();
      }
      return result;
    } finally {
      System.setOut(standardOutput);
      standardOutput.print(report.toString(UTF_8));
    }
  }
}
