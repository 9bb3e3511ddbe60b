package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.RaftGroup;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.StatementAge;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.state.SortedWrites;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
  /** A leader that is still acquiring its lease rejects for about one round trip. */
  private static final int LEADER_RETRY_COUNT = 5;

  /** An attempt at a deposed leader gets this long to finish before it is given up. */
  private static final long DEPOSED_GRACE_NANOS = 150 * Timeouts.MILLISECOND;

  /** After a lost attempt, a call asks the other voters and returns to the leader in this time. */
  private static final long VOTER_ROUND_NANOS = 400 * Timeouts.MILLISECOND;

  /** After this wait, a prepare is taken to depend on an outage that no probe has found. */
  private static final long MAX_SLOW_PREPARE_NANOS = 15_000 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final Set<GroupCall> callsInFlight = new LinkedHashSet<>();

  private final SilentPeers silentPeers = new SilentPeers();
  private final GroupOutages outages = new GroupOutages();
  private final PauseDetector pauses = new PauseDetector();
  private final CommitWindows commitWindows = new CommitWindows();
  private final Set<GroupId> probedGroups = new HashSet<>();

  private boolean sweepScheduled;

  /** Creates a caller. {@link #start} must follow once the node has its directory. */
  public GroupCaller(NodeServices node) {
    this.node = node;
  }

  public CommitWindows getCommitWindows() {
    return commitWindows;
  }

  /** Starts to watch for leader changes. */
  public void start() {
    pauses.start(node.getMonotonicNanos());
    node.getDirectory().addListener(layout -> scheduleSweep());
  }

  /** Calls the group of {@code request}. The callback never runs inside this call. */
  public void callGroup(Request.ToGroup request, CallOptions options, Consumer<Response> callback) {
    callGroup(request, options, new StatementDeadline(), callback);
  }

  /** As above, with a timeout that is shortened by what earlier calls spent of {@code deadline}. */
  public void callGroup(
      Request.ToGroup request,
      CallOptions options,
      StatementDeadline deadline,
      Consumer<Response> callback) {
    new GroupCall(request, options, deadline, callback).start();
  }

  /**
   * Runs {@code onOverdue} if the statement of {@code deadline} must be refused while it waits for
   * another caller's request to {@code group}, which {@code isDone} ends.
   */
  public void watchSharedCall(
      GroupId group, StatementDeadline deadline, BooleanSupplier isDone, Runnable onOverdue) {
    long startNanos = node.getMonotonicNanos();
    node.schedule(
        RetryPolicy.MAX_BACKOFF_NANOS,
        () -> {
          if (isDone.getAsBoolean()) {
            return;
          }
          long nowNanos = node.getMonotonicNanos();
          long outageNanos = outages.getOutageNanos(group);
          boolean isUnreachable = lacksReachableMajority(group);
          if (isUnreachable || outageNanos >= Timeouts.HOLD_NANOS) {
            deadline.recordFailedAttempt(startNanos, nowNanos);
          }
          StatementAge age = deadline.getState(nowNanos);
          if (!pauses.wasJustPaused(age.ageNanos(), nowNanos)
              && RetryPolicy.isSharedWaitOverdue(age, isUnreachable, outageNanos)) {
            deadline.recordRefusedCall(nowNanos);
            onOverdue.run();
          } else {
            watchSharedCall(group, deadline, isDone, onOverdue);
          }
        });
  }

  /**
   * Returns whether {@code group} has answered since its refusal, or may have and the refusal is
   * already late.
   */
  public boolean shouldRepeatCall(GroupId group, StatementDeadline deadline) {
    return !lacksReachableMajority(group)
        && (outages.getOutageNanos(group) == 0
            || deadline.getState(node.getMonotonicNanos()).ageNanos()
                >= RetryPolicy.STATEMENT_DEADLINE_NANOS);
  }

  /** Sends {@code request} once to the last known leader and ignores the answer. */
  public void notifyLeader(Request.ToGroup request) {
    GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
    if (route != null) {
      node.sendNotification(route.leader(), request);
    }
  }

  /** Sends {@code request} once to the last known leader of {@code group}, if that is reachable. */
  boolean tryNotifyLeader(GroupId group, Request request) {
    GroupRoute route = node.getLayout().findGroup(group);
    if (route == null || !node.isReachable(route.leader())) {
      return false;
    }
    node.sendNotification(route.leader(), request);
    return true;
  }

  /** Gives up the attempts whose target is unreachable or no longer leads. */
  public void abandonDeadAttempts() {
    long nowNanos = node.getMonotonicNanos();
    pauses.recordActivity(nowNanos);
    outages.expireRecords(nowNanos);
    for (GroupCall call : List.copyOf(callsInFlight)) {
      call.abandonIfDead(nowNanos);
    }
  }

  /** Returns whether the group of {@code route} has failed all attempts for {@code nanos}. */
  public boolean isInOutage(GroupRoute route, long nanos) {
    long roundTripNanos = node.getRoundTripNanos(route.leader());
    return outages.getOngoingOutageNanos(
            route.getGroupId(), node.getMonotonicNanos(), roundTripNanos)
        >= nanos;
  }

  /** Records that the leader of {@code group} has answered a request that was not a call. */
  public void recordLeaderAnswer(GroupId group) {
    outages.recordLeaderAnswer(group);
  }

  /** Returns for how long {@code peer} has answered no attempt. */
  public long getSilenceNanos(NodeId peer) {
    return silentPeers.getSilenceNanos(peer, node.getMonotonicNanos());
  }

  private boolean lacksReachableMajority(GroupId group) {
    GroupRoute route = node.getLayout().findGroupOrSuccessor(group);
    return route != null && !node.reachesMajority(route);
  }

  private void abandonSilentLeaders() {
    long nowNanos = node.getMonotonicNanos();
    for (GroupCall call : List.copyOf(callsInFlight)) {
      call.abandonIfDeposedAndSilent(nowNanos);
    }
  }

  /** Records in {@link #outages} whether {@code group} has a leader, unless a probe is running. */
  private void probeGroup(GroupId group) {
    if (probedGroups.add(group)) {
      callGroup(
          new Request.GetOldestPrepare(group),
          CallOptions.DEFAULT,
          _ -> probedGroups.remove(group));
    }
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
    private final StatementDeadline deadline;
    private long spentNanos;
    private final Consumer<Response> callback;
    private final boolean idempotent;
    private final boolean isConfirmed;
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

    /** Those that were not sent. In the turn through the voters they could skip one for good. */
    private int skippedCount;

    private int heldCount;

    /** Whether the last retry was left to another call to the group. */
    private boolean hasSkippedAttempt;

    /** The last answer, if it was a wait and no attempt has failed since. */
    private Response.@Nullable Waiting lastWait;

    /** The sender of the last wait, if that was an ordinary one at the known leader. */
    private @Nullable NodeId holdingLeader;

    GroupCall(
        Request.ToGroup request,
        CallOptions options,
        StatementDeadline deadline,
        Consumer<Response> callback) {
      this.request = request;
      this.options = options;
      this.deadline = deadline;
      this.callback = callback;
      idempotent = !(request instanceof Request.Commit commit && commit.appendsEntry());
      isConfirmed = deadline.confirmsReads() && Request.Confirmed.reliesOnLease(request);
      preferredCopy = isConfirmed ? null : options.preferredCopy();
      progressNanos = node.getMonotonicNanos();
      heldNanos = progressNanos;
      spentNanos = deadline.computeSpentNanos(progressNanos);
      deadlineNanos = progressNanos + options.unavailableNanos() - spentNanos;
    }

    /** Lock holders that fail in turn would add up their attempts at a group that was refused. */
    void start() {
      if (preferredCopy == null
          && outages.wasJustRefused(request.group())
          && deadline.getState(progressNanos).ageNanos() >= RetryPolicy.MIN_TIMEOUT_NANOS
          && lacksReachableMajority(request.group())) {
        outages.recordRefusal(request.group(), progressNanos);
        node.execute(() -> callback.accept(new Response.Unavailable()));
      } else {
        sendAttempt();
      }
    }

    private void sendAttempt() {
      NodeId chosen = isCancelled() ? null : chooseTarget();
      if (chosen == null) {
        failureCount++;
        recordFailure();
        node.execute(this::retryAfterBackoff);
        return;
      }
      int number = ++attemptNumber;
      target = chosen;
      sentNanos = node.getMonotonicNanos();
      callsInFlight.add(this);
      silentPeers.recordAttempt(chosen, sentNanos);
      node.sendRequest(
          chosen,
          isConfirmed ? new Request.Confirmed(request) : request,
          options.selectTrafficClass(request),
          idempotent
              ? RetryPolicy.limitAttemptNanos(
                  options.attemptNanos(),
                  deadline.getState(sentNanos),
                  outages.getOutageNanos(request.group()))
              : options.attemptNanos(),
          response -> {
            if (response != null) {
              silentPeers.recordAnswer(chosen);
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
          && silentPeers.isSilent(current, nowNanos)) {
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
      if (route == null || (!idempotent && !node.reachesMajority(route))) {
        return null;
      }
      if (!route.leader().equals(knownLeader)) {
        knownLeader = route.leader();
        failureCount = 0;
      }
      if (failureCount < LEADER_RETRY_COUNT && node.isReachable(route.leader())) {
        skippedCount = 0;
        return route.leader();
      }
      // The other voters know of a new leader before the announcement may arrive here.
      List<NodeId> voters = route.descriptor().voters().stream().filter(node::isReachable).toList();
      return silentPeers.chooseVoter(
          voters, route.leader(), Math.abs(failureCount - skippedCount), node.getMonotonicNanos());
    }

    private void handleResponse(NodeId peer, @Nullable Response response) {
      attemptNumber++;
      target = null;
      callsInFlight.remove(this);
      if (response != null) {
        // The time that a live replica spent on a large request is not time without progress.
        deadlineNanos += Math.max(0, node.getMonotonicNanos() - sentNanos - Timeouts.ATTEMPT_NANOS);
      }
      if (preferredCopy == null && (response == null || response instanceof Response.NotLeader)) {
        outages.recordFailure(request.group(), node.getMonotonicNanos());
      } else if (preferredCopy == null) {
        outages.recordLeaderAnswer(request.group());
      }
      switch (response) {
        case null -> handleLostAttempt(peer);
        case Response.NotLeader rejection -> {
          if (lastWait != null && !lastWait.stuck()) {
            recordHoldOfFormerLeader(peer);
          }
          node.getDirectory().mergeRoutes(rejection.routes());
          retryAfterFailure();
        }
        case Response.WrongGroup rejection -> {
          node.getDirectory().mergeRoutes(rejection.routes());
          if (KeyOwnership.isRoutedTo(node.getLayout(), request)) {
            node.getDirectory().refreshFrom(peer);
            retryAfterFailure();
          } else {
            callback.accept(rejection);
          }
        }
        case Response.Waiting waiting -> {
          preferredCopy = null;
          failureCount = 0;
          lastWait = waiting;
          holdingLeader = !waiting.stuck() && peer.equals(knownLeader) ? peer : null;
          heldNanos = node.getMonotonicNanos();
          if (waiting.stuck()) {
            waiting.awaitedGroups().forEach(GroupCaller.this::probeGroup);
            recordStall();
          } else {
            recordOrdinaryWait();
          }
          resendAfterWait(waiting.stuck());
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
        long nowNanos = node.getMonotonicNanos();
        if (nowNanos < deadlineNanos
            && nowNanos - sentNanos > VOTER_ROUND_NANOS
            && node.isReachable(peer)) {
          deadlineNanos = Math.max(deadlineNanos, nowNanos + VOTER_ROUND_NANOS);
        }
      }
      retryAfterFailure();
    }

    /** Keeps the call alive, without a new full timeout: the wait may yet turn out to be stuck. */
    private void recordOrdinaryWait() {
      progressNanos = node.getMonotonicNanos();
      spentNanos = Math.min(spentNanos, deadline.computeSpentNanos(progressNanos));
      deadlineNanos =
          Math.max(
              deadlineNanos,
              progressNanos
                  + RetryPolicy.computeWaitGraceNanos(options.unavailableNanos(), spentNanos));
    }

    private void recordHoldOfFormerLeader(NodeId peer) {
      recordOrdinaryWait();
      if (peer.equals(node.getSelf())) {
        progressNanos =
            node.getLocalLeases().findStallStartNanos(request.group(), sentNanos, progressNanos);
      }
      heldNanos = progressNanos;
    }

    /** A leader that is lost during an ordinary wait gets as much time as at the call's start. */
    private void recordFailure() {
      if (lastWait != null && !lastWait.stuck()) {
        deadlineNanos =
            Math.max(deadlineNanos, progressNanos + options.unavailableNanos() - spentNanos);
      }
      lastWait = null;
      recordStall();
    }

    private @Nullable GroupId findBlockingGroup() {
      return lastWait == null
          ? null
          : lastWait.awaitedGroups().stream()
              .max(
                  Comparator.comparing(GroupCaller.this::lacksReachableMajority)
                      .thenComparingLong(outages::getOutageNanos))
              .orElse(null);
    }

    private void recordStall() {
      long nowNanos = node.getMonotonicNanos();
      long startNanos = describeCluster().isDegraded() ? progressNanos : heldNanos;
      if (nowNanos - startNanos >= Timeouts.HOLD_NANOS) {
        deadline.recordFailedAttempt(startNanos, nowNanos);
      }
    }

    private void retryAfterFailure() {
      recordFailure();
      if (preferredCopy != null || hasLeaderChanged()) {
        preferredCopy = null;
        retryNow();
      } else {
        failureCount++;
        retryAfterBackoff();
      }
    }

    /** A held commit is sent again whole, so many large ones would saturate their leader. */
    private void resendAfterWait(boolean isStuck) {
      long sizeBytes =
          request instanceof Request.Commit commit
              ? SortedWrites.computeSizeBytes(commit.part().writes())
              : 0;
      if (isStuck || sizeBytes <= RaftGroup.BULK_COMMAND_BYTES) {
        retryNow();
        return;
      }
      node.schedule(
          RetryPolicy.computeResendDelayNanos(sizeBytes, heldCount++),
          () -> {
            recordOrdinaryWait();
            retryNow();
          });
    }

    private void retryAfterBackoff() {
      int callerCount =
          request.group().equals(GroupDescriptor.SYSTEM_GROUP) ? node.listNodes().size() : 1;
      node.schedule(RetryPolicy.computeBackoffNanos(failureCount, callerCount), this::endBackoff);
    }

    private void endBackoff() {
      if (hasSkippedAttempt && outages.getOutageNanos(request.group()) == 0) {
        // The leader has answered another call.
        failureCount = 0;
      }
      retry(/* maySkip= */ !hasLeaderChanged());
    }

    private void retryNow() {
      retry(/* maySkip= */ false);
    }

    private void retry(boolean maySkip) {
      hasSkippedAttempt = false;
      if (isCancelled() || !shouldRetry()) {
        callback.accept(new Response.Unavailable(findBlockingGroup()));
      } else if (!KeyOwnership.isRoutedTo(node.getLayout(), request)) {
        callback.accept(new Response.WrongGroup(List.of()));
      } else if (maySkip && !outages.tryAcquireRetry(request.group(), node.getMonotonicNanos())) {
        hasSkippedAttempt = true;
        skippedCount++;
        failureCount++;
        recordFailure();
        retryAfterBackoff();
      } else {
        sendAttempt();
      }
    }

    private boolean isCancelled() {
      // Sessions share their reads of the catalog, and a transaction ends its own requests.
      return options.cancelled().getAsBoolean()
          || (request instanceof Request.SnapshotRead
              && (isConfirmed || !request.group().equals(GroupDescriptor.SYSTEM_GROUP))
              && deadline.isCancelled())
          || ((request instanceof Request.GetFreshTimestamp
                  || request instanceof Request.GetVoteBound)
              && deadline.isCancelled());
    }

    private RetryPolicy.ClusterState describeCluster() {
      GroupId group = request.group();
      // A lost minority leaves a prepare undecided only if a group has no leader, which probes
      // show.
      boolean mayBeSlowPrepare =
          lastWait != null
              && lastWait.stuck()
              && node.getMonotonicNanos() - progressNanos < MAX_SLOW_PREPARE_NANOS;
      return new RetryPolicy.ClusterState(
          failureCount > 0 && lacksReachableMajority(group),
          outages.wasJustRefused(group),
          !(mayBeSlowPrepare ? node.reachesAllMajorities() : node.reachesAllVoters()),
          outages.getOutageNanos(group),
          outages.findLongestOutageNanos());
    }

    private boolean shouldRetry() {
      long nowNanos = node.getMonotonicNanos();
      long ageNanos = Math.max(nowNanos - progressNanos, deadline.getState(nowNanos).ageNanos());
      if (pauses.wasJustPaused(ageNanos, nowNanos)) {
        // The pause has used up the timeout, and says nothing about the group.
        return true;
      }
      GroupId group = request.group();

      RetryPolicy.Decision decision =
          RetryPolicy.decide(
              new RetryPolicy.CallState(
                  nowNanos - progressNanos,
                  nowNanos - heldNanos,
                  deadlineNanos - nowNanos,
                  RetryPolicy.computeLeaderTimeoutNanos(options.unavailableNanos(), spentNanos),
                  deadline.hasRefusedCall(),
                  holdingLeader != null
                      && (hasLeaderChanged() || !holdingLeader.equals(knownLeader))),
              deadline.getState(nowNanos),
              describeCluster());
      if (decision == RetryPolicy.Decision.MAJORITY_UNREACHABLE) {
        outages.recordRefusal(group, nowNanos);
      }
      if (decision != RetryPolicy.Decision.RETRY) {
        deadline.recordRefusedCall(nowNanos);
      }
      return decision == RetryPolicy.Decision.RETRY;
    }

    private boolean hasLeaderChanged() {
      GroupRoute route = node.getLayout().findGroupOrSuccessor(request.group());
      return route != null && !route.leader().equals(knownLeader);
    }
  }
}
