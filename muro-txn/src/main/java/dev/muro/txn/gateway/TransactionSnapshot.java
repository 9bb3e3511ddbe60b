package dev.muro.txn.gateway;

import dev.muro.common.Cancellable;
import dev.muro.common.Span;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.Timeouts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of a read-write transaction that has not written yet. Its reads enter the read set
 * like reads whose locks were lost. Confined to the node loop.
 */
final class TransactionSnapshot {
  /** Writers wait no longer than this for a snapshot that an unreachable group delays. */
  private static final long MAX_OPENING_LOCK_NANOS = 400 * Timeouts.MILLISECOND;

  private final GatewayContext gateway;
  private final LockOwner owner;
  private final ReadSet readSet;
  private final BooleanSupplier needed;
  private @Nullable CompletableFuture<FixedSnapshot> opened;

  /** {@code needed} becomes false, for good, when the transaction ends or has to keep its locks. */
  TransactionSnapshot(
      GatewayContext gateway, LockOwner owner, ReadSet readSet, BooleanSupplier needed) {
    this.gateway = gateway;
    this.owner = owner;
    this.readSet = readSet;
    this.needed = needed;
  }

  boolean isRequested() {
    return opened != null;
  }

  /**
   * Returns the snapshot. Fails with 40001 if an earlier read has lost its lock and has changed.
   */
  CompletableFuture<FixedSnapshot> open() {
    // The transaction may have continued from a savepoint after a cancellation or 57P03.
    if (opened == null
        || (opened.isCompletedExceptionally()
            && opened.exceptionNow() instanceof GroupUnavailableException)) {
      owner.assignPriority();
      Cancellable release = gateway.node().schedule(MAX_OPENING_LOCK_NANOS, this::releaseLocks);
      opened =
          new SnapshotOpener(gateway)
              .openFresh(owner.getSchemaVersion(), List.of(Span.ALL))
              .thenCompose(this::includeEarlierReads)
              .whenComplete(
                  (_, _) -> {
                    release.cancel();
                    releaseLocks();
                  });
    }
    return opened;
  }

  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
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
  CompletableFuture<KvSnapshot> share(List<Span> spans) {
    return open()
        .thenApply(
            snapshot -> {
              readSet.recordSnapshotSpans(spans, snapshot.getTimestamp());
              return snapshot;
            });
  }

  void close() {
    if (opened != null) {
      var _ = opened.thenAccept(FixedSnapshot::close);
    }
  }

  /** Makes the leaders order all later writes to the locked reads above the snapshot. */
  private CompletableFuture<FixedSnapshot> includeEarlierReads(FixedSnapshot fresh) {
    FixedSnapshot snapshot = fresh.raiseTimestamp(readSet.getNewestTimestamp());
    return readSet
        .awaitDependencies()
        .thenCompose(
            _ ->
                readSet.validateReads(owner, snapshot.getTimestamp(), () -> !needed.getAsBoolean()))
        .thenApply(
            _ -> {
              snapshot.register();
              return snapshot;
            });
  }

  private void releaseLocks() {
    if (needed.getAsBoolean()) {
      owner.releaseLocks();
    }
  }
}
