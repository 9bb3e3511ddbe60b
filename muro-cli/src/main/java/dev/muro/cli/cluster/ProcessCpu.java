package dev.muro.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads CPU time from Linux's procfs. */
final class ProcessCpu {
  private static final double TICKS_PER_SECOND = 100;

  /** The index of utime after the command name; stime, cutime and cstime follow. */
  private static final int USER_TIME_INDEX = 11;

  private ProcessCpu() {}

  /** Returns the time of the process and of its children, running or ended. */
  static double readSeconds(long pid) {
    return ProcessHandle.of(pid).stream()
            .flatMap(process -> Stream.concat(Stream.of(process), process.children()))
            .mapToLong(ProcessCpu::readTicks)
            .sum()
        / TICKS_PER_SECOND;
  }

  private static long readTicks(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
      return Stream.of(stat.substring(stat.lastIndexOf(')') + 2).split(" "))
          .skip(USER_TIME_INDEX)
          .limit(4)
          .mapToLong(Long::parseLong)
          .sum();
    } catch (IOException _) {
      // The process has just ended, or this system has no procfs.
      return 0;
    }
  }
}
