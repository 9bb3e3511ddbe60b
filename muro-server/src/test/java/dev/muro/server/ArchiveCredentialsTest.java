package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ArchiveCredentialsTest {
  @Test
  void renewedTokenContinuesTheArchiveWithoutAGap(@TempDir Path directory) throws Exception {
    try (TestS3Server s3 = new TestS3Server()) {
      Instant timeWithoutAccess;
      try (TestCluster cluster = new TestCluster(directory.resolve("source"), 1);
          Connection connection = cluster.connect(0)) {
        s3.validTokens.add("first");
        executeSql(
            connection,
            "CREATE TABLE payments (id int PRIMARY KEY)",
            formatCall("backup", "true", s3, "first"));
        s3.validTokens.clear();
        executeSql(connection, "INSERT INTO payments VALUES (1)");
        Thread.sleep(10);
        timeWithoutAccess = Instant.now();
        Thread.sleep(10);
        executeSql(connection, "INSERT INTO payments VALUES (2)");
        while (fetchMetric(cluster, "muro_stalled_jobs") == 0) {
          Thread.sleep(100);
        }
        assertThat(fetchMetric(cluster, "muro_archive_lag_seconds")).isPositive();
        assertThatThrownBy(() -> executeSql(connection, formatCall("backup", "true", s3, "wrong")))
            .hasMessageContaining("ExpiredToken")
            .hasFieldOrPropertyWithValue("SQLState", "58030");
        assertThat(fetchMetric(cluster, "muro_errors_total{sqlstate=\"58030\"}")).isOne();

        s3.validTokens.add("second");
        executeSql(connection, formatCall("backup", "true", s3, "second"));

        assertThat(executeSql(connection, "SELECT state FROM muro.jobs WHERE kind = 'archive'"))
            .containsExactly("running");
        assertThat(fetchMetric(cluster, "muro_job_failure_timestamp_seconds")).isZero();
        assertThatThrownBy(() -> executeSql(connection, formatCall("backup", "false", s3, "first")))
            .hasMessageContaining("ExpiredToken");
        while (fetchMetric(cluster, "muro_job_failure_timestamp_seconds") == 0) {
          Thread.sleep(100);
        }
      }

      try (TestCluster cluster = new TestCluster(directory.resolve("target"), 1);
          Connection connection = cluster.connect(0)) {
        executeSql(connection, formatCall("restore", "'" + timeWithoutAccess + "'", s3, "second"));
        assertThat(executeSql(connection, "TABLE payments")).containsExactly("1");
      }
    }
  }

  private static String formatCall(
      String procedure, String argument, TestS3Server s3, String token) {
    return "CALL muro.%s('s3://%s/muro', %s, NULL, '%s', 'us-east-1', 'dummy', 'dummy', '%s')"
        .formatted(procedure, TestS3Server.BUCKET, argument, s3.getEndpoint(), token);
  }

  private static double fetchMetric(TestCluster cluster, String series) throws IOException {
    try (InputStream input =
        URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + "/metrics")
            .toURL()
            .openStream()) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(series + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
          .findFirst()
          .orElseThrow();
    }
  }
}
