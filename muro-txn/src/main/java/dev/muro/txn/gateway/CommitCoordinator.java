package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.CommitWindows;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.LoadReserver;
import dev.muro.txn.routing.LoadThrottle;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's state machine for one commit. Confined to the node loop.
 *
 * <pre>
 * Created -> Voting      the usual start
 *         -> Voting      a direct commit got no answer, so its attempt only asks for the outcome
 *         -> Locking     the transaction has spilled writes, or holds locks and has large scans
 *         -> Locking     it has explicit locks, which a blocked vote would release; then as below
 *         -> Validating  it only read some groups, and may use their read leases
 *         -> Reserving   it is large, and a leader may be busy; then as above, also in a retry
 * Validating -> Voting   without the groups that a lease has validated
 * Locking -> Staging     it has spilled writes
 *         -> Voting      otherwise
 * Staging -> Voting      all chunks are replicated
 *         -> Locking     a group refused the chunks or was split
 * Voting  -> Voting      a group refused the attempt or was split
 *         -> Locking     a participant is blocked, or the writes must be staged again
 * any     -> Refusing    instead of Voting, if a participant is overloaded
 * any     -> Finished    committed, rejected, cancelled or unknown
 * </pre>
 *
 * <p>Only {@code Voting} can apply the transaction, and a cancelled commit never enters it.
 */
final class CommitCoordinator {
  /** A commit is repeated this often after a refusal or a split before the client sees 40001. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /**
   * A transfer can be blocked by its debit, by its credit's closed queue, and by its debit again. A
   * commit that is blocked more often locks all its groups, so that it ends.
   */
  private static final int MAX_DELTA_BLOCKED_COUNT = 3;

  /** Up to this size, a request for locks has the values, which show the fields that change. */
  private static final int MAX_LOCKING_BYTES = 64 << 10;

  private static final long REFUSAL_DELAY_NANOS = 2 * Timeouts.HOLD_NANOS;

  private sealed interface State {}

  private record Created() implements State {}

  /** Waits for the locks without a prepare, which would block snapshot reads. */
  private record Locking() implements State {}

  /** Waits until the leaders of its large parts have room for them. */
  private record Reserving() implements State {}

  private record Validating() implements State {}

  private record Staging(StagingAttempt attempt) implements State {}

  private record Voting(CommitAttempt attempt) implements State {}

  private record Refusing() implements State {}

  private record Finished() implements State {}

  private final GatewayContext gateway;
  private final LockOwner owner;
  private final ReadSet readSet;
  private final CommitPart whole;
  private final @Nullable SpilledWrites spill;
  private final @Nullable StagedChecks checks;
  private final BooleanSupplier cancelled;
  private final CompletableFuture<Long> result = new CompletableFuture<>();
  private State state = new Created();
  private int attemptCount = 1;
  private long votingStartNanos;
  private long reservingStartNanos;
  private int blockedCount;
  private boolean validatesAfterLocking;

  CommitCoordinator(
      GatewayContext gateway,
      LockOwner owner,
      ReadSet readSet,
      CommitPart whole,
      @Nullable SpilledWrites spill,
      BooleanSupplier cancelled) {
    this.gateway = gateway;
    this.owner = owner;
    this.readSet = readSet;
    checks =
        spill == null
            ? null
            : new StagedChecks(
                whole,
                gateway.spillArea().getLimits(),
                gateway.node().isActive(ClusterFeature.STAGED_PARTS));
    this.whole = checks == null ? whole : checks.getRemainder();
    this.spill = spill;
    this.cancelled = cancelled;
  }

  /** Starts the commit and returns its timestamp. Only its first attempt {@code usesLeases}. */
  CompletableFuture<Long> start(boolean usesLeases) {
    enterReserving(() -> startFirstAttempt(usesLeases));
    return result;
  }

  private void enterReserving(Runnable nextStep) {
    if (spill == null && LoadReserver.isLarge(whole.writes())) {
      reservingStartNanos = gateway.node().getMonotonicNanos();
      reserveLoads(gateway.node().getClock().getTimestamp(), nextStep);
    } else {
      nextStep.run();
    }
  }

  private void reserveLoads(long startTimestamp, Runnable nextStep) {
    List<Request.ReserveLoad> requests =
        gateway
            .node()
            .getLoadReserver()
            .listRequests(whole.writes(), () -> owner.getContender().id(), startTimestamp);
    if (requests.isEmpty()) {
      nextStep.run();
      return;
    }
    state = new Reserving();
    List<Response> answers = new ArrayList<>();
    for (Request.ReserveLoad request : requests) {
      gateway
          .caller()
          .callGroup(
              request,
              CallOptions.DEFAULT
                  .withExtraTime(LoadThrottle.EXTRA_HOLD_NANOS)
                  .withCancellation(() -> !(state instanceof Reserving)),
              gateway.deadline(),
              answer -> {
                answers.add(answer);
                if (!(state instanceof Reserving)) {
                  return;
                }
                if (!(answer instanceof Response.Done || answer instanceof Response.WrongGroup)) {
                  finishWithFailure(gateway.toException(request.group(), answer));
                } else if (answers.size() == requests.size()) {
                  if (answers.stream().allMatch(Response.Done.class::isInstance)) {
                    nextStep.run();
                  } else {
                    reserveLoads(startTimestamp, nextStep);
                  }
                }
              });
    }
  }

  private void startFirstAttempt(boolean usesLeases) {
    if (spill == null && !owner.getExplicitLocks().isEmpty()) {
      startUnderExplicitLocks(usesLeases);
    } else if (spill == null && needsEarlyValidation()) {
      enterLocking(
          new CommitPart(
              List.of(),
              List.of(),
              whole.reads().stream().filter(read -> read.range().end() != null).toList()));
    } else if (usesLeases && spill == null && !whole.writes().isEmpty()) {
      enterValidating();
    } else {
      startAttempt();
    }
  }

  /** Continues the unanswered attempt {@code id} in {@code group}, and returns the timestamp. */
  CompletableFuture<Long> resume(GroupId group, CommitId id) {
    CommitAttempt attempt = createAttempt(id, Map.of(group, whole), Long.MAX_VALUE, Map.of());
    state = new Voting(attempt);
    attempt.resume(group, (_, outcome) -> handleOutcome(attempt, group, outcome));
    return result;
  }

  private void startUnderExplicitLocks(boolean usesLeases) {
    Map<GroupId, CommitPart> parts =
        KeyOwnership.partitionCommit(gateway.node().getLayout(), whole);
    if (parts.size() <= 1 || (whole.writes().isEmpty() && whole.conditions().isEmpty())) {
      enterVoting(parts, Long.MAX_VALUE, Map.of());
      return;
    }
    LeasedReads leased = new LeasedReads(gateway, owner.getSchemaVersion());
    List<CommitPart> locked = new ArrayList<>();
    parts.forEach(
        (group, part) -> {
          if (!usesLeases
              || !part.writes().isEmpty()
              || leased.findHolder(requireNonNull(gateway.node().getLayout().findGroup(group)))
                  == null) {
            locked.add(part);
          }
        });
    validatesAfterLocking = locked.size() < parts.size();
    enterLocking(
        new CommitPart(
            whole.writes(),
            locked.stream().flatMap(part -> part.conditions().stream()).toList(),
            locked.stream().flatMap(part -> part.reads().stream()).toList()));
  }

  /** A vote whose validation takes several steps is blocked, which would release all locks. */
  private boolean needsEarlyValidation() {
    return readSet.hasLargeScans()
        && !owner.getLockedGroups().isEmpty()
        && KeyOwnership.partitionCommit(gateway.node().getLayout(), whole).size() > 1;
  }

  /** Ends the current wait. Call it after {@code cancelled} has become true. */
  void handleCancellation() {
    switch (state) {
      case Reserving _, Locking _, Validating _, Refusing _ ->
          finishWithFailure(LockingSession.createCancellation());
      case Staging(StagingAttempt attempt) -> attempt.cancel();
      case Voting(CommitAttempt attempt) -> attempt.cancel();
      case Created _, Finished _ -> {}
    }
  }

  private void startAttempt() {
    if (spill == null) {
      enterVoting(Map.of());
    } else {
      // A commit that is blocked after its staging would have to repeat that.
      enterLocking(whole);
    }
  }

  private void enterValidating() {
    Map<GroupId, CommitPart> parts =
        KeyOwnership.partitionCommit(gateway.node().getLayout(), whole);
    if (parts.size() == 1 || parts.values().stream().noneMatch(part -> part.writes().isEmpty())) {
      enterVoting(parts, Long.MAX_VALUE, Map.of());
      return;
    }
    state = new Validating();
    gateway
        .node()
        .getLoop()
        .onComplete(
            new LeasedReads(gateway, owner.getSchemaVersion()).removeValidParts(parts),
            (maxTimestamp, _) -> {
              if (state instanceof Validating) {
                enterVoting(parts, requireNonNull(maxTimestamp), Map.of());
              }
            });
  }

  private void enterLocking(CommitPart locked) {
    state = new Locking();
    boolean sendsValues = SortedWrites.computeSizeBytes(locked.writes()) <= MAX_LOCKING_BYTES;
    List<Write> keys =
        locked.writes().stream()
            .map(
                write ->
                    sendsValues || write.isDelta() || write.value() == null
                        ? write
                        : new Write(write.key(), Bytes.EMPTY))
            .toList();
    CommitPart part = new CommitPart(keys, locked.conditions(), locked.reads());
    // A failed condition is left to the commit, which reports it once it is durable.
    gateway
        .node()
        .getLoop()
        .onComplete(
            owner.tryLockPart(part, readSet.getNewestTimestamp(), cancelled, _ -> {}),
            (_, failure) -> handleLockingResult(failure));
  }

  private void handleLockingResult(@Nullable Throwable failure) {
    if (!(state instanceof Locking)) {
      return;
    }
    if (failure != null) {
      finishWithFailure(Futures.unwrap(failure));
    } else if (validatesAfterLocking) {
      enterValidating();
    } else if (spill == null) {
      enterVoting(Map.of());
    } else {
      enterStaging(spill);
    }
  }

  private void enterStaging(SpilledWrites writes) {
    StagingAttempt attempt =
        new StagingAttempt(
            gateway,
            owner.getSchemaVersion(),
            owner.getContender(),
            writes,
            requireNonNull(checks));
    state = new Staging(attempt);
    attempt.start(
        (group, outcome) -> {
          owner.getLockedGroups().addAll(attempt.getGroups());
          if (outcome instanceof Response.Done) {
            enterVoting(attempt.getAnswers());
          } else {
            handleRejection(group, outcome);
          }
        });
  }

  private void enterVoting(Map<GroupId, Response.Staged> staged) {
    enterVoting(
        KeyOwnership.partitionCommit(gateway.node().getLayout(), whole), Long.MAX_VALUE, staged);
  }

  private void enterVoting(
      Map<GroupId, CommitPart> parts, long maxTimestamp, Map<GroupId, Response.Staged> staged) {
    if (cancelled.getAsBoolean()) {
      finishWithFailure(LockingSession.createCancellation());
      return;
    }
    CommitWindows windows = gateway.caller().getCommitWindows();
    GroupId fullGroup = windows.findFullGroup(parts.keySet(), gateway.node().getMonotonicNanos());
    // A transaction that holds locks was admitted by their leaders.
    if (fullGroup != null && owner.getLockedGroups().isEmpty()) {
      refuseAfterDelay(fullGroup);
      return;
    }
    Runnable releaseWindows = windows.startCommit(parts.keySet());
    TransactionId transaction = owner.getContender().id();
    CommitId id = new CommitId(gateway.node().getClock().nextTimestamp(), transaction);
    CommitAttempt attempt = createAttempt(id, parts, maxTimestamp, staged);
    attempt.setContendedGroup(readSet.findContendedGroup());
    state = new Voting(attempt);
    votingStartNanos = gateway.node().getMonotonicNanos();
    attempt.start(
        (group, outcome) -> {
          releaseWindows.run();
          if (spill == null && LoadReserver.isLarge(whole.writes())) {
            gateway
                .node()
                .getLoadReserver()
                .recordCommit(
                    attempt.getGroups(),
                    outcome instanceof Response.Committed,
                    gateway.node().getMonotonicNanos() - reservingStartNanos);
          }
          if (outcome instanceof Response.Overloaded) {
            windows.recordRefusal(group, gateway.node().getMonotonicNanos());
          }
          handleOutcome(attempt, group, outcome);
        });
  }

  private CommitAttempt createAttempt(
      CommitId id,
      Map<GroupId, CommitPart> parts,
      long maxTimestamp,
      Map<GroupId, Response.Staged> staged) {
    return new CommitAttempt(
        gateway,
        owner.getSchemaVersion(),
        owner.getContender(),
        id,
        readSet.getNewestTimestamp(),
        whole,
        parts,
        maxTimestamp,
        staged);
  }

  private void handleOutcome(CommitAttempt attempt, GroupId group, Response outcome) {
    if (outcome instanceof Response.Committed(long timestamp)) {
      finishCommitted(attempt, timestamp);
    } else {
      owner.getLockedGroups().addAll(attempt.getGroups());
      handleRejection(group, outcome);
    }
  }

  /** Clients that retry at once would otherwise keep this node busy with refusals. */
  private void refuseAfterDelay(GroupId group) {
    state = new Refusing();
    gateway
        .node()
        .schedule(
            REFUSAL_DELAY_NANOS,
            () -> {
              if (state instanceof Refusing) {
                handleRejection(group, new Response.Overloaded());
              }
            });
  }

  private void handleRejection(GroupId group, Response outcome) {
    if (outcome instanceof Response.WrongGroup
        && !owner.getExplicitLocks().isEmpty()
        && state instanceof Voting(CommitAttempt attempt)
        && attempt.isSingleEntry()
        && attemptCount++ < MAX_ATTEMPT_COUNT) {
      // Nothing was appended, so the lock holder can go on.
      startUnderExplicitLocks(false);
      return;
    }
    owner.releaseLocks();
    if (cancelled.getAsBoolean() && !(outcome instanceof Response.Unknown)) {
      finishWithFailure(LockingSession.createCancellation());
      return;
    }
    boolean mayRetry =
        attemptCount++ < MAX_ATTEMPT_COUNT
            && readSet.findSpeculativeRead() == null
            && owner.getExplicitLocks().isEmpty();
    switch (outcome) {
      case Response.Refused _, Response.WrongGroup _ when mayRetry ->
          enterReserving(this::startAttempt);
      case Response.Blocked _ when mayRetry -> {
        owner.shortenLockTimeout(gateway.node().getMonotonicNanos() - votingStartNanos);
        enterLocking(selectAwaitedPart(group));
      }
      case Response.ConditionFailed _, Response.Declined _ ->
          finish(
              readSet
                  .awaitDependencies()
                  .thenCompose(
                      _ -> CompletableFuture.failedFuture(gateway.toException(group, outcome))));
      case Response.Unknown _ when state instanceof Voting(CommitAttempt attempt) ->
          finishWithFailure(attempt.createUndecidedError(group));
      case Response.Unknown _ ->
          finishWithFailure(
              new MuroException(
                  SqlState.STATEMENT_COMPLETION_UNKNOWN, CommitAttempt.describeLostContact(group)));
      default -> finishWithFailure(gateway.toException(group, outcome));
    }
  }

  /**
   * Returns what a commit that {@code group} has blocked locks before it votes again. A credit that
   * stays reserved while its debit waits keeps its row's debits undecided, and two such commits in
   * opposite directions deadlock.
   */
  private CommitPart selectAwaitedPart(GroupId group) {
    CommitPart blocked =
        KeyOwnership.partitionCommit(gateway.node().getLayout(), whole).getOrDefault(group, whole);
    int maxCount = blocked.writes().stream().anyMatch(Write::isDelta) ? MAX_DELTA_BLOCKED_COUNT : 1;
    return ++blockedCount <= maxCount && spill == null && whole.reads().isEmpty() ? blocked : whole;
  }

  private void finishCommitted(CommitAttempt attempt, long timestamp) {
    owner.getLockedGroups().removeAll(attempt.getGroups());
    // The client's next statement would otherwise wait for the staged chunks.
    finish(
        attempt.isStaged()
            ? attempt.getResolution().thenApply(_ -> timestamp)
            : CompletableFuture.completedFuture(timestamp));
  }

  private void finishWithFailure(Throwable failure) {
    finish(CompletableFuture.failedFuture(failure));
  }

  private void finish(CompletableFuture<Long> outcome) {
    state = new Finished();
    owner.releaseLocks();
    GatewayContext.forwardResult(outcome, result);
  }
}
