package dev.muro.allocator.design;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.KeyValue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads the rows of sampled requests, and follows their foreign keys. Thread-safe. */
public final class SampledRowReader {
  /** The most foreign keys in a path. */
  static final int MAX_DEPTH = 4;

  /** Bounds the work of one turn of the node loop. */
  private static final int BATCH_SIZE = 50;

  private final Catalog catalog;
  private final Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader;

  /** Creates a reader whose {@code prefixReader} returns the first entry with a key prefix. */
  public SampledRowReader(
      Catalog catalog, Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader) {
    this.catalog = catalog;
    this.prefixReader = prefixReader;
  }

  /** Returns the first row of each of {@code requests} that has one. */
  public CompletableFuture<Map<SampledRow.Request, SampledRow>> readRows(
      List<SampledRow.Request> requests) {
    CompletableFuture<Map<SampledRow.Request, SampledRow>> result =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (int start = 0; start < requests.size(); start += BATCH_SIZE) {
      List<SampledRow.Request> batch =
          requests.subList(start, Math.min(requests.size(), start + BATCH_SIZE));
      result =
          result.thenCompose(
              rows ->
                  Futures.collectAll(
                          batch.stream()
                              .map(request -> readRow(request.keyPrefix(), MAX_DEPTH))
                              .toList())
                      .thenApply(found -> putPresent(rows, batch, found)));
    }
    return result;
  }

  /**
   * Returns the foreign keys that could derive the path of {@code table}, and that its rows show.
   */
  static List<ForeignKey> listParentKeys(Catalog catalog, TableDescriptor table) {
    return table.foreignKeys().stream()
        .filter(key -> catalog.canDerivePath(table, key))
        .filter(key -> table.listStoredColumns(table.id()).containsAll(key.columns()))
        .toList();
  }

  private CompletableFuture<Optional<SampledRow>> readRow(Bytes keyPrefix, int depth) {
    return composePresent(
        prefixReader.apply(keyPrefix),
        entry -> readParents(new SampledRow(entry.key(), entry.value(), Map.of()), depth));
  }

  private CompletableFuture<Optional<SampledRow>> readParents(SampledRow row, int depth) {
    TableDescriptor table = catalog.getTable(StorageKeys.getKeySpaceId(row.key()));
    List<ForeignKey> keys = depth == 0 ? List.of() : listParentKeys(catalog, table);
    return Futures.collectAll(
            keys.stream()
                .map(
                    key ->
                        composePresent(
                            findSuffix(key, column -> row.encodeColumn(table, column)),
                            suffix ->
                                readRow(
                                    StorageKeys.createKey(key.referencedTableId(), suffix),
                                    depth - 1)))
                .toList())
        .thenApply(
            parents ->
                Optional.of(
                    new SampledRow(
                        row.key(),
                        row.value(),
                        putPresent(
                            new HashMap<>(),
                            keys.stream().map(ForeignKey::name).toList(),
                            parents))));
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

  private static <K> Map<K, SampledRow> putPresent(
      Map<K, SampledRow> rowsByKey, List<K> keys, List<Optional<SampledRow>> rows) {
    IntStream.range(0, keys.size())
        .forEach(i -> rows.get(i).ifPresent(row -> rowsByKey.put(keys.get(i), row)));
    return rowsByKey;
  }
}
