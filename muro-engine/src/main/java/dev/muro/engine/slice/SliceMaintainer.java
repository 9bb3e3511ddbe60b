package dev.muro.engine.slice;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteInProgressException;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TableLayout;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.planner.statistics.ColumnStatistics;
import dev.muro.replica.GroupAdmin;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the past slices of the tables that are sliced by time. With {@link
 * LayoutPolicy#slicesHistories}, it also slices the histories that have grown large, cuts their
 * past into months, and gives them their next bound. The node that leads the start of a table's
 * keys maintains it.
 */
public final class SliceMaintainer {
  private static final Logger LOG = LoggerFactory.getLogger(SliceMaintainer.class);

  /** Rows that are this many times the size of their directory are not scanned to shrink it. */
  private static final int MIN_SIZE_BY_DIRECTORY = 10;

  /** A table that grows by more between two calls of {@link #maintainTables} is being loaded. */
  private static final long MAX_GROWTH_BYTES = 8 << 20;

  /** A cut moves at most this fraction of a large table, unless one month is larger. */
  private static final int CUT_DIVISOR = 10;

  /**
   * A load has ended if the past slices have changed by less than a hundredth in this time. They
   * shrink while they are sealed, which can hide a load's growth.
   */
  private static final Duration QUIET_DURATION = Duration.ofSeconds(9);

  /** Slices that did not close are measured again after this time, or once they have doubled. */
  private static final Duration RETRY_INTERVAL = Duration.ofHours(1);

  /** The size of a table's open past slices, and since when it has had about that size. */
  private record Observation(TableLayout layout, long sizeBytes, long sinceNanos, boolean isUsed) {}

  private final NodeId self;
  private final EngineServices services;
  private final GroupAdmin admin;
  private final RowQuery sql;
  private final SliceLimits limits;
  private final Supplier<CompletableFuture<LayoutPolicy>> policySource;

  /** By table identifier. Confined to the thread of {@link #maintainTables}. */
  private final Map<Integer, Observation> observations = new HashMap<>();

  /** The tables whose closing has been postponed once. Confined like {@link #observations}. */
  private final Set<Integer> postponedTableIds = new HashSet<>();

  /** The first key spaces of the slices that have proven to hold one month. Confined likewise. */
  private final Set<Integer> uncutKeySpaceIds = new HashSet<>();

  public SliceMaintainer(
      NodeId self,
      EngineServices services,
      GroupAdmin admin,
      Supplier<CompletableFuture<LayoutPolicy>> policySource,
      RowQuery sql,
      SliceLimits limits) {
    this.sql = sql;
    this.limits = limits;
    this.self = self;
    this.services = services;
    this.admin = admin;
    this.policySource = policySource;
  }

  /** Starts the rewrites that are due. Call it periodically, on one thread. Blocks. */
  public void maintainTables() {
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    observations.keySet().retainAll(catalog.tables().keySet());
    postponedTableIds.retainAll(catalog.tables().keySet());
    List<TableDescriptor> tables =
        catalog.tables().values().stream().filter(table -> isMaintained(catalog, table)).toList();
    if (tables.isEmpty()
        || !services.catalogStore().getTopology().isActive(ClusterFeature.WHOLE_SLICES)) {
      return;
    }
    LayoutPolicy policy = Futures.await(policySource.get());
    for (TableDescriptor table : policy.allowsChanges() ? tables : List.<TableDescriptor>of()) {
      try {
        maintainTable(catalog, table, policy.slicesHistories());
      } catch (RewriteInProgressException e) {
        LOG.debug("The slices of table {} change later: {}", table.name(), e.getMessage());
      } catch (MuroException e) {
        LOG.info("The slices of table {} stay after SQLSTATE {}", table.name(), e.getSqlState());
      }
    }
  }

  private boolean isMaintained(Catalog catalog, TableDescriptor table) {
    TableLayout layout = table.layout();
    boolean isHistory =
        layout.hasWholeSlices()
            ? Months.isTime(table.columns().get(layout.sliceColumn()).type().kind())
                && !Schemas.isTemporary(catalog, table.name())
            : table.indexes().size() > 1
                && MonthlySlices.findTimeColumn(catalog, table)
                    .filter(column -> !layout.isSliced() || column == layout.sliceColumn())
                    .isPresent();
    Span keys = table.getClusteredIndex().getSpan();
    return isHistory
        && !table.isBeingRewritten()
        && services.directory().getLayout().locateKey(keys.start()).leader().equals(self);
  }

  private void maintainTable(Catalog catalog, TableDescriptor table, boolean slicesHistories) {
    TableLayout layout = table.layout();
    if (!layout.hasWholeSlices()) {
      if (slicesHistories) {
        startSlicing(catalog, table);
      }
      return;
    }
    boolean setsBounds = slicesHistories && MonthlySlices.hasMonthlyBounds(table);
    if (setsBounds) {
      LayoutChange.Fragment extension =
          MonthlySlices.addNextBound(table, layout.sliceColumn(), getNow());
      if (startChange(catalog, extension, "add a slice to").isPresent()) {
        return;
      }
    }
    if (isDueToClose(table)) {
      var _ = startClosing(catalog, table, setsBounds, /* mayPostpone= */ true);
    } else if (setsBounds) {
      startCut(catalog, table);
    }
  }

  /** A history with documents is sliced early, while few of them have to move. */
  private void startSlicing(Catalog catalog, TableDescriptor table) {
    long sizeBytes = estimateSize(table.listKeySpaces());
    Observation last =
        observations.put(table.id(), new Observation(table.layout(), sizeBytes, 0, false));
    if (sizeBytes < limits.minClosedBytes()) {
      return;
    }
    // A load would outrun the rewrite's passes.
    boolean isLoading = last == null || sizeBytes - last.sizeBytes() > MAX_GROWTH_BYTES;
    List<ColumnStatistics> columns = services.statistics().getStatistics(table).columns();
    List<Integer> documents =
        table.layout().isFragmented()
            ? List.of()
            : DocumentColumns.listColumns(
                table, column -> column < columns.size() ? columns.get(column).encodedBytes() : 0);
    if ((sizeBytes >= limits.minHistoryBytes() && !isLoading) || !documents.isEmpty()) {
      int column = MonthlySlices.findTimeColumn(catalog, table).orElseThrow();
      LayoutChange.Fragment change = MonthlySlices.addFirstBounds(table, column, getNow());
      var _ =
          startChange(
              catalog,
              documents.isEmpty() ? change : change.withColumnGroups(List.of(documents)),
              "slice");
    }
  }

  /** Starts the next cut of the newest closed slice that has rows of several months. */
  private void startCut(Catalog catalog, TableDescriptor table) {
    TableLayout layout = table.layout();
    for (int slice = layout.slices().size() - 1; slice >= 0; slice--) {
      List<Integer> keySpaceIds = layout.slices().get(slice).keySpaceIds();
      if (!layout.slices().get(slice).isClosed()
          || !SliceCut.spansMonths(layout, slice)
          || uncutKeySpaceIds.contains(keySpaceIds.getFirst())) {
        continue;
      }
      long sizeBytes = estimateSize(keySpaceIds);
      if (sizeBytes >= limits.minClosedBytes() && services.rewrites().haveDisksSpareSpace()) {
        // A moved document takes room twice more, as its copy and as its deleted version.
        int divisor = layout.columnGroups().size() > 1 ? 2 * CUT_DIVISOR : CUT_DIVISOR;
        long maxMovedBytes =
            Math.max(limits.minClosedBytes(), estimateSize(layout.listKeySpaces()) / divisor);
        LayoutChange change =
            new SliceCut(
                    table,
                    slice,
                    YearMonth.from(getNow()).minusMonths(MonthlySlices.MAX_MONTH_COUNT),
                    new SliceProfiler(sql, catalog, table)::measureRows)
                .chooseCut((double) maxMovedBytes / sizeBytes);
        if (startChange(catalog, change, "cut months off the history of").isPresent()) {
          return;
        }
        uncutKeySpaceIds.add(keySpaceIds.getFirst());
      }
    }
  }

  private boolean isDueToClose(TableDescriptor table) {
    TableLayout layout = table.layout();
    List<Integer> keySpaceIds =
        layout.slices().subList(0, findPresentSlice(table)).stream()
            .filter(slice -> !slice.isClosed())
            .flatMap(slice -> slice.keySpaceIds().stream())
            .toList();
    long sizeBytes = keySpaceIds.isEmpty() ? 0 : estimateSize(keySpaceIds);
    if (sizeBytes < (layout.listClosedKeySpaces().isEmpty() ? limits.minClosedBytes() : 1)) {
      return false;
    }
    long nowNanos = services.clock().getMonotonicNanos();
    Observation last = observations.get(table.id());
    if (last == null
        || !last.layout().equals(layout)
        || (last.isUsed()
            ? sizeBytes > 2 * Math.max(last.sizeBytes(), limits.minClosedBytes())
                || nowNanos - last.sinceNanos() > RETRY_INTERVAL.toNanos()
            : Math.abs(sizeBytes - last.sizeBytes()) > last.sizeBytes() / 100)) {
      observations.put(table.id(), new Observation(layout, sizeBytes, nowNanos, false));
      return false;
    }
    boolean isDue = !last.isUsed() && nowNanos - last.sinceNanos() >= QUIET_DURATION.toNanos();
    if (isDue) {
      observations.put(table.id(), new Observation(layout, sizeBytes, nowNanos, true));
    }
    return isDue;
  }

  /**
   * Starts the rewrite that closes the slices of the resolved table that insertions have left
   * behind, and makes all whole. Returns its identifier, or empty if nothing changes. Thread-safe.
   * Blocks.
   */
  public Optional<Long> startClosing(Function<Catalog, String> nameResolver) {
    services.catalogStore().getTopology().requireActive(ClusterFeature.WHOLE_SLICES);
    services.catalogStore().refreshCache();
    Catalog catalog = services.catalogStore().getCache().getCatalog();
    String tableName = nameResolver.apply(catalog);
    TableDescriptor table = catalog.getIdleTable(tableName);
    if (!table.layout().isSliced()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" has no slices".formatted(tableName));
    }
    return startClosing(catalog, table, /* mergesEmptySlices= */ false, /* mayPostpone= */ false);
  }

  private Optional<Long> startClosing(
      Catalog catalog, TableDescriptor table, boolean mergesEmptySlices, boolean mayPostpone) {
    TableLayout layout = table.layout();
    if (!SliceProfiler.canMeasure(table.columns().get(layout.sliceColumn()).type())) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "closing slices needs a slice column of an integer, numeric, text, date or timestamp type");
    }
    int presentSlice = findPresentSlice(table);
    SliceProfiler profiler = new SliceProfiler(sql, catalog, table);
    List<Integer> filledSlices =
        IntStream.range(0, layout.slices().size())
            .filter(slice -> !layout.slices().get(slice).isClosed())
            .filter(slice -> profiler.hasRows(layout.getSliceValues(slice)))
            .boxed()
            .toList();
    LayoutChange.Fragment unchanged = LayoutChange.Fragment.of(table);
    LayoutChange.Fragment merge =
        MonthlySlices.mergeEmptySlices(
            unchanged,
            presentSlice,
            slice -> !filledSlices.contains(slice) && !layout.slices().get(slice).isClosed());
    // A change of bounds suspends the table's tails, so it does not wait for the profiles.
    if (mergesEmptySlices && !merge.equals(unchanged)) {
      return startChange(catalog, merge, "merge the empty slices of");
    }
    boolean keepsPredictions = hasSmallDirectory(table);
    // The closing of such slices can only add an index for parents with many rows. Its scans wait
    // for the next attempt, since the caches are being loaded now.
    if (mayPostpone
        && keepsPredictions
        && filledSlices.stream()
            .filter(slice -> slice < presentSlice)
            .allMatch(slice -> requireNonNull(layout.slices().get(slice).state()).hasBoundedKeys())
        && postponedTableIds.add(table.id())) {
      return Optional.empty();
    }
    Map<Integer, SliceProfile> profiles = new HashMap<>();
    for (int slice : filledSlices) {
      SliceProfile profile = profiler.measureRows(layout.getSliceValues(slice));
      if (profile != null) {
        profiles.put(slice, profile);
      }
    }
    return startChange(
        catalog,
        new SliceClosing(table, profiles, presentSlice, keepsPredictions).chooseStates(),
        "close the past slices of");
  }

  private boolean hasSmallDirectory(TableDescriptor table) {
    List<Integer> narrowIds =
        table.layout().slices().stream().map(slice -> slice.keySpaceIds().getFirst()).toList();
    return estimateSize(List.of(table.id()))
        <= Math.max(limits.minClosedBytes(), estimateSize(narrowIds) / MIN_SIZE_BY_DIRECTORY);
  }

  private Optional<Long> startChange(Catalog catalog, LayoutChange change, String action) {
    String tableName = change.tableName();
    return catalog.applyLayoutChange(change).getTable(tableName).equals(catalog.getTable(tableName))
        ? Optional.empty()
        : Optional.of(
            Futures.await(
                services.rewrites().startRewrite(change, catalog, action + " " + tableName)));
  }

  private int findPresentSlice(TableDescriptor table) {
    TableLayout layout = table.layout();
    Months months = new Months(table.columns().get(layout.sliceColumn()).type().kind());
    return Months.isTime(months.kind())
        ? layout.findSlice(months.encodeTime(getNow()))
        : layout.slices().size() - 1;
  }

  private LocalDateTime getNow() {
    return Months.getNow(services.clock());
  }

  private long estimateSize(List<Integer> keySpaceIds) {
    List<Span> spans = keySpaceIds.stream().map(StorageKeys::createSpan).toList();
    return Futures.await(admin.estimateSizes(spans)).stream().mapToLong(Long::longValue).sum();
  }
}
