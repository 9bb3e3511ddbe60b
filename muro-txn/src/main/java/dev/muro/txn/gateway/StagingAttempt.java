package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.CallOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams a large transaction's spilled writes to the groups that own them, in key order and in
 * chunks. If it fails, the leaders discard the chunks once the transaction's locks are released.
 */
final class StagingAttempt {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Bounds the estimated size of the stored values that one chunk supersedes. */
  private static final int MAX_SUPERSEDED_BYTES = 128 << 10;

  /** One read of the spill takes this many chunks. Up to five times as many are unanswered. */
  private static final int CHUNKS_PER_READ = 16;

  private static final int MAX_PENDING_CHUNKS = 4 * CHUNKS_PER_READ;

  static final int MAX_PENDING_BYTES = MAX_PENDING_CHUNKS * MAX_CHUNK_BYTES;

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
  private final SpilledWrites spill;

  /** The layout of all chunks, so that their spans are disjoint. */
  private final Layout layout;

  private final Map<GroupId, OpenedSpan> openedSpans = new LinkedHashMap<>();
  private final Map<GroupId, Response.Staged> answers = new LinkedHashMap<>();
  private BiConsumer<GroupId, Response> listener = (_, _) -> {};
  private @Nullable Span unreadSpan = Span.ALL;
  private boolean reading;
  private int pendingCount;
  private boolean finished;

  StagingAttempt(
      GatewayContext gateway, long schemaVersion, Contender contender, SpilledWrites spill) {
    this.gateway = gateway;
    this.schemaVersion = schemaVersion;
    this.contender = contender;
    this.spill = spill;
    layout = gateway.node().getLayout();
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
    Span span = unreadSpan;
    if (finished || reading) {
      return;
    }
    if (span == null && pendingCount == 0) {
      finishAttempt(GroupDescriptor.SYSTEM_GROUP, new Response.Done());
    } else if (span != null && pendingCount < MAX_PENDING_CHUNKS) {
      reading = true;
      StoreView view = gateway.spillArea().openView();
      gateway
          .node()
          .offloadRead(WorkClass.READ, view, () -> readChunks(view, span), this::sendChunks);
    }
  }

  /** Runs off the node loop. */
  private List<PackedWrites> readChunks(StoreView view, Span span) {
    int chunkWriteCount = gateway.spillArea().getLimits().chunkWriteCount();
    List<Write> writes =
        spill.readWrites(
            view,
            new ReadRequest.Scan(
                span, false, CHUNKS_PER_READ * chunkWriteCount, CHUNKS_PER_READ * MAX_CHUNK_BYTES));
    List<PackedWrites> chunks = new ArrayList<>();
    for (PackedWrites run : PackedWrites.pack(writes).splitByKeySpace()) {
      int valueBytes = Math.max(1, spill.getValueSizes().estimateValueBytes(run.getKey(0)));
      int writeCount = Math.clamp(MAX_SUPERSEDED_BYTES / valueBytes, 1, chunkWriteCount);
      for (int start = 0; start < run.size(); start += chunks.getLast().size()) {
        int end =
            Math.min(
                start + writeCount,
                run.findCeilingIndex(layout.locateSegment(run.getKey(start)).span().end()));
        while (end - start > 1 && run.subList(start, end).getSizeBytes() > MAX_CHUNK_BYTES) {
          end -= Math.max(1, (end - start) / 8);
        }
        chunks.add(run.subList(start, end));
      }
    }
    return chunks;
  }

  private void sendChunks(@Nullable List<PackedWrites> chunks) {
    reading = false;
    if (chunks == null) {
      finishAttempt(
          GroupDescriptor.SYSTEM_GROUP,
          new Response.Conflict("the gateway could not read its spilled writes"));
    } else if (!finished) {
      unreadSpan =
          chunks.isEmpty()
              ? null
              : new Span(chunks.getLast().getCoveringSpan().end(), Span.ALL.end());
      pendingCount += chunks.size();
      chunks.forEach(this::enqueueChunk);
      continueStaging();
    }
  }

  /**
   * A lock table queues one request per holder, so chunks follow the answer that locks their span.
   */
  private void enqueueChunk(PackedWrites chunk) {
    Layout.Segment segment = layout.locateSegment(chunk.getKey(0));
    GroupId group = segment.route().getGroupId();
    StagedSpan covering = spill.getCoveringSpan(chunk.getKey(0));
    StagedSpan span =
        new StagedSpan(
            requireNonNull(covering.span().intersect(segment.span())), covering.hasDeletions());
    Request.Stage request = new Request.Stage(group, schemaVersion, contender, span, chunk);
    OpenedSpan opened = openedSpans.get(group);
    CompletableFuture<Void> answered =
        opened == null ? sendChunk(request) : opened.locked().thenCompose(_ -> sendChunk(request));
    if (opened == null || !opened.span().equals(span)) {
      openedSpans.put(group, new OpenedSpan(span, answered));
    }
  }

  private CompletableFuture<Void> sendChunk(Request.Stage request) {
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
          response instanceof Response.Staged || response instanceof Response.Conflict;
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
