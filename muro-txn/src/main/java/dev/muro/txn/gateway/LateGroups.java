package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.StatementDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The groups that missed a round of {@link ClusterSnapshots}, and the proofs that its timestamp is
 * fresh for them too. Confined to the node loop, except for {@link #isProven}.
 *
 * <p>Once such a group answers, it is asked for its vote bound as of the round's start. That holds
 * if it was unavailable, or if the clocks agree within the round's timeout. Wrong clocks can only
 * make a proof fail.
 */
final class LateGroups {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final GatewayContext gateway;
  private final long timestamp;
  private final long startNanos;
  private final List<Span> lateSpans;
  private final List<Snapshot> snapshots = new ArrayList<>(1);

  /** The keys of the late groups whose bound is not known to be at or below the timestamp. */
  private volatile List<Span> unprovenSpans;

  /** The keys of prepares with a vote in a late group. They are fresh once all groups are. */
  private volatile List<Span> undecidedSpans;

  LateGroups(
      GatewayContext gateway,
      long timestamp,
      long startNanos,
      List<Span> lateSpans,
      List<Span> undecidedSpans) {
    this.gateway = gateway.withDeadline(new StatementDeadline());
    this.timestamp = timestamp;
    this.startNanos = startNanos;
    this.lateSpans = lateSpans;
    this.unprovenSpans = lateSpans;
    this.undecidedSpans = undecidedSpans;
    // The margin for clock drift grows with a proof's delay, so it does not wait for a read.
    gateway.node().execute(this::startProofs);
  }

  static List<Span> toSpans(List<KeyRange> ranges) {
    return SpanSets.normalize(ranges.stream().map(KeyRange::toSpan).toList());
  }

  /** Keeps the requests for proofs running until {@code snapshot} is closed. */
  void addSnapshot(Snapshot snapshot) {
    snapshots.add(snapshot);
  }

  private void startProofs() {
    KeyOwnership.partitionSpans(gateway.node().getLayout(), lateSpans)
        .values()
        .forEach(
            owned ->
                gateway
                    .node()
                    .getLoop()
                    .detach(
                        requestProofs(
                            gateway,
                            owned,
                            () -> snapshots.stream().allMatch(Snapshot::isClosed))));
  }

  /** Returns whether the timestamp is known to be fresh for the normalized {@code spans}. */
  boolean isProven(List<Span> spans) {
    return listRequiredSpans(spans).isEmpty();
  }

  /**
   * Completes once {@code spans} are proven, or fails with 57P03 by the deadline of {@code caller}.
   */
  CompletableFuture<Void> proveSpans(
      GatewayContext caller, List<Span> spans, BooleanSupplier isCancelled) {
    return requestProofs(caller, listRequiredSpans(spans), isCancelled)
        .thenRun(
            () -> {
              List<Span> missing = listRequiredSpans(spans);
              if (!missing.isEmpty()) {
                caller.deadline().recordUnprovenSnapshot();
                throw GroupUnavailableException.createForUnprovenSnapshot(
                    caller.node().getLayout().locateKey(missing.getFirst().start()).getGroupId());
              }
            });
  }

  /** Returns whether a group of {@code spans} missed the round, which thus lacks its fences. */
  boolean overlapsLateGroup(List<Span> spans) {
    return !SpanSets.intersect(spans, lateSpans).isEmpty();
  }

  private List<Span> listRequiredSpans(List<Span> spans) {
    List<Span> unproven = unprovenSpans;
    return SpanSets.intersect(spans, undecidedSpans).isEmpty()
        ? SpanSets.intersect(spans, unproven)
        : unproven;
  }

  /** Makes several attempts, since any delay of a request raises the bound that it gets. */
  private CompletableFuture<Void> requestProofs(
      GatewayContext caller, List<Span> spans, BooleanSupplier isCancelled) {
    CompletableFuture<Void> attempts = requestBounds(caller, spans, isCancelled);
    for (int attempt = 1; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      attempts =
          attempts.thenCompose(
              _ -> requestBounds(caller, SpanSets.intersect(spans, unprovenSpans), isCancelled));
    }
    return attempts;
  }

  private CompletableFuture<Void> requestBounds(
      GatewayContext caller, List<Span> spans, BooleanSupplier isCancelled) {
    return caller.callSpans(
        spans,
        (group, owned) ->
            new Request.GetVoteBound(
                group, owned, lateSpans, caller.node().getMonotonicNanos() - startNanos),
        _ -> CallOptions.DEFAULT.withCancellation(isCancelled),
        (request, response) -> {
          if (!(response instanceof Response.VoteBound bound)) {
            throw caller.toException(request.group(), response);
          }
          if (bound.timestamp() <= timestamp) {
            undecidedSpans = SpanSets.union(undecidedSpans, toSpans(bound.undecidedRanges()));
            unprovenSpans = SpanSets.subtract(unprovenSpans, bound.spans());
          }
        });
  }
}
