package dev.muro.common.resource;

import java.time.Duration;

/**
 * Whether a node that has started is still <em>cold</em>: too slow for a peak's clients or for the
 * leader of a busy group. It becomes warm once its code is compiled, its replicas are current and
 * its caches are loaded, and then stays warm. Thread-safe. See journal/warm-nodes.md.
 */
public final class WarmUpState {
  /** The message with which a cold node refuses a session. */
  public static final String SESSION_REFUSAL = "this node is warming up; connect to another node";

  /** The wait for the replicas and caches after the code is compiled. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(60).toNanos();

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

  /** Confined to {@link #recordProgress}. */
  private long waitedNanos;

  /** Makes the node cold, and limits its sessions. Only a node that has not started may call it. */
  public void beginCompiling() {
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

  /**
   * Reports the state of the replicas and caches, {@code elapsedNanos} after the previous report.
   * One thread may call it.
   */
  public void recordProgress(boolean isBehind, boolean isLoading, long elapsedNanos) {
    if (phase == Phase.CATCHING_UP || phase == Phase.LOADING) {
      waitedNanos += elapsedNanos;
      if (waitedNanos >= MAX_WAIT_NANOS || !(isBehind || isLoading)) {
        phase = Phase.WARM;
      } else {
        phase = isBehind ? Phase.CATCHING_UP : Phase.LOADING;
      }
    }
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
