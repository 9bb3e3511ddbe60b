package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Samples the CPU time and peak resident memory of the nodes that run on this machine. */
public final class ProcessMonitor {
  private static final Set<String> LOCAL_HOSTS = Set.of("127.0.0.1", "localhost", "::1");

  private static final class Usage {
    long pid;
    long lastSampleNanos;
    long lastCpuNanos;
    long cpuNanos;
    double peakCores;
    long peakResidentKib;
  }

  private final Map<String, Usage> usageByNode = new LinkedHashMap<>();

  /**
   * Adds the usage since the previous sample. A node that restarted has a new pid in {@code nodes}.
   */
  public void sampleNodes(List<ClusterFile.Node> nodes) {
    for (ClusterFile.Node node : nodes) {
      Long pid = node.pid();
      if (pid != null && LOCAL_HOSTS.contains(node.host())) {
        readCpuTime(pid).ifPresent(cpuTime -> addSample(node.name(), pid, cpuTime.toNanos()));
      }
    }
  }

  private void addSample(String nodeName, long pid, long cpuNanos) {
    long nowNanos = System.nanoTime();
    Usage usage = usageByNode.computeIfAbsent(nodeName, _ -> new Usage());
    if (usage.pid == pid) {
      long addedNanos = cpuNanos - usage.lastCpuNanos;
      usage.cpuNanos += addedNanos;
      usage.peakCores =
          Math.max(usage.peakCores, (double) addedNanos / (nowNanos - usage.lastSampleNanos));
    }
    usage.pid = pid;
    usage.lastCpuNanos = cpuNanos;
    usage.lastSampleNanos = nowNanos;
    usage.peakResidentKib = Math.max(usage.peakResidentKib, readPeakResidentKib(pid));
  }

  public List<BenchReport.NodeUsage> summarize(Duration duration) {
    return usageByNode.entrySet().stream()
        .map(
            entry ->
                new BenchReport.NodeUsage(
                    entry.getKey(),
                    (double) entry.getValue().cpuNanos / duration.toNanos(),
                    entry.getValue().peakCores,
                    entry.getValue().peakResidentKib / 1024))
        .toList();
  }

  private static Optional<Duration> readCpuTime(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().totalCpuDuration());
  }

  /** Returns 0 if the process has exited or the system has no procfs. */
  private static long readPeakResidentKib(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns the CPU time that this process has used. */
  public static Duration readOwnCpuTime() {
    return readCpuTime(ProcessHandle.current().pid()).orElse(Duration.ZERO);
  }
}
