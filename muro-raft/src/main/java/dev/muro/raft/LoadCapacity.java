package dev.muro.raft;

/** How fast a replica or a group can take the entries of a bulk load. */
public enum LoadCapacity {
  /** The remaining disk space is reserved, or is needed for small writes. */
  NONE,
  /** Compaction or a voter is behind. */
  THROTTLED,
  AVAILABLE
}
