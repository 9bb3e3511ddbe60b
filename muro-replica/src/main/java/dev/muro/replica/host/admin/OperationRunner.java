package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Busy;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.NotLeader;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import dev.muro.replica.host.admin.AdminProtocol.Running;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs at most one {@link GroupOperation} per led group, for as long as a client polls it. */
public final class OperationRunner {
  /** How long a request waits for the outcome before it is answered with {@link Running}. */
  static final long POLL_NANOS = MILLISECONDS.toNanos(500);

  private static final long STEP_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Longer than a few lost polls. */
  private static final long ABANDON_TIMEOUT_NANOS = SECONDS.toNanos(6);

  /** A retry within this time, also at a new leader, reuses the learners and their snapshots. */
  private static final long LEARNER_GRACE_NANOS = SECONDS.toNanos(10);

  /** Longer than the pauses between the attempts to place new key spaces. */
  private static final long PROVISIONAL_GRACE_NANOS = SECONDS.toNanos(60);

  private final NodeContext context;
  private final Map<GroupId, Execution> executions = new LinkedHashMap<>();

  /**
   * Executions that failed between two polls. The next poll must get that, or it would start over.
   */
  private final Map<Request, Failed> undeliveredFailures = new LinkedHashMap<>();

  private Map<GroupId, Long> unusedLearnerSinceNanos = new LinkedHashMap<>();

  private Map<GroupId, Long> idleProvisionalSinceNanos = new LinkedHashMap<>();

  public OperationRunner(NodeContext context) {
    this.context = context;
  }

  /** Starts the operation of {@code request} on the leader {@code replica}, or polls it. */
  public CompletableFuture<Outcome> poll(
      HostedReplica replica, Request request, Supplier<GroupOperation> createOperation) {
    Failed failure = undeliveredFailures.remove(request);
    if (failure != null) {
      return CompletableFuture.completedFuture(failure);
    }
    Execution execution = executions.get(request.groupId());
    if (execution != null && execution.request.equals(request)) {
      return execution.awaitOutcome();
    }
    if (execution != null
        && execution.request instanceof AdminProtocol.ChangeReplicas
        && request instanceof AdminProtocol.CancelReplicaChange) {
      // A change that is promoting its learners cannot be undone, so its caller awaits the result.
      execution.finish(
          replica.getRaftGroup().getConfiguration().learners().isEmpty()
              ? new Busy()
              : new Failed(Reason.GENERATION_MISMATCH, "the change of replicas was cancelled"));
    } else if (execution != null || replica.isFrozen()) {
      return CompletableFuture.completedFuture(new Busy());
    }
    Execution started = new Execution(replica, request, createOperation.get());
    executions.put(request.groupId(), started);
    CompletableFuture<Outcome> outcome = started.awaitOutcome();
    context.loadPause().pauseGroup(request.groupId());
    if (request instanceof AdminProtocol.Split) {
      context.loadPause().pauseNode(request.groupId());
    }
    started.step();
    return outcome;
  }

  /** Removes the learners that an aborted change, or one of an earlier leader, has left behind. */
  public void removeUnusedLearners(List<HostedReplica> leaders) {
    Map<GroupId, Long> sinceNanos = new LinkedHashMap<>();
    long nowNanos = context.getNowNanos();
    for (HostedReplica replica : leaders) {
      GroupId groupId = replica.getGroupId();
      List<NodeId> learners = replica.getRaftGroup().getConfiguration().learners();
      Execution execution = executions.get(groupId);
      if (learners.isEmpty()
          || (execution != null && execution.request instanceof AdminProtocol.ChangeReplicas)) {
        continue;
      }
      long unusedNanos = unusedLearnerSinceNanos.getOrDefault(groupId, nowNanos);
      sinceNanos.put(groupId, unusedNanos);
      if (nowNanos - unusedNanos > LEARNER_GRACE_NANOS) {
        replica.getRaftGroup().removeLearner(learners.getFirst());
      }
    }
    unusedLearnerSinceNanos = sinceNanos;
  }

  /** Makes a provisional group an ordinary one once nobody tries to move it. */
  public void clearProvisionalFlags(List<HostedReplica> leaders) {
    Map<GroupId, Long> sinceNanos = new LinkedHashMap<>();
    long nowNanos = context.getNowNanos();
    for (HostedReplica replica : leaders) {
      GroupDescriptor group = replica.getDescriptor();
      if (group.provisional() && !executions.containsKey(group.groupId())) {
        long idleNanos = idleProvisionalSinceNanos.getOrDefault(group.groupId(), nowNanos);
        sinceNanos.put(group.groupId(), idleNanos);
        if (nowNanos - idleNanos > PROVISIONAL_GRACE_NANOS) {
          replica.proposeCommand(
              new Command.SetReadLeaseHolders(group.generation(), group.readLeaseHolders()));
        }
      }
    }
    idleProvisionalSinceNanos = sinceNanos;
  }

  private final class Execution {
    private final HostedReplica replica;
    private final Request request;
    private final GroupOperation operation;
    private final long term;
    private final List<CompletableFuture<Outcome>> polls = new ArrayList<>();
    private long lastPollNanos;

    private boolean finished;

    Execution(HostedReplica replica, Request request, GroupOperation operation) {
      this.replica = replica;
      this.request = request;
      this.operation = operation;
      term = replica.getTerm();
    }

    CompletableFuture<Outcome> awaitOutcome() {

      lastPollNanos = context.getNowNanos();
      CompletableFuture<Outcome> poll = new CompletableFuture<>();
      polls.add(poll);
      context.schedule(
          POLL_NANOS,
          () -> {
            poll.complete(new Running(operation.getCopiedBytes()));
            polls.removeIf(CompletableFuture::isDone);
          });
      return poll;
    }

    void step() {
      if (finished) {
        return;
      }
      Outcome outcome;
      if (!replica.isActive() || !replica.isLeaderRole() || replica.getTerm() != term) {
        outcome = new NotLeader(replica.getLeaderHint());
      } else if (context.getNowNanos() - lastPollNanos > ABANDON_TIMEOUT_NANOS
          && !operation.hasPendingProposal()) {
        outcome = new Busy();
      } else {
        outcome = operation.advance();
      }
      if (outcome == null) {
        context.schedule(STEP_INTERVAL_NANOS, this::step);
      } else {
        finish(outcome);
      }
    }

    void finish(Outcome outcome) {
      finished = true;
      operation.close();
      context.loadPause().awaitNextStep(request.groupId());

      executions.remove(request.groupId(), this);
      if (polls.isEmpty() && outcome instanceof Failed failure) {
        undeliveredFailures.put(request, failure);
        context.schedule(ABANDON_TIMEOUT_NANOS, () -> undeliveredFailures.remove(request, failure));
      }
      List.copyOf(polls).forEach(poll -> poll.complete(outcome));
    }
  }
}
