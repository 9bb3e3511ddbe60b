package dev.muro.txn.server;

import dev.muro.common.NodeId;
import dev.muro.common.resource.Admission;
import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.replica.GroupDescriptor;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the first requests of other gateways' transactions through the node's admission queue. */
public final class LeaderAdmission {
  private final NodeServices node;
  private final TxnServer server;

  public LeaderAdmission(NodeServices node, TxnServer server) {
    this.node = node;
    this.server = server;
  }

  /**
   * Serves or refuses {@code request} of {@code source}, and passes one answer to {@code reply}.
   */
  public void handleRequest(
      NodeId source, Request.ToGroup request, boolean isConfirmed, Consumer<Response> reply) {
    long arrivalNanos = node.getMonotonicNanos();
    // This node's own sessions were admitted before they began their transactions.
    AdmissionClass type =
        source.equals(node.getSelf()) || request.group().equals(GroupDescriptor.SYSTEM_GROUP)
            ? null
            : classifyRequest(source, request);
    if (type == null) {
      server.handleRequest(request, isConfirmed, arrivalNanos, reply);
      return;
    }
    AdmissionQueue queue = chooseQueue(request);
    Admission.Permit permit = queue.tryAdmit(type);
    if (permit != null) {
      applyDecision(permit, request, isConfirmed, arrivalNanos, reply);
    } else {
      var _ =
          queue
              .enqueueRequest(type)
              .thenAccept(
                  decision ->
                      node.execute(
                          () ->
                              applyDecision(decision, request, isConfirmed, arrivalNanos, reply)));
    }
  }

  private void applyDecision(
      Admission decision,
      Request.ToGroup request,
      boolean isConfirmed,
      long arrivalNanos,
      Consumer<Response> reply) {
    switch (decision) {
      case Admission.Permit permit ->
          server.handleRequest(
              request,
              isConfirmed,
              arrivalNanos,
              response -> {
                chooseQueue(request).releasePermit(permit);
                reply.accept(response);
              });
      case Admission.Refusal refusal ->
          reply.accept(
              refusal == Admission.Refusal.POSTPONED
                  ? new Response.Waiting(false)
                  : new Response.Overloaded());
    }
  }

  private AdmissionQueue chooseQueue(Request.ToGroup request) {
    return request instanceof Request.SnapshotRead
        ? node.getControls().readAdmission()
        : node.getControls().admission();
  }

  /** Returns null for a request that continues or ends work, and so never waits. */
  private @Nullable AdmissionClass classifyRequest(NodeId source, Request.ToGroup request) {
    AdmissionClass newTransaction =
        node.isInSameSite(source)
            ? AdmissionClass.NEIGHBOR_TRANSACTION
            : AdmissionClass.REMOTE_TRANSACTION;
    return switch (request) {
      case Request.SnapshotRead read when read.mode() == SnapshotMode.PICK -> newTransaction;
      case Request.LockedRead read when isNew(request, read.contender().id()) -> newTransaction;
      case Request.FieldRead(var read, _) -> classifyRequest(source, read);
      case Request.LockPart lock when isNew(request, lock.contender().id()) -> newTransaction;
      case Request.Commit commit when isNew(request, commit.id().transaction()) ->
          commit.participants().isEmpty() ? newTransaction : AdmissionClass.REMOTE_PREPARE;
      default -> null;
    };
  }

  private boolean isNew(Request.ToGroup request, TransactionId transaction) {
    Leader leader = server.findLeader(request.group());
    return leader != null && !leader.hasHolder(transaction);
  }
}
