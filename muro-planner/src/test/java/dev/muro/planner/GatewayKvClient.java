package dev.muro.planner;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.WorkloadSample;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One node's view of the shared store. It reports the rounds of adaptive snapshots. */
record GatewayKvClient(MemoryKvClient store, Listener listener, boolean isSampled)
    implements KvClient {
  /** Receives the keys of reads, and for a scan its start. */
  interface Listener {
    void recordRound(List<Bytes> keys);

    void recordSampledKeys(List<Bytes> keys);

    /** Precedes each read of a task on behalf of another gateway. */
    void awaitTaskRead();
  }

  @Override
  public KvSnapshot beginAdaptiveSnapshot(long schemaVersion) {
    return observeReads(
        store.beginAdaptiveSnapshot(schemaVersion),
        keys -> {
          listener.recordRound(keys);
          if (schemaVersion < store.minimumSchemaVersion) {
            throw new StaleSchemaException(store.minimumSchemaVersion);
          }
          if (isSampled) {
            listener.recordSampledKeys(keys);
          }
        });
  }

  /** Passes the keys of each read to {@code observer}, whose failure becomes the read's. */
  private static KvSnapshot observeReads(KvSnapshot snapshot, Consumer<List<Bytes>> observer) {
    return new KvSnapshot() {
      @Override
      public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
        try {
          observer.accept(requests.stream().flatMap(GatewayKvClient::listStartKeys).toList());
        } catch (MuroException e) {
          return CompletableFuture.failedFuture(e);
        }
        return snapshot.read(requests);
      }

      @Override
      public long getTimestamp() {
        return snapshot.getTimestamp();
      }

      @Override
      public boolean servesTails() {
        return snapshot.servesTails();
      }

      @Override
      public boolean isStale() {
        return false;
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }

  @Override
  public void reportDelegatedReads(List<WorkloadSample.ReadRound> rounds) {
    for (WorkloadSample.ReadRound round : rounds) {
      listener.recordSampledKeys(round.keys());
      listener.recordSampledKeys(round.spans().stream().map(Span::start).toList());
    }
  }

  @Override
  public KvClient withoutSampling() {
    return new GatewayKvClient(store, listener, false);
  }

  @Override
  public KvTransaction begin(long schemaVersion, KvTransaction previousAttempt) {
    return store.begin(schemaVersion, previousAttempt);
  }

  @Override
  public CompletableFuture<KvSnapshot> beginFixedSnapshot(long schemaVersion, List<Span> spans) {
    return store.beginFixedSnapshot(schemaVersion, spans);
  }

  @Override
  public CompletableFuture<KvSnapshot> beginStaleSnapshot(
      long schemaVersion, List<Span> spans, Duration maxStaleness, long preferredTimestamp) {
    return store.beginStaleSnapshot(schemaVersion, spans, maxStaleness, preferredTimestamp);
  }

  @Override
  public KvSnapshot openSnapshotAt(long schemaVersion, long timestamp) {
    return observeReads(
        store.openSnapshotAt(schemaVersion, timestamp), _ -> listener.awaitTaskRead());
  }

  @Override
  public CompletableFuture<Void> checkWritable(List<Span> spans, KvTransaction transaction) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> fence(List<Span> spans, long schemaVersion) {
    return store.fence(spans, schemaVersion);
  }

  @Override
  public CompletableFuture<Void> clearSpans(List<Span> spans, long schemaVersion) {
    return store.clearSpans(spans, schemaVersion);
  }

  private static Stream<Bytes> listStartKeys(ReadRequest request) {
    return switch (request) {
      case ReadRequest.Get get -> Stream.of(get.key());
      case ReadRequest.Scan scan -> scan.listSpans().stream().map(Span::start);
    };
  }
}
