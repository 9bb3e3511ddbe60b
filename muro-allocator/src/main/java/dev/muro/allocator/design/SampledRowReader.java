package dev.muro.allocator.design;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the rows of sampled requests, and the rows that they reference with or without a
 * constraint.
 */
public final class SampledRowReader {
  /** The most keys in a path. */
  private static final int MAX_DEPTH = 4;

  /** Bounds the work of one turn of the node loop. */
  private static final int BATCH_SIZE = 100;

  /** An undeclared key is followed if all but a sixth of this many values reference a row. */
  private static final int PROBE_ROW_COUNT = 12;

  /**
   * The most undeclared keys that are followed from a sampled table. Each further level has one
   * less.
   */
  private static final int MAX_INFERRED_KEY_COUNT = 4;

  private final Catalog catalog;
  private final ParentCandidates candidates;
  private final Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader;

  /** Creates a reader whose {@code prefixReader} returns the first entry with a key prefix. */
  public SampledRowReader(
      ParentCandidates candidates,
      Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader) {
    this.catalog = candidates.getCatalog();
    this.candidates = candidates;
    this.prefixReader = new SampleReadWindow(prefixReader)::readFirstEntry;
  }

  /** Returns the first row of each of {@code requests} that has one. */
  public CompletableFuture<Map<SampledRow.Request, SampledRow>> readRows(
      List<SampledRow.Request> requests) {
    Map<Integer, List<SampledRow.Request>> requestsByKeySpace =
        requests.stream()
            .collect(
                Collectors.groupingBy(
                    request -> StorageKeys.getKeySpaceId(request.keyPrefix()),
                    TreeMap::new,
                    Collectors.toList()));
    return mapInBatches(
            List.copyOf(requestsByKeySpace.entrySet()),
            1,
            entry ->
                readIndex(catalog.findIndex(entry.getKey()).orElseThrow(), entry.getValue())
                    .thenApply(Optional::of))
        .thenApply(
            rowsByIndex -> {
              Map<SampledRow.Request, SampledRow> rows = new LinkedHashMap<>();
              rowsByIndex.values().forEach(rows::putAll);
              return rows;
            });
  }

  /**
   * Returns at most {@code maxCount} of {@code items}. They are ordered by site, so a prefix would
   * miss sites.
   */
  static <T> List<T> selectEvenly(List<T> items, int maxCount) {
    int count = Math.min(maxCount, items.size());
    return IntStream.range(0, count)
        .mapToObj(i -> items.get((int) ((long) i * items.size() / count)))
        .toList();
  }

  private CompletableFuture<Map<SampledRow.Request, SampledRow>> readIndex(
      IndexDescriptor index, List<SampledRow.Request> requests) {
    TableDescriptor table = catalog.getOwner(index);
    return mapInBatches(
            requests,
            BATCH_SIZE,
            request ->
                composePresent(
                    readNearestEntry(request.keyPrefix()),
                    entry ->
                        index.kind() == IndexDescriptor.Kind.CLUSTERED
                            ? CompletableFuture.completedFuture(Optional.of(toRow(entry)))
                            : readRow(table.id(), entry.value())))
        .thenCompose(
            rows -> addParents(List.of(table), List.copyOf(rows.values())).thenApply(_ -> rows));
  }

  /** The last value of a scan's start can be a bound that no entry has. */
  private CompletableFuture<Optional<KeyValue>> readNearestEntry(Bytes key) {
    Bytes suffix = StorageKeys.getSuffix(key);
    Bytes shorter = StorageKeys.truncateSuffix(suffix, KeyCodec.decode(suffix).size() - 1);
    return prefixReader
        .apply(key)
        .thenCompose(
            entry ->
                entry.isPresent() || shorter.isEmpty()
                    ? CompletableFuture.completedFuture(entry)
                    : prefixReader.apply(
                        StorageKeys.createKey(StorageKeys.getKeySpaceId(key), shorter)));
  }

  /** Fills in the ancestors of {@code rows}, which belong to the last of {@code tables}. */
  private CompletableFuture<?> addParents(List<TableDescriptor> tables, List<SampledRow> rows) {
    if (tables.size() > MAX_DEPTH) {
      return CompletableFuture.completedFuture(null);
    }
    TableDescriptor table = tables.getLast();
    Predicate<ForeignKey> isUnvisited =
        key -> tables.stream().noneMatch(visited -> visited.id() == key.referencedTableId());
    return mapInBatches(
            candidates.listPossibleKeys(table).stream().filter(isUnvisited).toList(),
            BATCH_SIZE / PROBE_ROW_COUNT,
            key -> probeKey(table, key, rows))
        .thenCompose(
            inferred ->
                mapInBatches(
                    Stream.concat(
                            candidates.listKnownKeys(table).stream().filter(isUnvisited),
                            inferred.keySet().stream()
                                .limit(MAX_INFERRED_KEY_COUNT + 1L - tables.size()))
                        .toList(),
                    1,
                    key -> followKey(tables, key, rows).thenApply(_ -> Optional.empty())));
  }

  /** Returns {@code key} if a few distinct values of it reference rows. */
  private CompletableFuture<Optional<ForeignKey>> probeKey(
      TableDescriptor table, ForeignKey key, List<SampledRow> rows) {
    List<List<Bytes>> values =
        List.copyOf(groupByKey(table, key, selectEvenly(rows, PROBE_ROW_COUNT)).keySet());
    return values.size() < 2
        ? CompletableFuture.completedFuture(Optional.empty())
        : readParents(key, values)
            .thenApply(
                parents -> Optional.of(key).filter(_ -> 6 * parents.size() >= 5 * values.size()));
  }

  private CompletableFuture<?> followKey(
      List<TableDescriptor> tables, ForeignKey key, List<SampledRow> rows) {
    Map<List<Bytes>, List<SampledRow>> rowsByValues = groupByKey(tables.getLast(), key, rows);
    return readParents(key, List.copyOf(rowsByValues.keySet()))
        .thenCompose(
            parents -> {
              parents.forEach(
                  (values, parent) ->
                      rowsByValues
                          .getOrDefault(values, List.of())
                          .forEach(row -> row.parents().put(key, parent)));
              return addParents(
                  Stream.concat(
                          tables.stream(), Stream.of(catalog.getTable(key.referencedTableId())))
                      .toList(),
                  List.copyOf(parents.values()));
            });
  }

  /** Groups the {@code rows} without a NULL in {@code key} by its encoded values. */
  private static Map<List<Bytes>, List<SampledRow>> groupByKey(
      TableDescriptor table, ForeignKey key, List<SampledRow> rows) {
    Map<List<Bytes>, List<SampledRow>> rowsByValues =
        rows.stream()
            .collect(
                Collectors.groupingBy(
                    row ->
                        key.columns().stream()
                            .map(column -> row.encodeColumn(table, column))
                            .toList(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Bytes encodedNull = KeyCodec.encode(new Object[1]);
    rowsByValues.keySet().removeIf(values -> values.contains(encodedNull));
    return rowsByValues;
  }

  private CompletableFuture<Map<List<Bytes>, SampledRow>> readParents(
      ForeignKey key, List<List<Bytes>> keyValues) {
    return mapInBatches(
        keyValues,
        BATCH_SIZE,
        values ->
            composePresent(
                findSuffix(key, column -> values.get(key.columns().indexOf(column))),
                suffix -> readRow(key.referencedTableId(), suffix)));
  }

  private CompletableFuture<Optional<SampledRow>> readRow(int tableId, Bytes suffix) {
    return prefixReader
        .apply(StorageKeys.createKey(tableId, suffix))
        .thenApply(entry -> entry.map(SampledRowReader::toRow));
  }

  private static SampledRow toRow(KeyValue entry) {
    return new SampledRow(
        entry.key(), SampledRow.removeLongValues(entry.value()), new LinkedHashMap<>());
  }

  /**
   * Returns the suffix of the row that {@code key} references with the values of {@code valueOf}.
   */
  private CompletableFuture<Optional<Bytes>> findSuffix(
      ForeignKey key, Function<Integer, Bytes> valueOf) {
    TableDescriptor table = catalog.getTable(key.referencedTableId());
    Function<Integer, Bytes> keyValueOf =
        column -> valueOf.apply(key.columns().get(key.referencedColumns().indexOf(column)));
    IndexDescriptor index = table.findUniqueIndex(table.primaryKey()).orElseThrow();
    Bytes ownValues =
        index.columns().stream()
            .skip(index.requiredEqualityColumns())
            .map(keyValueOf)
            .reduce(Bytes.EMPTY, Bytes::concat);
    ForeignKey parentKey = index.requiredEqualityColumns() == 0 ? null : table.parentKey();
    return composePresent(
        parentKey == null
            ? CompletableFuture.completedFuture(Optional.of(Bytes.EMPTY))
            : findSuffix(parentKey, keyValueOf),
        prefix ->
            index.kind() == IndexDescriptor.Kind.CLUSTERED
                ? CompletableFuture.completedFuture(Optional.of(prefix.concat(ownValues)))
                : prefixReader
                    .apply(StorageKeys.createKey(index.keySpaceId(), prefix.concat(ownValues)))
                    .thenApply(entry -> entry.map(KeyValue::value)));
  }

  private static <T, R> CompletableFuture<Optional<R>> composePresent(
      CompletableFuture<Optional<T>> future, Function<T, CompletableFuture<Optional<R>>> next) {
    return future.thenCompose(
        value ->
            value.map(next).orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
  }

  /**
   * Returns the present results of {@code mapper}, of which {@code batchSize} calls run at once.
   */
  private static <K, V> CompletableFuture<Map<K, V>> mapInBatches(
      List<K> keys, int batchSize, Function<K, CompletableFuture<Optional<V>>> mapper) {
    CompletableFuture<Map<K, V>> result = CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (List<K> batch : keys.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      result =
          result.thenCompose(
              values ->
                  Futures.collectAll(batch.stream().map(mapper).toList())
                      .thenApply(
                          found -> {
                            IntStream.range(0, batch.size())
                                .forEach(
                                    i ->
                                        found
                                            .get(i)
                                            .ifPresent(value -> values.put(batch.get(i), value)));
                            return values;
                          }));
    }
    return result;
  }
}
