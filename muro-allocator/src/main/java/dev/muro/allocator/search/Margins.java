package dev.muro.allocator.search;

/**
 * The fractions by which a change must lower the score. Higher margins tolerate more wobble in the
 * traffic, and leave a worse layout in place for longer.
 *
 * @param leader for another leader site
 * @param split for a part's placement of its own
 * @param placement for any other placement; it exceeds round-trip jitter
 */
record Margins(double leader, double split, double placement) {
  static final Margins DEFAULT = new Margins(0.2, 0.25, 0.02);
}
