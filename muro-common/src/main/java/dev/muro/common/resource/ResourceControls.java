package dev.muro.common.resource;

/** The instruments and limits that all layers of one node share. Thread-safe. */
public record ResourceControls(Metrics metrics, MemoryLedger memory, AdmissionQueue admission) {
  /** Returns controls that record nothing and refuse nothing. */
  public static ResourceControls createUnlimited() {
    return new ResourceControls(
        Metrics.NONE,
        new MemoryLedger(Long.MAX_VALUE / 4),
        new AdmissionQueue(() -> 0, Metrics.NONE));
  }
}
