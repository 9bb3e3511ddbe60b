package dev.muro.allocator.workload;

import dev.muro.common.AddedField;
import java.util.List;

/**
 * One short transaction or snapshot, standing for {@code weight} operations like it.
 *
 * @param latencyMicros its measured duration; 0 if unknown
 */
public record OperationSample(
    double weight, List<KeyAccess> accesses, @AddedField int latencyMicros) {
  /** Creates a sample of unknown duration. */
  public OperationSample(double weight, List<KeyAccess> accesses) {
    this(weight, accesses, 0);
  }

  public OperationSample multiplyWeight(double factor) {
    return new OperationSample(weight * factor, accesses, latencyMicros);
  }

  /** Returns this sample as the previous release can read it. */
  public OperationSample withoutLatency() {
    return new OperationSample(weight, accesses);
  }

  boolean isBulkWrite() {
    return !accesses.isEmpty() && accesses.getFirst().kind() == KeyAccess.Kind.BULK_WRITE;
  }
}
