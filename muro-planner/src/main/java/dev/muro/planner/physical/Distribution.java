package dev.muro.planner.physical;

import dev.muro.catalog.Catalog;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.exec.plan.StagePlacement;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a candidate are, and what is known about their arrangement.
 *
 * @param ranges null unless the kind is RANGES
 * @param orderedKeys the storage key variables that ascend in each task, ignoring NULL
 * @param partitionKeys alternatives, each of which keeps rows with equal values in one task
 */
record Distribution(
    Kind kind,
    Footprint footprint,
    @Nullable Ranges ranges,
    Set<Integer> orderedKeys,
    List<PartitionKey> partitionKeys) {
  enum Kind {
    GATEWAY,
    /** At the gateway, in the order of the {@link Goal} that the candidate was planned for. */
    ORDERED_GATEWAY,
    /** At the copies of a table's suffix ranges. */
    RANGES,
    /** Partitioned by a hash over the nodes that send. */
    HASHED,
    /** Partitioned by a hash over the nodes of one site. */
    SITE
  }

  /** The table whose suffixes are cut into ranges, between values of {@code cutDepth} columns. */
  record Ranges(int tableId, int keySpaceId, long rowCount, int cutDepth) {}

  /** Variables whose equal values are in one task if ranges are cut at {@code cutDepth} or less. */
  record PartitionKey(Set<Integer> variables, int cutDepth) {}

  static Distribution of(Kind kind, Footprint footprint, List<PartitionKey> partitionKeys) {
    return new Distribution(kind, footprint, null, Set.of(), partitionKeys);
  }

  boolean isDistributed() {
    return kind != Kind.GATEWAY && kind != Kind.ORDERED_GATEWAY;
  }

  /** Returns this distribution without any claim about the order of its rows. */
  Distribution withoutOrder() {
    return kind == Kind.ORDERED_GATEWAY
        ? of(Kind.GATEWAY, footprint, List.of())
        : withKeys(Set.of(), partitionKeys);
  }

  Distribution withKeys(Set<Integer> newOrderedKeys, List<PartitionKey> newPartitionKeys) {
    return new Distribution(kind, footprint, ranges, newOrderedKeys, newPartitionKeys);
  }

  /** Returns this distribution with its ranges cut no deeper than {@code cutDepth}. */
  Distribution limitCutDepth(int cutDepth) {
    if (ranges == null || ranges.cutDepth() <= cutDepth) {
      return this;
    }
    Ranges limited = new Ranges(ranges.tableId(), ranges.keySpaceId(), ranges.rowCount(), cutDepth);
    return new Distribution(kind, footprint, limited, orderedKeys, partitionKeys);
  }

  /** Returns the least restrictive partition key that consists only of {@code variables}. */
  Optional<PartitionKey> findPartitionKey(Collection<Integer> variables) {
    return partitionKeys.stream()
        .filter(key -> variables.containsAll(key.variables()))
        .max(Comparator.comparingInt(PartitionKey::cutDepth));
  }

  StagePlacement toStagePlacement(Catalog catalog, CopyPreference copies, double outputBytes) {
    if (ranges != null) {
      return new StagePlacement.AtData(
          catalog.getTable(ranges.tableId()),
          ranges.keySpaceId(),
          ranges.cutDepth(),
          ranges.rowCount(),
          (long) outputBytes,
          copies,
          List.of());
    }
    return switch (kind) {
      case HASHED -> new StagePlacement.AtInputs();
      case SITE ->
          new StagePlacement.AtSite(footprint.getSharesBySite().keySet().iterator().next());
      default -> new StagePlacement.AtGateway();
    };
  }
}
