package dev.muro.txn.api;

/** How {@link KvTransaction#read} protects its rows. A commit with writes validates all reads. */
public enum ReadPolicy {
  /** No locks. The first read takes a fresh snapshot, in one round to all leaders. */
  SNAPSHOT,

  /** Shared locks until the transaction ends. {@link #SNAPSHOT} may not follow. */
  LOCK
}
