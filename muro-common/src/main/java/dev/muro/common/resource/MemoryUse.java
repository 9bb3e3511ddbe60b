package dev.muro.common.resource;

/** The kinds of memory that the {@link MemoryLedger} limits separately. */
public enum MemoryUse {
  /** Client messages, their syntax trees and plans, and unsent results. */
  SESSIONS,
  /** The buffered writes and read sets of transactions, at their gateway. */
  TRANSACTIONS,
  /** Fetched rows, hash tables, sorts and exchange buffers. */
  QUERIES,
  /** The locks and pending commits of all gateways, at a leader. Reserved on the node loop. */
  LEADERS
}
