package dev.muro.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each node cores of its own. The emulator and the benchmark share the other cores. */
public final class CorePinning {
  private static final String ALLOWED_CORES_FIELD = "Cpus_allowed_list:";

  private CorePinning() {}

  /**
   * Returns the cores that this process may use. They must suffice for the nodes and the emulator.
   */
  public static List<Integer> requireCores(int nodeCount, int coresPerNode, boolean hasEmulator)
      throws IOException {
    if (coresPerNode < 1) {
      throw new IllegalArgumentException(
          "--cores-per-node is %d but must be at least 1".formatted(coresPerNode));
    }
    long requiredCount = (long) nodeCount * coresPerNode + (hasEmulator ? 1 : 0);
    List<Integer> cores =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith(ALLOWED_CORES_FIELD))
            .flatMap(
                line ->
                    parseCoreList(line.substring(ALLOWED_CORES_FIELD.length()).strip()).stream())
            .toList();
    if (cores.size() < requiredCount) {
      throw new IllegalArgumentException(
          "pinning %d nodes needs %d cores, but only %d are available"
              .formatted(nodeCount, requiredCount, cores.size()));
    }
    return cores;
  }

  /** Records each process's cores, for this and every later start. */
  public static void assignCores(ClusterDirectory directory, int coresPerNode) throws IOException {
    List<ClusterDescription.Node> nodes = directory.readDescription().listLocalNodes();
    List<ManagedProcess> emulators = directory.listEmulatorProcesses();
    List<Integer> cores = requireCores(nodes.size(), coresPerNode, !emulators.isEmpty());
    for (int index = 0; index < nodes.size(); index++) {
      writeCores(
          directory.getNodeProcess(nodes.get(index).name()),
          cores.subList(index * coresPerNode, (index + 1) * coresPerNode));
    }
    for (ManagedProcess emulator : emulators) {
      writeCores(emulator, cores.subList(nodes.size() * coresPerNode, cores.size()));
    }
  }

  private static void writeCores(ManagedProcess process, List<Integer> cores) throws IOException {
    Files.writeString(
        process.getCoresFile(),
        cores.stream().map(String::valueOf).collect(Collectors.joining(",")));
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
}
