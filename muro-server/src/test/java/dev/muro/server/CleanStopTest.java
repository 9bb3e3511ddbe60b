package dev.muro.server;

import static dev.muro.server.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The clients of other nodes get no error from a clean stop that a crash could not give them. */
@Timeout(300)
class CleanStopTest {
  private static final int NODE_COUNT = 3;
  private static final int CLIENT_COUNT = 12;

  private final Set<String> sqlStates = ConcurrentHashMap.newKeySet();

  @Test
  void interruptedWorkIsNotReportedAsCancellation(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, NODE_COUNT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.executeWhenAvailable(0, "CREATE TABLE entries (id serial PRIMARY KEY)");
      for (int stoppedIndex = 0; stoppedIndex < NODE_COUNT; stoppedIndex++) {
        AtomicBoolean isStopped = new AtomicBoolean();
        CountDownLatch started = new CountDownLatch(CLIENT_COUNT);
        List<Future<?>> clients = new ArrayList<>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
          Connection connection = cluster.connect((stoppedIndex + 1 + index % 2) % NODE_COUNT);
          clients.add(executor.submit(() -> drawValues(connection, started, isStopped)));
        }
        started.await();
        cluster.stopNode(stoppedIndex);
        isStopped.set(true);
        for (Future<?> client : clients) {
          client.get();
        }
        cluster.startNode(stoppedIndex, () -> {});
        cluster.executeWhenAvailable(stoppedIndex, "SELECT count(*) FROM entries");
      }
    }

    assertThat(sqlStates).isSubsetOf("57P03", "40003");
  }

  private Void drawValues(Connection connection, CountDownLatch started, AtomicBoolean isStopped)
      throws SQLException {
    try (connection) {
      for (int count = 0; !isStopped.get(); count++) {
        try {
          executeSql(connection, "SELECT nextval('entries_id_seq')");
        } catch (SQLException error) {
          sqlStates.add(error.getSQLState());
        }
        if (count == 0) {
          started.countDown();
        }
      }
    }
    return null;
  }
}
