package dev.muro.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The time for which the hypervisor has kept runnable CPUs waiting. See proc_stat(5). */
public final class StealClock {
  private static final Path STAT_FILE = Path.of("/proc/stat");
  private static final String CPU_PREFIX = "cpu";
  private static final int STEAL_FIELD_INDEX = 8;
  private static final double TICKS_PER_SECOND = 100;

  private StealClock() {}

  /** Returns the mean over the CPUs whose numbers {@code cpus} accepts; NaN without procfs. */
  public static double readStealSeconds(IntPredicate cpus) {
    try (Stream<String> lines = Files.lines(STAT_FILE)) {
      // The first line has the sums.
      return lines
          .skip(1)
          .takeWhile(line -> line.startsWith(CPU_PREFIX))
          .map(line -> line.substring(CPU_PREFIX.length()).split(" ", -1))
          .filter(fields -> cpus.test(Integer.parseInt(fields[0])))
          .mapToDouble(fields -> Long.parseLong(fields[STEAL_FIELD_INDEX]) / TICKS_PER_SECOND)
          .average()
          .orElse(Double.NaN);
    } catch (IOException _) {
      return Double.NaN;
    }
  }
}
