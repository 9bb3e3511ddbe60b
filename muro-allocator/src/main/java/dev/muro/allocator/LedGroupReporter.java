package dev.muro.allocator;

import dev.muro.allocator.search.Families;
import dev.muro.allocator.search.GroupState;
import dev.muro.allocator.search.SizeSample;
import dev.muro.allocator.workload.WorkloadSampler;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.raft.FollowerStatus;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes the groups that this node leads, with their fragments' sizes. Confined to the loop. */
final class LedGroupReporter {
  /** Sizes change slowly, unless the group is loaded, or its spans or the catalog change. */
  private static final int REFRESH_INTERVAL_REPORTS = 10;

  /** A group that has grown by this factor is estimated, and its keys are sampled, again. */
  private static final double GROWTH_FACTOR = 1.2;

  /** Unchanged samples are sent again after this many refreshes, since a report can be lost. */
  private static final int RESEND_INTERVAL_REFRESHES = 10;

  /** Sampling a large group takes seconds, and then waits this many times as long. */
  private static final int SAMPLING_PAUSE_FACTOR = 30;

  private static final int MIN_SIZE_SAMPLE_COUNT = 64;

  /** Enough to cut a part for each node of the site from a table with a tenth of the bytes. */
  private static final int SIZE_SAMPLES_PER_NODE = 8;

  /** Spans with under about 1% of the bytes are not sampled. */
  private static final int MIN_SPAN_SAMPLE_COUNT = 3;

  private record Sizes(Map<Integer, Long> bytesByKeySpace, List<SizeSample> samples) {
    static final Sizes UNKNOWN = new Sizes(Map.of(), List.of());

    long sumBytes() {
      return bytesByKeySpace.values().stream().mapToLong(Long::longValue).sum();
    }
  }

  /** The estimates of a group for as long as it has {@code spans}. */
  private static final class Estimate {
    private final List<Span> spans;
    private Sizes sizes = Sizes.UNKNOWN;
    private long catalogVersion = -1;
    private long reportIndex;
    private long groupBytes;
    private boolean isRunning;
    private long nextSamplingIndex;

    /** The highest index that a follower had applied at the previous report. */
    private long appliedIndex;

    private boolean areSizesReported;

    /** The refreshes since the samples have changed, or the allocator has moved. */
    private int sampleAge;

    Estimate(List<Span> spans) {
      this.spans = spans;
    }
  }

  private final NodeId self;
  private final ClusterTopology topology;
  private final AllocatorDependencies dependencies;
  private Map<GroupId, Estimate> estimates = Map.of();
  private long reportIndex;
  private @Nullable NodeId lastAllocator;

  LedGroupReporter(NodeId self, ClusterTopology topology, AllocatorDependencies dependencies) {
    this.topology = topology;
    this.self = self;
    this.dependencies = dependencies;
  }

  List<AllocatorMessage.LedGroup> listLedGroups() {
    reportIndex++;
    GroupRoute systemGroup =
        dependencies.directory().getLayout().findGroup(GroupDescriptor.SYSTEM_GROUP);
    NodeId allocator = systemGroup == null ? null : systemGroup.leader();
    if (!Objects.equals(allocator, lastAllocator)) {
      lastAllocator = allocator;
      // The next refresh repeats the samples, in case that allocator has not started yet.
      estimates
          .values()
          .forEach(
              estimate -> {
                estimate.sampleAge = 0;
                estimate.areSizesReported = false;
              });
    }
    boolean usesAddedFields = topology.isActive(ClusterFeature.ALLOCATOR_MEASUREMENTS);
    Map<GroupId, Estimate> refreshed = new HashMap<>();
    List<AllocatorMessage.LedGroup> groups = new ArrayList<>();
    for (GroupStatus status : dependencies.admin().getLedGroups()) {
      GroupDescriptor group = status.descriptor();
      Estimate estimate = estimates.get(group.groupId());
      if (estimate == null || !estimate.spans.equals(group.spans())) {
        estimate = new Estimate(group.spans());
      }
      refreshIfDue(estimate, status.sizeBytes());
      refreshed.put(group.groupId(), estimate);
      groups.add(
          new AllocatorMessage.LedGroup(
              group.groupId(),
              group.generation(),
              self,
              Math.max(status.sizeBytes(), estimate.sizes.sumBytes()),
              estimate.areSizesReported && usesAddedFields
                  ? Map.of()
                  : estimate.sizes.bytesByKeySpace(),
              !estimate.areSizesReported
                      && (estimate.sampleAge % RESEND_INTERVAL_REFRESHES < 2 || !usesAddedFields)
                  ? estimate.sizes.samples()
                  : null,
              usesAddedFields ? listLaggingVoters(status, estimate) : List.of()));
      estimate.areSizesReported = true;
    }
    estimates = refreshed;
    return groups;
  }

  private static List<NodeId> listLaggingVoters(GroupStatus status, Estimate estimate) {
    List<NodeId> lagging =
        status.followers().stream()
            .filter(
                follower ->
                    !follower.recovering()
                        && !follower.needsSnapshot()
                        && follower.appliedIndex() > 0
                        && follower.appliedIndex() < estimate.appliedIndex)
            .map(FollowerStatus::node)
            .filter(status.descriptor().voters()::contains)
            .toList();
    estimate.appliedIndex =
        status.followers().stream().mapToLong(FollowerStatus::appliedIndex).max().orElse(0);
    return lagging;
  }

  private void refreshIfDue(Estimate estimate, long groupBytes) {
    Catalog catalog = dependencies.catalog().get();
    boolean isDue =
        estimate.catalogVersion != catalog.version()
            || reportIndex - estimate.reportIndex >= REFRESH_INTERVAL_REPORTS
            || groupBytes > GROWTH_FACTOR * estimate.groupBytes;
    if (!isDue || estimate.isRunning) {
      return;
    }
    estimate.isRunning = true;
    estimate.catalogVersion = catalog.version();
    estimate.reportIndex = reportIndex;
    estimate.groupBytes = groupBytes;
    List<Span> spans =
        Families.of(catalog, Map.of()).cutByKeySpace(estimate.spans).values().stream()
            .flatMap(List::stream)
            .toList();
    Futures.logFailure(
        dependencies
            .admin()
            .estimateSizes(spans)
            .thenCompose(bytes -> describeSizes(spans, bytes, estimate))
            .whenComplete(
                (sizes, failure) -> {
                  // An estimate fails if the group has lost its leader, and is repeated when next
                  // due.
                  Sizes latest = failure == null ? sizes : estimate.sizes;
                  estimate.sampleAge =
                      latest.samples().equals(estimate.sizes.samples())
                          ? estimate.sampleAge + 1
                          : 0;
                  estimate.sizes = latest;
                  estimate.isRunning = false;
                  estimate.areSizesReported = false;
                }));
  }

  private CompletableFuture<Sizes> describeSizes(
      List<Span> spans, List<Long> spanBytes, Estimate estimate) {
    List<SizeSample> previousSamples = estimate.sizes.samples();
    Map<Integer, Long> sums = new TreeMap<>();
    for (int i = 0; i < spans.size(); i++) {
      sums.merge(StorageKeys.getKeySpaceId(spans.get(i).start()), spanBytes.get(i), Long::sum);
    }
    long totalBytes = spanBytes.stream().mapToLong(Long::longValue).sum();
    long sampledBytes = previousSamples.stream().mapToLong(SizeSample::sizeBytes).sum();
    if (totalBytes < GroupState.MIN_SPLIT_BYTES) {
      return CompletableFuture.completedFuture(new Sizes(sums, List.of()));
    }
    if (reportIndex < estimate.nextSamplingIndex
        || (totalBytes < GROWTH_FACTOR * sampledBytes
            && sampledBytes < GROWTH_FACTOR * totalBytes)) {
      return CompletableFuture.completedFuture(new Sizes(sums, previousSamples));
    }
    long startIndex = reportIndex;
    return Futures.collectAll(
            IntStream.range(0, spans.size())
                .mapToObj(i -> sampleSpan(spans.get(i), spanBytes.get(i), totalBytes))
                .toList())
        .thenApply(
            samples -> {
              // A short one can span two reports.
              long reportCount = Math.max(0, reportIndex - startIndex - 1);
              estimate.nextSamplingIndex = reportIndex + SAMPLING_PAUSE_FACTOR * reportCount;
              return new Sizes(sums, samples.stream().flatMap(List::stream).toList());
            });
  }

  private CompletableFuture<List<SizeSample>> sampleSpan(
      Span span, long spanBytes, long totalBytes) {
    int groupSampleCount =
        Math.max(
            MIN_SIZE_SAMPLE_COUNT,
            SIZE_SAMPLES_PER_NODE * topology.getNodesOf(topology.getSiteOf(self)).size());
    // The square root resolves the small tables too, by which a family that is being loaded is cut.
    int count = (int) Math.round(groupSampleCount * Math.sqrt((double) spanBytes / totalBytes));
    return count < MIN_SPAN_SAMPLE_COUNT
        ? CompletableFuture.completedFuture(List.of())
        : dependencies
            .admin()
            .sampleKeys(span, count)
            .thenApply(
                keys ->
                    keys.stream()
                        .map(
                            key ->
                                new SizeSample(
                                    WorkloadSampler.truncateKey(key), spanBytes / keys.size()))
                        .toList());
  }
}
