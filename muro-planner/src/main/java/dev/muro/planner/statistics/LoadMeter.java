package dev.muro.planner.statistics;

import dev.muro.common.Clock;
import dev.muro.common.ClusterTopology;
import dev.muro.common.SiteId;
import dev.muro.net.LinkStatistics;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Turns one node's counters into the rates of a {@link LoadReport}. Not thread-safe. */
public final class LoadMeter {
  private final ClusterTopology topology;
  private final Transport transport;
  private final Clock clock;
  private final int queryCoreCount;
  private final DoubleSupplier busySeconds;
  private long[] previousBytes;
  private double previousBusySeconds;
  private long previousNanos;

  /**
   * Creates the meter of a node whose queries may use {@code queryCoreCount} cores.
   *
   * @param busySeconds the core time of the work other than queries so far, per core
   */
  public LoadMeter(
      ClusterTopology topology,
      Transport transport,
      Clock clock,
      int queryCoreCount,
      DoubleSupplier busySeconds) {
    this.topology = topology;
    this.transport = transport;
    this.clock = clock;
    this.queryCoreCount = queryCoreCount;
    this.busySeconds = busySeconds;
    this.previousBytes = new long[0];
    this.previousNanos = clock.getMonotonicNanos();
    this.previousBusySeconds = busySeconds.getAsDouble();
  }

  /** Reports the time since the previous call. Call it on the node loop. */
  LoadReport measureLoad(List<Long> capacities) {
    List<SiteId> sites = topology.getAllSites();
    long[] bytes = new long[sites.size()];
    previousBytes = Arrays.copyOf(previousBytes, sites.size());
    for (LinkStatistics link : transport.getLinkStatistics()) {
      int site = Collections.binarySearch(sites, topology.getSiteOf(link.peer()));
      link.bytesSent()
          .forEach((type, count) -> bytes[site] += type == TrafficClass.QUERY ? 0 : count);
    }
    long nowNanos = clock.getMonotonicNanos();
    double seconds = Math.max(1e-3, (nowNanos - previousNanos) / 1e9);
    double busy = busySeconds.getAsDouble();
    List<Long> rates =
        IntStream.range(0, bytes.length)
            .mapToObj(site -> (long) ((bytes[site] - previousBytes[site]) / seconds))
            .toList();
    LoadReport report =
        new LoadReport(queryCoreCount, (busy - previousBusySeconds) / seconds, rates, capacities);
    previousBytes = bytes;
    previousBusySeconds = busy;
    previousNanos = nowNanos;
    return report;
  }
}
