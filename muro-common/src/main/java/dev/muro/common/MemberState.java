package dev.muro.common;

/**
 * The state of a {@link Member}. A transaction of the system group changes JOINING to ACTIVE, and
 * ACTIVE to DRAINING or back. Any state can advance to REVOKED and REMOVED without that group, and
 * never returns from them.
 */
public enum MemberState {
  /** Has spent a token, but has not run yet. It gets no replicas. */
  JOINING,
  ACTIVE,
  /** Serves, while its replicas move to other nodes. */
  DRAINING,
  /** Refused by the nodes that know this state. Other nodes may still exchange messages with it. */
  REVOKED,
  /** Has no effect on the cluster any more, and counts as a lost disk. */
  REMOVED;

  /** Returns whether peers refuse a member in this state. */
  public boolean isRevoked() {
    return this == REVOKED || this == REMOVED;
  }
}
