package dev.muro.sim.sql;

import dev.muro.types.DateTimes;
import dev.muro.types.RowSink;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Collects the rows of a direct query as decoded values. */
final class RowCollector implements RowSink {
  private final List<Object[]> rows = new ArrayList<>();
  private final List<Object> values = new ArrayList<>();

  List<Object[]> getRows() {
    return rows;
  }

  @Override
  public void beginRow() {
    values.clear();
  }

  @Override
  public boolean endRow() {
    return rows.add(values.toArray());
  }

  @Override
  public int getRowCount() {
    return rows.size();
  }

  @Override
  public void appendInteger(long value) {
    values.add(value);
  }

  @Override
  public void appendNumeric(long unscaledValue, int scale) {
    values.add(BigDecimal.valueOf(unscaledValue, scale));
  }

  @Override
  public void appendDate(long epochDay) {
    values.add(LocalDate.ofEpochDay(epochDay));
  }

  @Override
  public void appendTimestamp(long epochMicros, boolean hasTimeZone) {
    values.add(
        hasTimeZone ? DateTimes.toInstant(epochMicros) : DateTimes.toLocalDateTime(epochMicros));
  }

  @Override
  public void appendText(byte[] utf8, int offset, int length) {
    values.add(new String(utf8, offset, length, StandardCharsets.UTF_8));
  }

  @Override
  public void appendValue(Object value) {
    values.add(value);
  }
}
