package dev.muro.net;

/** The receivers on a node. The position is the identifier on the wire: add new ones at the end. */
public enum Service {
  RAFT,
  REPLICA,
  SNAPSHOT,
  DIRECTORY,
  TXN,
  QUERY,
  ALLOCATOR,
  ALLOCATOR_CONTROL,
  CATALOG,
  STATUS,
  RELAY,
  SHIPPED_READ,
  STATEMENTS,
  STATISTICS,
  REWRITE,
  HINTS,
  SEQUENCES,
  SESSIONS,
  LOST_CATALOG,
  JOBS,
  SPAN_PASS,
  SCRUB,
  BACKUP,
  CATALOG_CONFIRMATION,
  ADVISORY_LOCKS,
  LOAD,
  CHANGES,
  SESSION_CLAIMS
}
