package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The explicit locks of a transaction, and the leaders' promises that it still has them. Confined
 * to the node loop.
 */
final class ExplicitLockSet {
  /**
   * The locks of one request.
   *
   * @param firstIndex with {@code endIndex}, its entries in the read set
   */
  private record Grant(
      List<ObservedRead> locks, long savepointNumber, int firstIndex, int endIndex) {}

  /**
   * A group has had all its locks at {@code sentNanos}. It still does if a check of only {@code
   * sample} gets the same {@code state}.
   */
  private record Promise(ObservedRead sample, Response.LocksHeld state, long sentNanos) {}

  private final GatewayContext gateway;
  private final LockOwner owner;
  private final List<Grant> grants = new ArrayList<>(0);
  private final Map<GroupId, Promise> promises = new LinkedHashMap<>(0);

  /** Whether {@link #promises} may not describe all of {@link #grants}. */
  private boolean needsFullCheck;

  private volatile long expiryNanos = Long.MAX_VALUE;
  private @Nullable String lossReason;

  ExplicitLockSet(GatewayContext gateway, LockOwner owner) {
    this.gateway = gateway;
    this.owner = owner;
  }

  boolean isEmpty() {
    return grants.isEmpty();
  }

  /** Returns whether no lock can have been lost. Thread-safe. */
  boolean isConfirmed() {
    long expiry = expiryNanos;
    return expiry == Long.MAX_VALUE || gateway.node().getMonotonicNanos() < expiry;
  }

  /** Records a grant whose reads have the indexes from {@code firstIndex} to {@code endIndex}. */
  void recordGrant(
      Request.LockedRead request,
      Response.LockedRows rows,
      long sentNanos,
      int firstIndex,
      int endIndex) {
    List<ObservedRead> locks =
        request.listRanges().stream().map(range -> new ObservedRead(range, rows.stamp())).toList();
    grants.add(new Grant(locks, request.contender().savepointNumber(), firstIndex, endIndex));
    Response.LocksHeld state =
        new Response.LocksHeld(rows.stamp().term(), rows.stamp().grantId(), rows.generation());
    Promise earlier =
        promises.put(request.group(), new Promise(locks.getFirst(), state, sentNanos));
    needsFullCheck |= earlier != null && !earlier.state().equals(state);
    updateExpiry();
  }

  /** Forgets the locks from the savepoint {@code firstNumber} to {@code lastNumber}. */
  void removeSavepointLocks(long firstNumber, long lastNumber) {
    needsFullCheck |=
        grants.removeIf(
            grant ->
                grant.savepointNumber() >= firstNumber && grant.savepointNumber() <= lastNumber);
    updateExpiry();
  }

  /** Forgets the locks of the reads after the first {@code retainedCount}. */
  void discardReads(int retainedCount) {
    while (!grants.isEmpty() && grants.getLast().endIndex() > retainedCount) {
      grants.removeLast();
      needsFullCheck = true;
    }
    updateExpiry();
  }

  /** Returns the indexes of the read set's entries that must keep their locks until the commit. */
  IntStream streamReadIndexes() {
    return grants.stream()
        .flatMapToInt(grant -> IntStream.range(grant.firstIndex(), grant.endIndex()));
  }

  /** Makes the next confirmation ask the leaders, since a promise does not cover their fences. */
  void discardPromises() {
    needsFullCheck = true;
    updateExpiry();
  }

  /** Makes each later check fail, and returns its error. */
  MuroException recordLoss(String reason) {
    lossReason = reason;
    updateExpiry();
    return createLossError();
  }

  private MuroException createLossError() {
    return new MuroException(
        SqlState.SERIALIZATION_FAILURE, "could not serialize access: " + lossReason);
  }

  /** Completes once the leaders have shown that no lock was lost, or fails with 40001. */
  CompletableFuture<Void> confirmLocks(BooleanSupplier cancelled) {
    if (lossReason != null) {
      return CompletableFuture.failedFuture(createLossError());
    }
    if (isConfirmed()) {
      return CompletableFuture.completedFuture(null);
    }
    if (cancelled.getAsBoolean()) {
      return CompletableFuture.failedFuture(LockingSession.createCancellation());
    }
    boolean isFull = needsFullCheck;
    Map<GroupId, List<ObservedRead>> locksByGroup = new LinkedHashMap<>();
    if (isFull) {
      List<ObservedRead> all = grants.stream().flatMap(grant -> grant.locks().stream()).toList();
      KeyOwnership.partitionCommit(
              gateway.node().getLayout(), new CommitPart(List.of(), List.of(), all))
          .forEach((group, part) -> locksByGroup.put(group, part.reads()));
    } else {
      promises.forEach((group, promise) -> locksByGroup.put(group, List.of(promise.sample())));
    }
    Map<GroupId, Promise> answers = new LinkedHashMap<>();
    return CompletableFuture.allOf(
            locksByGroup.entrySet().stream()
                .map(entry -> checkGroup(entry.getKey(), entry.getValue(), answers, cancelled))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            _ -> {
              if (cancelled.getAsBoolean() || grants.isEmpty()) {
                return confirmLocks(cancelled);
              }
              needsFullCheck =
                  answers.size() < locksByGroup.size()
                      || (!isFull && (needsFullCheck || hasChangedState(answers)));
              if (needsFullCheck || lossReason != null) {
                updateExpiry();
                return confirmLocks(cancelled);
              }
              promises.clear();
              promises.putAll(answers);
              updateExpiry();
              return CompletableFuture.completedFuture(null);
            });
  }

  private boolean hasChangedState(Map<GroupId, Promise> answers) {
    return answers.entrySet().stream()
        .anyMatch(
            answer ->
                !answer
                    .getValue()
                    .state()
                    .equals(requireNonNull(promises.get(answer.getKey())).state()));
  }

  /** Adds the promise of {@code group} to {@code answers}, unless it no longer owns the keys. */
  private CompletableFuture<Void> checkGroup(
      GroupId group,
      List<ObservedRead> locks,
      Map<GroupId, Promise> answers,
      BooleanSupplier cancelled) {
    long sentNanos = gateway.node().getMonotonicNanos();
    TransactionId transaction = owner.getContender().id();
    owner.getLockedGroups().add(group);
    return gateway
        .callGroup(
            new Request.CheckLocks(group, owner.getSchemaVersion(), transaction, locks),
            CallOptions.DEFAULT.withCancellation(cancelled))
        .thenAccept(
            response -> {
              switch (response) {
                case Response.LocksHeld state ->
                    answers.put(group, new Promise(locks.getFirst(), state, sentNanos));
                case Response.WrongGroup _ -> {}
                case Response.Conflict(String reason) -> throw recordLoss(reason);
                default -> throw gateway.toException(group, response);
              }
            });
  }

  private void updateExpiry() {
    if (grants.isEmpty()) {
      promises.clear();
      needsFullCheck = false;
    }
    expiryNanos =
        needsFullCheck || lossReason != null
            ? Long.MIN_VALUE
            : promises.values().stream()
                .mapToLong(promise -> promise.sentNanos() + Timeouts.EXPLICIT_LOCK_NANOS)
                .min()
                .orElse(Long.MAX_VALUE);
  }
}
