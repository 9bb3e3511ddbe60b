package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.common.UndecidedCommitException;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.state.SortedWrites;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One parallel round that commits a transaction: one entry if it touches one group, otherwise a
 * prepare in each. Staged writes and speculative reads always need a prepare. A transaction that
 * writes nothing is only validated.
 */
final class CommitAttempt {
  /** The extra time per byte of a large commit: 1 MB/s, a share of the slowest link. */
  private static final long NANOS_PER_BYTE = 1000;

  private final GatewayContext gateway;
  private final long schemaVersion;
  private final Contender contender;
  private final CommitId id;
  private final Map<GroupId, CommitPart> parts;
  private final List<GroupId> participants;
  private final CallOptions options;
  private final Map<GroupId, Response.Staged> staged;
  private final CompletableFuture<Void> resolution = new CompletableFuture<>();
  private final long readTimestamp;
  private final long maxTimestamp;
  private final Map<GroupId, Long> voteNanos = new HashMap<>(4);
  private long commitTimestamp;
  private int pendingCount;
  private @Nullable GroupId unknownGroup;
  private @Nullable GroupId contendedGroup;
  private boolean finished;
  private boolean cancelled;
  private BiConsumer<GroupId, Response> listener = (group, outcome) -> {};

  CommitAttempt(
      GatewayContext gateway,
      long schemaVersion,
      Contender contender,
      CommitId id,
      long readTimestamp,
      CommitPart whole,
      Map<GroupId, CommitPart> parts,
      long maxTimestamp,
      Map<GroupId, Response.Staged> staged) {
    this.parts = parts;
    this.maxTimestamp = maxTimestamp;
    this.staged = staged;
    this.readTimestamp = readTimestamp;
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
    this.contender = contender;
    this.id = id;

    staged
        .keySet()
        .forEach(
            group -> parts.putIfAbsent(group, new CommitPart(List.of(), List.of(), List.of())));
    boolean validateOnly = whole.writes().isEmpty() && whole.conditions().isEmpty();
    boolean needsPrepare =
        !staged.isEmpty()
            || (!whole.reads().isEmpty()
                && whole.reads().stream().anyMatch(read -> read.stamp().speculative()));
    participants =
        !needsPrepare && (parts.size() <= 1 || validateOnly)
            ? List.of()
            : List.copyOf(parts.keySet());
    long byteCount = SortedWrites.computeSizeBytes(whole.writes());
    options =
        CallOptions.DEFAULT
            .withExtraTime(byteCount * NANOS_PER_BYTE)
            .withCancellation(() -> finished);
  }

  /**
   * Completes when all prepares of a staged attempt are resolved, or their groups have timed out.
   */
  CompletableFuture<Void> getResolution() {
    return resolution;
  }

  boolean isStaged() {
    return !staged.isEmpty();
  }

  /** Returns whether one request decides the attempt, without a prepare. */
  boolean isSingleEntry() {
    return participants.isEmpty() && parts.size() == 1;
  }

  /** Makes {@code group} learn the other votes early, if it is a participant in another site. */
  void setContendedGroup(@Nullable GroupId group) {
    GroupRoute route = group == null ? null : gateway.node().getLayout().findGroup(group);
    if (route != null
        && participants.contains(group)
        && staged.isEmpty()
        && !gateway.node().isInSameSite(route.leader())) {
      contendedGroup = group;
    }
  }

  Set<GroupId> getGroups() {
    return parts.keySet();
  }

  /**
   * Sends the round. The listener gets {@code Committed}, {@code Unknown}, or the rejection that
   * guarantees that this attempt is never applied, with the group that caused it.
   */
  void start(BiConsumer<GroupId, Response> outcomeListener) {
    listener = outcomeListener;
    pendingCount = parts.size();
    CallOptions commitOptions = options.withCancellation(() -> finished || cancelled);
    if (parts.isEmpty()) {
      listener.accept(GroupDescriptor.SYSTEM_GROUP, new Response.Committed(id.startTimestamp()));
    }
    parts.forEach(
        (group, part) ->
            gateway
                .caller()
                .callGroup(
                    new Request.Commit(
                        group,
                        schemaVersion,
                        id,
                        contender.priority(),
                        contender.lockTimeoutNanos(),
                        readTimestamp,
                        maxTimestamp,
                        participants,
                        part,
                        staged.get(group)),
                    commitOptions,
                    gateway.deadline(),
                    response -> handleAnswer(group, response)));
  }

  /** Like {@link #start} for an attempt whose only part was sent to {@code group} before. */
  void resume(GroupId group, BiConsumer<GroupId, Response> outcomeListener) {
    listener = outcomeListener;
    pendingCount = 1;
    handleAnswer(group, new Response.Unknown());
  }

  /**
   * Sends no part again, and makes the leaders reject the parts that still wait. The votes decide
   * the outcome as before.
   */
  void cancel() {
    cancelled = true;
    parts
        .keySet()
        .forEach(
            group -> gateway.caller().notifyLeader(new Request.Release(group, contender.id())));
  }

  static String describeLostContact(GroupId group) {
    return "lost contact with group "
        + group.value()
        + " during the commit; the transaction is applied whole or not at all";
  }

  /** Returns the error for an outcome of {@code Unknown}. It does not retain the writes. */
  UndecidedCommitException createUndecidedError(GroupId group) {
    GatewayContext context = gateway;
    CommitId commitId = id;
    List<GroupId> groups = List.copyOf(parts.keySet());
    return new UndecidedCommitException(
        describeLostContact(group),
        () ->
            context.submit(
                () ->
                    CompletableFuture.allOf(
                        groups.stream()
                            .map(each -> awaitVote(context, each, commitId))
                            .toArray(CompletableFuture<?>[]::new))));
  }

  /** Completes once {@code group} has logged its part of the commit or a refusal of it. */
  private static CompletableFuture<Void> awaitVote(
      GatewayContext gateway, GroupId group, CommitId id) {
    CompletableFuture<Void> vote = new CompletableFuture<>();
    queryVote(gateway, new Request.QueryOutcome(group, id), vote);
    return vote;
  }

  private static void queryVote(
      GatewayContext gateway, Request.QueryOutcome query, CompletableFuture<Void> vote) {
    gateway
        .caller()
        .callGroup(
            query,
            CallOptions.DEFAULT,
            answer -> {
              if (answer instanceof Response.Prepared
                  || answer instanceof Response.Committed
                  || answer instanceof Response.Refused
                  || answer instanceof Response.Expired
                  || gateway.node().getLayout().findGroupOrSuccessor(query.group()) == null) {
                vote.complete(null);
              } else {
                gateway.node().schedule(Timeouts.TICK_NANOS, () -> queryVote(gateway, query, vote));
              }
            });
  }

  private void handleAnswer(GroupId group, Response response) {
    if (!(response instanceof Response.Unknown)) {
      recordVote(group, response);
      return;
    }
    gateway
        .caller()
        .callGroup(
            new Request.QueryOutcome(group, id),
            options,
            gateway.deadline(),
            outcome -> {
              boolean inconclusive =
                  outcome instanceof Response.Unavailable || outcome instanceof Response.Expired;
              recordVote(group, inconclusive ? response : outcome);
            });
  }

  private void recordVote(GroupId group, Response vote) {
    if (finished) {
      return;
    }
    switch (vote) {
      case Response.Prepared(long timestamp) -> {
        commitTimestamp = Math.max(commitTimestamp, timestamp);
        voteNanos.put(group, gateway.node().getMonotonicNanos());
      }
      case Response.Committed(long timestamp) ->
          commitTimestamp = Math.max(commitTimestamp, timestamp);
      case Response.Unknown _ -> unknownGroup = group;
      default -> {
        // This group has not appended the attempt and is never sent it again.
        finishAttempt(Request.Resolve.ABORTED, group, vote);
        return;
      }
    }
    if (--pendingCount > 0) {
      if (contendedGroup != null
          && pendingCount == 1
          && voteNanos.size() == participants.size() - 1
          && !voteNanos.containsKey(contendedGroup)) {
        reportVotes(contendedGroup);
      }
      return;
    }
    if (unknownGroup == null) {
      finishAttempt(commitTimestamp, group, new Response.Committed(commitTimestamp));
    } else {
      // The participants recover the commit once this gateway no longer reports it as running.
      finished = true;
      listener.accept(unknownGroup, new Response.Unknown());
    }
  }

  /**
   * Sends the votes to {@code last}, which has not answered yet. The queries come first, since a
   * fresh read may ignore a prepare whose vote only its gateway knows.
   */
  private void reportVotes(GroupId last) {
    Request.ReportVotes report = new Request.ReportVotes(last, id, commitTimestamp);
    Set<GroupId> unqueriedGroups = new LinkedHashSet<>(participants);
    unqueriedGroups.remove(last);
    for (GroupId group : List.copyOf(unqueriedGroups)) {
      gateway
          .caller()
          .callGroup(
              new Request.QueryOutcome(group, id),
              options,
              answer -> {
                if (answer instanceof Response.Prepared
                    && unqueriedGroups.remove(group)
                    && unqueriedGroups.isEmpty()
                    && !finished) {
                  gateway.caller().notifyLeader(report);
                }
              });
    }
  }

  private void finishAttempt(long timestamp, GroupId group, Response outcome) {
    finished = true;
    long nowNanos = gateway.node().getMonotonicNanos();
    Map<GroupId, Long> undecidedNanos = new HashMap<>(4);
    voteNanos.forEach((voter, nanos) -> undecidedNanos.put(voter, nowNanos - nanos));
    if (timestamp == Request.Resolve.ABORTED || !staged.isEmpty()) {
      gateway
          .resolver()
          .resolveCommit(
              id, timestamp, participants, undecidedNanos, () -> resolution.complete(null));
    } else {
      for (GroupId participant : participants) {
        gateway
            .resolver()
            .announceCommit(
                new Request.Resolve(
                    participant, id, timestamp, undecidedNanos.getOrDefault(participant, 0L)));
      }
    }
    listener.accept(group, outcome);
  }
}
