package dev.muro.server;

import dev.muro.allocator.search.NodeResources;
import dev.muro.common.IdlePolling;
import java.nio.file.Path;

/** Measures the node's cores, free disk space and CPU use. Confined to the node loop. */
final class ResourceMeter {

  private final Path storeDirectory;
  private long lastNanos = System.nanoTime();
  private long lastCpuNanos = IdlePolling.readWorkNanos();

  ResourceMeter(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
  }

  /** Returns the resources, with the utilization since the last call. */
  NodeResources measureResources() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long nowNanos = System.nanoTime();
    long cpuNanos = Math.max(lastCpuNanos, IdlePolling.readWorkNanos());
    double utilization =
        (double) (cpuNanos - lastCpuNanos) / Math.max(1, nowNanos - lastNanos) / coreCount;
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    return new NodeResources(coreCount, storeDirectory.toFile().getUsableSpace(), utilization);
  }
}
