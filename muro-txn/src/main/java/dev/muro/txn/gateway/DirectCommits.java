package dev.muro.txn.gateway;

import dev.muro.common.EventLoop;
import dev.muro.common.GroupId;
import dev.muro.common.WorkClass;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.GroupCaller;
import dev.muro.txn.routing.LocalLeaders;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayDeque;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the commits that sessions have prepared for this node's own leaders, without a {@link
 * CommitCoordinator} or a call. A commit that would have to wait or fail goes to a coordinator
 * untouched, and so does one whose outcome becomes unknown. See journal/batched-commits.md.
 */
final class DirectCommits {
  /** Gets exactly one call for a commit, on the node loop. */
  interface Listener {
    void onCommitted(long timestamp);

    /** Nothing was appended. */
    void onDeclined();

    /** The commit {@code id} is in the log of {@code group}, or may be. */
    void onUnknown(GroupId group, CommitId id);
  }

  private final NodeServices node;
  private final GroupCaller caller;
  private final ActivityRegistry registry;

  /** The appended commits in the order of their timeouts, and some that were answered. */
  private final ArrayDeque<AppendedCommit> appendedCommits = new ArrayDeque<>();

  private boolean isTimerScheduled;

  DirectCommits(NodeServices node, GroupCaller caller, ActivityRegistry registry) {
    this.node = node;
    this.caller = caller;
    this.registry = registry;
  }

  /** Starts {@code commit}, which is declined if {@code isCancelled} by then. Thread-safe. */
  void submitCommit(
      LocalLeaders.PreparedCommit commit,
      long schemaVersion,
      BooleanSupplier isCancelled,
      Listener listener) {
    Runnable append =
        () -> {
          if (isCancelled.getAsBoolean() || !tryAppend(commit, schemaVersion, listener)) {
            listener.onDeclined();
          }
        };
    EventLoop loop = node.getLoop();
    if (commit.needsDisk()) {
      // After a failed read, the leader meets the error itself.
      loop.onComplete(
          loop.offload(WorkClass.READ, Executors.callable(commit::readFromDisk)),
          (_, _) -> loop.execute(append));
    } else {
      loop.runOnCaller(() -> loop.executeLazily(append, commit::isSendPending));
    }
  }

  private boolean tryAppend(
      LocalLeaders.PreparedCommit commit, long schemaVersion, Listener listener) {
    GroupRoute route = node.getLayout().findGroup(commit.getGroupId());
    // A commit that cannot succeed is not appended, since that would turn 57P03 into 40003.
    if (route == null || !node.reachesMajority(route)) {
      return false;
    }
    AppendedCommit appended =
        new AppendedCommit(
            commit.getGroupId(),
            new CommitId(node.getClock().nextTimestamp(), registry.createTransactionId()),
            node.getMonotonicNanos() + Timeouts.ATTEMPT_NANOS,
            listener);
    if (!commit.tryAppend(appended.id, schemaVersion, appended)) {
      return false;
    }
    appendedCommits.add(appended);
    scheduleTimer();
    return true;
  }

  private void scheduleTimer() {
    if (!isTimerScheduled && !appendedCommits.isEmpty()) {
      isTimerScheduled = true;
      node.schedule(
          Math.max(0, appendedCommits.getFirst().deadlineNanos - node.getMonotonicNanos()),
          this::expireCommits);
    }
  }

  private void expireCommits() {
    isTimerScheduled = false;
    long nowNanos = node.getMonotonicNanos();
    while (!appendedCommits.isEmpty() && appendedCommits.getFirst().deadlineNanos <= nowNanos) {
      appendedCommits.getFirst().accept(new Response.Unknown());
    }
    scheduleTimer();
  }

  private final class AppendedCommit implements Consumer<Response> {
    private final GroupId group;
    private final CommitId id;
    private final long deadlineNanos;

    /** Null after the first answer. */
    private @Nullable Listener listener;

    AppendedCommit(GroupId group, CommitId id, long deadlineNanos, Listener listener) {
      this.group = group;
      this.id = id;
      this.deadlineNanos = deadlineNanos;
      this.listener = listener;
    }

    @Override
    public void accept(Response answer) {
      Listener answered = listener;
      listener = null;
      while (!appendedCommits.isEmpty() && appendedCommits.getFirst().listener == null) {
        appendedCommits.removeFirst();
      }
      if (answered == null) {
        return;
      }
      if (answer instanceof Response.Committed(long timestamp)) {
        caller.recordLeaderAnswer(group);
        answered.onCommitted(timestamp);
      } else {
        answered.onUnknown(group, id);
      }
    }
  }
}
