package dev.muro.raft;

/** How soon a proposed entry must be replicated. */
public enum Urgency {
  /** A client waits for the entry. */
  URGENT,
  /** The entry may wait a few milliseconds to share the message and the sync of another. */
  DEFERRABLE
}
