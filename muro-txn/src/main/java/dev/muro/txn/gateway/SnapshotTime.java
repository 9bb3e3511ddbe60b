package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.TrafficClass;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A wall time before which a snapshot has every acknowledged update, except in {@code unconfirmed}.
 */
record SnapshotTime(long epochNanos, List<FixedSnapshot.UnconfirmedSpans> unconfirmed) {
  /**
   * Dates a {@code timestamp} that is ahead of real time. Such timestamps advance separately in
   * each group, so a copy of every group must answer.
   */
  static CompletableFuture<SnapshotTime> askCopies(
      NodeServices node, List<Span> spans, long timestamp) {
    Layout layout = node.getLayout();
    List<Request.GetSnapshotTime> requests =
        KeyOwnership.partitionSpans(layout, spans).entrySet().stream()
            .map(part -> new Request.GetSnapshotTime(part.getKey(), part.getValue(), timestamp))
            .toList();
    return Futures.collectAll(
            requests.stream().map(request -> askCopy(node, layout, request)).toList())
        .thenApply(
            responses -> {
              long epochNanos = timestamp;
              List<FixedSnapshot.UnconfirmedSpans> unconfirmed = new ArrayList<>();
              for (int index = 0; index < requests.size(); index++) {
                Request.GetSnapshotTime request = requests.get(index);
                if (responses.get(index) instanceof Response.SnapshotTime time) {
                  epochNanos = Math.min(epochNanos, time.epochNanos());
                } else {
                  unconfirmed.add(
                      new FixedSnapshot.UnconfirmedSpans(request.group(), request.listRanges()));
                }
              }
              return new SnapshotTime(epochNanos, unconfirmed);
            });
  }

  private static CompletableFuture<Response> askCopy(
      NodeServices node, Layout layout, Request.GetSnapshotTime request) {
    NodeId copy =
        CopyChooser.chooseNearestCopy(node, requireNonNull(layout.findGroup(request.group())));
    CompletableFuture<Response> response = new CompletableFuture<>();
    if (copy == null) {
      response.complete(new Response.Unavailable());
    } else {
      node.sendRequest(
          copy, request, TrafficClass.FOREGROUND, SnapshotOpener.PROBE_NANOS, response::complete);
    }
    return response;
  }
}
