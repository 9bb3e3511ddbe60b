package dev.muro.server;

import dev.muro.allocator.search.NodeResources;
import dev.muro.common.IdlePolling;
import dev.muro.common.ThreadClass;
import dev.muro.exec.JavaThreadCpuClock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Measures the node's cores, free disk space and CPU use. Confined to the node loop. */
final class ResourceMeter {

  private final Path storeDirectory;
  private final NodeResources.@Nullable FileSystem fileSystem;
  private long lastNanos = System.nanoTime();
  private long lastCpuNanos = IdlePolling.readWorkNanos();
  private final JavaThreadCpuClock threadClock =
      new JavaThreadCpuClock(threadId -> !ThreadClass.isDeferrable(threadId));
  private long lastThreadCpuNanos = threadClock.getAsLong();

  ResourceMeter(Path storeDirectory) {
    this.storeDirectory = storeDirectory;
    this.fileSystem = identifyFileSystem(storeDirectory);
  }

  /**
   * Returns the file system of {@code directory}, or null where Linux does not identify it. Clones
   * of a running virtual machine have the same boot identifier, so the host name counts too.
   */
  static NodeResources.@Nullable FileSystem identifyFileSystem(Path directory) {
    try {
      String name =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + Files.readString(Path.of("/proc/sys/kernel/hostname"))
              + Files.getAttribute(directory, "unix:dev");
      return new NodeResources.FileSystem(
          UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits(),
          Files.getFileStore(directory).getTotalSpace());
    } catch (IOException | UnsupportedOperationException _) {
      return null;
    }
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
                false)
            .withFileSystem(fileSystem)
            .withLoopUtilization(
                Math.min(1, (double) threadClock.getMaxThreadNanos() * coreCount / coreNanos));
    lastNanos = nowNanos;
    lastCpuNanos = cpuNanos;
    lastThreadCpuNanos = threadCpuNanos;
    return resources;
  }
}
