package dev.muro.storage.rocks;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/** Reads through {@code files} while that is quick, and otherwise through {@code fallback}. */
record MeteredReader(StoreReader files, StoreReader fallback, DiskWaitMeter meter)
    implements StoreReader {
  @Override
  public @Nullable Bytes get(Bytes key) {
    long startNanos = System.nanoTime();
    if (meter.isCold(startNanos)) {
      return fallback.get(key);
    }
    DiskWaitMeter.Measurement measurement = meter.beginRead();
    Bytes value = files.get(key);
    measurement.recordStep(startNanos, System.nanoTime());
    return value;
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    if (meter.isCold(System.nanoTime())) {
      return fallback.openIterator(range, direction);
    }
    DiskWaitMeter.Measurement measurement = meter.beginRead();
    StoreIterator iterator = files.openIterator(range, direction);
    return new StoreIterator() {
      @Override
      public boolean next() {
        long startNanos = System.nanoTime();
        boolean hasEntry = iterator.next();
        measurement.recordStep(startNanos, System.nanoTime());
        return hasEntry;
      }

      @Override
      public Bytes getKey() {
        return iterator.getKey();
      }

      @Override
      public Bytes getValue() {
        return iterator.getValue();
      }

      @Override
      public void close() {
        iterator.close();
      }
    };
  }
}
