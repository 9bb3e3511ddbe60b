package dev.muro.replica.host.admin;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdminException;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.Layout;
import dev.muro.replica.Layout.Segment;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.admin.AdminClient.LeaderCaller;
import dev.muro.replica.host.admin.AdminProtocol.EstimateSizes;
import dev.muro.replica.host.admin.AdminProtocol.Keys;
import dev.muro.replica.host.admin.AdminProtocol.SampleKeys;
import dev.muro.replica.host.admin.AdminProtocol.Sizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Cuts a request for statistics at group boundaries, and combines the leaders' answers. */
final class StatisticsQuery {
  /** An attempt fails when it meets a split that the directory did not know. */
  private static final int MAX_ATTEMPTS = 4;

  /** Bounds the work and the message size of one request. */
  private static final int MAX_SAMPLE_COUNT = 10_000;

  private static final long CALL_INTERVAL_NANOS = 1_000_000;

  private record Part(int spanIndex, Span span) {}

  private final NodeContext context;
  private final LeaderCaller caller;

  StatisticsQuery(NodeContext context, LeaderCaller caller) {
    this.context = context;
    this.caller = caller;
  }

  CompletableFuture<List<Long>> estimateSizes(List<Span> spans) {
    return retryAfterSplit(() -> estimateSizesOnce(spans), 1);
  }

  CompletableFuture<List<Bytes>> sampleKeys(Span span, int count) {
    return retryAfterSplit(() -> sampleKeysOnce(span, Math.clamp(count, 0, MAX_SAMPLE_COUNT)), 1);
  }

  private CompletableFuture<List<Long>> estimateSizesOnce(List<Span> spans) {
    Layout layout = context.directory().getLayout();
    Map<GroupId, List<Part>> partsByGroup = new LinkedHashMap<>();
    for (int index = 0; index < spans.size(); index++) {
      for (Segment segment : layout.partitionSpan(spans.get(index))) {
        partsByGroup
            .computeIfAbsent(segment.route().getGroupId(), _ -> new ArrayList<>())
            .add(new Part(index, segment.span()));
      }
    }
    long[] sizesBytes = new long[spans.size()];
    List<CompletableFuture<?>> calls = new ArrayList<>();
    partsByGroup.forEach(
        (groupId, parts) ->
            calls.add(
                callInTurn(
                        calls.size(),
                        new EstimateSizes(groupId, parts.stream().map(Part::span).toList()))
                    .thenAccept(
                        outcome -> {
                          List<Long> partSizes = ((Sizes) outcome).sizesBytes();
                          for (int index = 0; index < parts.size(); index++) {
                            sizesBytes[parts.get(index).spanIndex()] += partSizes.get(index);
                          }
                        })));
    return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
        .thenApply(_ -> Arrays.stream(sizesBytes).boxed().toList());
  }

  private CompletableFuture<List<Bytes>> sampleKeysOnce(Span span, int count) {
    List<Segment> segments = context.directory().getLayout().partitionSpan(span);
    if (segments.size() == 1) {
      return sampleSegments(segments, List.of(1L), count);
    }
    return estimateSizesOnce(segments.stream().map(Segment::span).toList())
        .thenCompose(sizesBytes -> sampleSegments(segments, sizesBytes, count));
  }

  /** Asks each segment for as many keys as it holds quantiles of the total size. */
  private CompletableFuture<List<Bytes>> sampleSegments(
      List<Segment> segments, List<Long> sizesBytes, int count) {
    double totalBytes = Math.max(1, sizesBytes.stream().mapToLong(Long::longValue).sum());
    List<CompletableFuture<List<Bytes>>> calls = new ArrayList<>();
    long cumulativeBytes = 0;
    int assignedCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      cumulativeBytes += sizesBytes.get(index);
      int share = (int) Math.round(cumulativeBytes / totalBytes * count) - assignedCount;
      assignedCount += share;
      if (share > 0) {
        calls.add(
            callInTurn(
                    calls.size(),
                    new SampleKeys(segment.route().getGroupId(), segment.span(), share))
                .thenApply(outcome -> ((Keys) outcome).keys()));
      }
    }
    return Futures.collectAll(calls)
        .thenApply(samples -> samples.stream().flatMap(List::stream).toList());
  }

  /** Spaces the calls of one query, whose system calls would otherwise make one long loop turn. */
  private CompletableFuture<AdminProtocol.Outcome> callInTurn(
      int callIndex, AdminProtocol.Request request) {
    CompletableFuture<AdminProtocol.Request> dueRequest = new CompletableFuture<>();
    context.schedule(callIndex * CALL_INTERVAL_NANOS, () -> dueRequest.complete(request));
    return dueRequest.thenCompose(caller::call);
  }

  private <T> CompletableFuture<T> retryAfterSplit(
      Supplier<CompletableFuture<T>> query, int attempt) {
    return query
        .get()
        .exceptionallyCompose(
            failure ->
                attempt < MAX_ATTEMPTS
                        && Futures.unwrap(failure) instanceof GroupAdminException error
                        && error.getReason() == Reason.GENERATION_MISMATCH
                    ? retryAfterSplit(query, attempt + 1)
                    : CompletableFuture.failedFuture(failure));
  }
}
