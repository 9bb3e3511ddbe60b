package dev.muro.txn.routing;

import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Feeds the hybrid clock with the wall clocks of its sources, in rotation. */
public final class WallClockSampler {
  /** Bounds a node's requests in a large cluster. An offset stays accurate for minutes. */
  private static final int MAX_SAMPLES_PER_ROUND = 12;

  /** The median of many offsets depends little on their age, so many sources get fewer samples. */
  private static final int MIN_SAMPLES_PER_ROUND = 3;

  private static final int TICKS_PER_ROUND = 6;

  /** A slower answer says too little about when the clock was read. */
  private static final long TIMEOUT_NANOS = 300 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private int nextNodeIndex;
  private int nextUnsampledIndex;
  private long tickCount;

  public WallClockSampler(NodeServices node) {
    this.node = node;
    nextNodeIndex = node.getClockSources().indexOf(node.getSelf());
  }

  /** Samples the next clocks of the round, and those of reachable nodes without a sample. */
  public void runTick() {
    List<NodeId> nodes = node.getClockSources();
    Set<NodeId> dueNodes = new LinkedHashSet<>();
    // A round is spread over its ticks, since each request costs the loop a system call.
    int roundSize =
        Math.min(
            nodes.size(),
            Math.max(
                MIN_SAMPLES_PER_ROUND,
                MAX_SAMPLES_PER_ROUND * MAX_SAMPLES_PER_ROUND / nodes.size()));
    for (long slot = tickCount++ % TICKS_PER_ROUND; slot < roundSize; slot += TICKS_PER_ROUND) {
      dueNodes.add(nodes.get(nextNodeIndex % nodes.size()));
      nextNodeIndex = (nextNodeIndex + 1) % nodes.size();
    }
    dueNodes.addAll(selectUnsampledNodes(nodes));
    dueNodes.forEach(this::sampleClock);
  }

  /** Bounded and in rotation, since in a slow cluster most answers are too late to count. */
  private List<NodeId> selectUnsampledNodes(List<NodeId> nodes) {
    List<NodeId> selected = new ArrayList<>();
    for (int count = 0; count < nodes.size() && selected.size() < MAX_SAMPLES_PER_ROUND; count++) {
      NodeId peer = nodes.get(nextUnsampledIndex % nodes.size());
      nextUnsampledIndex = (nextUnsampledIndex + 1) % nodes.size();
      if (!node.getClock().hasWallTime(peer) && node.isReachable(peer)) {
        selected.add(peer);
      }
    }
    return selected;
  }

  private void sampleClock(NodeId peer) {
    long sentNanos = node.getMonotonicNanos();
    node.sendRequest(
        peer,
        new Request.GetWallTime(),
        TrafficClass.CONTROL,
        TIMEOUT_NANOS,
        response -> {
          long ownNanos = node.getWallNanos();
          long roundTripNanos = node.getMonotonicNanos() - sentNanos;
          if (response instanceof Response.WallTime(long epochNanos, long timestamp)
              && roundTripNanos <= TIMEOUT_NANOS) {
            // Under load the two directions differ, and the midpoint is off by half the difference.
            // So a peer whose reading fits this node's wall clock counts as agreeing with it.

            boolean agrees = ownNanos >= epochNanos && ownNanos <= epochNanos + roundTripNanos;
            node.getClock()
                .recordWallTime(peer, agrees ? ownNanos : epochNanos + roundTripNanos / 2);
            node.getClock().recordPeerTimestamp(timestamp);
          }
        });
  }
}
