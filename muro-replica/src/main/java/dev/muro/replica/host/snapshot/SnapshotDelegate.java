package dev.muro.replica.host.snapshot;

import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.snapshot.SnapshotProtocol.DelegationProgress;
import dev.muro.replica.host.snapshot.SnapshotProtocol.DelegationState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The follower's side of {@link SnapshotDelegator}: sends snapshots on behalf of leaders. */
public final class SnapshotDelegate {
  /** Longer than a few lost polls. */
  private static final long ABANDON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final class Delegation {
    private DelegationState state = DelegationState.WAITING;
    private long initialSentBytes;
    private long lastPollNanos;
  }

  private final NodeContext context;
  private final Transport transport;
  private final SnapshotSender sender;
  private final Map<Long, Delegation> delegations = new LinkedHashMap<>();

  public SnapshotDelegate(NodeContext context, Transport transport, SnapshotSender sender) {
    this.context = context;
    this.transport = transport;
    this.sender = sender;
  }

  /**
   * Returns the {@link SnapshotProtocol.SendCost}, which is maximal if {@code destination} is
   * unreachable.
   */
  long estimateCostNanos(NodeId destination) {
    long rttNanos = transport.getRttNanos(destination);
    return rttNanos > 0 && transport.isReachable(destination)
        ? rttNanos * (1 + sender.getTransferCount())
        : Long.MAX_VALUE;
  }

  /** Starts the transfer of {@code request} from {@code replica}, or reports its progress. */
  DelegationProgress pollDelegation(
      SnapshotProtocol.Delegate request, @Nullable HostedReplica replica) {
    delegations.values().removeIf(this::isAbandoned);
    Delegation delegation =
        delegations.computeIfAbsent(request.delegationId(), _ -> new Delegation());
    delegation.lastPollNanos = context.getNowNanos();
    long sentBytes = sender.getSentBytes(request.groupId());
    if (delegation.state == DelegationState.WAITING) {
      delegation.initialSentBytes = sentBytes;
      if (replica != null && replica.getAppliedIndex() >= request.minIndex()) {
        delegation.state = DelegationState.SENDING;
        context
            .loop()
            .detach(
                sender
                    .send(replica, request.destination(), () -> !isAbandoned(delegation))
                    .thenAccept(
                        succeeded ->
                            delegation.state =
                                succeeded ? DelegationState.SUCCEEDED : DelegationState.FAILED));
      }
    }
    return new DelegationProgress(sentBytes - delegation.initialSentBytes, delegation.state);
  }

  private boolean isAbandoned(Delegation delegation) {
    return context.getNowNanos() - delegation.lastPollNanos > ABANDON_TIMEOUT_NANOS;
  }
}
