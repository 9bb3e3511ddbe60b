package dev.muro.replica.host.snapshot;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.net.Rpc;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.storage.RangeExport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Limits, paces and counts the snapshots that this node sends. */
public final class SnapshotSender {
  /** Bounds buffer memory. Raft repeats the request for a snapshot that exceeds the limit. */
  private static final int MAX_TRANSFERS = 4;

  private record TransferKey(GroupId groupId, NodeId destination) {}

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final Map<TransferKey, OutgoingTransfer> transfers = new LinkedHashMap<>();
  private final Map<SiteId, SnapshotPacer> pacers = new LinkedHashMap<>();
  private final Map<GroupId, Long> sentBytesByGroup = new LinkedHashMap<>();

  public SnapshotSender(NodeContext context, Rpc<Request, Response> rpc) {
    this.context = context;
    this.rpc = rpc;
  }

  /**
   * Sends the applied state of {@code replica} for as long as {@code isNeeded} is true and {@code
   * destination} is a member. The result is whether the transfer succeeded.
   */
  CompletableFuture<Boolean> send(
      HostedReplica replica, NodeId destination, BooleanSupplier isNeeded) {
    TransferKey key = new TransferKey(replica.getGroupId(), destination);
    // A snapshot must name its receiver, or that replica would look removed from the start.
    if (transfers.size() >= MAX_TRANSFERS
        || transfers.containsKey(key)
        || !replica.isActive()
        || !replica.hasRows()
        || !(replica.getAppliedConfiguration().isMember(destination)
            || replica.getRaftGroup().getConfiguration().isVoter(destination))) {
      return CompletableFuture.completedFuture(false);
    }
    StoredReplica snapshot = replica.describeAppliedState();
    List<Span> ranges = StoredReplica.getStoreRanges(snapshot.descriptor());
    OutgoingTransfer transfer =
        createTransfer(
            context.store().openExport(ranges),
            "a snapshot of " + key.groupId() + " at index " + snapshot.metadata().index(),
            destination,
            () ->
                isNeeded.getAsBoolean()
                    && replica.getRaftGroup().getConfiguration().isMember(destination),
            byteCount -> addSentBytes(key.groupId(), byteCount));
    transfers.put(key, transfer);
    return transfer
        .start(
            transferId ->
                new SnapshotProtocol.Offer(
                    transferId,
                    snapshot,
                    ranges.stream().mapToLong(context.store()::estimateSizeBytes).sum()))
        .whenComplete((_, _) -> transfers.remove(key));
  }

  OutgoingTransfer createTransfer(
      RangeExport export,
      String description,
      NodeId destination,
      BooleanSupplier isNeeded,
      LongConsumer onBytesSent) {
    SnapshotPacer pacer =
        pacers.computeIfAbsent(
            context.topology().getSiteOf(destination),
            site ->
                new SnapshotPacer(
                    context.getNowNanos(),
                    site.equals(context.topology().getSiteOf(context.self()))));
    return new OutgoingTransfer(
        context, rpc, pacer, export, description, destination, isNeeded, onBytesSent);
  }

  int getTransferCount() {
    return transfers.size();
  }

  void addSentBytes(GroupId groupId, long byteCount) {
    sentBytesByGroup.merge(groupId, byteCount, Long::sum);
  }

  /**
   * Returns the acknowledged snapshot bytes of {@code groupId} that this node has sent or
   * delegated.
   */
  public long getSentBytes(GroupId groupId) {
    return sentBytesByGroup.getOrDefault(groupId, 0L);
  }
}
