package dev.muro.allocator;

import dev.muro.allocator.search.Families;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Describes the groups that this node leads, with their fragments' sizes. Confined to the loop. */
final class LedGroupReporter {
  /** Sizes change slowly, unless the group's spans or the catalog do. */
  private static final int REFRESH_INTERVAL_REPORTS = 10;

  private record Estimate(
      List<Span> spans,
      long catalogVersion,
      long reportIndex,
      CompletableFuture<Map<Integer, Long>> bytesByKeySpace,
      Map<Integer, Long> previous) {
    Map<Integer, Long> getLatest() {
      return bytesByKeySpace.getNow(previous);
    }
  }

  private final NodeId self;
  private final AllocatorDependencies dependencies;
  private Map<GroupId, Estimate> estimates = Map.of();
  private long reportIndex;

  LedGroupReporter(NodeId self, AllocatorDependencies dependencies) {
    this.self = self;
    this.dependencies = dependencies;
  }

  List<AllocatorMessage.LedGroup> listLedGroups() {
    reportIndex++;
    Map<GroupId, Estimate> refreshed = new HashMap<>();
    List<AllocatorMessage.LedGroup> groups = new ArrayList<>();
    for (GroupStatus status : dependencies.admin().getLedGroups()) {
      GroupDescriptor group = status.descriptor();
      Estimate estimate = refreshEstimate(group);
      refreshed.put(group.groupId(), estimate);
      Map<Integer, Long> fragmentBytes = estimate.getLatest();
      groups.add(
          new AllocatorMessage.LedGroup(
              group.groupId(), group.generation(), self, status.sizeBytes(), fragmentBytes));
    }
    estimates = refreshed;
    return groups;
  }

  private Estimate refreshEstimate(GroupDescriptor group) {
    Catalog catalog = dependencies.catalog().get();
    Estimate old = estimates.get(group.groupId());
    Map<Integer, Long> previous = Map.of();
    if (old != null && old.spans().equals(group.spans())) {
      if (old.catalogVersion() == catalog.version()
          && reportIndex - old.reportIndex() < REFRESH_INTERVAL_REPORTS) {
        return old;
      }
      previous = old.getLatest();
    }
    List<Span> spans =
        Families.of(catalog, Map.of()).cutByKeySpace(group.spans()).values().stream()
            .flatMap(List::stream)
            .toList();
    CompletableFuture<Map<Integer, Long>> sizes =
        dependencies
            .admin()
            .estimateSizes(spans)
            .handle(
                (bytes, failure) -> {
                  Map<Integer, Long> sums = new TreeMap<>();
                  for (int i = 0; failure == null && i < spans.size(); i++) {
                    sums.merge(
                        StorageKeys.getKeySpaceId(spans.get(i).start()), bytes.get(i), Long::sum);
                  }
                  return sums;
                });
    return new Estimate(group.spans(), catalog.version(), reportIndex, sizes, previous);
  }
}
