package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SealedColumns;
import dev.muro.storage.segment.SealedRange;
import dev.muro.storage.segment.SegmentLimits;
import dev.muro.storage.segment.SegmentSealer;
import dev.muro.types.DateTimes;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import dev.muro.types.ValueSink;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the size of a few months of postings and the CPU time of their reads, in RocksDB and in
 * column segments. It runs only by name; docs/internals/storage.md has the command.
 */
class SegmentBenchmark {
  private static final int ACCOUNT_COUNT = Integer.getInteger("muro.accountCount", 732_000);
  private static final int MONTH_COUNT = 4;
  private static final long MONTH_MICROS = TimeUnit.DAYS.toMicros(30);
  private static final long FIRST_MICROS = 1_700_000_000_000_000L;
  private static final int READ_COUNT = 100_000;
  private static final Span ALL_ROWS = VersionCodec.getNewestRange(Span.ALL);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] customerIds = new long[ACCOUNT_COUNT];
  private final long[] accountIds = new long[ACCOUNT_COUNT];
  private long rowCount;
  private long checksum;

  @TempDir Path directory;

  @Test
  void compareWithTableFiles() throws Exception {
    try (RocksStore store = RocksStore.open(directory, 160 << 20, 16 << 20, _ -> {})) {
      loadRows(store);
      store.flush();
      store.getDatabase().compactRange();
      measureReads(store, "RocksDB");
      measureWork(
          "seal, per row",
          rowCount,
          () -> {
            for (int month = 0; month < MONTH_COUNT; month++) {
              for (Span rest = getMonthRange(month); !rest.isEmpty(); ) {
                SegmentSealer.Result result =
                    store
                        .createSealer()
                        .trySealPrefix(rest, SegmentLimits.DEFAULT, SegmentSealer.Worker.DIRECT);
                rest = new Span(result.range().end(), rest.end());
              }
            }
          });
      measureReads(store, "segments");
      for (int round = 0; round < 5; round++) {
        measureWork("two columns, per row", rowCount, () -> scanColumns(store, false));
        measureWork("two columns and the key, per row", rowCount, () -> scanColumns(store, true));
      }
    }
    assertThat(checksum).isNotZero();
  }

  private void loadRows(RocksStore store) {
    WriteBatch batch = store.createBatch();
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      boolean isNewCustomer = account == 0 || random.nextInt(5) < 2;
      customerIds[account] =
          account == 0
              ? 0
              : customerIds[account - 1] + (isNewCustomer ? 1 + random.nextInt(80) : 0);
      accountIds[account] = random.nextLong(30_000_000);
      for (int index = 0; index < 11; index++) {
        long offsetMicros = random.nextLong(MONTH_COUNT * MONTH_MICROS);
        long micros = FIRST_MICROS + offsetMicros;
        Object[] row = {
          accountIds[account],
          micros,
          random.nextLong(30_000_000),
          BigDecimal.valueOf(random.nextLong(-500_000, 500_000), 2),
          DateTimes.toInstant(micros),
          "memo " + random.nextInt(8),
          null
        };
        Bytes prefix = encodePrefix((int) (offsetMicros / MONTH_MICROS), account);
        long timestamp = FIRST_MICROS + rowCount++ / 20_000 * 123_457;
        Mvcc.insert(batch, prefix.concat(KeyCodec.encode(micros)), timestamp, RowCodec.encode(row));
      }
      if (batch.getSizeBytes() > 1 << 20 || account == ACCOUNT_COUNT - 1) {
        store.write(batch);
        batch = store.createBatch();
      }
    }
  }

  private Bytes encodePrefix(int month, int account) {
    return new BytesWriter()
        .writeInt(300 + month)
        .writeRaw(KeyCodec.encode(7L, customerIds[account], accountIds[account]))
        .toBytes();
  }

  private static Span getMonthRange(int month) {
    return VersionCodec.getNewestRange(
        Span.ofPrefix(new BytesWriter().writeInt(300 + month).toBytes()));
  }

  private void measureReads(RocksStore store, String name) {
    System.out.printf(
        "%s: %.1f bytes per row%n", name, (double) store.estimateSizeBytes(ALL_ROWS) / rowCount);
    for (int round = 0; round < 3; round++) {
      try (StoreView view = store.openView()) {
        measureWork(
            name + ", an account's rows of all months", READ_COUNT, () -> readAccounts(view));
        measureWork(
            name + ", an absent key above all",
            READ_COUNT,
            () -> readAbsentKeys(view, MONTH_COUNT));
        measureWork(
            name + ", an absent key among others", READ_COUNT, () -> readAbsentKeys(view, 0));
      }
    }
  }

  private void readAccounts(StoreReader reader) {
    for (int index = 0; index < READ_COUNT; index++) {
      int account = random.nextInt(ACCOUNT_COUNT);
      for (int month = 0; month < MONTH_COUNT; month++) {
        Span span = Span.ofPrefix(encodePrefix(month, account));
        checksum +=
            Mvcc.scan(reader, span, Mvcc.MAX_TIMESTAMP, Direction.FORWARD, 100, 1 << 20)
                .rows()
                .size();
      }
    }
  }

  private void readAbsentKeys(StoreReader reader, int keyMonth) {
    for (int index = 0; index < READ_COUNT; index++) {
      long micros = FIRST_MICROS + keyMonth * MONTH_MICROS + random.nextLong(MONTH_MICROS);
      Bytes key = encodePrefix(0, random.nextInt(ACCOUNT_COUNT)).concat(KeyCodec.encode(micros));
      checksum += Mvcc.get(reader, key, Mvcc.MAX_TIMESTAMP).newestTimestamp();
    }
  }

  private void scanColumns(RocksStore store, boolean readsKeys) {
    ValueSink sink = new SummingSink();
    try (StoreView view = store.openScanView();
        SealedColumns columns = new SealedColumns()) {
      for (SealedRange sealed = view.findSealedRange(ALL_ROWS);
          sealed != null;
          sealed = view.findSealedRange(new Span(sealed.range().end(), ALL_ROWS.end()))) {
        for (Span rest = sealed.range(); !rest.isEmpty(); ) {
          rest =
              new Span(
                  columns.loadRows(sealed.file(), rest, Mvcc.MAX_TIMESTAMP, new BitSet()),
                  rest.end());
          columns.readColumn(0, sink);
          columns.readColumn(3, sink);
          if (readsKeys) {
            checksum += columns.readKeys(0).getOffset(columns.getRowCount());
          }
        }
      }
    }
  }

  private final class SummingSink implements ValueSink {
    @Override
    public void appendInteger(long value) {
      checksum += value;
    }

    @Override
    public void appendNumeric(long unscaledValue, int scale) {
      checksum += unscaledValue;
    }

    @Override
    public boolean tryAppendLongs(long[] values, int count) {
      for (int index = 0; index < count; index++) {
        checksum += values[index];
      }
      return true;
    }

    @Override
    public void appendDate(long epochDay) {}

    @Override
    public void appendTimestamp(long epochMicros, boolean hasTimeZone) {}

    @Override
    public void appendText(byte[] utf8, int offset, int length) {}

    @Override
    public void appendValue(@Nullable Object value) {}
  }

  private static void measureWork(String name, long operationCount, Runnable work) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    System.out.printf(
        "%s: %,.1f ns, %,d bytes allocated%n",
        name,
        (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / operationCount,
        (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / operationCount);
  }
}
