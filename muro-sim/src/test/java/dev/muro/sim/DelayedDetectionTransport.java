package dev.muro.sim;

import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.common.NodeId;
import dev.muro.net.DirectCalls;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Reports a peer as unreachable only after a delay, as a transport with pings does. */
final class DelayedDetectionTransport implements Transport {
  private final Transport delegate;
  private final Clock clock;
  private final DirectCalls directCalls;
  private final Supplier<Duration> detectionDelay;
  private final Map<NodeId, Long> unreachableSinceNanos = new HashMap<>();

  DelayedDetectionTransport(
      Transport delegate, Clock clock, Supplier<Duration> detectionDelay, DirectCalls directCalls) {
    this.directCalls = directCalls;
    this.delegate = delegate;
    this.clock = clock;
    this.detectionDelay = detectionDelay;
  }

  @Override
  public void register(Service service, Handler handler) {
    delegate.register(service, handler);
  }

  @Override
  public void send(NodeId destination, Service service, TrafficClass trafficClass, Bytes message) {
    delegate.send(destination, service, trafficClass, message);
  }

  @Override
  public Set<NodeId> getUnreachablePeers() {
    Set<NodeId> failedPeers = delegate.getUnreachablePeers();
    unreachableSinceNanos.keySet().retainAll(failedPeers);
    long nowNanos = clock.getMonotonicNanos();
    Set<NodeId> detectedPeers = new LinkedHashSet<>();
    for (NodeId peer : failedPeers) {
      long sinceNanos = unreachableSinceNanos.computeIfAbsent(peer, _ -> nowNanos);
      if (nowNanos - sinceNanos >= detectionDelay.get().toNanos()) {
        detectedPeers.add(peer);
      }
    }
    return detectedPeers;
  }

  @Override
  public long findProcessId(NodeId node) {
    return delegate.findProcessId(node);
  }

  @Override
  public long getRttNanos(NodeId node) {
    return delegate.getRttNanos(node);
  }

  @Override
  public List<LinkStatistics> getLinkStatistics() {
    Set<NodeId> detectedPeers = getUnreachablePeers();
    return delegate.getLinkStatistics().stream()
        .map(
            link ->
                new LinkStatistics(
                    link.peer(),
                    !detectedPeers.contains(link.peer()),
                    link.rttNanos(),
                    link.bytesSent()))
        .toList();
  }

  @Override
  public DirectCalls getDirectCalls() {
    return directCalls;
  }
}
