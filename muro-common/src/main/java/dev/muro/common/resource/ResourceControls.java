package dev.muro.common.resource;

/** The instruments and limits that all layers of one node share. Thread-safe. */
public record ResourceControls(Metrics metrics) {
  /** Returns controls that record nothing and refuse nothing. */
  public static ResourceControls createUnlimited() {
    return new ResourceControls(Metrics.NONE);
  }
}
