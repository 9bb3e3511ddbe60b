package dev.muro.planner;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Disk;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.exec.block.BlockLimits;
import dev.muro.exec.block.ColumnStore;
import dev.muro.simenv.Simulation;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A single-version store for tests that never write and read concurrently. */
final class MemoryKvClient implements KvClient {
  private final NavigableMap<Bytes, Bytes> entries = new ConcurrentSkipListMap<>();

  /** Set by {@link #enableBlocks}. Its store then has a version of every write. */
  private ColumnStore columnStore;

  private volatile long lastTimestamp = 1;

  /** Selects the keys at which a scan finds a local copy. */
  volatile Predicate<Bytes> hasLocalCopy = _ -> true;

  final AtomicInteger openSnapshotCount = new AtomicInteger();
  final AtomicInteger roundCount = new AtomicInteger();
  final AtomicInteger returnedRowCount = new AtomicInteger();

  /** Scans stop after this many rows, so that small tables exercise resumption. */
  volatile int maxScanRows = Integer.MAX_VALUE;

  /** The read in this round fails with a restart. */
  volatile int restartingRound = -1;

  /** A {@link GatewayKvClient} rejects adaptive reads with a lower schema version. */
  volatile long minimumSchemaVersion;

  /** Lets scans read column blocks of a few rows each. Call it before the first write. */
  ColumnStore enableBlocks(Path directory) {
    Disk disk =
        new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk();
    try {
      columnStore =
          new ColumnStore(
              new MemoryStore(disk), directory, new BlockLimits(8 << 20, 8 << 20, 16, 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return columnStore;
  }

  private synchronized void writeVersion(Bytes key, Bytes value) {
    if (columnStore != null) {
      WriteBatch batch = columnStore.getObservedStore().createBatch();
      if (value == null) {
        Mvcc.delete(batch, key, ++lastTimestamp);
      } else {
        Mvcc.put(batch, key, ++lastTimestamp, value);
      }
      columnStore.getObservedStore().write(batch);
    }
  }

  List<KeyValue> listEntries(Span span) {
    return readScan(span, false, Integer.MAX_VALUE).rows();
  }

  @Override
  public KvTransaction begin(long schemaVersion, KvTransaction previousAttempt) {
    return new Transaction();
  }

  @Override
  public KvSnapshot beginAdaptiveSnapshot(long schemaVersion) {
    return new Snapshot();
  }

  @Override
  public CompletableFuture<KvSnapshot> beginFixedSnapshot(long schemaVersion, List<Span> spans) {
    return CompletableFuture.completedFuture(new Snapshot(spans));
  }

  @Override
  public CompletableFuture<KvSnapshot> beginStaleSnapshot(
      long schemaVersion, List<Span> spans, Duration maxStaleness, long preferredTimestamp) {
    throw new UnsupportedOperationException();
  }

  @Override
  public KvSnapshot openSnapshotAt(long schemaVersion, long timestamp) {
    return new Snapshot();
  }

  @Override
  public CompletableFuture<Void> checkWritable(List<Span> spans, KvTransaction transaction) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> fence(List<Span> spans, long schemaVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Void> clearSpans(List<Span> spans, long schemaVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void reportDelegatedReads(List<WorkloadSample.ReadRound> rounds) {}

  @Override
  public KvClient withoutSampling() {
    return this;
  }

  private CompletableFuture<List<ReadResult>> readRound(List<ReadRequest> requests) {
    if (roundCount.incrementAndGet() == restartingRound) {
      return CompletableFuture.failedFuture(new SnapshotRestartException(2));
    }
    List<ReadResult> results = new ArrayList<>();
    for (ReadRequest request : requests) {
      results.add(
          switch (request) {
            case ReadRequest.Get(var key, _) -> ReadResult.ofValue(key, entries.get(key));
            case ReadRequest.Scan scan when scan.tail() != null -> readTail(scan, scan.tail());
            case ReadRequest.Scan scan ->
                readScan(scan.span(), scan.reverse(), Math.min(maxScanRows, scan.maxRows()));
          });
      returnedRowCount.addAndGet(results.getLast().rows().size());
    }
    return CompletableFuture.completedFuture(results);
  }

  /** Returns whole rows, which have at least the columns of {@code shape}. */
  private ReadResult readTail(ReadRequest.Scan scan, TailShape shape) {
    Comparator<KeyValue> order =
        Comparator.comparing(
            row -> {
              BytesWriter sortKey = new BytesWriter();
              for (TailShape.SortColumn column : shape.sortColumns()) {
                Object[] values = Arrays.copyOf(RowCodec.decode(row.value()), Long.SIZE);
                KeyCodec.writeValue(sortKey, values[column.column()], column.descending());
              }
              return sortKey.writeRaw(StorageKeys.getSuffix(row.key())).toBytes();
            });
    Bytes parent = StorageKeys.getSuffix(scan.span().start());
    List<KeyValue> rows =
        shape.sources().stream()
            .map(source -> Span.ofPrefix(StorageKeys.createKey(source.keySpaceId(), parent)))
            .flatMap(span -> listEntries(span).stream())
            .sorted(shape.reverse() ? order.reversed() : order)
            .limit(shape.rowCount())
            .toList();
    return new ReadResult(rows, scan.span(), /* isTail= */ true);
  }

  private ReadResult readScan(Span span, boolean reverse, int maxRows) {
    NavigableMap<Bytes, Bytes> range = entries.subMap(span.start(), true, span.end(), false);
    List<KeyValue> rows = new ArrayList<>();
    for (Map.Entry<Bytes, Bytes> entry : (reverse ? range.descendingMap() : range).entrySet()) {
      rows.add(new KeyValue(entry.getKey(), entry.getValue()));
      if (rows.size() == maxRows) {
        Bytes key = entry.getKey();
        return new ReadResult(
            rows, reverse ? new Span(span.start(), key) : new Span(key.successor(), span.end()));
      }
    }
    return new ReadResult(rows, null);
  }

  private final class Snapshot implements KvSnapshot {
    private final List<Span> freshSpans;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Snapshot() {
      this(List.of(Span.ALL));
    }

    Snapshot(List<Span> freshSpans) {
      this.freshSpans = freshSpans;
      openSnapshotCount.incrementAndGet();
    }

    @Override
    public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
      for (ReadRequest request : requests) {
        Bytes key =
            request instanceof ReadRequest.Get get
                ? get.key()
                : ((ReadRequest.Scan) request).span().start();
        Invariants.check(
            freshSpans.stream().anyMatch(span -> span.contains(key)),
            "snapshot does not cover %s",
            key);
      }
      return readRound(requests);
    }

    @Override
    public long getTimestamp() {
      return lastTimestamp;
    }

    @Override
    public CompletableFuture<LocalView> openLocalView(Span span, Bytes key) {
      return CompletableFuture.completedFuture(
          hasLocalCopy.test(key)
              ? new LocalView.Open(span, columnStore.getObservedStore().openScanView())
              : new LocalView.Absent());
    }

    @Override
    public boolean servesTails() {
      return true;
    }

    @Override
    public boolean isStale() {
      return false;
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        openSnapshotCount.decrementAndGet();
      }
    }
  }

  /** Writes through, and cannot roll back. */
  private final class Transaction implements KvTransaction {
    @Override
    public List<Span> partitionScan(Span span) {
      Bytes cut = span.start().concat(KeyCodec.encode(2L));
      return List.of(new Span(span.start(), cut), new Span(cut, span.end()));
    }

    @Override
    public void setSchemaVersion(long version) {}

    @Override
    public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
      return readRound(requests);
    }

    @Override
    public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
      return readRound(requests);
    }

    @Override
    public void put(Bytes key, Bytes value) {
      entries.put(key, value);
      writeVersion(key, value);
    }

    @Override
    public void delete(Bytes key) {
      entries.remove(key);
      writeVersion(key, null);
    }

    @Override
    public void putIfAbsent(Bytes key, Bytes value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void enforceLockOrder() {}

    @Override
    public KvSavepoint createSavepoint() {
      throw new UnsupportedOperationException("savepoints");
    }

    @Override
    public void requirePresent(Bytes key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean transformAtCommit(Bytes key, Bytes operation) {
      return false;
    }

    @Override
    public boolean addDeltaAtCommit(Bytes key, Bytes delta) {
      return false;
    }

    @Override
    public CompletableFuture<Boolean> reserveDelta(Bytes key, Bytes delta) {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Boolean> lockPresence(List<Bytes> keys) {
      return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Void> confirmReads() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Long> commit() {
      return CompletableFuture.completedFuture(1L);
    }

    @Override
    public void rollback() {}
  }
}
