package dev.muro.server;

import dev.muro.allocator.search.NodeResources;
import dev.muro.common.IdlePolling;
import dev.muro.exec.JavaThreadCpuClock;
import java.nio.file.Path;

/** Measures the node's cores, free disk space and CPU use. Confined to the node loop. */
final class ResourceMeter {

  private final Path storeDirectory;
  private long lastNanos = System.nanoTime();
  private long lastCpuNanos = IdlePolling.readWorkNanos();
  private final JavaThreadCpuClock threadClock = new JavaThreadCpuClock();
  private long lastThreadCpuNanos = threadClock.getAsLong();

  ResourceMeter(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
  }

  /** Returns the resources, with the utilization since the last call. */
  NodeResources measureResources() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long nowNanos = System.nanoTime();
    long cpuNanos = Math.max(lastCpuNanos, IdlePolling.readWorkNanos());
    long threadCpuNanos = Math.max(lastThreadCpuNanos, threadClock.getAsLong());
    double coreNanos = (double) Math.max(1, nowNanos - lastNanos) * coreCount;
    NodeResources resources =
        new NodeResources(
            coreCount,
            storeDirectory.toFile().getUsableSpace(),
            (cpuNanos - lastCpuNanos) / coreNanos,
            (threadCpuNanos - lastThreadCpuNanos) / coreNanos,
            false);
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    lastThreadCpuNanos = threadCpuNanos;
    return resources;
  }
}
