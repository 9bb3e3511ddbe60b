package dev.muro.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.DataFile;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedExportsTest {
  private static final DataFile FILE = new DataFile("data/a", createSpan(10, 700), 1);

  private final SealedExports exports = new SealedExports();

  @Test
  void fileIsSharedOnlyWhileItsSegmentsHoldItsRows(@TempDir Path directory) {
    try (RocksStore store = RocksStore.open(directory)) {
      writeRows(store, 0, 2000);
      assertThat(findAfterRecording(store)).as("unsealed rows").isNull();
      sealRows(store, createSpan(0, 500));
      assertThat(findAfterRecording(store)).as("partly sealed rows").isNull();
      sealRows(store, createSpan(500, 2000));
      assertThat(findAfterRecording(store)).isEqualTo(FILE);
      assertThat(findFile(store, createSpan(10, 2000), 4)).as("an older snapshot").isNull();
      assertThat(findFile(store, createSpan(10, 699), 5)).as("a shorter span").isNull();

      writeRows(store, 1900, 1901);
      store.flush();
      assertThat(findFile(store, createSpan(10, 2000), 9)).isEqualTo(FILE);
      writeRows(store, 699, 700);
      assertThat(findFile(store, createSpan(10, 2000), 9)).as("a buffered write").isNull();
      store.flush();
      assertThat(findFile(store, createSpan(10, 2000), 9)).as("a written row").isNull();
      sealRows(store, createSpan(500, 2000));
      assertThat(findFile(store, createSpan(10, 2000), 9)).as("a rewritten segment").isNull();
    }
  }

  private @Nullable DataFile findAfterRecording(RocksStore store) {
    try (StoreView view = store.openView()) {
      exports.recordFile(view, FILE, 5);
    }
    return findFile(store, createSpan(10, 2000), 5);
  }

  private @Nullable DataFile findFile(RocksStore store, Span span, long timestamp) {
    try (StoreView view = store.openView()) {
      return exports.findFile(view, span, timestamp);
    }
  }

  private static void writeRows(RocksStore store, int start, int end) {
    WriteBatch batch = store.createBatch();
    for (int row = start; row < end; row++) {
      Mvcc.put(batch, createSpan(row, end).start(), 5, Bytes.of(end));
    }
    store.write(batch);
  }

  private static void sealRows(RocksStore store, Span span) {
    store.flush();
    var _ =
        store
            .createSealer()
            .trySealPrefix(
                VersionCodec.getNewestRange(span),
                SegmentLimits.DEFAULT,
                SegmentSealer.Worker.DIRECT);
  }

  private static Span createSpan(int start, int end) {
    return new Span(Bytes.of(0, 0, 1, 0, start >> 8, start), Bytes.of(0, 0, 1, 0, end >> 8, end));
  }
}
