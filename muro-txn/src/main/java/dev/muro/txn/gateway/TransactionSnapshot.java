package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of a read-write transaction that has not written yet. Its reads enter the read set
 * like reads whose locks were lost. Confined to the node loop.
 */
final class TransactionSnapshot {
  private final GatewayContext gateway;
  private final LockOwner owner;
  private final ReadSet readSet;
  private @Nullable CompletableFuture<FixedSnapshot> opened;

  /** Replaces {@link #opened}. */
  private volatile @Nullable BlockSnapshot block;

  TransactionSnapshot(GatewayContext gateway, LockOwner owner, ReadSet readSet) {
    this.gateway = gateway;
    this.owner = owner;
    this.readSet = readSet;
  }

  /** Thread-safe. */
  void adoptBlock(BlockSnapshot snapshot) {
    block = snapshot;
  }

  /** A later, higher timestamp of {@link #block} is valid for the earlier reads too. */
  void recordReads(List<ReadRequest> requests, List<ReadResult> results) {
    owner.assignPriority();
    readSet.recordSnapshotRead(
        ReadSet.listReadRanges(requests, results), requireNonNull(block).getPresentTimestamp());
  }

  private <T> CompletableFuture<T> continueOnLoop(CompletableFuture<T> future) {
    return future.handleAsync((_, _) -> true, gateway.node()::execute).thenCompose(_ -> future);
  }

  private CompletableFuture<FixedSnapshot> open() {
    // The transaction may have continued from a savepoint after a cancellation or 57P03.
    if (opened == null
        || (opened.isCompletedExceptionally()
            && opened.exceptionNow() instanceof GroupUnavailableException)) {
      owner.assignPriority();
      opened = openFresh(List.of(Span.ALL));
    }
    return opened;
  }

  /** Opens a snapshot of {@code spans} that has every version that the transaction has read. */
  CompletableFuture<FixedSnapshot> openFresh(List<Span> spans) {
    return new SnapshotOpener(gateway)
        .openFresh(owner.getSchemaVersion(), SpanSets.normalize(spans))
        .thenApply(
            fresh -> {
              FixedSnapshot snapshot = fresh.raiseTimestamp(readSet.getNewestTimestamp());
              snapshot.register();
              return snapshot;
            });
  }

  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    BlockSnapshot adopted = block;
    if (adopted != null) {
      return continueOnLoop(adopted.read(requests))
          .thenApply(
              results -> {
                recordReads(requests, results);
                return results;
              });
    }
    return open()
        .thenCompose(
            snapshot ->
                snapshot
                    .readRound(requests)
                    .thenApply(
                        results -> {
                          readSet.recordSnapshotRead(
                              ReadSet.listReadRanges(requests, results), snapshot.getTimestamp());
                          return results;
                        }));
  }

  /** Returns the snapshot for any reads within {@code spans}. */
  CompletableFuture<KvSnapshot> share(List<Span> spans, List<FilteredSpan> filteredSpans) {
    BlockSnapshot adopted = block;
    owner.assignPriority();
    return (adopted == null ? open() : continueOnLoop(adopted.fixTimestamp()))
        .thenApply(
            snapshot -> {
              readSet.recordSnapshotSpans(spans, filteredSpans, snapshot.getTimestamp());
              return snapshot;
            });
  }

  void close() {
    if (opened != null) {
      var _ = opened.thenAccept(FixedSnapshot::close);
    }
  }
}
