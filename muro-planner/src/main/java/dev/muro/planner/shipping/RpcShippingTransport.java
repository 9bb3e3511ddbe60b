package dev.muro.planner.shipping;

import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.resource.Admission;
import dev.muro.common.resource.AdmissionClass;
import dev.muro.common.resource.AdmissionQueue;
import dev.muro.cost.CostModel;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Carries shipped reads over the cluster's foreground connections. */
public final class RpcShippingTransport implements ShippingTransport {
  /** The timeout beyond the round trip. It covers a wait for one cross-region commit. */
  private static final long EXECUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The local execution that follows gives up after 3.4 s, and 57P03 is due within 5 s. */
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Rpc<ShippedRead, ShippedReadResponse> rpc;
  private final Transport transport;
  private final Environment environment;
  private final ClusterTopology topology;
  private final SiteId site;
  private final Supplier<CostModel> costModels;

  /** Registers {@link Service#SHIPPED_READ} with {@code transport}. */
  public RpcShippingTransport(
      Environment environment,
      ClusterTopology topology,
      Transport transport,
      Supplier<CostModel> costModels) {
    this.rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SHIPPED_READ,
            Codec.of(ShippedRead.class),
            Codec.of(ShippedReadResponse.class));
    this.transport = transport;
    this.environment = environment;
    this.topology = topology;
    this.site = topology.getSiteOf(environment.nodeId());
    this.costModels = costModels;
  }

  @Override
  public void serve(Function<ShippedRead, CompletableFuture<ShippedReadResponse>> handler) {
    AdmissionQueue admission = environment.controls().readAdmission();
    rpc.serve(
        (_, request) -> {
          Admission.Permit permit = admission.tryAdmit(AdmissionClass.REMOTE_TRANSACTION);
          // The gateway then runs the query itself, and its first read waits in the admission
          // queue.
          return permit == null
              ? CompletableFuture.completedFuture(new ShippedReadResponse.Declined())
              : handler.apply(request).whenComplete((_, _) -> admission.releasePermit(permit));
        });
  }

  @Override
  public long computeTimeoutNanos(NodeId destination) {
    double roundTripSeconds =
        costModels.get().network().getRoundTripSeconds(site, topology.getSiteOf(destination));
    return Math.min(MAX_TIMEOUT_NANOS, EXECUTION_NANOS + (long) (roundTripSeconds * 1e9));
  }

  @Override
  public CompletableFuture<ShippedReadResponse> send(NodeId destination, ShippedRead request) {
    return rpc.call(destination, request, TrafficClass.FOREGROUND, request.timeoutNanos());
  }

  @Override
  public Set<NodeId> getUnreachablePeers() {
    return transport.getUnreachablePeers();
  }

  @Override
  public long getMonotonicNanos() {
    return environment.clock().getMonotonicNanos();
  }

  @Override
  public void scheduleTask(long delayNanos, Runnable task) {
    environment.loop().execute(() -> environment.loop().schedule(delayNanos, task));
  }
}
