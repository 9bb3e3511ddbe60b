package dev.muro.common.resource;

/** The events of which a node publishes a count. */
public enum Event {
  /** A replica of this node became leader, after a failure, a transfer or a split. */
  ELECTIONS_WON,

  /** Those of {@link #ELECTIONS_WON} that neither a transfer nor the creation of a group caused. */
  UNPLANNED_ELECTIONS_WON,

  /** A round of a snapshot had to ask another node of the site. */
  NEIGHBOR_READS,

  /** A round of a fresh snapshot had to go through the node loop. */
  LOOP_READS,

  /** A query was answered at its session, without a transaction or a wait. */
  DIRECT_QUERIES,
  /** A round of reads took a parent's first rows from its tail. */
  TAIL_READS,
  /** A mirror had the rows of a round that would otherwise have asked another node. */
  MIRROR_HITS,

  /** A mirror lacked a row of such a round. */
  MIRROR_MISSES,
  /** A transaction block that began without the round to all leaders has needed it. */
  FIXED_BLOCKS,

  /** A write, split or leader change had to wait for the guards of a transaction block. */
  GUARD_WAITS,

  /** Such a block could not move to the round's timestamp, so its later reads may get 57P03. */
  LOST_GUARDS,

  /** A round to all leaders ended without some of them. */
  INCOMPLETE_ROUNDS,

  /** A transaction was refused because this node is overloaded. */
  OVERLOAD_REFUSALS
}
