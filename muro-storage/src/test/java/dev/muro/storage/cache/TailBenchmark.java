package dev.muro.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import dev.muro.types.DateTimes;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the CPU time of an account's last ten postings in 24 sealed months and an open one: by
 * seeks, and from a resident tail. It runs only by name.
 */
class TailBenchmark {
  private static final int ACCOUNT_COUNT = Integer.getInteger("muro.accountCount", 60_000);
  private static final int OPEN_MONTH = 24;
  private static final int FIRST_KEY_SPACE = 300;
  private static final int OPEN_INDEX = 400;
  private static final long MONTH_MICROS = TimeUnit.DAYS.toMicros(30);
  private static final long FIRST_MICROS = 1_700_000_000_000_000L;
  private static final int READ_COUNT = 50_000;

  private static final TailShape SHAPE =
      new TailShape(
          IntStream.rangeClosed(0, OPEN_MONTH)
              .mapToObj(TailBenchmark::createSource)
              .toList()
              .reversed(),
          3,
          List.of(new TailShape.SortColumn(4, false)),
          true,
          10,
          0b111110);

  private final SplittableRandom random = new SplittableRandom(1);
  private long tailBytes;

  private static TailShape.Source createSource(int month) {
    return new TailShape.Source(
        FIRST_KEY_SPACE + month,
        month == OPEN_MONTH ? OPEN_INDEX : TailShape.NO_INDEX,
        KeyCodec.encode(DateTimes.toInstant(FIRST_MICROS + month * MONTH_MICROS)));
  }

  @Test
  void compareSeeksWithResidentTails(@TempDir Path directory) throws Exception {
    try (RocksStore store = RocksStore.open(directory, 160 << 20, 256 << 20, _ -> {})) {
      loadRows(store);
      for (int month = 0; month < OPEN_MONTH; month++) {
        sealRange(store, TailShape.getKeySpaceRange(FIRST_KEY_SPACE + month));
      }
      store.flush();
      for (int round = 0; round < 4; round++) {
        store
            .getRowCache()
            .clearRanges(List.of(TailShape.getKeySpaceRange(SHAPE.getHomeKeySpaceId())));
        measureWork("seeks, per read", READ_COUNT, () -> readTails(store));
        measureWork("load, per account", ACCOUNT_COUNT, () -> loadTails(store));
        measureWork("resident, per read", READ_COUNT, () -> readTails(store));
      }
      System.out.printf(
          "%d bytes per account%n",
          store.getRowCache().getResidentSpans().getResidentBytes() / ACCOUNT_COUNT);
    }
    assertThat(tailBytes).isPositive();
  }

  /** The open month is half over. */
  private void loadRows(RocksStore store) {
    WriteBatch batch = store.createBatch();
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      for (int index = 0; index < 68; index++) {
        long offsetMicros = random.nextLong(OPEN_MONTH * MONTH_MICROS + MONTH_MICROS / 2);
        int month = (int) (offsetMicros / MONTH_MICROS);
        long id = FIRST_MICROS + offsetMicros;
        Object[] row = {
          (long) account,
          id,
          random.nextLong(30_000_000),
          BigDecimal.valueOf(random.nextLong(-500_000, 500_000), 2),
          DateTimes.toInstant(id),
          "memo " + random.nextInt(8)
        };
        Bytes key = encodePrefix(FIRST_KEY_SPACE + month, account).concat(KeyCodec.encode(id));
        Mvcc.insert(batch, key, FIRST_MICROS, RowCodec.encode(row));
        if (month == OPEN_MONTH) {
          Bytes entryKey = encodePrefix(OPEN_INDEX, account).concat(KeyCodec.encode(row[4], id));
          Mvcc.insert(batch, entryKey, FIRST_MICROS, key.slice(Integer.BYTES, key.length()));
        }
      }
      if (batch.getSizeBytes() > 1 << 20 || account == ACCOUNT_COUNT - 1) {
        store.write(batch);
        batch = store.createBatch();
      }
    }
  }

  private static void sealRange(RocksStore store, Span range) throws Exception {
    for (Span rest = range; !rest.isEmpty(); ) {
      SegmentSealer.Result result =
          store
              .createSealer()
              .trySealPrefix(rest, SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT);
      rest = new Span(result.range().end(), rest.end());
    }
  }

  private static Bytes encodePrefix(int keySpaceId, long account) {
    return new BytesWriter()
        .writeInt(keySpaceId)
        .writeRaw(KeyCodec.encode(7L, 40 * (account / 3), 1_000_000 + 41 * account))
        .toBytes();
  }

  /** Each account is read once, so that no recent result answers. */
  private void readTails(RocksStore store) {
    for (long index = 0; index < READ_COUNT; index++) {
      Bytes prefix = encodePrefix(OPEN_INDEX, index * 104_729 % ACCOUNT_COUNT);
      tailBytes += store.readTail(SHAPE, prefix).encoded().length();
    }
  }

  private static void loadTails(RocksStore store) {
    ResidentSpans spans = store.getRowCache().findOrAddTailSpans(SHAPE);
    ResidentSpan span = spans.addSpan(TailShape.getKeySpaceRange(SHAPE.getHomeKeySpaceId()));
    while (!span.getRemainder().isEmpty()) {
      spans.beginChunk(span);
      spans.appendChunk(span, CacheChunk.readChunk(store, span.getRemainder(), SHAPE, 512 << 10));
    }
  }

  private static void measureWork(String name, long count, Runnable work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf("%s: %.1f us%n", name, nanos / 1e3 / count);
  }
}
