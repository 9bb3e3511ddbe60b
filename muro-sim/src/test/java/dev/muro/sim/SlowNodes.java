package dev.muro.sim;

import dev.muro.simenv.SimulatedNode;
import dev.muro.simenv.Simulation;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** Gives one node after another a slow disk or a starved process, beside any other faults. */
public final class SlowNodes {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(7);
  private static final Duration PERIOD = Duration.ofSeconds(9);

  private SlowNodes() {}

  /** Schedules faults that have all ended after {@code duration}. */
  public static void scheduleFaults(Simulation simulation, Duration duration) {
    RandomGenerator random = simulation.getRandom();
    for (Duration start = Duration.ZERO;
        start.plus(PERIOD).compareTo(duration) <= 0;
        start = start.plus(PERIOD)) {
      SimulatedNode node = simulation.getNodes().get(random.nextInt(simulation.getNodes().size()));
      Duration delay = Duration.ofMillis(random.nextInt(100, 950));
      if (random.nextBoolean()) {
        simulation.schedule(start, () -> node.setOffloadTime(delay));
        simulation.schedule(
            start.plus(FAULT_DURATION), () -> node.setMaxOffloadTime(Duration.ofMillis(2)));
      } else {
        simulation.schedule(
            start,
            () -> node.starveProcess(delay, (int) FAULT_DURATION.dividedBy(delay.plusMillis(50))));
      }
    }
  }
}
