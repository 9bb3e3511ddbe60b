package dev.muro.cli.cluster;

import dev.muro.bench.cluster.CoreList;
import dev.muro.bench.cluster.LoopCores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Gives each node cores of its own. The emulator and the benchmark share the other cores. */
public final class CorePinning {
  /** With this many cores, the emulator and each of the benchmark's loops get their own. */
  private static final int MIN_DIVIDED_CORE_COUNT = 10;

  private static final int EMULATOR_CORE_COUNT = 2;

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
        CoreList.parseAllowedCores(Files.readAllLines(Path.of("/proc/self/status")));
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
    Files.writeString(process.getCoresFile(), formatCores(cores));
  }

  private static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Keeps all threads of this process off the cores of pinned nodes. */
  static void avoidNodeCores(ClusterDirectory directory) throws IOException, InterruptedException {
    Path coresFile = directory.getEmulatorProcess().getCoresFile();
    if (Files.exists(coresFile)) {
      List<Integer> cores = CoreList.parseCores(Files.readString(coresFile).strip());
      if (cores.size() >= MIN_DIVIDED_CORE_COUNT) {
        cores = cores.subList(EMULATOR_CORE_COUNT, cores.size());
        System.setProperty(LoopCores.PROPERTY, formatCores(cores));
      }
      Programs.runProgram(
          List.of(
              "taskset",
              "-a",
              "-c",
              "-p",
              formatCores(cores),
              Long.toString(ProcessHandle.current().pid())),
          Map.of());
    }
  }
}
