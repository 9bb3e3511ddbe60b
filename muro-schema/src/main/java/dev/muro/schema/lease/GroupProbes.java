package dev.muro.schema.lease;

import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks the groups of some keys a question that any one of them can answer. Thread-safe. */
record GroupProbes(Environment environment, Transport transport, GroupDirectory directory) {
  /** The time that the nearest group has to answer before all groups are asked. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(100);

  /** Completes once {@code probe} succeeds for an unused key of one group of {@code spans}. */
  CompletableFuture<Boolean> probeAnyGroup(
      List<Span> spans, Function<Bytes, CompletableFuture<?>> probe) {
    List<Bytes> keys = listProbeKeys(spans);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Function<Bytes, CompletableFuture<Boolean>> sendProbe =
        key -> probe.apply(key).thenApply(_ -> result.complete(true));
    CompletableFuture<Boolean> nearest = sendProbe.apply(keys.getFirst());
    environment
        .loop()
        .schedule(
            HEDGE_DELAY.toNanos(),
            () -> {
              if (!result.isDone()) {
                List<CompletableFuture<Boolean>> probes = new ArrayList<>(List.of(nearest));
                keys.stream().skip(1).map(sendProbe).forEach(probes::add);
                var _ =
                    CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
                        .whenComplete(
                            (_, failure) -> {
                              if (failure != null) {
                                result.completeExceptionally(failure);
                              }
                            });
              }
            });
    return result;
  }

  /** Returns an unused key in each group of {@code spans}, nearest leader first. */
  private List<Bytes> listProbeKeys(List<Span> spans) {
    Map<NodeId, Long> roundTripNanos = new HashMap<>();
    transport.getLinkStatistics().stream()
        .filter(LinkStatistics::reachable)
        .forEach(link -> roundTripNanos.put(link.peer(), link.rttNanos()));
    roundTripNanos.put(environment.nodeId(), 0L);
    Layout layout = directory.getLayout();
    Set<GroupId> groupIds = new HashSet<>();
    return spans.stream()
        .flatMap(span -> layout.partitionSpan(span).stream())
        .filter(segment -> groupIds.add(segment.route().getGroupId()))
        .sorted(
            Comparator.comparingLong(
                segment -> roundTripNanos.getOrDefault(segment.route().leader(), Long.MAX_VALUE)))
        .map(segment -> segment.span().start().successor())
        .toList();
  }
}
