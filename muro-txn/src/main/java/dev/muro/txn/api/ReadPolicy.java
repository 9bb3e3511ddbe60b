package dev.muro.txn.api;

/**
 * How {@link KvTransaction#read} protects its rows. Every policy but {@link #LOCK} is provisional:
 * once the transaction is idle, it takes a fresh snapshot that contains its reads, releases its
 * locks and reads that snapshot from then on. A commit with writes validates all reads.
 */
public enum ReadPolicy {
  /** No locks. The first read takes the snapshot, in one round to all leaders. */
  SNAPSHOT,

  /** Shared locks that neither wait nor can be wounded. A conflict leads to the snapshot. */
  TRY_LOCK,

  /** Ordinary shared locks. */
  LOCK_UNTIL_IDLE,

  /** Exclusive locks, for rows that will probably be written. */
  LOCK_FOR_UPDATE_UNTIL_IDLE,

  /** Shared locks until the transaction ends. No other policy may follow. */
  LOCK
}
