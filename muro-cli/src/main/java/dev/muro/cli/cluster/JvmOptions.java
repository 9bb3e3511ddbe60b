package dev.muro.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/** The JVM options of a local cluster's processes. */
public final class JvmOptions {
  private static final int CORES_PER_NODE = 2;

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          // The performance counters are a mapped file, whose writeback can stall a safepoint.
          "-XX:+PerfDisableSharedMem");

  private static final int SMALL_MACHINE_MAX_CORES = 4;

  private JvmOptions() {}

  /** Returns whether this machine has fewer cores than the demo has nodes. */
  public static boolean isSmallMachine() {
    return Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_MAX_CORES;
  }

  private static List<String> createCommon() {
    List<String> options = new ArrayList<>(COMMON);
    if (isSmallMachine()) {
      // Each process's optimizing compiler would take a core for minutes.
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }

  /**
   * Returns the options for 1 GiB of resident memory: 400 MiB of heap, and about 200 MiB for the
   * JVM itself; the rest is for RocksDB. The environment variable MURO_NODE_JAVA_OPTIONS is
   * appended, so it overrides these.
   */
  static List<String> createForNode() {
    int coreCount = Math.min(CORES_PER_NODE, Runtime.getRuntime().availableProcessors());
    List<String> options = createCommon();
    options.addAll(
        List.of(
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "-Xms400m",
            "-Xmx400m",
            "-XX:MaxDirectMemorySize=384m",
            "-XX:ReservedCodeCacheSize=96m",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UseTransparentHugePages",
            // Under a backlog G1 would shrink the young generation and collect many times a second.
            "-Xmn220m",
            // Collections are seconds apart, so what survives two of them is long-lived.
            "-XX:MaxTenuringThreshold=1",
            // Sizes the collector's, the compiler's and the virtual threads' pools.
            "-XX:ActiveProcessorCount=" + coreCount));
    String overrides = System.getenv().getOrDefault("MURO_NODE_JAVA_OPTIONS", "").strip();
    if (!overrides.matches(".*\\+Use(Z|Serial|Parallel|Shenandoah)GC.*")) {
      options.add("-XX:+UseG1GC");
    }
    if (!overrides.isEmpty()) {
      options.addAll(List.of(overrides.split("\\s+", -1)));
    }
    return options;
  }

  /** The emulator keeps data in direct buffers; a small young generation keeps its pauses short. */
  static List<String> createForEmulator() {
    List<String> options = createCommon();
    options.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Xmn16m",
            "-Xms256m",
            "-Xmx768m",
            "-XX:MaxTenuringThreshold=1",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:MaxDirectMemorySize=1g"));
    return options;
  }
}
