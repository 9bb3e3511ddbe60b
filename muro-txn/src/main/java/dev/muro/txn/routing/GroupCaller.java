package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to a group until a replica serves it, across leader changes and lock waits.
 *
 * <p>A call ends with the replica's answer, or with one of:
 *
 * <ul>
 *   <li>{@code WrongGroup}, once the local layout shows the keys' new owners;
 *   <li>{@code Unavailable}, after the timeout or a cancellation;
 *   <li>{@code Unknown}, only for a commit whose attempt got no answer. It is never sent again.
 * </ul>
 */
public final class GroupCaller {
  private static final long BACKOFF_STEP_NANOS = 4 * Timeouts.MILLISECOND;
  private static final long MAX_BACKOFF_NANOS = 60 * Timeouts.MILLISECOND;

  /** A leader that is still acquiring its lease rejects for about one round trip. */
  private static final int LEADER_RETRY_COUNT = 5;

  /** An attempt at a deposed leader gets this long to finish before it is given up. */
  private static final long DEPOSED_GRACE_NANOS = 150 * Timeouts.MILLISECOND;

  /** What a call has left after an ordinary wait. It covers a lost message or a leader transfer. */
  private static final long WAIT_GRACE_NANOS = 1200 * Timeouts.MILLISECOND;

  /**
   * A peer that has answered nothing for this long gets no grace. A held request is answered
   * sooner.
   */
  private static final long SILENT_NANOS = 2 * Timeouts.HOLD_NANOS;

  /** The wait for a group that was just refused. Lock holders that fail in turn add theirs up. */
  private static final long REPEATED_REFUSAL_NANOS = 100 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final Set<GroupCall> callsInFlight = new LinkedHashSet<>();

  /** For each peer, the send time of the first attempt since its last answer. */
  private final Map<NodeId, Long> silentSinceNanos = new HashMap<>();

  /** When each group was last refused for its unreachable majority. */
  private final Map<GroupId, Long> refusalNanos = new HashMap<>();

  private boolean sweepScheduled;

  /** Creates a caller. {@link #start} must follow once the node has its directory. */
  public GroupCaller(NodeServices node) {
    this.node = node;
  }

  /** Starts to watch for leader changes. */
  public void start() {
    node.getDirectory().addListener(layout -> scheduleSweep());
  }

  /** Calls the group of {@code request}. The callback never runs inside this call. */
  public void callGroup(Request.ToGroup request, CallOptions options, Consumer<Response> callback) {
    callGroup(request, options, new StallBudget(), callback);
  }

  /** As above, with a timeout that is shortened by what earlier calls spent of {@code budget}. */
  public void callGroup(
      Request.ToGroup request,
      CallOptions options,
      StallBudget budget,
      Consumer<Response> callback) {
    new GroupCall(request, options, budget, callback).sendAttempt();
  }

  /** Sends {@code request} once to the last known leader and ignores the answer. */
  public void notifyLeader(Request.ToGroup request) {
    GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
    if (route != null) {
      node.sendNotification(route.leader(), request);
    }
  }

  /** Gives up the attempts whose target is unreachable or no longer leads. */
  public void abandonDeadAttempts() {
    long nowNanos = node.getMonotonicNanos();
    refusalNanos.values().removeIf(nanos -> nowNanos - nanos > Timeouts.ATTEMPT_NANOS);
    for (GroupCall call : List.copyOf(callsInFlight)) {
      call.abandonIfDead(nowNanos);
    }
  }

  private void abandonSilentLeaders() {
    long nowNanos = node.getMonotonicNanos();
    for (GroupCall call : List.copyOf(callsInFlight)) {
      call.abandonIfDeposedAndSilent(nowNanos);
    }
  }

  private boolean isSilent(NodeId peer, long nowNanos) {
    return nowNanos - silentSinceNanos.getOrDefault(peer, nowNanos) >= SILENT_NANOS;
  }

  private void scheduleSweep() {
    node.execute(this::abandonSilentLeaders);
    if (!sweepScheduled) {
      sweepScheduled = true;
      node.schedule(
          DEPOSED_GRACE_NANOS,
          () -> {
            sweepScheduled = false;
            abandonDeadAttempts();
          });
    }
  }

  private final class GroupCall {
    private final Request.ToGroup request;
    private final CallOptions options;
    private final StallBudget budget;
    private final long spentNanos;
    private final Consumer<Response> callback;
    private final boolean idempotent;
    private @Nullable NodeId preferredCopy;
    private long deadlineNanos;

    /** When the call began, or a replica last reported any wait. */
    private long heldNanos;

    /** When the call began, or a replica last reported an ordinary wait. */
    private long progressNanos;

    /** Identifies the attempt in flight; answers to earlier attempts are ignored. */
    private int attemptNumber;

    private @Nullable NodeId target;
    private long sentNanos;

    /** The leader in the layout at the last attempt. */
    private @Nullable NodeId knownLeader;

    /** The failed attempts since {@link #knownLeader} changed or the call made progress. */
    private int failureCount;

    GroupCall(
        Request.ToGroup request,
        CallOptions options,
        StallBudget budget,
        Consumer<Response> callback) {
      this.request = request;
      this.options = options;
      this.budget = budget;
      this.callback = callback;
      idempotent = !(request instanceof Request.Commit commit && commit.appendsEntry());
      preferredCopy = options.preferredCopy();
      progressNanos = node.getMonotonicNanos();
      heldNanos = progressNanos;
      spentNanos = budget.computeSpentNanos(progressNanos);
      deadlineNanos = progressNanos + options.unavailableNanos() - spentNanos;
    }

    void sendAttempt() {
      NodeId chosen = options.cancelled().getAsBoolean() ? null : chooseTarget();
      if (chosen == null) {
        failureCount++;
        recordStall();
        node.execute(this::retryAfterBackoff);
        return;
      }
      int number = ++attemptNumber;
      target = chosen;
      sentNanos = node.getMonotonicNanos();
      callsInFlight.add(this);
      silentSinceNanos.putIfAbsent(chosen, sentNanos);
      node.sendRequest(
          chosen,
          request,
          options.trafficClass(),
          idempotent
              ? budget.limitAttemptNanos(sentNanos, options.attemptNanos())
              : options.attemptNanos(),
          response -> {
            if (response != null) {
              silentSinceNanos.remove(chosen);
            }
            if (number == attemptNumber) {
              handleResponse(chosen, response);
            }
          });
    }

    void abandonIfDead(long nowNanos) {
      NodeId current = target;
      if (current == null || nowNanos - sentNanos < DEPOSED_GRACE_NANOS) {
        return;
      }
      if (!node.isReachable(current) || (current.equals(knownLeader) && hasLeaderChanged())) {
        handleResponse(current, null);
      }
    }

    void abandonIfDeposedAndSilent(long nowNanos) {
      NodeId current = target;
      if (current != null
          && current.equals(knownLeader)
          && hasLeaderChanged()
          && isSilent(current, nowNanos)) {
        handleResponse(current, null);
      }
    }

    private @Nullable NodeId chooseTarget() {
      if (preferredCopy != null && node.isReachable(preferredCopy)) {
        return preferredCopy;
      }
      preferredCopy = null;
      GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
      // A commit that cannot succeed is not sent: a lost answer would turn 57P03 into 40003.
      if (route == null || (!idempotent && !hasReachableMajority(route))) {
        return null;
      }
      if (!route.leader().equals(knownLeader)) {
        knownLeader = route.leader();
        failureCount = 0;
      }
      if (failureCount < LEADER_RETRY_COUNT && node.isReachable(route.leader())) {
        return route.leader();
      }
      // The other voters know of a new leader before the announcement may arrive here.
      List<NodeId> voters = route.descriptor().voters().stream().filter(node::isReachable).toList();
      // A replaced leader counts as reachable for 2 s, and an attempt there would take its full
      // timeout.
      List<NodeId> answering =
          voters.stream()
              .filter(
                  voter ->
                      voter.equals(route.leader()) || !isSilent(voter, node.getMonotonicNanos()))
              .toList();
      List<NodeId> candidates = answering.isEmpty() ? voters : answering;
      return candidates.isEmpty() ? null : candidates.get(failureCount % candidates.size());
    }

    private void handleResponse(NodeId peer, @Nullable Response response) {
      attemptNumber++;
      target = null;
      callsInFlight.remove(this);
      if (response != null) {
        // The time that a live replica spent on a large request is not time without progress.
        deadlineNanos += Math.max(0, node.getMonotonicNanos() - sentNanos - Timeouts.ATTEMPT_NANOS);
      }
      switch (response) {
        case null -> handleLostAttempt(peer);
        case Response.NotLeader rejection -> {
          node.getDirectory().mergeRoutes(rejection.routes());
          retryAfterFailure();
        }
        case Response.WrongGroup rejection -> {
          node.getDirectory().mergeRoutes(rejection.routes());
          if (isRoutedHere()) {
            node.getDirectory().refreshFrom(peer);
            retryAfterFailure();
          } else {
            callback.accept(rejection);
          }
        }
        case Response.Waiting waiting -> {
          preferredCopy = null;
          failureCount = 0;
          heldNanos = node.getMonotonicNanos();
          if (waiting.stuck()) {
            recordStall();
          } else {
            recordOrdinaryWait();
          }
          retryNow();
        }
        default -> callback.accept(response);
      }
    }

    private void handleLostAttempt(NodeId peer) {
      if (!idempotent) {
        callback.accept(new Response.Unknown());
        return;
      }
      if (preferredCopy == null && peer.equals(knownLeader)) {
        failureCount = Math.max(failureCount, LEADER_RETRY_COUNT);
      }
      retryAfterFailure();
    }

    /** Keeps the call alive, without a new full timeout: the wait may yet turn out to be stuck. */
    private void recordOrdinaryWait() {
      progressNanos = node.getMonotonicNanos();
      long graceNanos = Math.max(Timeouts.TICK_NANOS, WAIT_GRACE_NANOS - spentNanos);
      long extraNanos = Math.max(0, options.unavailableNanos() - Timeouts.UNAVAILABLE_NANOS);
      deadlineNanos = Math.max(deadlineNanos, progressNanos + graceNanos + extraNanos);
    }

    /** Returns whether waiting is pointless until a partition ends or nodes return. */
    private boolean isMajorityUnreachable() {
      GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
      if (failureCount == 0 || route == null || hasReachableMajority(route)) {
        return false;
      }
      long nowNanos = node.getMonotonicNanos();
      long timeoutNanos =
          refusalNanos.containsKey(request.group())
              ? REPEATED_REFUSAL_NANOS
              : StallBudget.MIN_TIMEOUT_NANOS;
      if (nowNanos - progressNanos < timeoutNanos && !budget.isDeadlineReached(nowNanos)) {
        return false;
      }
      refusalNanos.put(request.group(), nowNanos);
      return true;
    }

    private boolean hasReachableMajority(GroupRoute route) {
      List<NodeId> voters = route.descriptor().voters();
      int reachableCount = 0;
      for (NodeId voter : voters) {
        reachableCount += node.isReachable(voter) ? 1 : 0;
      }
      return reachableCount > voters.size() / 2;
    }

    /**
     * Returns whether the statement's deadline ends this call, which is not in an ordinary wait.
     */
    private boolean isOverdue() {
      long nowNanos = node.getMonotonicNanos();
      return budget.isDeadlineReached(nowNanos)
          && budget.hasOutlastedFailover(nowNanos)
          && nowNanos - progressNanos >= DEPOSED_GRACE_NANOS
          && (nowNanos - heldNanos >= DEPOSED_GRACE_NANOS || !node.reachesAllNodes());
    }

    private void recordStall() {
      if (node.getMonotonicNanos() - progressNanos >= Timeouts.HOLD_NANOS) {
        budget.recordFailedAttempt(progressNanos, node.getMonotonicNanos());
      }
    }

    private void retryAfterFailure() {
      recordStall();
      if (preferredCopy != null || hasLeaderChanged()) {
        preferredCopy = null;
        retryNow();
      } else {
        failureCount++;
        retryAfterBackoff();
      }
    }

    private void retryAfterBackoff() {
      node.schedule(Math.min(MAX_BACKOFF_NANOS, failureCount * BACKOFF_STEP_NANOS), this::retryNow);
    }

    private void retryNow() {
      if (options.cancelled().getAsBoolean()
          || isMajorityUnreachable()
          || hasTimedOut()
          || isOverdue()) {
        callback.accept(new Response.Unavailable());
      } else if (!isRoutedHere()) {
        callback.accept(new Response.WrongGroup(List.of()));
      } else {
        sendAttempt();
      }
    }

    /**
     * An old prepare or an earlier call's stall suggests a lost majority only if a node is
     * unreachable. Otherwise the cause is a lock wait or a planned change, which is no failure.
     * Neither leaves a group without a leader for {@link #WAIT_GRACE_NANOS}.
     */
    private boolean hasTimedOut() {
      long nowNanos = node.getMonotonicNanos();
      long fullNanos = options.unavailableNanos();
      long leaderlessTimeoutNanos =
          Math.max(fullNanos - spentNanos, Math.min(fullNanos, WAIT_GRACE_NANOS));
      return nowNanos >= deadlineNanos
          && (nowNanos - heldNanos >= leaderlessTimeoutNanos || !node.reachesAllNodes());
    }

    private boolean hasLeaderChanged() {
      GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
      return route != null && !route.leader().equals(knownLeader);
    }

    private boolean isRoutedHere() {
      GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
      if (route == null) {
        return true;
      }
      // A merged group's successor answers only its requests without keys, such as those about
      // outcomes.
      List<KeyRange> ranges = request.listRanges();
      return route.getGroupId().equals(request.group())
          ? KeyOwnership.ownsAll(route.descriptor(), ranges)
          : ranges.isEmpty();
    }
  }
}
