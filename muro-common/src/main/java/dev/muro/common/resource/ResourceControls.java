package dev.muro.common.resource;

import java.util.function.LongSupplier;

/**
 * The instruments and limits that all layers of one node share. Thread-safe.
 *
 * @param admission for transactions that may write
 * @param readAdmission for reads, which must not wait for permits that are held during commits
 */
public record ResourceControls(
    Metrics metrics,
    MemoryLedger memory,
    AdmissionQueue admission,
    AdmissionQueue readAdmission,
    BackgroundBudget background,
    WarmUpState warmUp) {
  public static ResourceControls create(
      Metrics metrics, MemoryLedger memory, LongSupplier monotonicNanos) {
    return create(metrics, memory, monotonicNanos, new WarmUpState());
  }

  public static ResourceControls create(
      Metrics metrics, MemoryLedger memory, LongSupplier monotonicNanos, WarmUpState warmUp) {
    return new ResourceControls(
        metrics,
        memory,
        new AdmissionQueue(monotonicNanos, metrics),
        new AdmissionQueue(monotonicNanos, metrics),
        new BackgroundBudget(monotonicNanos),
        warmUp);
  }

  /** Returns controls that record nothing and refuse nothing. */
  public static ResourceControls createUnlimited() {
    return createUnlimited(System::nanoTime);
  }

  /** As above. Admission starts to limit work once its queue gets a tick. */
  public static ResourceControls createUnlimited(LongSupplier monotonicNanos) {
    return create(Metrics.NONE, new MemoryLedger(Long.MAX_VALUE / 4), monotonicNanos);
  }
}
