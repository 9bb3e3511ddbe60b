package dev.muro.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each node a core of its own. The emulator and the benchmark share the other cores. */
public final class CorePinning {
  private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  private CorePinning() {}

  /** Returns the cores that this process may use, and fails unless one is left after the nodes. */
  public static List<Integer> requireCores(int nodeCount) throws IOException {
    List<Integer> cores =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
            .flatMap(
                line ->
                    parseCoreList(line.substring(ALLOWED_CORES_FIELD.length()).strip()).stream())
            .toList();
    if (cores.size() <= nodeCount) {
      throw new IllegalArgumentException(
          "pinning %d nodes needs %d cores, but only %d are available"
              .formatted(nodeCount, nodeCount + 1, cores.size()));
    }
    return cores;
  }

  /** Records each process's share of {@code cores}, for this and every later start. */
  public static void assignCores(ClusterDirectory directory, List<Integer> cores)
      throws IOException {
    List<ClusterDescription.Node> nodes = directory.readDescription().listNodes();
    for (int index = 0; index < nodes.size(); index++) {
      Files.writeString(
          directory.getNodeProcess(nodes.get(index).name()).getCoresFile(),
          cores.get(index).toString());
    }
    for (ManagedProcess emulator : directory.listEmulatorProcesses()) {
      Files.writeString(
          emulator.getCoresFile(),
          cores.stream().skip(nodes.size()).map(String::valueOf).collect(Collectors.joining(",")));
    }
  }

  /** Keeps all threads of this process off the cores of pinned nodes. */
  static void avoidNodeCores(ClusterDirectory directory) throws IOException, InterruptedException {
    Path coresFile = directory.getEmulatorProcess().getCoresFile();
    if (Files.exists(coresFile)) {
      Programs.runProgram(
          List.of(
              "taskset",
              "-a",
              "-c",
              "-p",
              Files.readString(coresFile),
              Long.toString(ProcessHandle.current().pid())),
          Map.of());
    }
  }

  /** Parses the kernel's format, such as {@code 0-3,8}. */
  static List<Integer> parseCoreList(String list) {
    return Stream.of(list.split(","))
        .map(range -> range.split("-"))
        .flatMap(
            bounds ->
                IntStream.rangeClosed(
                        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                    .boxed())
        .toList();
  }

  public static boolean isPinned(ClusterDirectory directory) {
    return Files.exists(directory.getEmulatorProcess().getCoresFile());
  }
}
