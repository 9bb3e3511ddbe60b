package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeferredWrites;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Has leaders check many keys of {@code transaction} in one request, all or none. */
final class BulkReservations implements DeferredWrites {
  /** Each confirmation sends all reserved deltas again. */
  private static final int MAX_CONFIRMATION_COUNT = 8;

  /** The deltas that one task of the node loop turns into writes. */
  private static final int LOCK_BATCH_SIZE = 2048;

  private final Transaction transaction;
  private final WriteBuffer buffer;

  /** The keys of the deltas that were reserved in bulk, and their confirmations so far. */
  private final List<Bytes> reservedKeys = new ArrayList<>(0);

  private int confirmationCount;

  BulkReservations(Transaction transaction, WriteBuffer buffer) {
    this.transaction = transaction;
    this.buffer = buffer;
  }

  @Override
  public CompletableFuture<Void> verifyWrites() {
    CommitPart part = buffer.toDeferredPart();
    return transaction
        .reservePart(part, () -> buffer.endDeferral(false))
        .thenAccept(
            isReserved -> {
              if (!isReserved) {
                throw new ConditionFailedException(part.listRanges().getFirst().start());
              }
            });
  }

  @Override
  public boolean undoWrites() {
    buffer.endDeferral(true);
    return !transaction.hasEnded();
  }

  /** Implements {@link Transaction#lockPresence}. */
  CompletableFuture<Boolean> lockPresence(List<Bytes> keys, LockOwner owner) {
    if (buffer.hasManyConditions() || owner.hasReleasedSavepoint()) {
      return CompletableFuture.completedFuture(false);
    }
    Set<Condition> unchecked = new LinkedHashSet<>();
    for (Bytes key : keys) {
      // A condition or operation that is left to the commit makes the transaction fail by itself.
      Boolean known = buffer.findPresence(key);
      if (known == null) {
        unchecked.add(new Condition(key, true, null));
      } else if (!known) {
        return CompletableFuture.completedFuture(false);
      }
    }
    return unchecked.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : transaction.reservePart(
            new CommitPart(List.of(), List.copyOf(unchecked), List.of()),
            () -> unchecked.forEach(condition -> buffer.addCondition(condition.key(), true)));
  }

  /** Implements {@link Transaction#addDeltas}. */
  boolean addDeltas(List<KeyValue> deltas, boolean areReserved) {
    List<Write> writes =
        deltas.stream()
            .map(delta -> new Write(delta.key(), delta.value(), Write.Kind.DELTA))
            .toList();
    if (!buffer.tryMakeRoomForDeltas(writes.size(), SortedWrites.computeSizeBytes(writes))
        || (areReserved
            && !tryReserve(SortedWrites.mergeWrites(buffer.listEntryDeltas(), writes)))) {
      return false;
    }
    writes.forEach(write -> transaction.getPrivateScope().recordLock(write.key()));
    writes.forEach(buffer::putDelta);
    if (areReserved) {
      writes.forEach(write -> reservedKeys.add(write.key()));
    }
    return true;
  }

  /** Precedes a confirmation. After too many, it locks the keys that were reserved in bulk. */
  void recordConfirmation() {
    if (reservedKeys.isEmpty() || ++confirmationCount <= MAX_CONFIRMATION_COUNT) {
      return;
    }
    reservedKeys.stream()
        .filter(buffer::hasOperation)
        .gather(Gatherers.windowFixed(LOCK_BATCH_SIZE))
        .forEachOrdered(transaction::lockOperations);
    reservedKeys.clear();
    confirmationCount = 0;
  }

  private boolean tryReserve(List<Write> deltas) {
    try {
      if (Futures.await(
          transaction.reservePart(new CommitPart(deltas, List.of(), List.of()), () -> {}))) {
        return true;
      }
    } catch (MuroException e) {
      if (!(e instanceof DeltaDeclinedException) && e.getSqlState() != SqlState.OUT_OF_MEMORY) {
        throw e;
      }
    }
    buffer.recordAbandonedReservation();
    return false;
  }
}
