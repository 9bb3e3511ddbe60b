package dev.muro.txn.server.read;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.NodeId;
import dev.muro.common.resource.Admission;
import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.common.resource.Event;
import dev.muro.net.DirectCalls;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.DirectReader;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.ReadGuards;
import dev.muro.txn.server.mirror.Mirrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link DirectRead} at this node, or at the one node of its site that has all the leases.
 */
public final class SiteReads implements DirectReader {
  /**
   * A direct call.
   *
   * @param timestamp 0 to pick one
   * @param guards if not null, it replaces the read, and the answer is its outcome
   */
  record SiteRead(
      long schemaVersion,
      long timestamp,
      List<ReadRequest> reads,
      @AddedField Request.@Nullable AddGuards guards) {}

  private static final Codec<SiteRead> REQUEST_CODEC = Codec.of(SiteRead.class);
  private static final Codec<Response.SnapshotRows> RESPONSE_CODEC =
      Codec.of(Response.SnapshotRows.class);

  private static final Codec<ReadGuards.Outcome> OUTCOME_CODEC = Codec.of(ReadGuards.Outcome.class);

  private final NodeServices node;
  private final DirectReads localReads;
  private final Mirrors mirrors;
  private final DirectCalls calls;

  public SiteReads(NodeServices node, DirectReads localReads, Mirrors mirrors) {
    this.mirrors = mirrors;
    this.node = node;
    this.localReads = localReads;
    calls = node.getDirectCalls();
    calls.serveCalls(this::answerCall);
  }

  @Override
  public void observeTimestamp(long timestamp) {
    localReads.observeTimestamp(timestamp);
  }

  @Override
  public void readOnCaller(
      List<ReadRequest> reads,
      long schemaVersion,
      long timestamp,
      Consumer<Response.@Nullable SnapshotRows> callback) {
    Consumer<Response.@Nullable SnapshotRows> finish =
        rows -> {
          if (rows == null) {
            callPeer(reads, schemaVersion, timestamp, callback);
          } else {
            callback.accept(rows);
          }
        };
    if (!localReads.startRead(reads, schemaVersion, timestamp, finish)) {
      finish.accept(null);
    }
  }

  @Override
  public Response.@Nullable SnapshotRows tryReadLocally(
      List<ReadRequest> reads, long schemaVersion, long timestamp) {
    DirectRead read = new DirectRead(localReads, reads, schemaVersion, timestamp);
    if (!read.admitReads(/* usesMirrors= */ true)) {
      return null;
    }
    read.readStore(null);
    // The caller repeats a miss in readOnCaller, and the mirror would fetch its rows twice.
    if (!read.needsDisk()) {
      read.reportToMirrors();
    }
    return read.validateResults();
  }

  private void callPeer(
      List<ReadRequest> reads,
      long schemaVersion,
      long timestamp,
      Consumer<Response.@Nullable SnapshotRows> callback) {
    NodeId peer = findPeer(reads);
    if (peer == null) {
      callback.accept(null);
      return;
    }
    node.getControls().metrics().countEvent(Event.NEIGHBOR_READS);
    calls.callPeer(
        peer,
        REQUEST_CODEC.encode(new SiteRead(schemaVersion, timestamp, reads, null)),
        response -> callback.accept(response.length() == 0 ? null : decodeResponse(response)));
  }

  @Override
  public void guardOnCaller(
      NodeId holder, Request.AddGuards request, Consumer<ReadGuards.@Nullable Outcome> callback) {
    calls.callPeer(
        holder,
        REQUEST_CODEC.encode(new SiteRead(0, 0, List.of(), request)),
        response ->
            callback.accept(response.length() == 0 ? null : OUTCOME_CODEC.decode(response)));
  }

  private Response.SnapshotRows decodeResponse(Bytes response) {
    Response.SnapshotRows rows = RESPONSE_CODEC.decode(response);
    node.getClock().observeOffLoop(rows.timestamp());
    return rows;
  }

  /** Runs beside the node loop, which only has to raise the clock for a timestamp above it. */
  private CompletableFuture<Bytes> answerCall(Bytes message) {
    AdmissionQueue admission = node.getControls().readAdmission();
    Admission.Permit permit = admission.tryAdmit(AdmissionClass.NEIGHBOR_TRANSACTION);
    if (permit == null) {
      // The caller repeats the read as a request, which waits in the queue.
      return CompletableFuture.completedFuture(Bytes.EMPTY);
    }
    admission.releasePermit(permit);
    SiteRead request = REQUEST_CODEC.decode(message);
    if (request.guards() != null) {
      return CompletableFuture.completedFuture(
          OUTCOME_CODEC.encode(node.getReadGuards().serveRequest(request.guards())));
    }
    if (localReads.hasReached(request.timestamp())) {
      return CompletableFuture.completedFuture(answerRead(request));
    }
    CompletableFuture<Bytes> response = new CompletableFuture<>();
    node.execute(
        () -> {
          localReads.observeTimestamp(request.timestamp());
          response.complete(answerRead(request));
        });
    return response;
  }

  private Bytes answerRead(SiteRead request) {
    Response.SnapshotRows rows =
        localReads
            .attemptRead(request.reads(), request.schemaVersion(), request.timestamp())
            .validateResults();
    return rows == null ? Bytes.EMPTY : RESPONSE_CODEC.encode(rows);
  }

  private @Nullable NodeId findPeer(List<ReadRequest> reads) {
    if (reads.size() > SnapshotExecutor.MAX_INLINE_READ_COUNT) {
      return null;
    }
    Layout layout = node.getLayout();
    NodeId peer = null;
    for (ReadRequest read : reads) {
      GroupRoute route = layout.locateKey(KeyRange.ofRead(read).start());
      NodeId holder = findHolderInSite(node, route);
      if (holder != null && peer == null) {
        mirrors.countCall(route.getGroupId());
      }
      if (holder == null || (peer != null && !peer.equals(holder))) {
        return null;
      }
      peer = holder;
    }
    return node.getSelf().equals(peer) ? null : peer;
  }

  /** Returns the leader or a read lease holder in the site of {@code node}, or null. */
  public static @Nullable NodeId findHolderInSite(NodeServices node, GroupRoute route) {
    if (node.isInSameSite(route.leader())) {
      return route.leader();
    }
    for (NodeId holder : route.descriptor().readLeaseHolders()) {
      if (node.isInSameSite(holder)) {
        return holder;
      }
    }
    return null;
  }
}
