package dev.muro.txn.gateway;

import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.routing.KeyOwnership;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Reserves deltas and checks conditions for one operation of a {@link LockingSession}. Confined to
 * the node loop.
 */
record PartLocker(
    GatewayContext gateway,
    LockOwner owner,
    ReadSet readSet,
    ReservedDeltas reservations,
    ReservedConditions conditions,
    boolean usesLeases,
    BooleanSupplier cancelled) {
  /**
   * Locks the parts of {@code whole} that no read lease checks. Returns false if a key is absent.
   */
  CompletableFuture<Boolean> lockUnleasedParts(CommitPart whole) {
    if (!usesLeases || (whole.conditions().isEmpty() && whole.reads().isEmpty())) {
      return lockPart(whole, whole.conditions(), Long.MAX_VALUE);
    }
    Map<GroupId, CommitPart> parts =
        KeyOwnership.partitionCommit(gateway.node().getLayout(), whole);
    return new LeasedReads(gateway, owner.getSchemaVersion())
        .removeValidParts(parts)
        .thenCompose(
            leasedTimestamp ->
                lockPart(
                    new CommitPart(
                        whole.writes(),
                        parts.values().stream()
                            .flatMap(part -> part.conditions().stream())
                            .toList(),
                        parts.values().stream().flatMap(part -> part.reads().stream()).toList()),
                    whole.conditions(),
                    leasedTimestamp));
  }

  /**
   * Locks {@code part}. Leases have checked the rest of {@code checked} up to {@code
   * leasedTimestamp}.
   */
  private CompletableFuture<Boolean> lockPart(
      CommitPart part, List<Condition> checked, long leasedTimestamp) {
    // Later reads of older versions then need no second check.
    long timestamp =
        checked.isEmpty()
            ? readSet.getNewestTimestamp()
            : Math.max(readSet.getNewestTimestamp(), gateway.node().getClock().getTimestamp());
    return owner
        .tryLockPart(part, timestamp, cancelled, reservations::recordInterval)
        .thenApply(
            isLocked -> {
              if (isLocked) {
                conditions.recordCheck(checked, Math.min(timestamp, leasedTimestamp));
              }
              return isLocked;
            });
  }

  CompletableFuture<Void> confirmReservations() {
    if (reservations.isConfirmed() && conditions.isConfirmed()) {
      return CompletableFuture.completedFuture(null);
    }
    return lockUnleasedParts(
            reservations.toUnconfirmedPart(
                conditions.listUnconfirmed(readSet.getNewestTimestamp()), readSet.listReads()))
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof DeltaDeclinedException
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenAccept(
            isReserved -> {
              if (!isReserved) {
                throw new MuroException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access: a row that it updated or checked was changed concurrently");
              }
              reservations.recordConfirmation();
              conditions.recordConfirmation();
            });
  }
}
