package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.QuerySettings;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFallbackTest {
  @Test
  void aPathJoinSkipsTheBlocksOfParentsThatWereFilteredOut(@TempDir Path directory) {
    try (TestCluster cluster = new TestCluster(64 << 20, directory)) {
      cluster.execute(
          "CREATE TABLE orders (id int PRIMARY KEY, kind int); CREATE TABLE items (order_id int NOT NULL REFERENCES orders, line int, PRIMARY KEY (order_id, line))");
      cluster.execute("INSERT INTO orders SELECT n, n % 50 FROM generate_series(0, 199) n");
      cluster.execute("INSERT INTO items SELECT n / 25, n FROM generate_series(0, 4999) n");
      cluster.setRowCount("orders", 1_000_000);
      cluster.setRowCount("items", 25_000_000);
      cluster.putSetting(QuerySettings.JOIN_METHOD, "colocated");
      cluster.putSetting(QuerySettings.PARTIAL_AGGREGATION, "on");
      cluster.putSetting(QuerySettings.COPY, "leader");
      String sql =
          "SELECT count(*), sum(line) FROM orders JOIN items ON id = order_id WHERE kind = 1";

      assertThat(cluster.query(sql))
          .containsExactly(
              "100|" + IntStream.range(0, 5000).filter(line -> line / 25 % 50 == 1).sum());
      assertThat(cluster.explain("ANALYZE " + sql))
          .contains("Path Join")
          .containsPattern("Range Scan items .*actual rows=\\d{3} ");
    }
  }

  @Test
  void scanReturnsToBlocksOnceItsCopyCanServeThem(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(64 << 20, directory)) {
      cluster.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)");
      cluster.execute("INSERT INTO items SELECT n, n FROM generate_series(1, 1000) n");
      cluster.setRowCount("items", 1_000_000);
      cluster.resetCounters();
      cluster.store.maxScanRows = 1;
      cluster.store.hasLocalCopy = _ -> cluster.store.returnedRowCount.get() > 0;

      assertThat(cluster.query("SELECT count(*), sum(amount) FROM items"))
          .containsExactly("1000|500500");
      // Each task that starts before the first row has been returned reads one row.
      assertThat(cluster.store.returnedRowCount.get()).isBetween(1, 20);
    }
  }
}
