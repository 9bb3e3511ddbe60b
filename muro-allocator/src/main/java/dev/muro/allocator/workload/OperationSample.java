package dev.muro.allocator.workload;

import java.util.List;

/** One short transaction or snapshot, standing for {@code weight} operations like it. */
public record OperationSample(double weight, List<KeyAccess> accesses) {
  public OperationSample multiplyWeight(double factor) {
    return new OperationSample(weight * factor, accesses);
  }

  boolean isBulkWrite() {
    return !accesses.isEmpty() && accesses.getFirst().kind() == KeyAccess.Kind.BULK_WRITE;
  }
}
