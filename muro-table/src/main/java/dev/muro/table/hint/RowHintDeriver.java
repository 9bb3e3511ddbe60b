package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.ScanResult;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.ReadResult;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives hints from the rows of this node's copies: from each applied write, and by one scan of a
 * span that the node has gained or found at its start. A node that often asks its site for hints,
 * and has no room for all segments, also scans the rows that are led there. Thread-safe.
 */
final class RowHintDeriver {
  private static final int MAX_PENDING_BYTES = 16 << 20;
  private static final int PENDING_ROW_OVERHEAD_BYTES = 96;
  private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The heap of a single hint with a typical suffix. */
  private static final int HINT_BYTES = 36;

  private record PendingRow(HintedTable table, Bytes key, Bytes value) {
    long getSizeBytes() {
      return (long) PENDING_ROW_OVERHEAD_BYTES + key.length() + value.length();
    }
  }

  private final HintServices services;
  private final Store store;
  private final long maxPageCount;

  /** Lock-free, since the node loop must not wait for a preempted background thread. */
  private final Queue<PendingRow> pendingRows = new ConcurrentLinkedQueue<>();

  /** A row is counted after it is queued, and until the end of its batch. */
  private final AtomicLong pendingBytes = new AtomicLong();

  /** The spans whose rows have their hints, by the derived key spaces of their table. */
  private final Map<List<Integer>, List<Span>> scannedSpans = new ConcurrentHashMap<>();

  /** Creates a deriver whose scans stop once their hints could fill {@code maxTableBytes}. */
  RowHintDeriver(HintServices services, Store store, long maxTableBytes) {
    this.services = services;
    this.store = store;
    this.maxPageCount = Math.ceilDiv(maxTableBytes, HINT_BYTES * HintServices.PAGE_ROW_COUNT);
  }

  /**
   * Queues an applied row. If the queue is full, its table is scanned again instead. The monitor
   * keeps the rows counted in the order of the queue, and only the store's writers take it.
   */
  synchronized void recordRow(HintedTable table, Bytes key, Bytes value) {
    if (pendingBytes.get() > MAX_PENDING_BYTES) {
      scannedSpans.remove(table.listDerivedKeySpaces());
      return;
    }
    PendingRow row = new PendingRow(table, key, value);
    pendingRows.add(row);
    if (pendingBytes.getAndAdd(row.getSizeBytes()) == 0) {
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    services.scheduleTask(
        BATCH_DELAY_NANOS, () -> services.executor().execute(this::derivePendingRows));
  }

  /** Only one call runs at a time, since the bytes of its rows stay counted until it ends. */
  private void derivePendingRows() {
    long batchBytes = pendingBytes.get();
    long derivedBytes = 0;
    try {
      while (derivedBytes < batchBytes) {
        PendingRow row = pendingRows.remove();
        derivedBytes += row.getSizeBytes();
        row.table().deriveHints(row.key(), row.value());
      }
    } finally {
      if (pendingBytes.addAndGet(-derivedBytes) > 0) {
        scheduleBatch();
      }
    }
  }

  /** Reports that the content of {@code span} was replaced without single writes. */
  void recordReplacement(Span span) {
    scannedSpans.replaceAll(
        (_, spans) ->
            spans.stream().anyMatch(span::overlaps)
                ? SpanSets.subtract(spans, List.of(span))
                : spans);
  }

  /** Scans the spans of {@code tables} whose rows lack their hints. Blocking. */
  void scanNewSpans(Collection<HintedTable> tables) {
    scannedSpans
        .keySet()
        .retainAll(
            tables.stream().map(HintedTable::listDerivedKeySpaces).collect(Collectors.toSet()));
    for (HintedTable table : tables) {
      if (table.derivedIndexes().stream()
          .allMatch(index -> index.hints().isBeingLoaded(services.getMonotonicNanos()))) {
        continue;
      }
      List<NodeId> sourceNodes =
          table.derivedIndexes().stream()
                  .map(HintedTable.Index::hints)
                  .anyMatch(IndexHints::needsRowsOfSite)
              ? services.listSiteNodes()
              : List.of();
      List<Span> heldSpans =
          services
              .layouts()
              .get()
              .partitionSpan(StorageKeys.createSpan(table.descriptor().id()))
              .stream()
              .filter(
                  range -> hasCopy(range.route()) || sourceNodes.contains(range.route().leader()))
              .map(Layout.Segment::span)
              .toList();
      List<Span> previous = scannedSpans.put(table.listDerivedKeySpaces(), heldSpans);
      SpanSets.subtract(heldSpans, previous == null ? List.of() : previous).stream()
          .flatMap(span -> services.layouts().get().partitionSpan(span).stream())
          .forEach(range -> scanSpan(table, range));
    }
  }

  private boolean hasCopy(GroupRoute route) {
    return route.descriptor().voters().contains(services.environment().nodeId());
  }

  private void scanSpan(HintedTable table, Layout.Segment range) {
    Span rest = range.span();
    // The clients of another site's rows come here only after a failover.
    WorkClass workClass =
        services.listSiteNodes().contains(range.route().leader())
            ? WorkClass.REBALANCE
            : WorkClass.BACKGROUND;
    try {
      for (long page = 0; rest != null && page < maxPageCount; page++) {
        long startNanos = services.getMonotonicNanos();
        rest =
            hasCopy(range.route())
                ? deriveStoredPage(table, rest, workClass)
                : deriveRemotePage(table, rest);
        services.chargeWork(startNanos);
      }
    } catch (GroupUnavailableException _) {
      recordReplacement(range.span());
    }
  }

  /** Returns the rest of {@code span} after its first page, or null. */
  private @Nullable Span deriveRemotePage(HintedTable table, Span span) {
    ReadResult page = services.readPage(span);
    page.rows().forEach(row -> table.deriveHints(row.key(), row.value()));
    return page.resumeSpan();
  }

  /** As above, from the newest versions in this node's store, which need no leader. */
  private @Nullable Span deriveStoredPage(HintedTable table, Span span, WorkClass workClass) {
    return services
        .runOffloaded(
            workClass,
            () -> {
              try (StoreView view = store.openScanView()) {
                ScanResult page =
                    Mvcc.scan(
                        view,
                        span,
                        Mvcc.MAX_TIMESTAMP,
                        Direction.FORWARD,
                        HintServices.PAGE_ROW_COUNT,
                        HintServices.PAGE_BYTES);
                page.rows().forEach(row -> table.deriveHints(row.key(), row.value()));
                return page;
              }
            })
        .resumeSpan();
  }
}
