package dev.muro.raft.host;

import dev.muro.common.DiskSpace;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.resource.Event;
import dev.muro.common.resource.WarmUpState;
import dev.muro.raft.LoadCapacity;
import dev.muro.raft.LocalWitness;
import dev.muro.raft.NodeHealth;
import dev.muro.raft.core.AppendPacer;
import dev.muro.raft.core.IsolationTimer;
import dev.muro.raft.core.Message;
import dev.muro.raft.core.RaftReplica;
import dev.muro.raft.core.RecoveryToken;
import dev.muro.raft.core.ReplicaContext;
import dev.muro.raft.core.SendWindow;
import dev.muro.raft.core.TokenTiming;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives the protocol the host's clock, randomness and network. */
final class HostedContext implements ReplicaContext {
  private static final Logger LOG = LoggerFactory.getLogger(HostedContext.class);

  private final MultiRaft host;
  private final HostedGroup group;

  HostedContext(MultiRaft host, HostedGroup group) {
    this.host = host;
    this.group = group;
  }

  @Override
  public long getMonotonicNanos() {
    return host.getMonotonicNanos();
  }

  @Override
  public long getMonotonicUpperBoundNanos(long sinceNanos) {
    return host.getMonotonicUpperBoundNanos(sinceNanos);
  }

  @Override
  public long getOutageNanos(NodeId node) {
    return host.getOutages().getOutageNanos(node);
  }

  @Override
  public TokenTiming getTokenTiming() {
    return host.getTokenTiming();
  }

  @Override
  public IsolationTimer getIsolationTimer() {
    return host.getOutages().getIsolationTimer();
  }

  @Override
  public @Nullable NodeId chooseWitness(List<NodeId> holders) {
    return host.getOutages().chooseWitness(holders);
  }

  @Override
  public boolean isRemoved(NodeId node) {
    return host.isRemoved(node);
  }

  @Override
  public long getKnownLeaderTerm() {
    return group.getStateMachine().getKnownLeaderTerm();
  }

  @Override
  public RecoveryToken.Issuer describeIssuer() {
    return host.describeIssuer();
  }

  @Override
  public long getUptimeNanos() {
    return host.getUptimeNanos();
  }

  @Override
  public @Nullable RaftReplica findReplica(GroupId groupId) {
    return host.findGroup(groupId) instanceof HostedGroup other ? other.getReplica() : null;
  }

  @Override
  public long nextRandomLong() {
    return host.nextRandomLong();
  }

  @Override
  public DiskSpace getDiskSpace() {
    return host.getDiskSpace();
  }

  @Override
  public LoadCapacity getLoadCapacity() {
    if (host.getDiskBudget().getAvailableBytes() < 0) {
      return LoadCapacity.NONE;
    }
    return group.getStateMachine().isCompactionBehind() || host.hasApplyBacklog()
        ? LoadCapacity.THROTTLED
        : LoadCapacity.AVAILABLE;
  }

  @Override
  public boolean isLogBlocked() {
    return host.isLogBlocked();
  }

  @Override
  public void send(NodeId destination, Message message) {
    host.send(destination, new MessageBatch.GroupMessage(group.getGroupId(), message));
  }

  @Override
  public boolean isDiskLost() {
    return host.isDiskLost();
  }

  @Override
  public void recordUnplannedElection() {
    LOG.info(
        "{} has won an unplanned election in {} (term {})",
        host.getSelf(),
        group.getGroupId(),
        group.getTerm());
    host.countEvent(Event.UNPLANNED_ELECTIONS_WON);
  }

  @Override
  public void scheduleFlush() {
    group.scheduleFlush();
  }

  @Override
  public @Nullable List<NodeId> findNewerVoters(List<NodeId> voters) {
    return group.getStateMachine().findNewerVoters(voters);
  }

  @Override
  public SendWindow getSendWindow(NodeId destination) {
    return host.getSendWindow(destination);
  }

  @Override
  public AppendPacer getAppendPacer(NodeId destination) {
    return host.getAppendPacer(destination);
  }

  @Override
  public void sendSnapshot(NodeId destination, Runnable onFinished) {
    // Deferred, because the state machine may call back into the protocol.
    host.execute(
        () -> {
          if (group.isClosed() || group.isSuspended()) {
            onFinished.run();
          } else {
            host.getLoop()
                .onComplete(
                    group.getStateMachine().sendSnapshot(destination), (_, _) -> onFinished.run());
          }
        });
  }

  @Override
  public NodeHealth getHealth() {
    return host.getHealth();
  }

  @Override
  public WarmUpState getWarmUpState() {
    return host.getWarmUpState();
  }

  @Override
  public LocalWitness getLocalWitness() {
    return host.getLocalWitness();
  }
}
