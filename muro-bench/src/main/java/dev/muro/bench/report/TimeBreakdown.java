package dev.muro.bench.report;

import dev.muro.bench.bank.LoadPhase;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Where the time of a run went.
 *
 * @param load empty if the data was already there
 * @param traffic from the start of the peak, or of the measurement if it has no peak
 */
public record TimeBreakdown(
    List<LoadPhase> loadPhases, List<NodeTime> load, List<NodeTime> traffic) {
  public static final TimeBreakdown EMPTY = new TimeBreakdown(List.of(), List.of(), List.of());

  /**
   * A node's means over {@code seconds}.
   *
   * @param cores CPU time per second, by thread class
   * @param runQueue the threads of each class that could run, but had no core
   * @param waits the requests that waited, by cause
   */
  public record NodeTime(
      String name,
      double seconds,
      Map<String, Double> cores,
      Map<String, Double> runQueue,
      Map<String, Double> waits,
      double readMbPerSecond,
      double writtenMbPerSecond) {
    /** Leaves idle polling out. */
    double sumBusyCores() {
      return cores.values().stream().mapToDouble(Double::doubleValue).sum()
          - cores.getOrDefault("idle_poller", 0.0);
    }
  }

  /** Adds the phases and nodes of {@code other}. */
  public TimeBreakdown merge(TimeBreakdown other) {
    return new TimeBreakdown(
        Stream.concat(loadPhases.stream(), other.loadPhases.stream()).toList(),
        Stream.concat(load.stream(), other.load.stream()).toList(),
        Stream.concat(traffic.stream(), other.traffic.stream()).toList());
  }
}
