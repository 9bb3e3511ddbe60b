package dev.muro.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ColdReadTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Bytes KEY = Bytes.of(0, 0, 0, 9, 1, 2);

  @Test
  void onlyRepeatedWaitsMakeTheStoreColdAndOnlyForAWhile() {
    AtomicLong diskReadBytes = new AtomicLong();
    DiskWaitMeter meter = new DiskWaitMeter(0, () -> diskReadBytes.addAndGet(1 << 20));
    for (long startNanos = 0; startNanos < 100 * MILLISECOND; startNanos += 50_000) {
      meter.beginRead().recordStep(startNanos, startNanos + 50_000);
    }
    meter.beginRead().recordStep(100 * MILLISECOND, 150 * MILLISECOND);
    assertThat(meter.isCold(150 * MILLISECOND)).isFalse();

    recordWaits(meter, 200 * MILLISECOND);

    assertThat(meter.isCold(300 * MILLISECOND)).isTrue();
    assertThat(meter.isCold(3000 * MILLISECOND)).isFalse();
  }

  @Test
  void slowReadsOfThePageCacheAreNotCold() {
    DiskWaitMeter meter = new DiskWaitMeter(0, () -> 1 << 20);

    recordWaits(meter, 0);

    assertThat(meter.isCold(100 * MILLISECOND)).isFalse();
  }

  @Test
  void fewDiskReadsAmongManyPreemptedOnesAreNotCold() {
    AtomicLong blockCount = new AtomicLong();
    DiskWaitMeter meter = new DiskWaitMeter(0, blockCount::get);

    // 5,000 reads a second. One in 50 waits 1 ms for the disk, and one in 20 for a core.
    for (int index = 0; index < 50_000; index++) {
      long startNanos = index * 200_000L;
      DiskWaitMeter.Measurement measurement = meter.beginRead();
      blockCount.addAndGet(index % 50 == 0 ? 8 : 0);
      boolean isSlow = index % 50 == 0 || index % 20 == 1;
      measurement.recordStep(startNanos, startNanos + (isSlow ? MILLISECOND : 50_000));
      assertThat(meter.isCold(startNanos)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coldStoreOrMemoryReaderReadsNoFileButServesWhatAViewHasRead(
      boolean isCold, @TempDir Path directory) {
    try (RocksStore store = RocksStore.open(directory)) {
      WriteBatch batch = store.createBatch();
      Mvcc.insert(batch, KEY, 1, KEY);
      store.write(batch);
      store.flush();
      if (isCold) {
        store.getDiskWaitMeter().markCold(System.nanoTime() + TimeUnit.HOURS.toNanos(1));
      }
      StoreReader reader = isCold ? store.getNonBlockingReader() : store.getMemoryReader();

      assertThatThrownBy(() -> Mvcc.get(reader, KEY, 1)).isInstanceOf(ColdReadException.class);
      assertThatThrownBy(() -> countRows(reader)).isInstanceOf(ColdReadException.class);
      try (StoreView view = store.openView()) {
        assertThat(countRows(view)).isOne();
      }

      assertThat(Mvcc.get(reader, KEY, 1).value()).isEqualTo(KEY);
      assertThat(countRows(reader)).isOne();
    }
  }

  private static int countRows(StoreReader reader) {
    return Mvcc.scan(reader, Span.ofPrefix(KEY), 1, Direction.REVERSE, 10, 1000).rows().size();
  }

  private static void recordWaits(DiskWaitMeter meter, long startNanos) {
    for (int index = 0; index < 40; index++) {
      meter
          .beginRead()
          .recordStep(startNanos + index * MILLISECOND, startNanos + (index + 1) * MILLISECOND);
    }
  }
}
