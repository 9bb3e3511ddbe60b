package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reading of where a node has spent its time. Threads and disk bytes come from Linux, so only a
 * node on this machine has them. The waits come from its metrics.
 *
 * @param pid 0 for a node on another machine
 * @param threads by the kernel's identifier
 */
record NodeCounters(
    long pid,
    long timeNanos,
    double cpuSeconds,
    Map<String, ThreadTime> threads,
    long readBytes,
    long writtenBytes,
    Map<String, Double> waitSeconds) {
  private static final List<String> WAITS =
      List.of("commit", "lock_wait", "admission_wait", "log_sync");

  /** The start of a thread's name, without its node's, and its class. The first match applies. */
  private static final List<Map.Entry<String, String>> CLASSES =
      List.of(
          Map.entry("loop", "node_loop"),
          Map.entry("sql-", "sessions"),
          Map.entry("ForkJoinPool", "sessions"),
          Map.entry("read", "read_pool"),
          Map.entry("log-writer", "other"),
          Map.entry("log", "log"),
          Map.entry("rocksdb", "compaction"),
          Map.entry("query", "queries"),
          Map.entry("backgr", "background"),
          Map.entry("rebalan", "moves"),
          Map.entry("C1 Compiler", "compiler"),
          Map.entry("C2 Compiler", "compiler"),
          Map.entry("Z", "collector"));

  /** {@code runQueueNanos} is the time for which the thread could run, but had no core. */
  record ThreadTime(String threadClass, long cpuNanos, long runQueueNanos) {}

  static NodeCounters readNode(ClusterFile.Node node) {
    long pid = ProcessSample.findLocalPid(node).orElse(0);
    Path directory = Path.of("/proc", Long.toString(pid));
    Map<String, ThreadTime> threads = new HashMap<>();
    for (File task :
        Objects.requireNonNullElse(directory.resolve("task").toFile().listFiles(), new File[0])) {
      List<String> name = readLines(task.toPath().resolve("comm"));
      for (String line : readLines(task.toPath().resolve("schedstat"))) {
        String[] fields = line.split(" ", -1);
        threads.put(
            task.getName(),
            new ThreadTime(
                classifyThread(node.name(), String.join("", name)),
                Long.parseLong(fields[0]),
                Long.parseLong(fields[1])));
      }
    }
    List<String> ioLines = readLines(directory.resolve("io"));
    return new NodeCounters(
        pid,
        System.nanoTime(),
        pid == 0 ? 0 : ProcessSample.readCpuTime(pid).map(time -> time.toNanos() / 1e9).orElse(0.0),
        threads,
        ProcessSample.parseField(ioLines, "read_bytes:"),
        ProcessSample.parseField(ioLines, "write_bytes:"),
        fetchWaitSeconds(node));
  }

  static String classifyThread(String nodeName, String threadName) {
    String name =
        threadName.startsWith(nodeName + "-")
            ? threadName.substring(nodeName.length() + 1)
            : threadName;
    return CLASSES.stream()
        .filter(entry -> name.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElseGet(() -> name.replaceAll("[-#\\d]+$", "").replaceAll("[- ]", "_"));
  }

  /** Returns nothing for a thread or process that has ended. */
  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Returns nothing for a node that is down, or is not Muro's. */
  private static Map<String, Double> fetchWaitSeconds(ClusterFile.Node node) {
    try {
      String text = NodeMetrics.fetchText(node);
      Map<String, Double> seconds = new TreeMap<>();
      for (String wait : WAITS) {
        seconds.put(wait, NodeMetrics.parseValue(text, "muro_" + wait + "_seconds_sum"));
      }
      return seconds;
    } catch (IOException _) {
      return Map.of();
    }
  }

  /** Returns the usage since {@code earlier}, or null if the node has restarted. */
  TimeBreakdown.@Nullable NodeTime subtractEarlier(String nodeName, NodeCounters earlier) {
    double seconds = (timeNanos - earlier.timeNanos) / 1e9;
    Map<String, Double> waits = new TreeMap<>(waitSeconds);
    waits.keySet().retainAll(earlier.waitSeconds.keySet());
    waits.replaceAll(
        (wait, total) -> (total - earlier.waitSeconds.getOrDefault(wait, 0.0)) / seconds);
    if (pid != earlier.pid
        || cpuSeconds < earlier.cpuSeconds
        || waits.values().stream().anyMatch(value -> value < 0)) {
      return null;
    }
    Map<String, Double> cores = new TreeMap<>();
    Map<String, Double> runQueue = new TreeMap<>();
    threads.forEach(
        (id, thread) -> {
          ThreadTime before = earlier.threads.getOrDefault(id, new ThreadTime("", 0, 0));
          cores.merge(
              thread.threadClass, (thread.cpuNanos - before.cpuNanos) / 1e9 / seconds, Double::sum);
          runQueue.merge(
              thread.threadClass,
              (thread.runQueueNanos - before.runQueueNanos) / 1e9 / seconds,
              Double::sum);
        });
    double threadCores = cores.values().stream().mapToDouble(Double::doubleValue).sum();
    cores.put(
        "ended_threads", Math.max(0, (cpuSeconds - earlier.cpuSeconds) / seconds - threadCores));
    return new TimeBreakdown.NodeTime(
        nodeName,
        seconds,
        cores,
        runQueue,
        waits,
        (readBytes - earlier.readBytes) / 1e6 / seconds,
        (writtenBytes - earlier.writtenBytes) / 1e6 / seconds);
  }
}
