package dev.muro.txn.server.commit;

import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockRequest;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.read.LatestReader;
import java.util.List;
import java.util.function.Consumer;

/** Times a leader's lock waits: the delay before a wound, the hold time and the lock timeout. */
final class LockWaiter {
  /** How long an older request waits before it wounds. It exceeds a home transaction's hold. */
  private static final long WOUND_GRACE_NANOS = 20 * Timeouts.MILLISECOND;

  private static final int MAX_BLOCKER_CHAIN_LENGTH = 8;

  private final GroupContext group;
  private final NodeServices node;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final PrepareTracker prepares;
  private final LockTable locks;

  LockWaiter(GroupContext group, LeaderGate gate, LeaderLog log, PrepareTracker prepares) {
    this.log = log;
    this.group = group;
    this.node = group.node();
    this.gate = gate;
    this.prepares = prepares;
    locks = prepares.getLocks();
  }

  /** Runs {@code next} once {@code requested} is available, or else answers {@code call}. */
  void awaitLocks(
      LockHolder holder, List<Lock> requested, boolean multiGroupCommit, Call call, Runnable next) {
    awaitLocks(holder, requested, multiGroupCommit, /* keepsPosition= */ false, call, next);
  }

  /**
   * With {@code keepsPosition}, the request stays queued while its gateway repeats it, so {@code
   * next} can run after {@code call} was answered.
   */
  private void awaitLocks(
      LockHolder holder,
      List<Lock> requested,
      boolean multiGroupCommit,
      boolean keepsPosition,
      Call call,
      Runnable next) {
    if (!holder.mayWait()) {
      if (locks.isUncontended(holder, requested)) {
        next.run();
      } else {
        call.sendReply(new Response.LockTimeout());
      }
      return;
    }
    LockWaitTimer timer = new LockWaitTimer(node);
    LockRequest request =
        new LockRequest(
            requested,
            timer.stopBefore(
                () -> {
                  holder.endWait();
                  next.run();
                }),
            timer.stopBefore(
                () ->
                    call.sendReply(
                        gate.isClosed()
                            ? group.createNotLeader()
                            : new Response.Conflict("an older transaction needed its locks"))));
    locks.requestLocks(holder, request);
    if (!locks.isWaiting(holder, request)) {
      return;
    }
    timer.start();
    long nowNanos = node.getMonotonicNanos();
    long timeoutNanos = holder.continueWait(nowNanos);
    long holdNanos = Math.max(WOUND_GRACE_NANOS, call.getRemainingHoldNanos(nowNanos));
    if (timeoutNanos <= holdNanos) {
      scheduleWhileWaiting(
          holder,
          request,
          timeoutNanos,
          timer.stopBefore(
              () -> {
                endHold(holder, new Response.LockTimeout(), call);
                locks.cancelRequest(holder);
              }));
    }
    scheduleWhileWaiting(
        holder,
        request,
        WOUND_GRACE_NANOS,
        () -> {
          locks.allowWounding(holder);
          scheduleWhileWaiting(
              holder,
              request,
              holdNanos - WOUND_GRACE_NANOS,
              timer.stopBefore(
                  () -> {
                    endHold(
                        holder,
                        multiGroupCommit
                            ? new Response.Blocked()
                            : new Response.Waiting(isBehindStuckPrepare(holder)),
                        call);
                    if (keepsPosition) {
                      scheduleWhileWaiting(
                          holder, request, Timeouts.HOLD_NANOS, () -> locks.cancelRequest(holder));
                    } else {
                      locks.cancelRequest(holder);
                    }
                  }));
        });
  }

  private void scheduleWhileWaiting(
      LockHolder holder, LockRequest request, long delayNanos, Runnable task) {
    node.schedule(
        delayNanos,
        () -> {
          if (locks.isWaiting(holder, request)) {
            task.run();
          }
        });
  }

  private boolean isBehindStuckPrepare(LockHolder holder) {
    LockHolder blocker = holder.getBlocker();
    for (int length = 0; length < MAX_BLOCKER_CHAIN_LENGTH && blocker != null; length++) {
      if (prepares.isStuck(blocker.getContender().id())) {
        return true;
      }
      blocker = blocker.getBlocker();
    }
    return false;
  }

  private void endHold(LockHolder holder, Response reply, Call call) {
    holder.setLastActiveNanos(node.getMonotonicNanos());
    if (!(reply instanceof Response.LockTimeout)) {
      prepares.getExplicitLocks().reportLongWait(holder);
    }
    if (gate.hasLease() && holder.getContender().id().gateway().equals(node.getSelf())) {
      node.getLocalLeases()
          .recordLease(
              group.getGroupId(),
              group.replica().getLeaseStartNanos(),
              group.replica().getLeaseDurationNanos());
    }
    call.sendReply(gate.hasLease() ? reply : group.createNotLeader());
  }

  /**
   * Runs {@code onAvailable} once nothing conflicts with the locks, or else answers {@code call}.
   *
   * @param keepsPosition whether the locks can be granted between two attempts of the request. A
   *     younger request would otherwise get them meanwhile, only to be wounded
   */
  void acquireLocks(
      Contender contender,
      long schemaVersion,
      List<Lock> requested,
      boolean keepsPosition,
      Call call,
      Consumer<LockHolder> beforeRequest,
      Consumer<LockHolder> onAvailable) {
    List<KeyRange> ranges = PartLocks.listRanges(requested);
    Runnable retry =
        () ->
            acquireLocks(
                contender,
                schemaVersion,
                requested,
                keepsPosition,
                call,
                beforeRequest,
                onAvailable);
    if (!gate.admitRead(ranges, schemaVersion, call, retry)) {
      return;
    }
    LockHolder holder = locks.openHolder(contender, node.getMonotonicNanos());
    if (holder.isPrepared()) {
      call.sendReply(new Response.Conflict("the request arrived after its transaction's prepare"));
      return;
    }
    beforeRequest.accept(holder);
    awaitLocks(
        holder,
        requested,
        /* multiGroupCommit= */ false,
        keepsPosition,
        call,
        () -> {
          if (keepsPosition && call.isAnswered()) {
            if (!gate.isDraining() && gate.findRejection(ranges, schemaVersion) == null) {
              locks.holdLocks(holder, requested);
            }
          } else if (gate.admitRead(ranges, schemaVersion, call, retry)) {
            onAvailable.accept(holder);
          }
        });
  }

  /** Sends a result that appends nothing, once {@code index} and {@code ceiling} are applied. */
  void replyWithoutEntry(Response reply, long index, long ceiling, LockHolder holder, Call call) {
    locks.releaseHolder(holder);
    group
        .waitList()
        .waitUntil(
            call,
            () ->
                group.replica().getAppliedIndex() >= index
                    && group.getLimits().ceiling() >= ceiling,
            () -> call.sendReply(reply));
  }

  /**
   * Sends {@code response}. An incomplete validation keeps its locks for the repeated request. A
   * {@code multiGroupCommit} completes it before it prepares again.
   */
  @SuppressWarnings("ReferenceEquality") // The constant equals any other incomplete validation.
  void replyToValidation(
      Response response, LockHolder holder, boolean multiGroupCommit, Call call) {
    if (response instanceof Response.Waiting && multiGroupCommit) {
      call.sendReply(new Response.Blocked());
    } else if (response == LatestReader.AWAITS_VERSIONS) {
      long index = log.getLastIndex();
      group.waitList().waitUntil(call, () -> log.isApplied(index), () -> call.sendReply(response));
    } else if (response instanceof Response.Waiting) {
      call.sendReply(response);
    } else {
      replyWithoutEntry(response, 0, 0, holder, call);
    }
  }
}
