package dev.muro.bench.sharing;

import dev.muro.bench.check.Violations;
import dev.muro.bench.check.Violations.Promise;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * A column that starts at 0 and that clients only increment, with the bounds that their requests
 * put on each row's value. Thread-safe.
 */
final class CounterColumn {
  final String tableName;
  final String columnName;
  private final Violations violations;
  private final AtomicIntegerArray acknowledgedCounts;
  private final AtomicIntegerArray maxReadValues;

  /** The increments that have been sent, without those that were certainly not applied. */
  private final AtomicIntegerArray sentCounts;

  CounterColumn(String tableName, String columnName, int rowCount, Violations violations) {
    this.tableName = tableName;
    this.columnName = columnName;
    this.violations = violations;
    this.acknowledgedCounts = new AtomicIntegerArray(rowCount);
    this.maxReadValues = new AtomicIntegerArray(rowCount);
    this.sentCounts = new AtomicIntegerArray(rowCount);
  }

  void recordSent(int rowIndex) {
    sentCounts.incrementAndGet(rowIndex);
  }

  void recordAcknowledged(int rowIndex) {
    acknowledgedCounts.incrementAndGet(rowIndex);
  }

  void recordRefused(int rowIndex) {
    sentCounts.decrementAndGet(rowIndex);
  }

  /** Returns the least value that a read of the row may return if it starts now. */
  int getMinValue(int rowIndex) {
    return Math.max(acknowledgedCounts.get(rowIndex), maxReadValues.get(rowIndex));
  }

  /** Checks a read that has just ended, and that began with {@code minValue}. */
  void checkRead(int rowIndex, int minValue, int value) {
    int maxValue = sentCounts.get(rowIndex);
    if (value < minValue || value > maxValue) {
      violations.add(
          Promise.P2,
          "%s.%s of row %d is %d, expected %d to %d",
          tableName,
          columnName,
          rowIndex,
          value,
          minValue,
          maxValue);
    } else {
      maxReadValues.accumulateAndGet(rowIndex, value, Math::max);
    }
  }
}
