package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.FilteredSpan;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotReads;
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
  void recordReads(SnapshotReads reads) {
    recordReads(reads, requireNonNull(block).getPresentTimestamp());
  }

  private void recordReads(SnapshotReads reads, long timestamp) {
    owner.assignPriority();
    readSet.recordSnapshotRead(
        ReadSet.listReadRanges(reads.requests(), reads.results()).stream()
            .map(read -> read.withFields(reads.fields().applyAsLong(read.range().start())))
            .toList(),
        timestamp);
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

  CompletableFuture<List<ReadResult>> read(ReadRound round) {
    BlockSnapshot adopted = block;
    return adopted == null
        ? open()
            .thenCompose(
                snapshot -> recordRound(round, snapshot, snapshot.readRound(round.requests())))
        : recordRound(round, adopted, continueOnLoop(adopted.read(round.requests())));
  }

  private CompletableFuture<List<ReadResult>> recordRound(
      ReadRound round, KvSnapshot source, CompletableFuture<List<ReadResult>> answer) {
    return answer.thenApply(
        results -> {
          recordReads(
              new SnapshotReads(round.requests(), results, _ -> round.fields().fields()),
              source.getPresentTimestamp());
          return results;
        });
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
