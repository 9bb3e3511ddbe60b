package dev.muro.replica.host.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.raft.Proposal;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.Command;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.SplitDone;
import dev.muro.replica.host.lifecycle.HostedReplica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Drains the moved spans and proposes the split, in one term. */
final class SplitOperation implements GroupOperation {

  /** How long the split waits for large transactions. Only later ones wait behind it. */
  private static final long PREPARATION_TIMEOUT_NANOS = SECONDS.toNanos(30);

  private final NodeContext context;
  private final HostedReplica replica;
  private final long expectedGeneration;
  private final List<Span> spans;
  private final boolean provisional;
  private final SpanDrain drain;
  private final long startNanos;

  SplitOperation(NodeContext context, HostedReplica replica, AdminProtocol.Split request) {
    this.context = context;
    this.replica = replica;
    expectedGeneration = request.expectedGeneration();
    spans = SpanSets.normalize(request.spans());
    provisional = request.provisional();
    drain = new SpanDrain(context, replica);
    startNanos = context.getNowNanos();
  }

  @Override
  public @Nullable Outcome advance() {
    if (drain.isRunning()) {
      return drain.checkTimeout();
    }
    Outcome outcome = checkRequest();
    if (outcome == null
        && replica.isLeader()
        && !replica.getRaftGroup().getConfiguration().isJoint()) {
      return tryStartDrain();
    }
    return outcome;
  }

  private @Nullable Outcome tryStartDrain() {
    if (replica.getStateMachine().prepareDrain(spans)) {
      long generation = replica.getDescriptor().generation();
      context.loadPause().pauseGroup(replica.getGroupId());
      context.loadPause().pauseNode(replica.getGroupId());
      drain.start(spans, () -> proposeSplit(generation));
      return null;
    }
    // The awaited transactions may have large commits of their own.
    context.loadPause().resumeLoads(replica.getGroupId());
    return context.getNowNanos() - startNanos > PREPARATION_TIMEOUT_NANOS
        ? new Failed(
            Reason.UNAVAILABLE, replica.getGroupId() + " is committing a large transaction")
        : null;
  }

  /** Returns the outcome if the split has already happened or cannot happen. */
  private @Nullable Outcome checkRequest() {
    GroupDescriptor descriptor = replica.getDescriptor();
    if (spans.isEmpty()) {
      return new Failed(Reason.INVALID_REQUEST, "spans is empty");
    }
    if (descriptor.spans().equals(spans)) {
      return new SplitDone(descriptor, descriptor);
    }
    for (var route : context.directory().getLayout().getRoutes()) {
      if (route.descriptor().spans().equals(spans)
          && !route.getGroupId().equals(descriptor.groupId())) {
        return new SplitDone(descriptor, route.descriptor());
      }
    }
    Failed mismatch = GroupOperation.checkGeneration(descriptor, expectedGeneration);
    if (mismatch == null && !spans.stream().allMatch(descriptor::containsSpan)) {
      return new Failed(Reason.INVALID_REQUEST, descriptor.groupId() + " does not own " + spans);
    }
    return mismatch;
  }

  private Proposal proposeSplit(long generation) {
    GroupId newGroupId = GroupDescriptor.drawGroupId(context.environment().random());
    return replica.proposeCommand(new Command.Split(generation, newGroupId, spans, provisional));
  }

  @Override
  public void close() {
    drain.close();
  }

  @Override
  public boolean hasPendingProposal() {
    return drain.hasPendingProposal();
  }
}
