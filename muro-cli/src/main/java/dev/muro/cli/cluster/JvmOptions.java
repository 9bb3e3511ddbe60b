package dev.muro.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.muro.bench.cluster.CoreList;
import dev.muro.cli.warmup.CodeWarmUp;
import dev.muro.common.MemoryPages;
import dev.muro.wan.WanEmulator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of every node, and of a local cluster's link emulator. */
public final class JvmOptions {
  /**
   * Set for a node whose cores other processes use. They could starve an idle thread for which a
   * safepoint waits.
   */
  public static final String SHARED_CORES_PROPERTY = "muro.sharesCores";

  /** Set for the nodes of a cluster that lies in one directory, and is deleted with it. */
  public static final String SINGLE_HOST_PROPERTY = "muro.singleHost";

  private static final int CORES_PER_NODE = 2;
  private static final long MIB_PER_CORE = 2048;

  /** The rest of a node's memory is for its caches, hints, network buffers and the JVM itself. */
  private static final double HEAP_SHARE = 0.4;

  /** ZGC returns unused pages down to this share of the heap, for resident spans. */
  private static final double MIN_HEAP_SHARE = 0.7;

  /** By default, ZGC would keep the pages of a load or a large query for five minutes. */
  private static final int UNCOMMIT_DELAY_SECONDS = 120;

  /** With less memory than this, a concurrent collector would run most of the time. */
  private static final long MIN_CONCURRENT_MIB = 1536;

  /**
   * A virtual thread that loads a class pins its carrier, and can wait for a monitor whose next
   * owner is another virtual thread. With one carrier, that deadlocked one start in 300.
   */
  private static final int MIN_CARRIER_COUNT = 4;

  private static final long SMALL_NODE_MIB = 1000;
  private static final int MAX_WARM_UP_SECONDS = 45;

  private static final List<String> COMMON =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          // The detector records stack traces on the network threads.
          "-Dio.netty.leakDetection.level=disabled",

          // The performance counters are a mapped file, whose writeback can stall a safepoint.
          "-XX:+PerfDisableSharedMem");

  private static final List<String> CONCURRENT_COLLECTOR =
      List.of(
          "-XX:+UseZGC",
          // Each cycle slows the loops for milliseconds. See journal/session-thread-cost.md.
          "-XX:-ZProactive",
          "-Xlog:pagesize=off",
          "-D" + MemoryPages.PREALLOCATION_PROPERTY + "=true");

  /**
   * ZGC's rule for a dynamic number of workers assumes up to ten times the mean allocation rate,
   * and so runs cycles back to back with half of the heap free. See
   * journal/collection-frequency.md.
   */
  private static final String STATIC_COLLECTOR_WORKERS = "-XX:-UseDynamicNumberOfGCThreads";

  /** Up to this many cores, ZGC has one worker per generation under either rule. */
  private static final int MAX_SINGLE_WORKER_CORES = 4;

  /** Under a backlog G1 would shrink the young generation and collect many times a second. */
  private static final List<String> SMALL_HEAP_COLLECTOR = List.of("-XX:+UseG1GC", "-Xmn220m");

  /**
   * Compiles the tellers' paths at a quiet site's rate, and recompiles them only once for the
   * branches that a peak takes. A site that takes over a peak has no CPU left for more. A limit of
   * 0 would also disable intrinsics. See journal/failover-at-the-peak.md.
   */
  private static final List<String> EAGER_COMPILATION =
      List.of(
          "-XX:CompileThresholdScaling=0.05",
          // Keeps compiled code that a few collections have seen unused, as a standby's is.
          "-XX:NmethodSweepActivity=0",
          "-XX:PerMethodTrapLimit=1",
          "-XX:PerBytecodeTrapLimit=1");

  /** On a small machine, each process's optimizing compiler would take a core for minutes. */
  private static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  private static final int SMALL_MACHINE_MAX_CORES = 4;

  /** With fewer cores, a polling emulator would take one from the load generator. */
  private static final int MIN_POLLING_EMULATOR_CORES = 8;

  private JvmOptions() {}

  /** Returns whether this machine has fewer cores than the demo has nodes. */
  public static boolean isSmallMachine() {
    return Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_MAX_CORES;
  }

  private static List<String> createCommon() {
    List<String> options = new ArrayList<>(COMMON);
    if (isSmallMachine()) {
      options.add(QUICK_COMPILER_ONLY);
    }
    return options;
  }

  /** Prints the options of {@code muro node}, which has the machine to itself, for bin/muro. */
  public static void main(String[] overrides) {
    // The JVM would otherwise count the CPUs of whichever thread asks.
    int coreCount = Runtime.getRuntime().availableProcessors();
    System.out.print("-XX:ActiveProcessorCount=" + coreCount + ' ');
    System.out.println(
        String.join(" ", createSized(getMachineMib(), coreCount, List.of(overrides))));
  }

  /**
   * Returns the options for one of {@code nodeCount} nodes on this machine. The environment
   * variable MURO_NODE_JAVA_OPTIONS is appended, so it overrides these.
   */
  static List<String> createForNode(ClusterDirectory directory, ManagedProcess node, int nodeCount)
      throws IOException {
    int machineCores = Runtime.getRuntime().availableProcessors();
    boolean isPinned = Files.exists(node.getCoresFile());
    int coreCount = isPinned ? countPinnedCores(node) : Math.min(CORES_PER_NODE, machineCores);
    boolean isSmall =
        Files.exists(directory.getSmallNodesFile())
            || (!isPinned && nodeCount > 1 && nodeCount * CORES_PER_NODE > machineCores);
    // A node that has a host to itself needs memory for its data, however few cores it has.
    long maxMib = Math.max(coreCount, nodeCount == 1 ? CORES_PER_NODE : 1) * MIB_PER_CORE;
    long memoryMib =
        isSmall
            ? SMALL_NODE_MIB
            : Math.clamp(getMachineMib() * 3 / 4 / nodeCount, SMALL_NODE_MIB, maxMib);
    List<String> options = new ArrayList<>();
    // Sizes the collector's, the compiler's and the virtual threads' pools.
    options.add("-XX:ActiveProcessorCount=" + coreCount);
    options.add("-D" + SHARED_CORES_PROPERTY + "=" + !isPinned);
    options.add(
        "-D"
            + SINGLE_HOST_PROPERTY
            + "="
            + (nodeCount == directory.readDescription().listNodes().size()));
    if (isSmall && isSmallMachine()) {
      options.add(QUICK_COMPILER_ONLY);
    }
    String overrides = System.getenv().getOrDefault("MURO_NODE_JAVA_OPTIONS", "").strip();
    options.addAll(
        createSized(
            memoryMib,
            coreCount,
            overrides.isEmpty() ? List.of() : List.of(overrides.split("\\s+", -1))));
    return options;
  }

  /**
   * Returns the options of a node with {@code memoryMib} of memory and {@code coreCount} cores,
   * followed by {@code overrides}.
   */
  static List<String> createSized(long memoryMib, int coreCount, List<String> overrides) {
    long heapMib = (long) (memoryMib * HEAP_SHARE);
    List<String> options = new ArrayList<>(COMMON);
    // The SQL port schedules its own virtual threads.
    options.add("--add-opens=java.base/java.lang=ALL-UNNAMED");
    // It also reads the TCP state of its sockets.
    options.add("--add-opens=java.base/sun.nio.ch=ALL-UNNAMED");
    options.add(
        "-Djdk.virtualThreadScheduler.parallelism=" + Math.max(coreCount, MIN_CARRIER_COUNT));
    // Less inlining halves the time until a node is fully compiled. See journal/tail-latency.md.
    options.addAll(
        List.of("-XX:MaxInlineLevel=8", "-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=120"));
    options.addAll(List.of("-XX:+UseCompactObjectHeaders", "-XX:+UseTransparentHugePages"));
    if (overrides.stream()
        .noneMatch(option -> option.matches("-Xm[sx].*|-XX:(Max|Min|Initial)(RAM|HeapSize).*"))) {
      options.add("-Xmx" + heapMib + "m");
      long initialMib = Math.min(heapMib, (long) (CORES_PER_NODE * MIB_PER_CORE * HEAP_SHARE));
      long minMib = memoryMib >= MIN_CONCURRENT_MIB ? (long) (heapMib * MIN_HEAP_SHARE) : heapMib;
      // A heap that grows at a peak makes the loops touch new pages, for milliseconds each.
      options.add("-XX:InitialHeapSize=" + initialMib + "m");
      options.add("-XX:MinHeapSize=" + Math.min(initialMib, minMib) + "m");
      options.add("-XX:ZUncommitDelay=" + UNCOMMIT_DELAY_SECONDS);
    }
    if (overrides.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(memoryMib >= MIN_CONCURRENT_MIB ? CONCURRENT_COLLECTOR : SMALL_HEAP_COLLECTOR);
      if (memoryMib >= MIN_CONCURRENT_MIB && coreCount <= MAX_SINGLE_WORKER_CORES) {
        options.add(STATIC_COLLECTOR_WORKERS);
      }
      // Collections are seconds apart, so what survives two of them is long-lived.
      options.add("-XX:MaxTenuringThreshold=1");
    }
    if (memoryMib >= MIN_CONCURRENT_MIB) {
      options.addAll(EAGER_COMPILATION);
      options.add("-D" + CodeWarmUp.SECONDS_PROPERTY + "=" + MAX_WARM_UP_SECONDS);
    }
    options.addAll(overrides);
    return options;
  }

  /** The emulator keeps data in direct buffers; a small young generation keeps its pauses short. */
  static List<String> createForEmulator(ManagedProcess emulator) throws IOException {
    List<String> options = createCommon();
    options.add(
        "-D"
            + WanEmulator.BUSY_POLLING_PROPERTY
            + "="
            + (countPinnedCores(emulator) >= MIN_POLLING_EMULATOR_CORES));
    options.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Xmn16m",
            "-Xms256m",
            "-XX:+AlwaysPreTouch",
            "-Xmx768m",
            "-XX:MaxTenuringThreshold=1",
            "-XX:MaxDirectMemorySize=1g"));
    return options;
  }

  private static int countPinnedCores(ManagedProcess process) throws IOException {
    return Files.exists(process.getCoresFile())
        ? CoreList.parseCores(Files.readString(process.getCoresFile()).strip()).size()
        : 0;
  }

  private static long getMachineMib() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >> 20;
  }
}
