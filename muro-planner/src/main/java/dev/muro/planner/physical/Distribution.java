package dev.muro.planner.physical;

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
 * @param placement null at the gateway and after a repartition
 * @param orderedKeys the storage key variables that ascend in each task, ignoring NULL
 * @param partitionKeys alternatives, each of which keeps rows with equal values in one task
 */
record Distribution(
    Kind kind,
    Footprint footprint,
    StagePlacement.@Nullable AtData placement,
    Set<Integer> orderedKeys,
    List<PartitionKey> partitionKeys) {
  enum Kind {
    GATEWAY,
    /** At the gateway, in the order of the {@link Goal} that the candidate was planned for. */
    ORDERED_GATEWAY,
    /** At the copies of a table's suffix ranges. */
    RANGES,
    /** Partitioned by a hash. */
    HASHED
  }

  /** Variables whose equal values are in one task if ranges are cut at {@code cutDepth} or less. */
  record PartitionKey(Set<Integer> variables, int cutDepth) {}

  static Distribution of(Kind kind, Footprint footprint, List<PartitionKey> partitionKeys) {
    return new Distribution(kind, footprint, null, Set.of(), partitionKeys);
  }

  boolean isDistributed() {
    return kind == Kind.RANGES || kind == Kind.HASHED;
  }

  /** Returns this distribution without a claim about the order of the goal. */
  Distribution withoutGoalOrder() {
    return kind == Kind.ORDERED_GATEWAY ? of(Kind.GATEWAY, footprint, List.of()) : this;
  }

  Distribution withKeys(Set<Integer> newOrderedKeys, List<PartitionKey> newPartitionKeys) {
    return new Distribution(kind, footprint, placement, newOrderedKeys, newPartitionKeys);
  }

  /** Returns this distribution with its ranges cut no deeper than {@code cutDepth}. */
  Distribution limitCutDepth(int cutDepth) {
    if (placement == null || placement.cutDepth() <= cutDepth) {
      return this;
    }
    StagePlacement.AtData limited =
        new StagePlacement.AtData(
            placement.table(), cutDepth, placement.scannedRowCount(), 0, placement.copies());
    return new Distribution(kind, footprint, limited, orderedKeys, partitionKeys);
  }

  /** Returns the least restrictive partition key that consists only of {@code variables}. */
  Optional<PartitionKey> findPartitionKey(Collection<Integer> variables) {
    return partitionKeys.stream()
        .filter(key -> variables.containsAll(key.variables()))
        .max(Comparator.comparingInt(PartitionKey::cutDepth));
  }

  StagePlacement toStagePlacement(double outputBytes) {
    if (placement != null) {
      return new StagePlacement.AtData(
          placement.table(),
          placement.cutDepth(),
          placement.scannedRowCount(),
          (long) outputBytes,
          placement.copies());
    }
    return kind == Kind.HASHED ? new StagePlacement.AtInputs() : new StagePlacement.AtGateway();
  }
}
