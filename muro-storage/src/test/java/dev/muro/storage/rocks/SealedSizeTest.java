package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.SpanStatistics;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The planner extrapolates a table's row count from the sizes of small spans. */
class SealedSizeTest {
  private static final long ROW_COUNT = 50_000;
  private static final long ROWS_PER_SPAN = 500;

  @Test
  void smallSpansOfASegmentAddUpToItsSize(@TempDir Path directory) {
    Random random = new Random(1);
    try (RocksStore store = RocksStore.open(directory)) {
      WriteBatch batch = store.createBatch();
      for (long id = 0; id < ROW_COUNT; id++) {
        Object[] row = {id, random.nextLong(), "a value that all rows have"};
        Mvcc.insert(batch, encodeKey(id), 1, RowCodec.encode(row));
      }
      store.write(batch);
      store.flush();
      Span whole = new Span(encodeKey(0), encodeKey(ROW_COUNT));
      var _ =
          store
              .createSealer()
              .trySealPrefix(
                  VersionCodec.getNewestRange(whole),
                  SegmentLimits.DEFAULT,
                  SegmentSealer.Worker.DIRECT);

      long sumBytes =
          LongStream.iterate(0, id -> id < ROW_COUNT, id -> id + ROWS_PER_SPAN)
              .mapToObj(id -> new Span(encodeKey(id), encodeKey(id + ROWS_PER_SPAN)))
              .mapToLong(span -> SpanStatistics.estimateSizeBytes(store, span))
              .sum();
      assertThat(sumBytes).isCloseTo(store.getSegmentBytes(), withinPercentage(5));
      assertThat(SpanStatistics.estimateSizeBytes(store, whole))
          .isCloseTo(sumBytes, withinPercentage(5));
    }
  }

  private static Bytes encodeKey(long id) {
    return Bytes.of(0, 0, 1, 0).concat(KeyCodec.encode(id));
  }
}
