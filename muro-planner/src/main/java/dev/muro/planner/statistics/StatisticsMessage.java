package dev.muro.planner.statistics;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The requests and responses of the statistics service. */
sealed interface StatisticsMessage {
  /** Asks for the changes to the holder of these versions, by table name. */
  record Poll(Map<String, Long> versions, Map<NodeId, LoadReport> loads, long loadVersion)
      implements StatisticsMessage {}

  /** Asks the coordinator to read the named tables now, and answers as to {@code poll}. */
  record Analyze(Catalog catalog, List<String> tableNames, Poll poll)
      implements StatisticsMessage {}

  /** The stored bytes of every table, by name. Later measurements have higher versions. */
  record Sizes(long version, Map<String, Long> storedBytes) {}

  /** What the poller lacks. */
  record Changes(Map<String, PublishedTable> tables, Sizes sizes, @Nullable LoadTable load)
      implements StatisticsMessage {}

  /** Asks a node to sketch the start of each block of suffixes, up to {@code maxBlockBytes}. */
  record Sketch(
      Catalog catalog, int tableId, List<Block> blocks, long maxBlockBytes, int sampleSize)
      implements StatisticsMessage {}

  /** A range of suffixes. Its {@code index} counts the blocks of the whole table. */
  record Block(int index, Span suffixes) {}

  /** The sketch of the rows in {@code readSuffixes}. */
  record Sketched(TableSketch.Encoded sketch, List<Span> readSuffixes)
      implements StatisticsMessage {}

  /** Asks for an empty {@code Probe}; the round trip grows with {@code padding}. */
  record Probe(Bytes padding) implements StatisticsMessage {}

  /** Asks a node to poll the sender now, since that has the result of an {@code ANALYZE}. */
  record Announcement() implements StatisticsMessage {}
}
