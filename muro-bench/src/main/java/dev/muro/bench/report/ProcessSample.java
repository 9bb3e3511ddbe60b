package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.CoreList;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A reading of a node's counters: from the operating system if it runs on this machine, otherwise
 * from its metrics.
 *
 * @param pid 0 for a node on another machine
 * @param cpuSeconds without the node's idle polling
 * @param stealSeconds the time that the hypervisor has taken, as a mean over the node's cores; NaN
 *     if unknown
 * @param peakResidentKib 0 if unknown
 */
record ProcessSample(
    long pid, long timeNanos, double cpuSeconds, double stealSeconds, long peakResidentKib) {
  private static final Set<String> LOCAL_HOSTS = Set.of("127.0.0.1", "localhost", "::1");

  /** The field of a CPU's line in /proc/stat, and its unit. */
  private static final int STEAL_FIELD_INDEX = 8;

  private static final double TICKS_PER_SECOND = 100;

  /** Returns nothing if {@code node} is down, or is remote and publishes no such metrics. */
  static Optional<ProcessSample> readNode(ClusterFile.Node node) {
    OptionalLong localPid = findLocalPid(node);
    if (localPid.isPresent()) {
      long pid = localPid.getAsLong();
      return readCpuTime(pid)
          .map(cpuTime -> readLocalProcess(pid, (cpuTime.toNanos() - readPollingNanos(pid)) / 1e9));
    }
    try {
      String text = NodeMetrics.fetchText(node);
      String pollingName = "muro_idle_polling_seconds_total";
      // Releases before this metric are measured too.
      double pollingSeconds =
          text.contains(pollingName) ? NodeMetrics.parseValue(text, pollingName) : 0;
      return Optional.of(
          new ProcessSample(
              0,
              System.nanoTime(),
              NodeMetrics.parseValue(text, "process_cpu_time_ns_total") / 1e9 - pollingSeconds,
              NodeMetrics.parseValue(text, "muro_cpu_steal_seconds_total"),
              0));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the process of {@code node} if it runs on this machine. */
  static OptionalLong findLocalPid(ClusterFile.Node node) {
    Long pid = node.pid();
    String directory = node.dataDirectory();
    return pid != null
            && (LOCAL_HOSTS.contains(node.host())
                || (directory != null && Files.isDirectory(Path.of(directory))))
        ? OptionalLong.of(pid)
        : OptionalLong.empty();
  }

  /** Returns the number in the line that starts with {@code name}, or 0. */
  static long parseField(List<String> lines, String name) {
    return lines.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  static Optional<Duration> readCpuTime(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
  }

  private static long readPollingNanos(long pid) {
    long nanos = 0;
    for (File task :
        Objects.requireNonNullElse(new File("/proc/" + pid + "/task").listFiles(), new File[0])) {
      try {
        if (Files.readString(task.toPath().resolve("comm")).startsWith("idle-poller")) {
          nanos +=
              Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ", 2)[0]);
        }
      } catch (IOException _) {
        // Another thread than a poller has just ended.
      }
    }
    return nanos;
  }

  private static ProcessSample readLocalProcess(long pid, double cpuSeconds) {
    long timeNanos = System.nanoTime();
    try {
      List<String> statusLines = Files.readAllLines(Path.of("/proc", Long.toString(pid), "status"));
      return new ProcessSample(
          pid,
          timeNanos,
          cpuSeconds,
          parseStealSeconds(
              Files.readAllLines(Path.of("/proc/stat")), CoreList.parseAllowedCores(statusLines)),
          parseField(statusLines, "VmHWM:"));
    } catch (IOException _) {
      // The process has just exited, or this system has no procfs.
      return new ProcessSample(pid, timeNanos, cpuSeconds, Double.NaN, 0);
    }
  }

  /** Returns the mean steal time of {@code cores} in the lines of /proc/stat. */
  static double parseStealSeconds(List<String> statLines, List<Integer> cores) {
    return statLines.stream()
        .filter(line -> cores.stream().anyMatch(core -> line.startsWith("cpu" + core + " ")))
        .mapToDouble(
            line -> Long.parseLong(line.split(" +", -1)[STEAL_FIELD_INDEX]) / TICKS_PER_SECOND)
        .average()
        .orElse(Double.NaN);
  }
}
