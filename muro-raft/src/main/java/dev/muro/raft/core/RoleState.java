package dev.muro.raft.core;

import dev.muro.common.NodeId;

/**
 * The state and behavior of one role. A transition replaces the object, so nothing leaks from one
 * role or term into the next. Any role becomes a {@link Follower} on seeing a higher term.
 */
sealed interface RoleState permits Follower, Candidate, Leader {

  /** Handles a message of the current term. Messages meant for other roles are ignored. */
  void handleMessage(NodeId sender, Message message);

  void handleTick(long nowNanos);

  /** Returns whether nothing depends on a tick before the next heartbeat is due. */
  boolean isQuiet(long nowNanos);

  /** Postpones failure detection by {@code pauseNanos}, during which this node did not run. */
  void handlePause(long pauseNanos);

  /** Sends whatever the inputs since the last flush have made necessary. */
  void flush();
}
