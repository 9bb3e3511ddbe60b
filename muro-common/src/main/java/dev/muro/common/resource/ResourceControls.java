package dev.muro.common.resource;

import java.util.function.LongSupplier;

/** The instruments and limits that all layers of one node share. Thread-safe. */
public record ResourceControls(Metrics metrics, MemoryLedger memory, AdmissionQueue admission) {
  /** Returns controls that record nothing and refuse nothing. */
  public static ResourceControls createUnlimited() {
    return createUnlimited(System::nanoTime);
  }

  /** As above. Admission starts to limit work once its queue gets a tick. */
  public static ResourceControls createUnlimited(LongSupplier monotonicNanos) {
    return new ResourceControls(
        Metrics.NONE,
        new MemoryLedger(Long.MAX_VALUE / 4),
        new AdmissionQueue(monotonicNanos, Metrics.NONE));
  }
}
