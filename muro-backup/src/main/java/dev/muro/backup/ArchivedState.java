package dev.muro.backup;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.backup.repository.ManifestName;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.backup.repository.RestorePoint;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables of a backup at one time without a cluster, by extracting their keys to a local
 * store.
 */
public final class ArchivedState implements KvReader {
  private final BackupRepository repository;
  private final Store store;
  private final long timestamp;

  /** The snapshot, and then its changes up to {@code timestamp}. */
  private final List<Manifest> manifests = new ArrayList<>();

  /**
   * Fails with 22023 if {@code repository} does not cover {@code time}.
   *
   * @param time null for the newest one
   * @param store an empty store
   */
  public ArchivedState(BackupRepository repository, @Nullable Instant time, Store store) {
    this.repository = repository;
    this.store = store;
    RestorePoint point = RestorePoint.choosePoint(repository.readIndex(), time);
    timestamp = point.timestamp();
    RestoreChain chain = point.chain();
    manifests.add(repository.readManifest(chain.snapshot()));
    for (ManifestName change : chain.changes()) {
      if (manifests.getLast().timestamp() < timestamp) {
        manifests.add(repository.readManifest(change));
      }
    }
  }

  public Instant getTime() {
    return Instant.EPOCH.plusNanos(timestamp);
  }

  /** Returns the sites that the catalog's constraints name; empty before protocol version 9. */
  public Map<SiteId, String> mapSiteNames() {
    Map<SiteId, String> names = new HashMap<>();
    manifests.forEach(manifest -> names.putAll(manifest.siteNames()));
    return names;
  }

  public Catalog readCatalog() {
    extractSpans(List.of(Span.ofKey(SystemKeys.CATALOG)));
    Bytes value = readOne(new ReadRequest.Get(SystemKeys.CATALOG)).getValue();
    return value == null ? Catalog.EMPTY : StoredCatalog.decode(value).catalog();
  }

  /** Reads all files that have keys of {@code table}, and returns a cursor over its rows. */
  public TableCursor extractTable(Catalog catalog, TableDescriptor table) {
    RowRewrite.checkNotLost(catalog, table);
    extractSpans(table.listSpans());
    return new TableReader(catalog, this, KeyHints.NONE)
        .scanUnordered(TableScan.ofWholeRows(table, false));
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return CompletableFuture.completedFuture(requests.stream().map(this::readOne).toList());
  }

  private ReadResult readOne(ReadRequest request) {
    return switch (request) {
      case ReadRequest.Get get -> ReadResult.ofValue(get.key(), store.get(get.key()));
      case ReadRequest.Scan scan -> scanSpan(scan);
    };
  }

  private ReadResult scanSpan(ReadRequest.Scan scan) {
    List<KeyValue> rows = new ArrayList<>();
    Span span = scan.span();
    try (StoreIterator iterator =
        store.openIterator(span, scan.reverse() ? Direction.REVERSE : Direction.FORWARD)) {
      for (long byteCount = 0; iterator.next(); byteCount += rows.getLast().value().length()) {
        Bytes key = iterator.getKey();
        if (rows.size() >= scan.maxRows() || byteCount >= scan.maxBytes()) {
          return new ReadResult(
              rows,
              scan.reverse()
                  ? new Span(span.start(), Span.ofKey(key).end())
                  : new Span(key, span.end()));
        }
        rows.add(new KeyValue(key, iterator.getValue()));
      }
    }
    return new ReadResult(rows, null);
  }

  private void extractSpans(List<Span> spans) {
    Consumer<KeyVersion> sink =
        version -> {
          if (spans.stream().anyMatch(span -> span.contains(version.key()))) {
            WriteBatch batch = store.createBatch();
            if (version.value() == null) {
              batch.delete(version.key());
            } else {
              batch.put(version.key(), version.value());
            }
            store.write(batch);
          }
        };
    long extractedTimestamp = 0;
    for (Manifest manifest : manifests) {
      List<DataFile> files =
          repository.listFiles(manifest).stream()
              .filter(file -> spans.stream().anyMatch(file.span()::overlaps))
              .toList();
      if (extractedTimestamp == 0) {
        files.forEach(file -> repository.readVersions(file, sink));
      } else {
        new ChangeReplayer(repository, sink).replayFiles(files, extractedTimestamp, timestamp);
      }
      extractedTimestamp = manifest.timestamp();
    }
  }
}
