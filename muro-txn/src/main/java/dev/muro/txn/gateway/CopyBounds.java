package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A copy's answer to {@code GetStaleBounds}, with the gateway's descriptor of its group. */
record CopyBounds(GroupDescriptor group, Response.StaleBounds bounds) {
  /**
   * Asks the nearest copy of each group of {@code spans}, and returns the answers that have bounds.
   *
   * @param prefersSite whether to ask no other site if this one has any of the copies
   * @param answerListener gets each group whose copy has answered, with or without bounds
   */
  static CompletableFuture<List<CopyBounds>> probeCopies(
      NodeServices node,
      List<Span> spans,
      long maxStalenessNanos,
      boolean prefersSite,
      Consumer<GroupRoute> answerListener) {
    Layout layout = node.getLayout();
    Map<GroupId, NodeId> copies = new LinkedHashMap<>();
    for (GroupId group : KeyOwnership.partitionSpans(layout, spans).keySet()) {
      NodeId copy = CopyChooser.chooseNearestCopy(node, requireNonNull(layout.findGroup(group)));
      if (copy != null) {
        copies.put(group, copy);
      }
    }
    if (prefersSite && copies.values().stream().anyMatch(node::isInSameSite)) {
      copies.values().removeIf(copy -> !node.isInSameSite(copy));
    }
    List<CopyBounds> answers = new ArrayList<>();
    List<CompletableFuture<Void>> probes = new ArrayList<>();
    copies.forEach(
        (group, copy) -> {
          CompletableFuture<Void> probe = new CompletableFuture<>();
          probes.add(probe);
          node.sendRequest(
              copy,
              new Request.GetStaleBounds(group, maxStalenessNanos),
              TrafficClass.FOREGROUND,
              SnapshotOpener.PROBE_NANOS,
              response -> {
                GroupRoute route = requireNonNull(layout.findGroup(group));
                if (response != null) {
                  answerListener.accept(route);
                }
                if (response instanceof Response.StaleBounds bounds) {
                  answers.add(new CopyBounds(route.descriptor(), bounds));
                }
                probe.complete(null);
              });
        });
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }
}
