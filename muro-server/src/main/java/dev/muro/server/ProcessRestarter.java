package dev.muro.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.muro.common.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this JVM with a new one that has the same pid and arguments. To the files and the peers
 * that is a crash and a restart, so it needs no shutdown path that works with a broken store.
 */
public final class ProcessRestarter {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessRestarter.class);
  private static final int FIRST_NONSTANDARD_DESCRIPTOR = 3;
  private static final int CLOSE_RANGE_UNSHARE = 2;
  private static final int CLOSE_RANGE_CLOEXEC = 4;

  private ProcessRestarter() {}

  /**
   * Returns a task that restarts the process and never returns. The new process inherits the
   * priority of the thread that replaces it, so that is a thread which this call starts.
   */
  public static Runnable prepareRestart() {
    CompletableFuture<Void> request = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("restarter")
        .daemon()
        .start(
            () -> {
              request.join();
              restartProcess();
            });
    return () -> {
      request.complete(null);
      new CompletableFuture<Void>().join();
    };
  }

  /** Never returns. Without Linux 5.11 and glibc 2.34 it halts, and a supervisor must restart. */
  private static void restartProcess() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment executable =
          arena.allocateFrom(Files.readSymbolicLink(Path.of("/proc/self/exe")).toString());
      MemorySegment arguments =
          createArgumentVector(arena, Files.readAllBytes(Path.of("/proc/self/cmdline")));
      // An inherited socket or lock would keep the new process from its ports and files, and leave
      // a client without an answer. Other threads still open descriptors, so this thread takes a
      // private copy of the table, which is the one that execv keeps.
      int status =
          (int)
              CLibrary.callFunction(
                  "close_range",
                  FIRST_NONSTANDARD_DESCRIPTOR,
                  Integer.MAX_VALUE,
                  CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC);
      if (status == 0) {
        status = (int) CLibrary.callFunction("execv", executable.address(), arguments.address());
      }
      LOG.error("cannot restart the process: a system call returned {}", status);
    } catch (Throwable e) {
      LOG.error("cannot restart the process", e);
    }
    FatalErrorHandler.haltProcess();
  }

  /** Returns null-terminated pointers to the null-terminated strings of {@code commandLine}. */
  private static MemorySegment createArgumentVector(Arena arena, byte[] commandLine) {
    MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
    MemorySegment vector = arena.allocate(ADDRESS, commandLine.length + 1L);
    int argumentCount = 0;
    for (int offset = 0; offset < commandLine.length; offset++) {
      if (offset == 0 || commandLine[offset - 1] == 0) {
        vector.setAtIndex(ADDRESS, argumentCount++, strings.asSlice(offset));
      }
    }
    return vector;
  }
}
