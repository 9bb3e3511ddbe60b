package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.ResourceControls;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test fills the admission queue, and advances its clock. */
class SessionAdmissionTest {
  private static final String SUCCESS = "00000";

  private final AtomicLong nowNanos = new AtomicLong();
  private final ResourceControls controls = ResourceControls.createUnlimited(nowNanos::get);
  private final AdmissionQueue queue = controls.admission();

  @Test
  @Timeout(60)
  void overloadRefusesOnlyNewTransactions() throws Exception {
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        Connection running = connect(server);
        Connection arriving = connect(server)) {
      assertThat(execute(running, "BEGIN; INSERT INTO items VALUES (1, 'a')")).isEqualTo(SUCCESS);
      advanceUnderOverload();
      assertThat(execute(running, "INSERT INTO items VALUES (2, 'b'); COMMIT")).isEqualTo(SUCCESS);

      assertThat(execute(arriving, "SELECT * FROM items")).isEqualTo(SUCCESS);
      String insert = "INSERT INTO items VALUES (3, 'c')";
      assertThat(execute(arriving, "SET statement_timeout = 50; " + insert)).isEqualTo("57014");

      int waitingCount = queue.getWaitingCount();
      CompletableFuture<String> refused =
          CompletableFuture.supplyAsync(() -> execute(arriving, insert));
      while (queue.getWaitingCount() == waitingCount) {
        Thread.sleep(1);
      }
      for (int tick = 0; tick < 400; tick++) {
        advanceUnderOverload();
      }
      assertThat(refused.get()).isEqualTo("53000");

      while (queue.getWaitingCount() > 0 || queue.getDemandFactor() > 1) {
        nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
        queue.runTick(0);
      }
      assertThat(execute(arriving, insert)).isEqualTo(SUCCESS);
    }
  }

  private void advanceUnderOverload() {
    nowNanos.addAndGet(Duration.ofMillis(10).toNanos());
    queue.runTick(Duration.ofSeconds(1).toNanos());
    while (queue.getWaitingCount() < 2000) {
      var _ = queue.enqueueRequest(AdmissionClass.LOCAL_TRANSACTION);
    }
  }

  private static Connection connect(PgServer server) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.getAddress().getPort() + "/muro",
        ServerFixture.USER,
        ServerFixture.PASSWORD);
  }

  /** Returns the SQLSTATE. */
  private static String execute(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }
}
