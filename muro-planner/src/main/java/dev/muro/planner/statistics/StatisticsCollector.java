package dev.muro.planner.statistics;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * The coordinator's work: it watches the sizes of all tables, and has the changed ones sketched at
 * their leaders. Blocks its caller.
 */
final class StatisticsCollector {
  private static final int SAMPLE_ROW_COUNT = 1024;
  private static final int MIN_QUANTILE_COUNT = 255;
  private static final int MAX_QUANTILE_COUNT = 10_000;

  /** The planner takes a group's share of a table from the quantiles that lie in it. */
  private static final int QUANTILES_PER_GROUP = 3;

  private static final int MAX_BLOCK_COUNT = 64;
  private static final int MIN_QUANTILES_PER_BLOCK = 4;

  /** Bounds the unmerged responses, in which a precise column takes up to 21 kB of heap. */
  private static final int MAX_PENDING_COLUMN_COUNT = 8 * TableSketch.MAX_PRECISE_COLUMN_COUNT;

  /** A larger table is read only in blocks, so a collection reads at most about 100 MiB. */
  private static final long MAX_FULLY_READ_BYTES = 32 << 20;

  /** Well above the size below which the store reports uncompressed bytes. */
  private static final long BLOCK_BYTES = 3 << 19;

  /** While a site is busy, a table is read again only after its size has changed this much. */
  private static final double BUSY_SIZE_FACTOR = 2;

  private static final double STABLE_SIZE_FACTOR = 1.2;

  /** A size is stable if it has changed by less than this since the previous round. */
  private static final double STABILITY_FACTOR = 1.01;

  /** Updates can change the values without changing the size. */
  private static final long MAX_AGE_NANOS = Duration.ofHours(1).toNanos();

  private static final long MAX_BUSY_AGE_NANOS = Duration.ofHours(12).toNanos();

  private final Supplier<Layout> layouts;
  private final GroupAdmin admin;
  private final Clock clock;
  private final StatisticsCache cache;
  private final BiFunction<NodeId, StatisticsMessage.Sketch, CompletableFuture<StatisticsMessage>>
      sketcher;
  private final Map<String, Long> collectedAtNanosByName = new ConcurrentHashMap<>();
  private final CollectionGate gate = new CollectionGate();

  StatisticsCollector(
      Supplier<Layout> layouts,
      GroupAdmin admin,
      Clock clock,
      StatisticsCache cache,
      BiFunction<NodeId, StatisticsMessage.Sketch, CompletableFuture<StatisticsMessage>> sketcher) {

    this.layouts = layouts;
    this.admin = admin;
    this.clock = clock;
    this.cache = cache;
    this.sketcher = sketcher;
  }

  /** Measures all sizes, and collects the tables that are outdated or in {@code forcedNames}. */
  void collectStatistics(Catalog catalog, List<String> forcedNames, boolean hasBusySite) {
    List<TableDescriptor> tables = List.copyOf(catalog.tables().values());
    List<Long> sizes =
        estimateSizes(
            tables.stream()
                .map(table -> BlockSketcher.listSpans(table, StorageKeys.ALL_SUFFIXES))
                .toList());
    Map<String, Long> sizesByName = new TreeMap<>();
    List<TableDescriptor> outdated = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      TableDescriptor table = tables.get(index);
      sizesByName.put(table.name(), sizes.get(index));
      if (forcedNames.isEmpty()
          ? isOutdated(table, sizes.get(index), hasBusySite)
          : forcedNames.contains(table.name())) {
        outdated.add(table);
      }
    }
    cache.setSizes(
        new StatisticsMessage.Sizes(cache.createVersion(clock.getWallNanos()), sizesByName));
    collectedAtNanosByName.keySet().retainAll(sizesByName.keySet());
    for (TableDescriptor table : outdated) {
      long requestVersion = cache.createVersion(clock.getWallNanos());
      int columnCount = table.columns().size();
      CompletableFuture<Boolean> admission = gate.requestAdmission(columnCount);
      try {
        Futures.await(admission.copy());
        if (!isCollectedAfter(table, requestVersion)) {
          publishTable(catalog, table);
        }
      } finally {
        var _ = admission.thenRun(() -> gate.releaseAdmission(columnCount));
      }
    }
  }

  /** A collection that began during the wait for admission serves that request too. */
  private boolean isCollectedAfter(TableDescriptor table, long version) {
    PublishedTable published = cache.findPublished(table);
    return published != null
        && published.version() > version
        && published.tableId() == table.id()
        && published.matchesColumns(table);
  }

  private void publishTable(Catalog catalog, TableDescriptor table) {
    // Taken first, so that of two concurrent collections the later one prevails.
    long version = cache.createVersion(clock.getWallNanos());
    // A load can have multiplied the size while earlier tables were read.
    long storedBytes =
        estimateSizes(List.of(BlockSketcher.listSpans(table, StorageKeys.ALL_SUFFIXES))).getFirst();
    TableStatistics statistics = collectTable(catalog, table, storedBytes);
    cache.putTable(table.name(), PublishedTable.of(version, table, statistics));
    collectedAtNanosByName.put(table.name(), clock.getMonotonicNanos());
  }

  /** A table that is being loaded waits for a stable size, which steady growth soon gives too. */
  private boolean isOutdated(TableDescriptor table, long storedBytes, boolean hasBusySite) {
    PublishedTable published = cache.findPublished(table);
    if (published == null
        || published.tableId() != table.id()
        || !published.matchesColumns(table)) {
      return storedBytes > 0 || published != null;
    }
    long nowNanos = clock.getMonotonicNanos();
    boolean isStable =
        StatisticsCache.computeSizeFactor(
                (double) cache.getStoredBytes(table), (double) storedBytes)
            < STABILITY_FACTOR;
    return (isStable
            && StatisticsCache.computeSizeFactor(published.storedBytes(), (double) storedBytes)
                > (hasBusySite ? BUSY_SIZE_FACTOR : STABLE_SIZE_FACTOR))
        || nowNanos - collectedAtNanosByName.computeIfAbsent(table.name(), _ -> nowNanos)
            > (hasBusySite ? MAX_BUSY_AGE_NANOS : MAX_AGE_NANOS);
  }

  private TableStatistics collectTable(Catalog catalog, TableDescriptor table, long storedBytes) {
    Span span = findLargestRowSpan(table);
    int quantileCount =
        Math.clamp(
            (long) QUANTILES_PER_GROUP * layouts.get().partitionSpan(span).size(),
            MIN_QUANTILE_COUNT,
            MAX_QUANTILE_COUNT);
    List<Bytes> quantiles =
        awaitAdmin(admin.sampleKeys(span, quantileCount)).stream()
            .map(StorageKeys::getSuffix)
            .toList();
    boolean readsAllRows = storedBytes <= MAX_FULLY_READ_BYTES;
    Map<NodeId, List<StatisticsMessage.Block>> blocksByLeader =
        assignBlocks(table, readsAllRows ? List.of() : quantiles);
    int blockCount = blocksByLeader.values().stream().mapToInt(List::size).sum();
    int maxPendingCount =
        MAX_PENDING_COLUMN_COUNT
            / Math.clamp(table.columns().size(), 1, TableSketch.MAX_PRECISE_COLUMN_COUNT);
    Queue<CompletableFuture<StatisticsMessage>> responses = new ArrayDeque<>();
    TableSketch merged = new TableSketch(table.columns().size(), SAMPLE_ROW_COUNT, 0);
    List<Span> readSpans = new ArrayList<>();
    IntConsumer mergeResponses =
        remainingCount -> {
          while (responses.size() > remainingCount) {
            StatisticsMessage.Sketched sketched =
                (StatisticsMessage.Sketched) Futures.await(responses.remove());
            merged.merge(sketched.sketch());
            sketched
                .readSuffixes()
                .forEach(suffixes -> readSpans.addAll(BlockSketcher.listSpans(table, suffixes)));
          }
        };
    blocksByLeader.forEach(
        (leader, blocks) -> {
          mergeResponses.accept(maxPendingCount - 1);
          // Twice its expected share, so that it has all its rows of the merged sample.
          int sampleSize =
              readsAllRows
                  ? SAMPLE_ROW_COUNT
                  : Math.min(
                      SAMPLE_ROW_COUNT, 2 * SAMPLE_ROW_COUNT * blocks.size() / blockCount + 1);
          responses.add(
              sketcher.apply(
                  leader,
                  new StatisticsMessage.Sketch(
                      catalog,
                      table.id(),
                      blocks,
                      readsAllRows ? Long.MAX_VALUE : BLOCK_BYTES,
                      sampleSize)));
        });
    mergeResponses.accept(0);
    double scale =
        readsAllRows
            ? 1
            : (double) storedBytes / Math.max(1, estimateSizes(List.of(readSpans)).getFirst());
    return merged.summarize(
        merged.getRowCount() * Math.max(1, scale), (double) storedBytes, quantiles);
  }

  /** Returns the key space whose keys are distributed most like those of all rows. */
  private Span findLargestRowSpan(TableDescriptor table) {
    List<Span> spans =
        table.listKeySpaces(table.getClusteredIndex()).stream()
            .map(StorageKeys::createSpan)
            .toList();
    if (spans.size() == 1) {
      return spans.getFirst();
    }
    List<Long> sizes = awaitAdmin(admin.estimateSizes(spans));
    return spans.get(sizes.indexOf(Collections.max(sizes)));
  }

  /** Cuts the table at every few {@code quantiles}, or else at its groups' boundaries. */
  private Map<NodeId, List<StatisticsMessage.Block>> assignBlocks(
      TableDescriptor table, List<Bytes> quantiles) {
    Layout layout = layouts.get();
    NavigableSet<Bytes> starts = new TreeSet<>(List.of(StorageKeys.ALL_SUFFIXES.start()));
    int stride =
        Math.max(MIN_QUANTILES_PER_BLOCK, Math.ceilDiv(quantiles.size() + 1, MAX_BLOCK_COUNT));
    for (int index = stride - 1; index < quantiles.size(); index += stride) {
      starts.add(quantiles.get(index));
    }
    if (quantiles.isEmpty()) {
      layout
          .partitionSpan(StorageKeys.createSpan(table.id(), StorageKeys.ALL_SUFFIXES))
          .forEach(segment -> starts.add(StorageKeys.getSuffix(segment.span().start())));
    }
    Map<NodeId, List<StatisticsMessage.Block>> blocksByLeader = new TreeMap<>();
    int blockIndex = 0;
    for (Bytes start : starts) {
      Span suffixes =
          new Span(
              start,
              Objects.requireNonNullElse(starts.higher(start), StorageKeys.ALL_SUFFIXES.end()));
      NodeId leader = layout.locateKey(StorageKeys.createKey(table.id(), start)).leader();
      blocksByLeader
          .computeIfAbsent(leader, _ -> new ArrayList<>())
          .add(new StatisticsMessage.Block(blockIndex++, suffixes));
    }
    return blocksByLeader;
  }

  /** Returns the total size of each list of spans, in one round. */
  private List<Long> estimateSizes(List<List<Span>> spanLists) {
    Iterator<Long> sizes =
        awaitAdmin(admin.estimateSizes(spanLists.stream().flatMap(List::stream).toList()))
            .iterator();
    return spanLists.stream()
        .map(spans -> spans.stream().mapToLong(_ -> sizes.next()).sum())
        .toList();
  }

  private static <T> T awaitAdmin(CompletableFuture<T> call) {
    try {
      return Futures.await(call);
    } catch (GroupAdminException e) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW, "cannot collect statistics: " + e.getMessage(), e);
    }
  }
}
