package dev.muro.replica.host.snapshot;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.replica.FileTransfer;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient;
import dev.muro.replica.host.lifecycle.HostedReplica;
import dev.muro.replica.host.lifecycle.ReplicaSet;
import dev.muro.replica.host.lifecycle.StoredReplica;
import dev.muro.replica.host.recovery.LastCopyGuard;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Accepted;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Cancel;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Chunk;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Finish;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Offer;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Refused;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Solicit;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeImport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers snapshot requests: admits at most one transfer per group, and a few in all. */
public final class SnapshotReceiver {
  /** Bounds buffer memory and staged data on disk. */
  private static final int MAX_TRANSFERS = 4;

  /** Longer than all attempts of a chunk. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final SnapshotSender sender;
  private final SnapshotDelegate delegate;
  private final FileTransferService files;
  private final LastCopyGuard lastCopies;
  private final SuspendedImports suspendedImports;
  private final Map<Long, IncomingTransfer> transfers = new LinkedHashMap<>();

  public SnapshotReceiver(
      NodeContext context,
      ReplicaSet replicas,
      SnapshotSender sender,
      SnapshotDelegate delegate,
      FileTransferService files,
      LastCopyGuard lastCopies) {
    this.lastCopies = lastCopies;
    this.delegate = delegate;
    this.files = files;
    this.context = context;
    this.replicas = replicas;
    this.sender = sender;
    suspendedImports = new SuspendedImports(context);
  }

  public CompletableFuture<Response> handleRequest(NodeId source, Request request) {
    return switch (request) {
      case Offer offer -> handleOffer(offer);
      case SnapshotProtocol.OfferFiles offer -> handleFileOffer(offer);
      case SnapshotProtocol.DescribePart(long transferId, int part) -> {
        IncomingTransfer transfer = transfers.get(transferId);
        yield transfer == null || transfer.isFinishing()
            ? refuseUnknown(transferId)
            : transfer.describePart(part);
      }
      case Solicit solicit -> CompletableFuture.completedFuture(handleSolicit(source, solicit));
      case SnapshotProtocol.AnnouncePromotion(GroupId groupId) -> describeAbsentProcess(groupId);
      case SnapshotProtocol.EstimateSendCost(NodeId destination) ->
          CompletableFuture.completedFuture(
              new SnapshotProtocol.SendCost(delegate.estimateCostNanos(destination)));
      case SnapshotProtocol.Delegate poll ->
          CompletableFuture.completedFuture(
              delegate.pollDelegation(poll, replicas.findActiveReplica(poll.groupId())));
      case Chunk chunk -> {
        IncomingTransfer transfer = transfers.get(chunk.transferId());
        yield transfer == null ? refuseUnknown(chunk.transferId()) : transfer.receiveChunk(chunk);
      }
      case Finish(long transferId, FileManifest manifest) -> {
        IncomingTransfer transfer = transfers.get(transferId);
        yield transfer == null
            ? refuseUnknown(transferId)
            : transfer
                .finish(manifest)
                .whenComplete((response, _) -> finishTransfer(transferId, response));
      }
      case Cancel(long transferId) -> {
        closeTransfer(transferId);
        yield CompletableFuture.completedFuture(new Accepted());
      }
    };
  }

  private CompletableFuture<Response> handleOffer(Offer offer) {
    String obstacle = replicas.findSnapshotObstacle(offer.snapshot());
    if (obstacle != null) {
      return refuse(obstacle);
    }
    GroupDescriptor offered = offer.snapshot().descriptor();
    for (GroupId groupId : StoredReplica.listRecordOwners(offered)) {
      HostedReplica replaced = replicas.findActiveReplica(groupId);
      if (replaced != null && !lastCopies.mayDeleteKeys(replaced.getDescriptor(), offered)) {
        return refuse("the replica of " + groupId + " may have the last copy of other keys");
      }
    }
    StoredReplica snapshot = offer.snapshot();
    return startTransfer(
        offer.transferId(),
        offer.sizeBytes(),
        new IncomingTransfer.Target(
            offered.groupId().value(),
            snapshot.metadata().term(),
            staging -> ingestSnapshot(snapshot, staging)));
  }

  private CompletableFuture<Response> ingestSnapshot(StoredReplica snapshot, RangeImport staging) {
    String obstacle = replicas.findSnapshotObstacle(snapshot);
    return obstacle != null
        ? refuse(obstacle)
        : replicas.ingestSnapshot(snapshot, staging).thenApply(_ -> new Accepted());
  }

  private CompletableFuture<Response> handleFileOffer(SnapshotProtocol.OfferFiles offer) {
    FileTransfer.Receiver receiver = files.findReceiver(offer.kind());
    if (receiver == null) {
      return refuse("kind " + offer.kind() + " has no receiver");
    }
    Function<RangeImport, CompletableFuture<Response>> consumer =
        staging ->
            context
                .background()
                .call(
                    () -> {
                      receiver.acceptFiles(offer.header(), staging);
                      staging.discard();
                      return new Accepted();
                    });
    return startTransfer(
        offer.transferId(),
        offer.sizeBytes(),
        new IncomingTransfer.Target(offer.computeAreaId(), 0, consumer));
  }

  private CompletableFuture<Response> startTransfer(
      long transferId, long sizeBytes, IncomingTransfer.Target target) {
    Map.Entry<Long, IncomingTransfer> previous = findTransfer(target.areaId());
    if (previous != null) {
      IncomingTransfer transfer = previous.getValue();
      if (transfer.isFinishing() || transfer.getTarget().term() > target.term()) {
        return refuse("another transfer of these files is running");
      }
      closeTransfer(previous.getKey());
    }
    if (transfers.size() >= MAX_TRANSFERS) {
      return refuse("the receiver has " + MAX_TRANSFERS + " transfers running");
    }
    if (!context.diskBudget().canReserve(sizeBytes)) {
      return refuse("the receiver's disk has no unreserved space for " + sizeBytes + " bytes");
    }
    IncomingTransfer transfer =
        new IncomingTransfer(
            context, target, sizeBytes, suspendedImports.takeArea(target.areaId()));
    transfers.put(transferId, transfer);
    return transfer.listParts();
  }

  private void finishTransfer(long transferId, Response response) {
    if (response instanceof Accepted) {
      // The ingestion has emptied the staging area.
      transfers.remove(transferId);
    } else {
      closeTransfer(transferId);
    }
  }

  private CompletableFuture<Response> describeAbsentProcess(GroupId groupId) {
    long processId = replicas.findAbsentProcessId(groupId);
    return processId == 0 || replicas.isPresent(groupId) || isReceiving(groupId)
        ? refuse("this node is not absent from " + groupId)
        : CompletableFuture.completedFuture(new SnapshotProtocol.AbsentProcess(processId));
  }

  /**
   * Sends {@code voter} a replica if its {@code answer} names the process that the group has
   * promoted.
   */
  public void handlePromotionAnswer(GroupId groupId, NodeId voter, Response answer) {
    if (answer instanceof SnapshotProtocol.AbsentProcess(long processId)) {
      handleSolicit(voter, new Solicit(groupId, 0, processId, /* requiresToken= */ false));
    }
  }

  private Response handleSolicit(NodeId source, Solicit solicit) {
    HostedReplica replica = replicas.findActiveReplica(solicit.groupId());
    boolean postponedMerge = solicit.mergeIndex() > 0;
    if (replica == null
        || replica.getAppliedIndex() < solicit.mergeIndex()
        || (solicit.requiresToken() && !replica.getRaftGroup().holdsTokenOf(source))
        || (solicit.absentProcessId() != 0
            && !replica
                .getAppliedConfiguration()
                .absentProcessIds()
                .contains(solicit.absentProcessId()))
        || (!postponedMerge && replica.getLeaderHint() != null)) {
      return new Refused("this node has no suitable replica of " + solicit.groupId());
    }
    // Applied state is committed, so any replica may send it.
    context
        .loop()
        .detach(
            sender.send(replica, source, () -> postponedMerge || replica.getLeaderHint() == null));
    return new Accepted();
  }

  /** Suspends the transfers whose senders have disappeared, and deletes unneeded staged data. */
  public void closeIdleTransfers(AdminClient admin) {
    suspendedImports.discardUnneeded(admin);
    for (Long transferId : List.copyOf(transfers.keySet())) {
      IncomingTransfer transfer = transfers.get(transferId);
      if (transfer != null && transfer.getIdleNanos() > IDLE_TIMEOUT_NANOS) {
        closeTransfer(transferId);
      }
    }
  }

  public boolean isReceiving(GroupId groupId) {
    return findTransfer(groupId.value()) != null;
  }

  private Map.@Nullable Entry<Long, IncomingTransfer> findTransfer(long areaId) {
    return transfers.entrySet().stream()
        .filter(entry -> entry.getValue().getTarget().areaId() == areaId)
        .findFirst()
        .orElse(null);
  }

  private void closeTransfer(long transferId) {
    IncomingTransfer transfer = transfers.remove(transferId);
    if (transfer != null) {
      suspendedImports.addArea(transfer.getTarget().areaId(), transfer.close());
    }
  }

  private static CompletableFuture<Response> refuseUnknown(long transferId) {
    return refuse("unknown transfer " + transferId);
  }

  private static CompletableFuture<Response> refuse(String reason) {
    return CompletableFuture.completedFuture(new Refused(reason));
  }
}
