package dev.muro.bench.cluster;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses Linux's lists of cores. */
public final class CoreList {
  private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  private CoreList() {}

  /** Returns the cores that a process may use, from the lines of its /proc/PID/status. */
  public static List<Integer> parseAllowedCores(List<String> statusLines) {
    return statusLines.stream()
        .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
        .flatMap(line -> parseCores(line.substring(ALLOWED_CORES_FIELD.length()).strip()).stream())
        .toList();
  }

  /** Parses the kernel's format, such as {@code 0-3,8}. */
  public static List<Integer> parseCores(String list) {
    return Stream.of(list.split(","))
        .map(range -> range.split("-"))
        .flatMap(
            bounds ->
                IntStream.rangeClosed(
                        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                    .boxed())
        .toList();
  }
}
