package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the layout through {@code muro.fragments} and {@code muro.moves}, if they exist. */
public final class LayoutMonitor implements AutoCloseable {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The layout at one time.
   *
   * @param bytesCopied all that the moves that had started by then copied during the sampling. A
   *     running move reports its bytes only later, so this is known only at the end
   * @param storedBytes the size of one copy of all fragments
   * @param copiesByTable the mean number of sites with a copy, over the table's fragments
   * @param commitSitesByTable the same for the sites with a copy or a read lease
   */
  public record Sample(
      double seconds,
      long bytesCopied,
      long storedBytes,
      Map<String, Double> copiesByTable,
      Map<String, Double> commitSitesByTable) {
    Sample withBytesCopied(long bytes) {
      return new Sample(seconds, bytes, storedBytes, copiesByTable, commitSitesByTable);
    }
  }

  /**
   * {@code returningCopyCount} counts the copies of groups that came back to a site they had left.
   */
  public record Report(
      Map<String, Long> moveCountsByKind, long returningCopyCount, List<Sample> samples) {}

  private record Move(String kind, long bytesCopied) {}

  private final FailoverConnection connection;
  private final Duration interval;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bench-layout").daemon().factory());
  private Future<?> sampling = CompletableFuture.completedFuture(null);

  /** This and the following fields are confined to the executor while it runs. */
  private final Map<String, Move> moves = new HashMap<>();

  private final Map<String, Move> earlierMoves = new HashMap<>();
  private final Map<String, Integer> firstSampleIndexesByMove = new HashMap<>();
  private final Map<String, Set<String>> sitesByGroup = new HashMap<>();
  private final Set<List<String>> droppedCopies = new HashSet<>();
  private final List<Sample> samples = new ArrayList<>();
  private long startNanos;
  private long returningCopyCount;

  public LayoutMonitor(ClusterFile cluster, Duration interval) {
    this.connection = new FailoverConnection(cluster, 0, 0, QUERY_TIMEOUT);
    this.interval = interval;
  }

  /**
   * Discards the samples so far, takes one at once and then one per interval. Their times count
   * from {@code newStartNanos}; an earlier one has the time 0.
   */
  public void restartSampling(long newStartNanos) {
    sampling.cancel(false);
    executor.execute(
        () -> {
          startNanos = newStartNanos;
          returningCopyCount = 0;
          sitesByGroup.clear();
          droppedCopies.clear();
          samples.clear();
          firstSampleIndexesByMove.clear();
        });
    sampling =
        executor.scheduleWithFixedDelay(
            this::takeSample, 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Takes a last sample. Returns null if the database has no such views. */
  public @Nullable Report stopAndSummarize() {
    sampling.cancel(false);
    CompletableFuture.runAsync(this::takeSample, executor).join();
    Map<String, Long> counts = new TreeMap<>();
    moves.forEach(
        (id, move) -> {
          if (!earlierMoves.containsKey(id)) {
            counts.merge(move.kind(), 1L, Long::sum);
          }
        });
    return samples.isEmpty() ? null : new Report(counts, returningCopyCount, listFinalSamples());
  }

  private List<Sample> listFinalSamples() {
    long[] startedBytes = new long[samples.size()];
    moves.forEach(
        (id, move) ->
            startedBytes[
                    Math.min(firstSampleIndexesByMove.getOrDefault(id, 0), samples.size() - 1)] +=
                move.bytesCopied()
                    - earlierMoves.getOrDefault(id, new Move(move.kind(), 0)).bytesCopied());
    Arrays.parallelPrefix(startedBytes, Long::sum);
    return IntStream.range(0, samples.size())
        .mapToObj(index -> samples.get(index).withBytesCopied(startedBytes[index]))
        .toList();
  }

  @Override
  public void close() {
    sampling.cancel(false);
    executor.execute(connection::close);
    executor.shutdown();
  }

  private void takeSample() {
    try {
      try (ResultSet rows =
          connection.prepare("SELECT move_id, kind, bytes_copied FROM muro.moves").executeQuery()) {
        while (rows.next()) {
          moves.put(rows.getString(1), new Move(rows.getString(2), rows.getLong(3)));
          firstSampleIndexesByMove.putIfAbsent(rows.getString(1), samples.size());
        }
      }
      if (samples.isEmpty()) {
        earlierMoves.putAll(moves);
      }
      sampleFragments();
    } catch (SQLException e) {
      // The node is down, or the database is not Muro: the sample is left out.
      connection.recover(e);
    }
  }

  private void sampleFragments() throws SQLException {
    Map<String, IntSummaryStatistics> copies = new TreeMap<>();
    Map<String, IntSummaryStatistics> commitSites = new TreeMap<>();
    long storedBytes = 0;
    try (ResultSet rows =
        connection
            .prepare(
                "SELECT table_name, group_id, replica_sites, read_lease_sites, size_bytes FROM muro.fragments")
            .executeQuery()) {
      while (rows.next()) {
        Set<String> sites = parseSites(rows.getString(3));
        trackCopies(rows.getString(2), sites);
        Set<String> involvedSites = parseSites(rows.getString(4));
        involvedSites.addAll(sites);
        copies
            .computeIfAbsent(rows.getString(1), _ -> new IntSummaryStatistics())
            .accept(sites.size());
        commitSites
            .computeIfAbsent(rows.getString(1), _ -> new IntSummaryStatistics())
            .accept(involvedSites.size());
        storedBytes += rows.getLong(5);
      }
    }
    samples.add(
        new Sample(
            (System.nanoTime() - startNanos) / 1e9,
            /* bytesCopied= */ 0,
            storedBytes,
            computeMeans(copies),
            computeMeans(commitSites)));
  }

  private void trackCopies(String group, Set<String> sites) {
    for (String site : sitesByGroup.getOrDefault(group, Set.of())) {
      if (!sites.contains(site)) {
        droppedCopies.add(List.of(group, site));
      }
    }
    for (String site : sites) {
      returningCopyCount += droppedCopies.remove(List.of(group, site)) ? 1 : 0;
    }
    sitesByGroup.put(group, sites);
  }

  private static Set<String> parseSites(@Nullable String list) {
    return Stream.of(Objects.requireNonNullElse(list, "").split("[{}, ]+"))
        .filter(site -> !site.isEmpty())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Map<String, Double> computeMeans(Map<String, IntSummaryStatistics> counts) {
    Map<String, Double> means = new TreeMap<>();
    counts.forEach((table, statistics) -> means.put(table, statistics.getAverage()));
    return means;
  }
}
