package dev.muro.common.resource;

import dev.muro.common.NodeId;
import dev.muro.common.StandbyRule;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a node is <em>cold</em>: too slow for a peak's clients or for the leader of a busy group.
 * It is so after its start, and after a pause or partition during which another node has served a
 * peak. It becomes warm once its code is compiled, its replicas are current and its caches are
 * loaded. The methods that record are confined to the node loop, and the others are thread-safe.
 * See journal/warm-nodes.md.
 */
public final class WarmUpState {
  /** The message with which a cold node refuses a session. */
  public static final String SESSION_REFUSAL = "this node is warming up; connect to another node";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUpState.class);

  /** The wait for the replicas and caches after the code is compiled. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(60).toNanos();

  /** After a shorter absence, a node has applied a peak's log before its clients return. */
  private static final long MIN_ABSENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A leader reports its peak within this time of a node's return. */
  private static final long RETURN_NANOS = Duration.ofSeconds(3).toNanos();

  /** The loads start only once the reports of all spans have come, and the loops keep up again. */
  private static final long MIN_RETURN_WAIT_NANOS = Duration.ofSeconds(6).toNanos();

  /** Enough for operators and probes, and too few to saturate interpreted code. */
  private static final int MAX_COLD_SESSION_COUNT = 16;

  /** What a node waits for. */
  public enum Phase {
    COMPILING("is warming up its code"),
    CATCHING_UP("is applying the log"),
    LOADING("is loading its caches"),
    WARM("is warm");

    private final String description;

    Phase(String description) {
      this.description = description;
    }

    /** Returns a predicate for the subject "this node". */
    public String getDescription() {
      return description;
    }
  }

  private volatile Phase phase = Phase.WARM;
  private volatile boolean limitsSessions;
  private volatile boolean isCopyLost;

  /** False for a node that skips its warm-up, which is never cold. */
  private volatile boolean isEnabled;

  private long waitedNanos;
  private long minWaitNanos;

  /** The last time at which the node ran and reached most others; null before the first. */
  private @Nullable Long contactNanos;

  /** When the last absence ended; null unless that was recently and the node stayed warm. */
  private @Nullable Long returnNanos;

  /** The followers whose last poll said that they are cold. Confined to the node loop. */
  private final Set<NodeId> coldFollowers = new HashSet<>();

  /** Makes the node cold, and limits its sessions. Only a node that has not started may call it. */
  public void beginCompiling() {
    isEnabled = true;
    limitsSessions = true;
    phase = Phase.COMPILING;
  }

  /** Follows {@link #beginCompiling} once. */
  public void endCompiling() {
    phase = Phase.CATCHING_UP;
  }

  /** For a node whose clients have no warm node to go to. */
  public void removeSessionLimit() {
    limitsSessions = false;
  }

  /** Must be called several times a second, so that a longer interval shows a pause. */
  public void recordContact(long nowNanos, boolean reachesMostNodes) {
    if (returnNanos != null && nowNanos - returnNanos > RETURN_NANOS) {
      returnNanos = null;
    }
    if (reachesMostNodes) {
      if (contactNanos != null && nowNanos - contactNanos >= MIN_ABSENCE_NANOS) {
        returnNanos = nowNanos;
      }
      contactNanos = nowNanos;
    }
  }

  /** Makes a node that has just returned cold, since another node serves the clients well. */
  public void recordPeakElsewhere() {
    if (isEnabled && returnNanos != null && phase == Phase.WARM) {
      returnNanos = null;
      waitedNanos = 0;
      minWaitNanos = MIN_RETURN_WAIT_NANOS;
      limitsSessions = true;
      phase = Phase.CATCHING_UP;
      LOG.info("the node is cold, since it has missed part of a peak");
    }
  }

  /**
   * Reports the state of the replicas and caches, {@code elapsedNanos} after the previous report.
   */
  public void recordProgress(boolean isBehind, boolean isLoading, long elapsedNanos) {
    if (phase == Phase.CATCHING_UP || phase == Phase.LOADING) {
      waitedNanos += elapsedNanos;
      if (waitedNanos >= MAX_WAIT_NANOS || !(isBehind || isLoading || waitedNanos < minWaitNanos)) {
        phase = Phase.WARM;
        LOG.info("the node is warm");
      } else {
        phase = isBehind ? Phase.CATCHING_UP : Phase.LOADING;
      }
    }
  }

  /** Returns whether the node's site lacks a warm copy of the group whose peak it has served. */
  public boolean isCopyLost() {
    return isCopyLost;
  }

  public void setCopyLost(boolean isLost) {
    isCopyLost = isLost;
  }

  public void recordFollowerState(NodeId follower, boolean isCold) {
    if (isCold) {
      coldFollowers.add(follower);
    } else {
      coldFollowers.remove(follower);
    }
  }

  /**
   * Applies {@link StandbyRule} to the warm ones of the followers in {@code roundTripNanos}, as
   * their clients do, or to all if none is warm. Confined to the node loop.
   */
  public @Nullable NodeId chooseWarmStandby(Map<NodeId, Long> roundTripNanos) {
    NodeId nearest = StandbyRule.chooseStandby(roundTripNanos);
    if (!coldFollowers.contains(nearest) || coldFollowers.containsAll(roundTripNanos.keySet())) {
      return nearest;
    }
    Map<NodeId, Long> ofWarmNodes = new LinkedHashMap<>(roundTripNanos);
    ofWarmNodes.keySet().removeAll(coldFollowers);
    return StandbyRule.chooseStandby(ofWarmNodes);
  }

  public Phase getPhase() {
    return phase;
  }

  public boolean isCold() {
    return phase != Phase.WARM;
  }

  /** Returns whether a node with {@code sessionCount} sessions must refuse another one. */
  public boolean refusesSession(int sessionCount) {
    return limitsSessions && isCold() && sessionCount >= MAX_COLD_SESSION_COUNT;
  }
}
