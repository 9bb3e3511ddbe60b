package dev.muro.net;

/**
 * Each class has its own connection to a peer, so that its messages never queue behind another's.
 */
public enum TrafficClass {
  /** Heartbeats, votes, leases and announcements. */
  CONTROL,
  /** Log entries and the requests of transactions. */
  FOREGROUND,
  /** Scans and exchanges of analytic queries. */
  QUERY,
  /** Snapshots of replicas, which the sender paces, and large commits. */
  BULK
}
