package dev.muro.jobs;

import java.util.Locale;

/**
 * The states of a job. RUNNING and PAUSED alternate. A cancellation or a permanent error leads to
 * REVERTING, and from there to CANCELLED or FAILED. The last three are final.
 */
public enum JobState {
  RUNNING,
  PAUSED,
  REVERTING,
  SUCCEEDED,
  FAILED,
  CANCELLED;

  /** Returns whether a job in this state has an owner. */
  public boolean isOwned() {
    return this == RUNNING || this == REVERTING;
  }

  public boolean isFinished() {
    return !isOwned() && this != PAUSED;
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
