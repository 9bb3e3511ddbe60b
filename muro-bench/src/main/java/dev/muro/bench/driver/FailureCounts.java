package dev.muro.bench.driver;

import dev.muro.bench.cluster.FailureKind;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts failed attempts by SQLSTATE, including those that a retry hid. Thread-safe. */
public final class FailureCounts {
  /** The failures with one SQLSTATE. No correct database returns an {@code unexpected} one. */
  public record Entry(String sqlState, long count, boolean unexpected, String firstMessage) {}

  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private int takenEntryCount;

  void add(SQLException failure, FailureKind kind) {
    addEntry(
        new Entry(
            String.valueOf(failure.getSQLState()),
            1,
            kind == FailureKind.UNEXPECTED,
            String.valueOf(failure.getMessage()).replace('\n', ' ')));
  }

  public synchronized void addEntry(Entry entry) {
    entries.merge(
        entry.sqlState(),
        entry,
        (first, _) ->
            new Entry(
                first.sqlState(), first.count() + 1, first.unexpected(), first.firstMessage()));
  }

  public synchronized List<Entry> getEntries() {
    return List.copyOf(entries.values());
  }

  /** Returns the entries whose SQLSTATE first occurred since the previous call. */
  public synchronized List<Entry> takeNewEntries() {
    List<Entry> newEntries = getEntries().subList(takenEntryCount, entries.size());
    takenEntryCount = entries.size();
    return newEntries;
  }
}
