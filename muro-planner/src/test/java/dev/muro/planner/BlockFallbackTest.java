package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockFallbackTest {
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
