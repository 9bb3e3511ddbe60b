package dev.muro.allocator.search;

/**
 * The fractions by which a change must lower the score. Higher margins tolerate more wobble in the
 * traffic, and leave a worse layout in place for longer.
 *
 * @param leader for another leader site, or a rewrite
 * @param split for a part's placement of its own
 * @param placement for any other placement; it exceeds round-trip jitter
 */
public record Margins(double leader, double split, double placement) {
  public static final Margins DEFAULT = new Margins(0.2, 0.25, 0.02);

  /**
   * Returns the ratio of two sites' requests at which a leader at the busier one gains its margin.
   */
  double computeMinRateRatio() {
    return (1 + leader) / (1 - leader);
  }
}
