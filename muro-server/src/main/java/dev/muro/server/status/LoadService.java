package dev.muro.server.status;

import dev.muro.common.ClusterFeature;
import dev.muro.common.Codec;
import dev.muro.common.IdlePolling;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.common.resource.DurationHistogram;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.Timing;
import dev.muro.net.LinkStatistics;
import dev.muro.net.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Measures this node's load, and gathers that of all nodes. Thread-safe. */
final class LoadService {
  record Request() {}

  /** The node's counters at one time. */
  private record Sample(
      long timeNanos,
      long cpuNanos,
      DurationHistogram reads,
      DurationHistogram commits,
      DurationHistogram admissionWaits,
      long errorCount,
      Map<NodeId, Long> sentBytes) {}

  /** The load between the last two samples. */
  private record Interval(
      Sample end, double cpuUtilization, ClientLoad load, List<SiteReport.Link> links) {}

  private final PeerContext peers;
  private final StatusService status;
  private final SiteGather<Request, SiteReport> gather;
  private volatile Interval interval;

  /** Starts to answer other nodes. */
  LoadService(PeerContext peers, StatusService status) {
    this.peers = peers;
    this.status = status;
    interval = new Interval(takeSample(List.of()), 0, ClientLoad.NONE, List.of());
    gather =
        new SiteGather<>(
            peers,
            new SiteGather.Protocol<>(
                Service.LOAD,
                Codec.of(Request.class),
                Codec.of(SiteReport.class),
                Duration.ofNanos(StatusService.TIMEOUT_NANOS),
                SiteReport::mergeReports),
            _ -> CompletableFuture.completedFuture(createReport()));
  }

  /** Ends the current interval. One thread calls it every few seconds. */
  void measureLoad() {
    List<LinkStatistics> links = peers.transport().getLinkStatistics();
    Sample start = interval.end();
    Sample end = takeSample(links);
    double seconds = Math.max(1, end.timeNanos() - start.timeNanos()) / 1e9;
    DurationHistogram reads = end.reads().subtractCounts(start.reads());
    DurationHistogram commits = end.commits().subtractCounts(start.commits());
    interval =
        new Interval(
            end,
            Math.clamp(
                (end.cpuNanos() - start.cpuNanos())
                    / 1e9
                    / seconds
                    / Runtime.getRuntime().availableProcessors(),
                0,
                1),
            new ClientLoad(
                reads.sumCounts() / seconds,
                commits.sumCounts() / seconds,
                reads,
                commits,
                reportsDetails() ? (end.errorCount() - start.errorCount()) / seconds : 0,
                reportsDetails()
                    ? end.admissionWaits()
                        .subtractCounts(start.admissionWaits())
                        .computeQuantileMillis(0.99)
                    : null),
            SiteReport.Link.mergeByTarget(
                links.stream()
                    .map(
                        link ->
                            new SiteReport.Link(
                                peers.topology().getSiteOf(link.peer()),
                                link.reachable() && link.rttNanos() > 0 ? link.rttNanos() : null,
                                Math.max(
                                        0,
                                        sumSentBytes(link)
                                            - start.sentBytes().getOrDefault(link.peer(), 0L))
                                    / seconds))));
  }

  /** Blocks. */
  Map<SiteId, SiteReport> gatherReports() {
    return gather.gatherSites(new Request()).value();
  }

  private SiteReport createReport() {
    Interval last = interval;
    SiteReport.Node node =
        new SiteReport.Node(
            status.getSelf(),
            status.describeNode(false),
            last.cpuUtilization(),
            last.load().computeSummary(),
            reportsDetails() ? status.mapFollowerLags() : Map.of());
    return new SiteReport(List.of(node), last.load(), last.links());
  }

  private boolean reportsDetails() {
    return peers.topology().isActive(ClusterFeature.LOAD_DETAILS);
  }

  private Sample takeSample(List<LinkStatistics> links) {
    Metrics metrics = peers.environment().controls().metrics();
    return new Sample(
        peers.environment().clock().getMonotonicNanos(),
        IdlePolling.readWorkNanos(),
        metrics.readHistogram(Timing.READ_STATEMENT),
        metrics.readHistogram(Timing.COMMIT),
        metrics.readHistogram(Timing.ADMISSION_WAIT),
        metrics.readErrorCount(),
        links.stream().collect(Collectors.toMap(LinkStatistics::peer, LoadService::sumSentBytes)));
  }

  private static long sumSentBytes(LinkStatistics link) {
    return link.bytesSent().values().stream().mapToLong(Long::longValue).sum();
  }
}
