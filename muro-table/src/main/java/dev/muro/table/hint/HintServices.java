package dev.muro.table.hint;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.net.Transport;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the hints of a node use.
 *
 * @param executor runs the blocking work
 */
public record HintServices(
    Environment environment,
    ClusterTopology topology,
    Transport transport,
    KvClient client,
    Supplier<Layout> layouts,
    Supplier<Catalog> catalogs,
    Executor executor) {
  static final int PAGE_ROW_COUNT = 4096;
  static final int PAGE_BYTES = 512 << 10;

  /** Reads the first entries of {@code span} on a snapshot of their own. Blocking. */
  ReadResult readPage(Span span) {
    ReadRequest scan =
        new ReadRequest.Scan(span, false, PAGE_ROW_COUNT, PAGE_BYTES, ReadRequest.Scan.BULK);
    try (KvSnapshot snapshot =
        client.withoutSampling().beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      return Futures.await(snapshot.read(List.of(scan))).getFirst();
    }
  }

  List<NodeId> listSiteNodes() {
    return topology.getNodesOf(topology.getSiteOf(environment.nodeId()));
  }

  /** Returns whether this node is one of its site's owners of the hint for {@code indexKey}. */
  boolean isOwner(Bytes indexKey) {
    return listOwners(indexKey).contains(environment.nodeId());
  }

  List<NodeId> listOwners(Bytes indexKey) {
    return HintOwners.selectOwners(
        listSiteNodes(), HintOwners.locateRange(layouts.get(), indexKey));
  }

  /** Returns the owner that this node asks about {@code indexKey}, or null if none is reachable. */
  @Nullable NodeId selectReachableOwner(Bytes indexKey) {
    List<NodeId> owners = listOwners(indexKey).stream().filter(transport::isReachable).toList();
    return owners.isEmpty() ? null : owners.get(environment.nodeId().value() % owners.size());
  }

  long getMonotonicNanos() {
    return environment.clock().getMonotonicNanos();
  }

  /** Runs {@code work} in the pool of {@code workClass}, and returns its result. Blocking. */
  <T> T runOffloaded(WorkClass workClass, Callable<T> work) {
    EventLoop loop = environment.loop();
    return Futures.await(
        CompletableFuture.completedFuture(work)
            .thenComposeAsync(task -> loop.offload(workClass, task), loop));
  }

  /**
   * Charges the time since {@code startNanos} to the background budget, and waits as it demands.
   */
  void chargeWork(long startNanos) {
    long pauseNanos =
        environment
            .controls()
            .background()
            .chargeWork(BackgroundClass.HINTS, getMonotonicNanos() - startNanos);
    if (pauseNanos > 0) {
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      scheduleTask(pauseNanos, () -> end.complete(true));
      Futures.await(end);
    }
  }

  /** Runs {@code task} on the node loop after {@code delayNanos}. Thread-safe. */
  void scheduleTask(long delayNanos, Runnable task) {
    environment.loop().execute(() -> environment.loop().schedule(delayNanos, task));
  }
}
