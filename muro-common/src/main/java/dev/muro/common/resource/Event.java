package dev.muro.common.resource;

/** The events of which a node publishes a count. */
public enum Event {
  /** A replica of this node became leader, after a failure, a transfer or a split. */
  ELECTIONS_WON,
  /** A transaction was refused because this node is overloaded. */
  OVERLOAD_REFUSALS
}
