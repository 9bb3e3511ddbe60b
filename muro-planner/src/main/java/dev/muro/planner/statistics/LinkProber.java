package dev.muro.planner.statistics;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;

/**
 * Measures the capacity of one site's links: a padded request returns later than an empty one by
 * the padding's transmission time. Queueing only adds delay, so the minimum of each kind counts.
 * Blocks its caller.
 */
final class LinkProber {
  /** It delays other traffic by 4 ms at 100 Mbit/s. */
  private static final int PADDING_BYTES = 48 * 1024;

  private static final int SAMPLES_PER_ESTIMATE = 6;

  /** Once every link has an estimate, one round in this many probes. */
  private static final int REFRESH_ROUND_INTERVAL = 30;

  /** A shorter transmission time is within the noise: about 2 Gbit/s. */
  private static final long MIN_TRANSMISSION_NANOS = 200_000;

  private static final class Samples {
    long minEmptyNanos = Long.MAX_VALUE;
    long minPaddedNanos = Long.MAX_VALUE;
    int count;
  }

  private final ClusterTopology topology;
  private final ToLongBiFunction<NodeId, Bytes> roundTripTimer;
  private final List<Samples> samples = new ArrayList<>();
  private final List<Long> capacities = new ArrayList<>();
  private long roundCount;
  private int nextIndex;

  /**
   * Creates a prober of the links to the first node of each site.
   *
   * @param roundTripTimer sends padding and returns the nanoseconds to the response, or 0 for none
   */
  LinkProber(ClusterTopology topology, ToLongBiFunction<NodeId, Bytes> roundTripTimer) {
    this.topology = topology;
    this.roundTripTimer = roundTripTimer;
  }

  /** Probes the next link other than the one to {@code ownSite}, if it is due. */
  void probeNextLink(SiteId ownSite) {
    List<SiteId> sites = topology.getAllSites();
    while (samples.size() < sites.size()) {
      samples.add(new Samples());
      capacities.add(0L);
    }
    boolean isFirstPass = roundCount++ < (long) SAMPLES_PER_ESTIMATE * sites.size();
    if (!isFirstPass && roundCount % REFRESH_ROUND_INTERVAL != 0) {
      return;
    }
    int index = nextIndex;
    nextIndex = (nextIndex + 1) % sites.size();
    List<NodeId> nodes = topology.getNodesOf(sites.get(index));
    long emptyNanos =
        nodes.isEmpty() || sites.get(index).equals(ownSite)
            ? 0
            : roundTripTimer.applyAsLong(nodes.getFirst(), Bytes.EMPTY);
    long paddedNanos =
        emptyNanos == 0
            ? 0
            : roundTripTimer.applyAsLong(nodes.getFirst(), Bytes.wrap(new byte[PADDING_BYTES]));
    if (paddedNanos == 0) {
      return;
    }
    Samples link = samples.get(index);
    link.minEmptyNanos = Math.min(link.minEmptyNanos, emptyNanos);
    link.minPaddedNanos = Math.min(link.minPaddedNanos, paddedNanos);
    if (++link.count >= SAMPLES_PER_ESTIMATE) {
      long transmissionNanos =
          Math.max(MIN_TRANSMISSION_NANOS, link.minPaddedNanos - link.minEmptyNanos);
      // A delay of about a round trip comes from TCP's congestion window, not from the link.
      if (transmissionNanos < link.minEmptyNanos / 2) {
        capacities.set(index, (long) (PADDING_BYTES * 1e9 / transmissionNanos));
      }
    }
    if (link.count == 4 * SAMPLES_PER_ESTIMATE) {
      samples.set(index, new Samples());
    }
  }

  /** Returns the bytes per second to each site; 0 if unknown. */
  List<Long> getCapacities() {
    return List.copyOf(capacities);
  }
}
