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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Has leaders check many keys of {@code transaction} in one request, all or none. */
record BulkReservations(Transaction transaction, WriteBuffer buffer) implements DeferredWrites {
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
  CompletableFuture<Boolean> lockPresence(List<Bytes> keys) {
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
    return true;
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
