package dev.muro.allocator.search;

/** What a node has to offer, as it last reported. */
public record NodeResources(int coreCount, long freeDiskBytes) {
  /** Assumed for a node that has not reported, and in simulations. */
  public static final NodeResources DEFAULT = new NodeResources(2, 1L << 50);
}
