package dev.muro.server.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.muro.common.Environment;
import dev.muro.common.NodeId;
import dev.muro.net.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Measures for how long this process has had no contact with each peer. Confined to the node loop.
 */
public final class PeerSilence {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Environment environment;
  private final Transport transport;
  private final Map<NodeId, Long> silenceStartNanos = new HashMap<>();

  /** Samples the reachability of the peers until the node loop stops. Thread-safe. */
  public PeerSilence(Environment environment, Transport transport) {
    this.environment = environment;
    this.transport = transport;
    environment.loop().execute(this::samplePeers);
  }

  private void samplePeers() {
    environment.loop().schedule(SAMPLE_INTERVAL_NANOS, this::samplePeers);
    Set<NodeId> unreachablePeers = transport.getUnreachablePeers();
    long nowNanos = environment.clock().getMonotonicNanos();
    silenceStartNanos.keySet().retainAll(unreachablePeers);
    unreachablePeers.forEach(peer -> silenceStartNanos.putIfAbsent(peer, nowNanos));
  }

  /** Records a connection of {@code peer}, which may end before the next sample. */
  public void recordContact(NodeId peer) {
    silenceStartNanos.remove(peer);
  }

  /** Returns 0 for a reachable peer. */
  long getSilenceNanos(NodeId peer) {
    Long startNanos = silenceStartNanos.get(peer);
    return startNanos == null || transport.isReachable(peer)
        ? 0
        : environment.clock().getMonotonicNanos() - startNanos;
  }
}
