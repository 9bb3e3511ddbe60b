package dev.muro.storage.mvcc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan of the store skips deleted runs, and must agree with that of a view, which does not. */
class DeletedRunsTest {
  private static final int KEY_COUNT = 3000;

  private final Store store =
      new MemoryStore(
          new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
  private long timestamp = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void scansAgreeWithAView(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    writeRows(0, KEY_COUNT, false);
    long threshold = timestamp;
    for (int round = 0; round < 1500; round++) {
      int start = random.nextInt(KEY_COUNT);
      switch (random.nextInt(40)) {
        case 0, 1, 2 -> writeRows(start, start + random.nextInt(300), true);
        case 3, 4, 5, 6 -> writeRows(start, start + 1, random.nextBoolean());
        case 7 -> writeRows(start, start + random.nextInt(400), false);
        case 8 -> {
          threshold = Math.max(threshold, timestamp - 5);
          WriteBatch batch = store.createBatch();
          Garbage.find(store, Span.ALL, threshold, Integer.MAX_VALUE).addDeletions(batch);
          store.write(batch);
        }
        default -> {}
      }
      Span span =
          random.nextBoolean()
              ? Span.ALL
              : new Span(encodeKey(start), encodeKey(start + random.nextInt(KEY_COUNT)));
      long readTimestamp =
          random.nextBoolean() ? Mvcc.MAX_TIMESTAMP : random.nextLong(threshold, timestamp + 1);
      Direction direction = Direction.values()[random.nextInt(2)];
      int maxRows = random.nextBoolean() ? 1 : KEY_COUNT;
      ScanResult actual = scanInPages(store, span, readTimestamp, direction, maxRows);
      DeletedRuns.Snapshot runs = store.getDeletedRuns().takeSnapshot();
      try (StoreView view = store.openView()) {
        ScanResult expected = scanInPages(view, span, readTimestamp, direction, maxRows);
        if (random.nextInt(4) == 0) {
          int row = random.nextInt(KEY_COUNT);
          writeRows(row, row + 1, random.nextBoolean());
        }
        Span other = random.nextBoolean() ? span : Span.ALL;
        assertThat(Mvcc.scan(view, runs, other, readTimestamp, direction, 9, 1 << 20).rows())
            .isEqualTo(Mvcc.scan(view, other, readTimestamp, direction, 9, 1 << 20).rows());
        assertThat(actual.rows()).isEqualTo(expected.rows());
        assertThat(actual.newestTimestamp()).isBetween(expected.newestTimestamp(), timestamp);
      }
    }
    assertThat(
            store
                .getDeletedRuns()
                .takeSnapshot()
                .listRuns(VersionCodec.getNewestRange(Span.ALL), timestamp))
        .isNotEmpty();
  }

  @Test
  void headOfAQueueIsFoundWithinAFewSteps() {
    writeRows(0, KEY_COUNT, false);
    for (int head = 0; head < KEY_COUNT - 2; head += 2) {
      // The limit of bytes admits about 50 tombstones.
      assertThat(Mvcc.scan(store, Span.ALL, Mvcc.MAX_TIMESTAMP, Direction.FORWARD, 2, 700).rows())
          .extracting(KeyValue::key)
          .containsExactly(encodeKey(head), encodeKey(head + 1));
      writeRows(head, head + 2, true);
    }
    assertThat(
            store
                .getDeletedRuns()
                .takeSnapshot()
                .listRuns(VersionCodec.getNewestRange(Span.ALL), timestamp))
        .hasSizeLessThan(10);
    long deletionTimestamp = timestamp;
    writeRows(5, 6, false);
    ScanResult result =
        Mvcc.scan(store, Span.ALL, deletionTimestamp, Direction.FORWARD, 1, 1 << 20);
    assertThat(result.rows()).extracting(KeyValue::key).containsExactly(encodeKey(KEY_COUNT - 2));
    assertThat(result.newestTimestamp()).isEqualTo(timestamp);
  }

  @Test
  void runThatAWriteHasOvertakenIsNotKept() {
    writeRows(0, 100, true);
    Span range = VersionCodec.getNewestRange(Span.ALL);
    try (StoreIterator scan =
        new RunSkippingIterator(
            store, store.getDeletedRuns().takeSnapshot(), range, Direction.FORWARD, timestamp)) {
      for (int count = 0; scan.next(); count++) {
        if (count == 50) {
          writeRows(5, 6, false);
        }
      }
    }
    assertThat(scanInPages(store, Span.ALL, timestamp, Direction.FORWARD, 1).rows()).hasSize(1);
  }

  @Test
  void scanOfAViewAddsItsRunUpToTheFirstLaterWrite() {
    writeRows(0, 1000, true);
    assertThat(Mvcc.scan(store, Span.ALL, timestamp, Direction.FORWARD, 1, 700).rows()).isEmpty();
    DeletedRuns.Snapshot runs = store.getDeletedRuns().takeSnapshot();
    try (StoreView view = store.openView()) {
      writeRows(900, 901, false);
      assertThat(Mvcc.scan(view, runs, Span.ALL, timestamp, Direction.FORWARD, 1, 1 << 20).rows())
          .isEmpty();
    }
    assertThat(Mvcc.scan(store, Span.ALL, timestamp, Direction.FORWARD, 1, 700).rows())
        .extracting(KeyValue::key)
        .containsExactly(encodeKey(900));
  }

  private static ScanResult scanInPages(
      StoreReader reader, Span span, long readTimestamp, Direction direction, int maxRows) {
    List<KeyValue> rows = new ArrayList<>();
    long newestTimestamp = 0;
    for (Span rest = span; rest != null && rows.size() < maxRows; ) {
      ScanResult page = Mvcc.scan(reader, rest, readTimestamp, direction, maxRows, 2000);
      rows.addAll(page.rows());
      newestTimestamp = Math.max(newestTimestamp, page.newestTimestamp());
      rest = page.resumeSpan();
    }
    return new ScanResult(rows, null, newestTimestamp);
  }

  private void writeRows(int start, int end, boolean isDeletion) {
    WriteBatch batch = store.createBatch();
    timestamp++;
    for (int row = start; row < end; row++) {
      if (isDeletion) {
        Mvcc.delete(batch, encodeKey(row), timestamp);
      } else {
        Mvcc.put(batch, encodeKey(row), timestamp, Bytes.of((int) timestamp));
      }
    }
    store.write(batch);
  }

  private static Bytes encodeKey(int row) {
    return new BytesWriter().writeInt(row).toBytes();
  }
}
