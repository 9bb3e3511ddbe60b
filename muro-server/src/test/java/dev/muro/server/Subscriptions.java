package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The steps that the tests of subscriptions share. */
final class Subscriptions {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Subscriptions() {}

  static void runSql(SqlClient client, String... requests) {
    for (String request : requests) {
      assertThat(client.runRequest(request))
          .as(() -> client.getLastErrorMessage() + " in " + request)
          .doesNotContain("error");
    }
  }

  static String formatCreation(String name, int sourcePort) {
    return "CREATE SUBSCRIPTION %s CONNECTION 'host=127.0.0.1 port=%d user=muro password=hunter2' PUBLICATION %s"
        .formatted(name, sourcePort, name);
  }

  static String readValue(SqlClient client, String query) {
    return client.readRows(query).getFirst().getFirst();
  }

  /** Waits until the subscription has applied all that {@code source} has committed. */
  static void waitUntilApplied(SqlClient source, SqlClient target, String name) {
    String lsn = readValue(source, "SELECT pg_current_wal_lsn()");
    waitUntil(
        target,
        () -> {
          List<String> status = readStatus(target, name);
          assertThat(status.getFirst()).as(status.toString()).isNotEqualTo("stopped");
          return status.getFirst().equals("following")
              && readValue(source, "SELECT '%s'::pg_lsn >= '%s'".formatted(status.get(1), lsn))
                  .equals("t");
        });
  }

  /** Returns the error at which the subscription stops. */
  static String waitUntilStopped(SqlClient target, String name) {
    waitUntil(target, () -> readStatus(target, name).getFirst().equals("stopped"));
    return readStatus(target, name).getLast();
  }

  private static List<String> readStatus(SqlClient target, String name) {
    return target
        .readRows(
            "SELECT state, applied_lsn, error FROM muro.subscriptions WHERE name = '" + name + "'")
        .getFirst();
  }

  static void waitUntil(SqlClient target, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as(() -> target.runRequest("TABLE muro.subscriptions"))
          .isPositive();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  static void assertEqualTables(SqlClient source, SqlClient target, String... tables) {
    for (String table : tables) {
      String query = "SELECT t::text FROM " + table + " t";
      assertThat(target.readRows(query).stream().map(List::getFirst).sorted().toList())
          .as(table)
          .isEqualTo(source.readRows(query).stream().map(List::getFirst).sorted().toList());
    }
  }
}
