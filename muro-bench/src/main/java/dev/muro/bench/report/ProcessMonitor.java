package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Accumulates the nodes' CPU time, steal time and peak resident memory. Not thread-safe. */
public final class ProcessMonitor {
  private static final int MAX_CONCURRENT_READS = 128;

  private static final class Usage {
    ProcessSample lastSample;
    double cpuSeconds;
    double peakCores;
    double stealSeconds;

    /** The length of the intervals that {@link #stealSeconds} covers. */
    double stealSampledSeconds;

    double peakStealShare;
    long peakResidentKib;

    Usage(ProcessSample firstSample) {
      lastSample = firstSample;
    }

    /** An interval in which the node restarted is left out. */
    void addSample(ProcessSample sample) {
      double seconds = (sample.timeNanos() - lastSample.timeNanos()) / 1e9;
      double addedCpuSeconds = sample.cpuSeconds() - lastSample.cpuSeconds();
      double addedStealSeconds = sample.stealSeconds() - lastSample.stealSeconds();
      if (seconds > 0 && sample.pid() == lastSample.pid() && addedCpuSeconds >= 0) {
        cpuSeconds += addedCpuSeconds;
        peakCores = Math.max(peakCores, addedCpuSeconds / seconds);
        if (addedStealSeconds >= 0) {
          stealSeconds += addedStealSeconds;
          stealSampledSeconds += seconds;
          peakStealShare = Math.max(peakStealShare, addedStealSeconds / seconds);
        }
      }
      peakResidentKib = Math.max(peakResidentKib, sample.peakResidentKib());
      lastSample = sample;
    }

    BenchReport.NodeUsage summarize(String nodeName, Duration duration) {
      return new BenchReport.NodeUsage(
          nodeName,
          cpuSeconds * 1e9 / duration.toNanos(),
          peakCores,
          peakResidentKib / 1024,
          stealSampledSeconds == 0
              ? null
              : new BenchReport.Steal(
                  100 * stealSeconds / stealSampledSeconds, 100 * peakStealShare));
    }
  }

  private final Map<String, Usage> usageByNode = new LinkedHashMap<>();

  /**
   * Adds the usage since the previous sample. A node that restarted has a new pid in {@code nodes}.
   */
  public void sampleNodes(List<ClusterFile.Node> nodes) {
    List<Optional<ProcessSample>> samples =
        nodes.stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, ProcessSample::readNode))
            .toList();
    for (int index = 0; index < nodes.size(); index++) {
      String nodeName = nodes.get(index).name();
      samples.get(index).ifPresent(sample -> addSample(nodeName, sample));
    }
  }

  void addSample(String nodeName, ProcessSample sample) {
    usageByNode.computeIfAbsent(nodeName, _ -> new Usage(sample)).addSample(sample);
  }

  public void discardSamples() {
    usageByNode.clear();
  }

  public List<BenchReport.NodeUsage> summarize(Duration duration) {
    return usageByNode.entrySet().stream()
        .map(entry -> entry.getValue().summarize(entry.getKey(), duration))
        .toList();
  }

  /** Returns the CPU time that this process has used. */
  public static Duration readOwnCpuTime() {
    return ProcessSample.readCpuTime(ProcessHandle.current().pid()).orElse(Duration.ZERO);
  }
}
