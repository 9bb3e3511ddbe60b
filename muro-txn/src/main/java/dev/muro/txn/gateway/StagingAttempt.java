package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.CallOptions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a large transaction's spilled writes and staged checks to the groups that own them, in
 * key order and in chunks. If it fails, the leaders discard the chunks once the transaction's locks
 * are released.
 */
final class StagingAttempt {
  /** Up to one more read of the spill is unanswered. */
  private static final int MAX_PENDING_CHUNKS = 4 * ChunkReader.CHUNKS_PER_READ;

  static final int MAX_PENDING_BYTES = MAX_PENDING_CHUNKS * ChunkReader.MAX_CHUNK_BYTES;

  /** The chunks in flight need about 3 s at 1 MB/s, a share of the slowest link. */
  private static final CallOptions OPTIONS =
      new CallOptions(
              TrafficClass.QUERY,
              Timeouts.ATTEMPT_NANOS,
              Timeouts.UNAVAILABLE_NANOS,
              null,
              () -> false)
          .withExtraTime(3 * Timeouts.ATTEMPT_NANOS);

  /** A group's latest span, and the answer to the chunk that locks it. */
  private record OpenedSpan(StagedSpan span, CompletableFuture<Void> locked) {}

  private final GatewayContext gateway;
  private final long schemaVersion;
  private final Contender contender;
  private final ChunkReader chunkReader;
  private final boolean sendsParts;

  private final Map<GroupId, OpenedSpan> openedSpans = new LinkedHashMap<>();
  private final Map<GroupId, Response.Staged> answers = new LinkedHashMap<>();
  private BiConsumer<GroupId, Response> listener = (_, _) -> {};
  private @Nullable Bytes unreadKey = Span.ALL.start();
  private boolean reading;
  private int pendingCount;
  private boolean finished;

  StagingAttempt(
      GatewayContext gateway,
      long schemaVersion,
      Contender contender,
      SpilledWrites spill,
      StagedChecks checks) {
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
    this.contender = contender;
    StagingLimits limits = gateway.spillArea().getLimits();
    sendsParts = gateway.node().isActive(ClusterFeature.STAGED_PARTS);
    chunkReader =
        new ChunkReader(
            gateway.node().getLayout(),
            spill,
            checks,
            limits.chunkWriteCount(),
            sendsParts && spill.getKeyBytes() <= limits.getMaxStagedKeyBytes());
  }

  /** Returns the groups that may hold locks of this attempt. */
  Set<GroupId> getGroups() {
    return openedSpans.keySet();
  }

  /** Returns what the commit must carry to each group. */
  Map<GroupId, Response.Staged> getAnswers() {
    return answers;
  }

  /**
   * Starts to send. The listener gets {@code Done}, or a rejection with the group that caused it.
   */
  void start(BiConsumer<GroupId, Response> outcomeListener) {
    listener = outcomeListener;
    continueStaging();
  }

  /** Stops sending. The listener gets {@code Refused}. */
  void cancel() {
    finishAttempt(GroupDescriptor.SYSTEM_GROUP, new Response.Refused());
  }

  private void continueStaging() {
    Bytes key = unreadKey;
    if (finished || reading) {
      return;
    }
    if (key == null && pendingCount == 0) {
      finishAttempt(GroupDescriptor.SYSTEM_GROUP, new Response.Done());
    } else if (key != null && pendingCount < MAX_PENDING_CHUNKS) {
      reading = true;
      StoreView view = gateway.spillArea().openView();
      gateway
          .node()
          .offloadRead(
              WorkClass.READ, view, () -> chunkReader.readChunks(view, key), this::sendChunks);
    }
  }

  private void sendChunks(@Nullable List<ChunkReader.Chunk> chunks) {
    reading = false;
    if (chunks == null) {
      finishAttempt(
          GroupDescriptor.SYSTEM_GROUP,
          new Response.Conflict("the gateway could not read its spilled writes"));
    } else if (!finished) {
      unreadKey = chunks.isEmpty() ? null : chunks.getLast().endKey();
      pendingCount += chunks.size();
      chunks.forEach(this::enqueueChunk);
      continueStaging();
    }
  }

  /** Chunks that lock a span follow the answer to the first of them, which may have to wait. */
  private void enqueueChunk(ChunkReader.Chunk chunk) {
    GroupId group = chunk.group();
    Request.ToGroup request =
        sendsParts
            ? new Request.StagePart(
                group, schemaVersion, contender, chunk.span(), chunk.locksKeys(), chunk.part())
            : new Request.Stage(
                group, schemaVersion, contender, chunk.span(), chunk.part().writes());
    OpenedSpan opened = openedSpans.get(group);
    CompletableFuture<Void> answered =
        opened == null ? sendChunk(request) : opened.locked().thenCompose(_ -> sendChunk(request));
    if (opened == null || !opened.span().equals(chunk.span())) {
      CompletableFuture<Void> earlier =
          opened == null ? CompletableFuture.completedFuture(null) : opened.locked();
      openedSpans.put(group, new OpenedSpan(chunk.span(), chunk.locksKeys() ? earlier : answered));
    }
  }

  private CompletableFuture<Void> sendChunk(Request.ToGroup request) {
    CompletableFuture<Void> answered = new CompletableFuture<>();
    if (!finished) {
      gateway
          .caller()
          .callGroup(
              request,
              OPTIONS.withCancellation(() -> finished),
              response -> {
                recordAnswer(request.group(), response);
                answered.complete(null);
              });
    }
    return answered;
  }

  private void recordAnswer(GroupId group, Response response) {
    if (response instanceof Response.Staged staged
        && staged.equals(answers.computeIfAbsent(group, _ -> staged))) {
      pendingCount--;
      continueStaging();
    } else {
      boolean lostLocks =
          response instanceof Response.Staged
              || (response instanceof Response.Conflict
                  && !response.equals(Response.Conflict.READ_CHANGED)
                  && !response.equals(Response.Conflict.LOCK_LOST));
      finishAttempt(group, lostLocks ? new Response.Refused() : response);
    }
  }

  private void finishAttempt(GroupId group, Response outcome) {
    if (!finished) {
      finished = true;
      listener.accept(group, outcome);
    }
  }
}
