package dev.muro.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The limit that control groups put on this process's CPU time. */
final class CpuQuota {
  private static final String UNIFIED_HIERARCHY_PREFIX = "0::/";

  private CpuQuota() {}

  /** Returns whether a quota keeps this process from using all of {@code cpuCount} CPUs. */
  static boolean isBelow(int cpuCount) {
    // The JVM's count covers cgroup v1 too, but rounds a quota of 1.5 cores up.
    return Runtime.getRuntime().availableProcessors() < cpuCount
        || readCores(Path.of("/proc/self/cgroup"), Path.of("/sys/fs/cgroup")) < cpuCount;
  }

  /** Returns the lowest {@code cpu.max} of the group and its ancestors, in cores, or infinity. */
  static double readCores(Path membershipFile, Path mountPoint) {
    double cores = Double.POSITIVE_INFINITY;
    for (String line : readLines(membershipFile)) {
      if (line.startsWith(UNIFIED_HIERARCHY_PREFIX)) {
        for (Path group = mountPoint.resolve(line.substring(UNIFIED_HIERARCHY_PREFIX.length()));
            group != null && group.startsWith(mountPoint);
            group = group.getParent()) {
          for (String limit : readLines(group.resolve("cpu.max"))) {
            String[] fields = limit.split(" ", 2);
            if (!fields[0].equals("max")) {
              cores = Math.min(cores, Double.parseDouble(fields[0]) / Long.parseLong(fields[1]));
            }
          }
        }
      }
    }
    return cores;
  }

  /** A group without the CPU controller has no such file. */
  private static List<String> readLines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }
}
