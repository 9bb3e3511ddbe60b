package dev.muro.bench.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Drops the files of local nodes from Linux's page cache periodically, as a small memory would. */
public final class PageEvictor implements AutoCloseable {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private final MethodHandle open = linkFunction("open", ADDRESS, JAVA_INT);
  private final MethodHandle advise =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private final MethodHandle close = linkFunction("close", JAVA_INT);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("bench-evictor").daemon().factory());

  /** Starts to evict the files of {@code nodes}, which must all be on this machine. */
  public PageEvictor(List<ClusterFile.Node> nodes, Duration interval) {
    List<File> directories = nodes.stream().map(PageEvictor::getDataDirectory).toList();
    var _ =
        timer.scheduleAtFixedRate(
            () -> directories.forEach(this::evictFiles),
            0,
            interval.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  /** Fails unless the data directory of {@code node} is on this machine. */
  public static File getDataDirectory(ClusterFile.Node node) {
    if (node.dataDirectory() == null || !new File(node.dataDirectory()).isDirectory()) {
      throw new IllegalArgumentException(
          "--evict-seconds needs the data directory of node " + node.name() + " on this machine");
    }
    return new File(node.dataDirectory());
  }

  private void evictFiles(File directory) {
    for (File file : Objects.requireNonNullElse(directory.listFiles(), new File[0])) {
      if (file.isDirectory()) {
        evictFiles(file);
      } else {
        evictFile(file);
      }
    }
  }

  private void evictFile(File file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) open.invokeExact(arena.allocateFrom(file.getPath()), O_RDONLY);
      // Otherwise the node has just deleted the file.
      if (descriptor >= 0) {
        int _ = (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        int _ = (int) close.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot evict " + file, e);
    }
  }

  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
