package dev.muro.server.http;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Publishes the time for which a hypervisor has withheld this machine's cores, as their mean. */
final class StealMetrics implements MeterBinder {
  private static final Path STAT_FILE = Path.of("/proc/stat");
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  @Override
  public void bindTo(MeterRegistry registry) {
    FunctionCounter.builder("muro.cpu.steal.seconds", STAT_FILE, StealMetrics::readStealSeconds)
        .register(registry);
  }

  /** Returns NaN on a system without procfs. */
  private static double readStealSeconds(Path statFile) {
    try {
      return Files.readAllLines(statFile).stream()
              .filter(line -> line.matches("cpu\\d.*"))
              .mapToLong(line -> Long.parseLong(line.split(" +", -1)[STEAL_FIELD_INDEX]))
              .average()
              .orElse(Double.NaN)
          / TICKS_PER_SECOND;
    } catch (IOException _) {
      return Double.NaN;
    }
  }
}
