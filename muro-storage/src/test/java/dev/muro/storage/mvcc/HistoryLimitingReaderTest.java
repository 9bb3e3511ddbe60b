package dev.muro.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.rocks.RocksStore;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HistoryLimitingReaderTest {
  @Test
  void refusesOnlyScansOfManyNewerRows(@TempDir Path directory) {
    try (Store store = RocksStore.open(directory)) {
      WriteBatch batch = store.createBatch();
      for (int row = 1; row <= 100; row++) {
        Mvcc.insert(batch, Bytes.of(0, 0, 1, 0, row), row, Bytes.of(row));
      }
      store.write(batch);
      int oldestTimestamp = 100 - HistoryLimitingReader.MAX_SEEK_COUNT;
      assertThat(scanRows(store, oldestTimestamp).rows()).hasSize(oldestTimestamp);
      assertThatThrownBy(() -> scanRows(store, oldestTimestamp - 1))
          .isInstanceOf(ColdReadException.class);
    }
  }

  private static ScanResult scanRows(Store store, long timestamp) {
    return Mvcc.scan(
        new HistoryLimitingReader(store), Span.ALL, timestamp, Direction.FORWARD, 1000, 1 << 20);
  }
}
