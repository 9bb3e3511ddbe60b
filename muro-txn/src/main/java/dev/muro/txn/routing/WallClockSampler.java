package dev.muro.txn.routing;

import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.txn.clock.HybridClock;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import java.util.ArrayList;
import java.util.List;

/** Feeds the hybrid clock with the wall clocks of this node and a few peers across the cluster. */
public final class WallClockSampler {
  /** With this node, seven clocks: the median tolerates three wrong ones. */
  private static final int MAX_PEER_COUNT = 6;

  private static final int TICKS_PER_ROUND = 6;

  /** A slower answer says too little about when the clock was read. */
  private static final long TIMEOUT_NANOS = 300 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final List<NodeId> sampledNodes = new ArrayList<>();

  private long tickCount;

  /** Chooses peers at equal distances in the node list, and so in different sites. */
  public WallClockSampler(NodeServices node) {
    this.node = node;
    List<NodeId> nodes = node.listNodes();
    int selfIndex = nodes.indexOf(node.getSelf());
    int count = Math.min(nodes.size(), MAX_PEER_COUNT + 1);
    for (int i = 0; i < count; i++) {
      sampledNodes.add(nodes.get((selfIndex + i * nodes.size() / count) % nodes.size()));
    }
  }

  /** Samples the clocks if a round is due, or physical time is still unknown. */
  public void runTick() {
    HybridClock clock = node.getClock();
    if (tickCount++ % TICKS_PER_ROUND != 0 && clock.getPhysicalTime() != 0) {
      return;
    }
    for (NodeId peer : sampledNodes) {
      sampleClock(peer);
    }
  }

  private void sampleClock(NodeId peer) {
    long sentNanos = node.getMonotonicNanos();
    node.sendRequest(
        peer,
        new Request.GetWallTime(),
        TrafficClass.CONTROL,
        TIMEOUT_NANOS,
        response -> {
          long roundTripNanos = node.getMonotonicNanos() - sentNanos;
          if (response instanceof Response.WallTime(long epochNanos)
              && roundTripNanos <= TIMEOUT_NANOS) {
            node.getClock().recordWallTime(peer, epochNanos + roundTripNanos / 2);
          }
        });
  }
}
