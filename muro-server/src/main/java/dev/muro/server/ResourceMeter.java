package dev.muro.server;

import com.sun.management.OperatingSystemMXBean;
import dev.muro.allocator.search.NodeResources;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** Measures the node's cores, free disk space and CPU use. Confined to the node loop. */
final class ResourceMeter {
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final Path storeDirectory;
  private long lastNanos = System.nanoTime();
  private long lastCpuNanos = system.getProcessCpuTime();

  ResourceMeter(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
  }

  /** Returns the resources, with the utilization since the last call. */
  NodeResources measureResources() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long nowNanos = System.nanoTime();
    long cpuNanos = system.getProcessCpuTime();
    double utilization =
        (double) (cpuNanos - lastCpuNanos) / Math.max(1, nowNanos - lastNanos) / coreCount;
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    return new NodeResources(coreCount, storeDirectory.toFile().getUsableSpace(), utilization);
  }
}
