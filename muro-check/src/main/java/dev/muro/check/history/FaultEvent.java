package dev.muro.check.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One injected fault. It may have had an effect from {@code startMicros} to {@code endMicros}.
 *
 * @param sites the sites that are not healthy during the fault
 * @param stops each time that a process was killed or paused
 * @param cutOff null unless one site was certainly cut off from all others for some time
 */
public record FaultEvent(
    String kind,
    List<String> sites,
    List<NodeStop> stops,
    long startMicros,
    long endMicros,
    @Nullable CutOff cutOff) {

  /** From after the partition was installed until before its removal was requested. */
  public record CutOff(String site, long startMicros, long endMicros) {}

  /**
   * From before a node got its signal until after it had resumed, or accepted connections again.
   *
   * @param exitMicros when the killed process had certainly exited; null for a pause
   */
  public record NodeStop(String node, long startMicros, @Nullable Long exitMicros, long endMicros) {
    /** Returns whether the process may have been killed in a time range. */
    public boolean wasKilledBetween(long fromMicros, long toMicros) {
      return exitMicros != null && fromMicros <= exitMicros && toMicros >= startMicros;
    }

    /** Returns whether the node may have had no listening process in a time range. */
    public boolean wasDownBetween(long fromMicros, long toMicros) {
      return exitMicros != null && fromMicros <= endMicros && toMicros >= startMicros;
    }

    /** Returns for how much of a time range the process may have been paused. */
    public long computePausedMicros(long fromMicros, long toMicros) {
      return exitMicros != null
          ? 0
          : Math.max(0, Math.min(toMicros, endMicros) - Math.max(fromMicros, startMicros));
    }
  }
}
