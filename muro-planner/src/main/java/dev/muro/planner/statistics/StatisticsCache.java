package dev.muro.planner.statistics;

import dev.muro.catalog.TableDescriptor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the statistics. Tables are known by name, so their statistics also serve a
 * rewritten or hypothetical layout. Thread-safe.
 */
final class StatisticsCache implements StatisticsSource {
  /** A smaller change of size is ignored: flushes and moves alone change the estimate that much. */
  private static final double MIN_RESIZE_FACTOR = 2;

  /** {@code current} is {@code collected}, scaled to the latest size. */
  private record Entry(
      PublishedTable published, TableStatistics collected, TableStatistics current) {}

  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();
  private volatile StatisticsMessage.Sizes sizes = new StatisticsMessage.Sizes(0, Map.of());

  @Override
  public TableStatistics getStatistics(TableDescriptor table) {
    Entry entry = entriesByName.get(table.name());
    if (entry != null && entry.published().matchesColumns(table)) {
      return entry.current();
    }
    long storedBytes = getStoredBytes(table);
    return storedBytes == 0
        ? TableStatistics.EMPTY
        : TableStatistics.ofStoredBytes(table, (double) storedBytes);
  }

  long getStoredBytes(TableDescriptor table) {
    return sizes.storedBytes().getOrDefault(table.name(), 0L);
  }

  /** Returns a version above all known ones. The wall clock covers a cache that was lost. */
  long createVersion(long wallNanos) {
    return Math.max(
        wallNanos, listVersions().values().stream().reduce(sizes.version(), Math::max) + 1);
  }

  @Nullable PublishedTable findPublished(TableDescriptor table) {
    Entry entry = entriesByName.get(table.name());
    return entry == null ? null : entry.published();
  }

  Map<String, Long> listVersions() {
    Map<String, Long> versions = new TreeMap<>();
    entriesByName.forEach((name, entry) -> versions.put(name, entry.published().version()));
    return versions;
  }

  /** Returns what the holder of {@code versions} lacks. */
  StatisticsMessage.Changes listChanges(Map<String, Long> versions, @Nullable LoadTable load) {
    Map<String, PublishedTable> tables = new TreeMap<>();
    entriesByName.forEach(
        (name, entry) -> {
          if (entry.published().version() > versions.getOrDefault(name, Long.MIN_VALUE)) {
            tables.put(name, entry.published());
          }
        });
    return new StatisticsMessage.Changes(tables, sizes, load);
  }

  synchronized void putTable(String name, PublishedTable table) {
    Entry previous = entriesByName.get(name);
    if (previous == null || previous.published().version() < table.version()) {
      TableStatistics statistics = table.decode();
      entriesByName.put(name, new Entry(table, statistics, statistics));
    }
  }

  /** Scales each table to its size, and forgets the tables that have none. */
  synchronized void setSizes(StatisticsMessage.Sizes newSizes) {
    if (newSizes.version() <= sizes.version()) {
      return;
    }
    sizes = newSizes;
    Map<String, Long> storedBytes = newSizes.storedBytes();
    entriesByName.keySet().retainAll(storedBytes.keySet());
    storedBytes.forEach(
        (name, bytes) ->
            entriesByName.computeIfPresent(name, (_, entry) -> resizeEntry(entry, bytes)));
  }

  /** Returns the larger of two sizes divided by the smaller. */
  static double computeSizeFactor(double firstBytes, double secondBytes) {
    return (Math.max(firstBytes, secondBytes) + 1) / (Math.min(firstBytes, secondBytes) + 1);
  }

  private static Entry resizeEntry(Entry entry, long storedBytes) {
    if (computeSizeFactor(entry.current().storedBytes(), (double) storedBytes)
        < MIN_RESIZE_FACTOR) {
      return entry;
    }
    TableStatistics resized =
        entry.collected().rowCount() == 0
            ? new TableStatistics(
                storedBytes / (3 * TableStatistics.ROW_OVERHEAD_BYTES),
                (double) storedBytes,
                List.of())
            : entry.collected().resize((double) storedBytes);
    return new Entry(entry.published(), entry.collected(), resized);
  }
}
