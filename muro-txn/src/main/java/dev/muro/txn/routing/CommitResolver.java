package dev.muro.txn.routing;

import dev.muro.common.GroupId;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finishes multi-group commits. Any number of nodes may do so for the same commit at once. */
public final class CommitResolver {
  private final GroupCaller caller;

  public CommitResolver(GroupCaller caller) {
    this.caller = caller;
  }

  /**
   * Tells a participant of a commit, without waiting for an answer. If the message is lost, the
   * participant finds that the gateway no longer runs the transaction, and recovers the commit.
   */
  public void announceCommit(Request.Resolve resolve) {
    if (!caller.tryNotifyLeader(resolve.group(), new Request.AnnounceCommit(resolve))) {
      forwardOutcome(resolve);
    }
  }

  /** Repeats {@code resolve}, which did not reach a leader, until one has it or a timeout. */
  public void forwardOutcome(Request.Resolve resolve) {
    resolveCommit(resolve.id(), resolve.timestamp(), List.of(resolve.group()), () -> {});
  }

  /** Passes the answer of {@code group} to {@code GetOldestPrepare} to {@code callback}. */
  public void queryOldestPrepare(GroupId group, long horizon, Consumer<Response> callback) {
    caller.callGroup(new Request.GetOldestPrepare(group, horizon), CallOptions.DEFAULT, callback);
  }

  /**
   * Tells every participant the outcome.
   *
   * @param timestamp the commit timestamp, or {@code Resolve.ABORTED}
   * @param onFinished runs when every participant has answered or timed out
   */
  public void resolveCommit(
      CommitId id, long timestamp, List<GroupId> participants, Runnable onFinished) {
    resolveCommit(id, timestamp, participants, Map.of(), onFinished);
  }

  /** As above, with the {@code undecidedNanos} of each participant's {@code Resolve}. */
  public void resolveCommit(
      CommitId id,
      long timestamp,
      List<GroupId> participants,
      Map<GroupId, Long> undecidedNanos,
      Runnable onFinished) {
    List<Response> answers = new ArrayList<>(participants.size());
    for (GroupId group : participants) {
      caller.callGroup(
          new Request.Resolve(group, id, timestamp, undecidedNanos.getOrDefault(group, 0L)),
          CallOptions.DEFAULT,
          answer -> {
            answers.add(answer);
            if (answers.size() == participants.size()) {
              onFinished.run();
            }
          });
    }
  }

  /**
   * Decides a commit on behalf of a participant that has an unresolved prepare, and resolves it. A
   * participant that has not prepared refuses, which aborts the commit.
   *
   * @param onFinished runs when the attempt ends, whether or not it reached a decision
   */
  public void recoverCommit(CommitId id, List<GroupId> participants, Runnable onFinished) {
    Recovery recovery = new Recovery(id, participants, onFinished);
    for (GroupId group : participants) {
      caller.callGroup(
          new Request.QueryOutcome(group, id), CallOptions.DEFAULT, recovery::recordAnswer);
    }
  }

  private final class Recovery {
    private final CommitId id;
    private final List<GroupId> participants;
    private final Runnable onFinished;
    private int answerCount;
    private int preparedCount;
    private long highestPrepareTimestamp;
    private boolean decided;

    Recovery(CommitId id, List<GroupId> participants, Runnable onFinished) {
      this.id = id;
      this.participants = participants;
      this.onFinished = onFinished;
    }

    void recordAnswer(Response answer) {
      answerCount++;
      if (answer instanceof Response.Prepared(long timestamp)) {
        highestPrepareTimestamp = Math.max(highestPrepareTimestamp, timestamp);
        if (++preparedCount == participants.size()) {
          decideOutcome(highestPrepareTimestamp);
        }
      } else if (answer instanceof Response.Committed(long timestamp)) {
        decideOutcome(timestamp);
      } else if (answer instanceof Response.Refused || answer instanceof Response.Expired) {
        // A commit is retained until no prepare of it is left. So after Expired, either it was
        // aborted or this abort finds nothing to act on.
        decideOutcome(Request.Resolve.ABORTED);
      }
      if (!decided && answerCount == participants.size()) {
        onFinished.run();
      }
    }

    private void decideOutcome(long timestamp) {
      if (!decided) {
        decided = true;
        resolveCommit(id, timestamp, participants, onFinished);
      }
    }
  }
}
