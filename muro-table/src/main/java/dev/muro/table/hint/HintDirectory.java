package dev.muro.table.hint;

import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.Futures;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.mvcc.StoreListener;
import dev.muro.txn.api.KeyValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node's hints for all unique global indexes. They come from its own rows ({@link
 * RowHintDeriver}), from the segments that it owns ({@link SegmentLoader}) and their changes
 * ({@link ChangePublisher}), from other nodes of its site ({@link SiteLookup}), and from its reads
 * of the indexes.
 */
public final class HintDirectory implements KeyHints, StoreListener {
  /** After a scan of a table's rows, the next one waits this many times as long as it took. */
  private static final long ROW_SCAN_PAUSE_FACTOR = 20;

  /** The misses of a smaller table end within a few round trips. */
  private static final double MIN_PRELOADED_ROW_COUNT = 100_000;

  /** Twice an entry's usual size, so that half of the memory is left to indexes that are missed. */
  private static final long BYTES_PER_PRELOADED_ENTRY = 8;

  /** Longer than the interval between two reports of a running bulk load. */
  private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(7);

  private final HintServices services;
  private final long maxSegmentBytes;

  /** The heap for the single hints of one index. Those of all indexes get twice as much. */
  private final long maxTableBytes;

  private final HintFiles files;
  private final SegmentFetcher fetcher;
  private final SegmentLoader loader;
  private final ChangePublisher publisher;
  private final RowHintDeriver deriver;
  private final SiteLookup siteLookup;
  private volatile HintSchema schema = HintSchema.EMPTY;
  private volatile ToDoubleFunction<TableDescriptor> rowCounts = _ -> 0;

  /** Whether a thread is restoring or loading segments. It owns {@link #loadedIndexes}. */
  private final AtomicBoolean isLoading = new AtomicBoolean();

  /** The indexes that may have files. */
  private final Set<IndexHints> loadedIndexes = new LinkedHashSet<>();

  /** Those of {@link #loadedIndexes} whose files were deleted for a placement constraint. */
  private final Set<IndexHints> unstoredIndexes = new LinkedHashSet<>();

  private final CompletableFuture<Void> restoration;

  /** By key space: when its table's rows may be scanned again. Each is also that scan's lock. */
  private final Map<Integer, AtomicLong> nextRowScanNanos = new ConcurrentHashMap<>();

  /**
   * Creates a directory whose segments are stored on {@code disk}, and take about {@code
   * maxSegmentBytes} of direct memory at most. It must be a listener of {@code store}.
   */
  public HintDirectory(HintServices services, Store store, Disk disk, long maxSegmentBytes) {
    this.services = services;
    this.maxSegmentBytes = maxSegmentBytes;
    this.maxTableBytes = maxSegmentBytes / 8;
    Rpc<HintRequest, HintRequest.Response> rpc =
        new Rpc<>(
            services.environment(),
            services.transport(),
            Service.HINTS,
            Codec.of(HintRequest.class),
            Codec.of(HintRequest.Response.class));
    files = new HintFiles(services, disk, this::mayStoreHints);
    fetcher = new SegmentFetcher(services, rpc);
    loader =
        new SegmentLoader(
            services,
            fetcher,
            files,
            () ->
                maxSegmentBytes
                    - schema.indexes().values().stream()
                        .mapToLong(IndexHints::getSegmentBytes)
                        .sum());
    publisher = new ChangePublisher(services, rpc);
    deriver = new RowHintDeriver(services, store, maxTableBytes);
    siteLookup = new SiteLookup(services, rpc);
    restoration =
        CompletableFuture.runAsync(
            () -> files.restoreSegments(this::restoreSegment), services.executor());
    rpc.serve((_, request) -> handleRequest(request));
  }

  @SuppressWarnings("ReferenceEquality") // A node has one instance of each catalog.
  private HintSchema getSchema() {
    if (schema.catalog() != services.catalogs().get()) {
      synchronized (this) {
        schema = schema.withCatalog(services.catalogs().get(), maxTableBytes);
      }
    }
    return schema;
  }

  @Override
  public @Nullable Bytes findSuffix(Bytes indexKey) {
    IndexHints index = getSchema().findIndex(indexKey);
    return index == null ? null : index.findSuffix(indexKey);
  }

  @Override
  public void fetchSuffixes(List<Bytes> indexKeys) {
    HintSchema current = getSchema();
    IndexHints index = current.findIndex(indexKeys.getFirst());
    if (index != null) {
      siteLookup.fetchHints(current.tablesByIndex().get(index.getKeySpaceId()), index, indexKeys);
    }
  }

  @Override
  public void recordSuffix(Bytes indexKey, Bytes suffix) {
    KeyValue entry = new KeyValue(indexKey, suffix);
    if (recordMiss(entry)) {
      siteLookup.reportMiss(entry);
    }
  }

  /** Learns {@code entry}, and returns whether it was a miss. */
  private boolean recordMiss(KeyValue entry) {
    IndexHints index = getSchema().findIndex(entry.key());
    PrimaryKeyLink link = index == null ? null : index.getLink();
    if (index != null && link != null) {
      Bytes primaryIndexKey = link.createIndexKey(link.removePath(entry.value()));
      if (primaryIndexKey.equals(index.findPrimaryIndexKey(entry.key()))) {
        // This index's segment is right, so only that of the primary index may be outdated.
        boolean isPrimaryMiss = recordMiss(new KeyValue(primaryIndexKey, entry.value()));
        return index.putSuffix(entry.key(), entry.value()) || isPrimaryMiss;
      }
    }
    boolean isMiss = index != null && index.putSuffix(entry.key(), entry.value());
    if (index != null && isMiss && index.recordMiss(entry.key())) {
      services.executor().execute(this::loadSegments);
    }
    return isMiss;
  }

  @Override
  public void loadFromRows(int keySpaceId, Consumer<BiConsumer<Bytes, Bytes>> scanner) {
    IndexHints index = getSchema().indexes().get(keySpaceId);
    AtomicLong dueNanos =
        nextRowScanNanos.computeIfAbsent(keySpaceId, _ -> new AtomicLong(System.nanoTime()));
    synchronized (dueNanos) {
      long startNanos = System.nanoTime();
      if (index != null && startNanos - dueNanos.get() >= 0) {
        scanner.accept(index::putSuffix);
        long endNanos = System.nanoTime();
        dueNanos.set(endNanos + ROW_SCAN_PAUSE_FACTOR * (endNanos - startNanos));
      }
    }
  }

  @Override
  public boolean isListening() {
    return !getSchema().indexes().isEmpty();
  }

  @Override
  public void recordWrite(Bytes key, Bytes versions) {
    if (!Span.USER.contains(key)) {
      return;
    }
    int keySpaceId = StorageKeys.getKeySpaceId(key);
    HintedTable table = schema.tables().get(keySpaceId);
    if (table != null && Mvcc.isSmallChange(versions)) {
      // It is rarely one of a unique key, whose hint then comes with the changes of the index.
      return;
    }
    Bytes value =
        table != null || schema.indexes().containsKey(keySpaceId)
            ? Mvcc.decodeNewestValue(versions)
            : null;
    if (value != null && table != null) {
      deriver.recordRow(table, key, value);
    } else if (value != null) {
      publisher.recordEntry(keySpaceId, key, value);
    }
  }

  @Override
  public void recordReplacement(Span span) {
    deriver.recordReplacement(span);
  }

  /**
   * Returns by subject the blocking tasks that the node must repeat every 5 seconds.
   *
   * @param rowCounts estimates a table's rows; a large table gets its segments before its first
   *     miss
   */
  public SequencedMap<String, Runnable> createRefreshTasks(
      ToDoubleFunction<TableDescriptor> rowCounts) {
    SequencedMap<String, Runnable> tasks = new LinkedHashMap<>();
    this.rowCounts = rowCounts;
    tasks.put("hint segments", this::loadSegments);
    tasks.put(
        "hint changes",
        () -> {
          publisher.publishChanges();
          fetcher.discardEndedFetches();
          limitTables();
        });
    tasks.put(
        "row hints",
        () -> {
          // A row whose hint is in a segment takes no further memory.
          Futures.await(restoration);
          deriver.scanNewSpans(getSchema().tables().values());
        });
    return tasks;
  }

  /** Hints contain key values, so a site that may not hold a table keeps them off its disks. */
  private boolean mayStoreHints(int keySpaceId) {
    HintSchema current = getSchema();
    TableDescriptor table = current.tablesByIndex().get(keySpaceId);
    SiteId site = services.topology().getSiteOf(services.environment().nodeId());
    return table != null
        && TablePlacement.findEffective(current.catalog(), table)
            .map(TablePlacement::allowedSites)
            .filter(sites -> !sites.isEmpty() && !sites.contains(site))
            .isEmpty();
  }

  private void restoreSegment(StoredSegment stored, List<KeyValue> changes) {
    IndexHints index = getSchema().findIndex(stored.getSegment().span().start());
    if (index == null) {
      files.deleteSegment(stored);
      return;
    }
    loadedIndexes.add(index);
    index.replaceSegments(stored.getSegment().span(), stored).forEach(files::deleteSegment);
    for (KeyValue change : changes) {
      index.putSuffix(change.key(), change.value());
      stored.recordChange();
    }
  }

  private void loadSegments() {
    if (isLoading.getAndSet(true)) {
      return;
    }
    try {
      Futures.await(restoration);
      HintSchema current = getSchema();
      for (IndexHints index : List.copyOf(loadedIndexes)) {
        if (!index.equals(current.indexes().get(index.getKeySpaceId()))) {
          index.replaceSegments(Span.USER, null).forEach(files::deleteSegment);
          loadedIndexes.remove(index);
          unstoredIndexes.remove(index);
        } else if (mayStoreHints(index.getKeySpaceId())) {
          unstoredIndexes.remove(index);
        } else if (unstoredIndexes.add(index)) {
          index.listSegments(Span.USER).forEach(files::deleteSegment);
        }
      }
      double remainingEntryCount =
          maxSegmentBytes
              / (BYTES_PER_PRELOADED_ENTRY
                  * HintOwners.computeOwnedShare(services.listSiteNodes()));
      Map<IndexHints, Double> rowCountsByIndex = new LinkedHashMap<>();
      for (IndexHints index : current.indexes().values()) {
        double rowCount =
            rowCounts.applyAsDouble(current.tablesByIndex().get(index.getKeySpaceId()));
        boolean isPreloaded =
            rowCount >= MIN_PRELOADED_ROW_COUNT && rowCount <= remainingEntryCount;
        remainingEntryCount -= isPreloaded ? rowCount : 0;
        if (isPreloaded || index.isInDemand()) {
          PrimaryKeyLink link = index.getLink();
          if (link != null) {
            rowCountsByIndex.put(link.primaryHints(), rowCount);
          }
          rowCountsByIndex.put(index, rowCount);
        }
      }
      double copiedEntryCount = 0;
      for (Map.Entry<IndexHints, Double> entry : rowCountsByIndex.entrySet()) {
        IndexHints index = entry.getKey();
        boolean fits =
            services.topology().isActive(ClusterFeature.PACKED_HINTS)
                && (copiedEntryCount + entry.getValue()) * BYTES_PER_PRELOADED_ENTRY
                    <= maxSegmentBytes;
        loadedIndexes.add(index);
        loader.refreshSegments(index, fits);
        copiedEntryCount += index.isCopiedWhole() ? entry.getValue() : 0;
      }
    } finally {
      isLoading.set(false);
    }
  }

  /** Clears tables of single hints until the rest fit: unused ones first, and then the largest. */
  private void limitTables() {
    record Usage(IndexHints index, boolean isUsed, long sizeBytes) {}
    List<Usage> usages =
        getSchema().indexes().values().stream()
            .map(index -> new Usage(index, index.pollTableUse(), index.getTableBytes()))
            .sorted(
                Comparator.comparing(Usage::isUsed).reversed().thenComparingLong(Usage::sizeBytes))
            .toList();
    long retainedBytes = 0;
    for (Usage usage : usages) {
      if (retainedBytes + usage.sizeBytes() > 2 * maxTableBytes) {
        usage.index().clearTable();
      } else {
        retainedBytes += usage.sizeBytes();
      }
    }
  }

  private CompletableFuture<HintRequest.Response> handleRequest(HintRequest request) {
    return switch (request) {
      case HintRequest.Lookup lookup -> serveLookup(lookup);
      case HintRequest.Miss(KeyValue entry) -> {
        recordMiss(entry);
        yield CompletableFuture.completedFuture(new HintRequest.Response(null, List.of()));
      }
      case HintRequest.Fetch fetch ->
          CompletableFuture.supplyAsync(
              () -> {
                IndexHints index = getSchema().findIndex(fetch.span().start());
                return new HintRequest.Response(
                    index == null ? null : fetcher.getSegment(index, fetch).encode(), List.of());
              },
              services.executor());
      case HintRequest.Copy(HintRequest.Fetch fetch) ->
          CompletableFuture.supplyAsync(
              () -> {
                IndexHints index = getSchema().findIndex(fetch.span().start());
                HintSegment segment =
                    index == null ? null : SegmentFetcher.findStoredSegment(index, fetch);
                return new HintRequest.Response(
                    segment == null ? null : segment.encode(), List.of());
              },
              services.executor());
      case HintRequest.Update update ->
          CompletableFuture.supplyAsync(
              () -> {
                applyUpdate(update);
                return new HintRequest.Response(null, List.of());
              },
              services.executor());
    };
  }

  /** Asks the owners in the primary index first, if this node has only some rows' primary keys. */
  private CompletableFuture<HintRequest.Response> serveLookup(HintRequest.Lookup lookup) {
    HintRequest.Response response = answerLookup(lookup);
    HintSchema current = getSchema();
    IndexHints index = current.findIndex(lookup.indexKeys().getFirst());
    if (index == null
        || index.getLink() == null
        || response.hints().size() == lookup.indexKeys().size()) {
      return CompletableFuture.completedFuture(response);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          siteLookup.fetchPrimaryHints(
              current.tablesByIndex().get(index.getKeySpaceId()), index, lookup.indexKeys());
          return answerLookup(lookup);
        },
        services.executor());
  }

  private HintRequest.Response answerLookup(HintRequest.Lookup lookup) {
    List<KeyValue> hints = new ArrayList<>();
    for (Bytes key : lookup.indexKeys()) {
      Bytes suffix = findSuffix(key);
      if (suffix != null) {
        hints.add(new KeyValue(key, suffix));
      }
    }
    return new HintRequest.Response(null, hints);
  }

  private void applyUpdate(HintRequest.Update update) {
    IndexHints index = getSchema().indexes().get(update.keySpaceId());
    if (update.needsRelay()) {
      publisher.relayUpdate(update);
    } else if (index != null) {
      HintRequest.BulkLoad load = update.load();
      if (load != null) {
        index.recordLoad(load, services.getMonotonicNanos() + LOAD_TIMEOUT_NANOS);
      }
      Map<StoredSegment, List<KeyValue>> changesBySegment = new LinkedHashMap<>();
      for (KeyValue change : update.changes()) {
        StoredSegment stored = index.findSegment(change.key());
        if (stored != null || services.isOwner(change.key())) {
          index.putSuffix(change.key(), change.value());
        }
        if (stored != null && !stored.isOutdated()) {
          stored.recordChange();
          changesBySegment.computeIfAbsent(stored, _ -> new ArrayList<>()).add(change);
        }
      }
      changesBySegment.forEach(files::appendChanges);
    }
  }
}
