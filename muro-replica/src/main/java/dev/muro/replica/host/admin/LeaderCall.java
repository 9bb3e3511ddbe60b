package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Busy;
import dev.muro.replica.host.admin.AdminProtocol.Changed;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.NotLeader;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Response;
import dev.muro.replica.host.admin.AdminProtocol.Running;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Repeats one request until a leader of its group gives a final outcome. */
final class LeaderCall {
  private static final long REQUEST_TIMEOUT_NANOS = OperationRunner.POLL_NANOS + SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** The time without a leader that works on the request. It covers several failovers. */
  private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(20);

  /**
   * A transfer ends when its target confirms it, so two with different targets could undo each
   * other for ever. One that has seen this many leader changes gives up.
   */
  private static final int MAX_TRANSFER_TERM_COUNT = 2;

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final Request request;
  private final BooleanSupplier isCancelled;
  private final CompletableFuture<Outcome> result = new CompletableFuture<>();
  private long progressNanos;
  private int retryCount;

  /** The leader's term in the directory after the first response; 0 until then. */
  private long firstTerm;

  /** The bytes that earlier executions copied, before a change of leader or a lost response. */
  private long earlierCopiedBytes;

  private long currentCopiedBytes;

  LeaderCall(
      NodeContext context,
      Rpc<Request, Response> rpc,
      Request request,
      BooleanSupplier isCancelled) {
    this.context = context;
    this.rpc = rpc;
    this.request = request;
    this.isCancelled = isCancelled;
    progressNanos = context.getNowNanos();
  }

  /** Returns a successful outcome, or fails with {@link GroupAdminException}. */
  CompletableFuture<Outcome> start() {
    GroupRoute route = context.directory().findNewestOrSuccessor(request.groupId());
    if (route == null) {
      fail(Reason.INVALID_REQUEST, "groupId " + request.groupId() + " is unknown");
    } else {
      send(route.leader());
    }
    return result;
  }

  private void send(NodeId destination) {
    if (isCancelled.getAsBoolean()) {
      fail(Reason.UNAVAILABLE, "the call was cancelled");
    } else if (context.directory().isMerged(request.groupId())) {
      finishForMergedGroup();
    } else if (isSupersededTransfer()) {
      fail(
          Reason.UNAVAILABLE,
          "the leadership of " + request.groupId() + " keeps moving to other nodes");
    } else if (context.getNowNanos() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
      fail(Reason.UNAVAILABLE, "no leader of " + request.groupId() + " accepted the request");
    } else {
      context
          .loop()
          .onComplete(
              rpc.call(destination, request, TrafficClass.FOREGROUND, REQUEST_TIMEOUT_NANOS),
              (response, failure) -> {
                if (failure == null) {
                  handleResponse(destination, response);
                } else {
                  retry(destination, null);
                }
              });
    }
  }

  private void finishForMergedGroup() {
    GroupRoute successor = context.directory().findNewestOrSuccessor(request.groupId());
    if (request instanceof AdminProtocol.Merge merge
        && successor != null
        && successor.equals(context.directory().findNewestOrSuccessor(merge.targetId()))) {
      result.complete(new Changed(successor.descriptor(), 0));
    } else {
      fail(Reason.GENERATION_MISMATCH, request.groupId() + " has been merged into another group");
    }
  }

  private boolean isSupersededTransfer() {
    GroupRoute route = context.directory().findNewestRoute(request.groupId());
    return request instanceof AdminProtocol.TransferLeader transfer
        && firstTerm > 0
        && route != null
        && !route.leader().equals(transfer.target())
        && route.leaderTerm() - firstTerm >= MAX_TRANSFER_TERM_COUNT;
  }

  private void handleResponse(NodeId source, Response response) {
    context.directory().mergeRoutesFrom(source, response.routes());
    GroupRoute route = context.directory().findNewestRoute(request.groupId());
    if (firstTerm == 0 && route != null) {
      firstTerm = route.leaderTerm();
    }
    switch (response.outcome()) {
      case Running running -> {
        progressNanos = context.getNowNanos();
        recordCopiedBytes(running.copiedBytes());
        send(source);
      }
      case Busy _ -> context.schedule(OperationRunner.POLL_NANOS / 2, () -> send(source));
      case NotLeader notLeader -> retry(source, notLeader.leaderHint());
      case Failed failed -> fail(failed.reason(), failed.message());
      case Changed changed -> {
        recordCopiedBytes(changed.copiedBytes());
        result.complete(new Changed(changed.descriptor(), earlierCopiedBytes + currentCopiedBytes));
      }
      default -> result.complete(response.outcome());
    }
  }

  private void recordCopiedBytes(long copiedBytes) {
    if (copiedBytes < currentCopiedBytes) {
      earlierCopiedBytes += currentCopiedBytes;
    }
    currentCopiedBytes = copiedBytes;
  }

  private void retry(NodeId previous, @Nullable NodeId leaderHint) {
    long delayNanos = context.directory().isMerged(request.groupId()) ? 0 : RETRY_DELAY_NANOS;
    context.schedule(delayNanos, () -> send(selectDestination(previous, leaderHint)));
  }

  private NodeId selectDestination(NodeId previous, @Nullable NodeId leaderHint) {
    GroupRoute route = context.directory().findNewestRoute(request.groupId());
    if (route == null) {
      return previous;
    }
    // Every other retry tries the voters in turn, so that stale hints cannot form a cycle.
    if (retryCount++ % 2 == 0) {
      NodeId hint = leaderHint == null ? route.leader() : leaderHint;
      if (!hint.equals(previous)) {
        return hint;
      }
    }
    List<NodeId> voters = route.descriptor().voters();
    return voters.get((retryCount / 2) % voters.size());
  }

  private void fail(Reason reason, String message) {
    result.completeExceptionally(new GroupAdminException(reason, message));
  }
}
