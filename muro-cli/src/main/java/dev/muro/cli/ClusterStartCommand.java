package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.ClusterInitializer;
import dev.muro.cli.cluster.CorePinning;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.topology.Topology;
import dev.muro.net.operator.OperatorKey;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start all nodes and the link emulator in the background, and wait until SQL works.",
      "On an existing directory, restart that cluster."
    })
final class ClusterStartCommand implements Callable<Integer> {

  @Mixin HelpOption help = new HelpOption();

  @Mixin DirectoryOption directoryOption = new DirectoryOption();

  @Mixin TopologyOptions options = new TopologyOptions();

  @Option(
      names = "--pin",
      description = "Pin each node to a core of its own, as the profile pinned does.")
  boolean pinsNodes;

  @Option(
      names = "--cores-per-node",
      paramLabel = "C",
      description = "Pin each node to C cores of its own, for this and every later start.")
  @Nullable Integer coresPerNode;

  @Option(
      names = "--timeout-seconds",
      paramLabel = "N",
      description = "How long to wait for SQL. Default: 120, plus 3 for each node on this host.")
  @Nullable Integer timeoutSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds != null && timeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "--timeout-seconds is %d but must be at least 1".formatted(timeoutSeconds));
    }
    ClusterDirectory directory = directoryOption.getDirectory();
    int defaultCoreCount = pinsNodes ? 1 : options.profile.pinnedCoresPerNode;
    Integer pinnedCoreCount =
        coresPerNode == null && defaultCoreCount > 0
            ? Integer.valueOf(defaultCoreCount)
            : coresPerNode;
    if (directory.isInitialized()) {
      requireSameOptions(directory.readDescription());
    } else {
      Topology topology = options.generateTopology();
      if (pinnedCoreCount != null) {
        CorePinning.requireCores(topology.countNodes(), pinnedCoreCount, /* hasEmulator= */ true);
      }
      ClusterInitializer.initializeDirectory(
          directory, topology, PortLayout.choose(options.basePort, topology));
    }
    if (pinnedCoreCount != null) {
      CorePinning.assignCores(directory, pinnedCoreCount);
    }
    LocalCluster cluster = LocalCluster.open(directory);
    Optional<String> problem =
        timeoutSeconds == null
            ? cluster.start(true)
            : cluster.start(true, Duration.ofSeconds(timeoutSeconds));
    ClusterDescription description = cluster.getDescription();
    if (problem.isPresent()) {
      String message = "the nodes keep running, but " + problem.get();
      if (description.listLocalNodes().size() == description.listNodes().size()) {
        throw new IOException(message);
      }
      System.out.println(message);
      return ExitCode.OK;
    }
    if (description.listLocalNodes().isEmpty()) {
      System.out.println("The site's link emulator is running here.");
      return ExitCode.OK;
    }
    System.out.printf(
        "%d nodes are running here, in a cluster of %d sites. Ports%s: %s%n%s%n%s%n",
        description.listLocalNodes().size(),
        description.sites().size(),
        OperatorKey.isVerifier(description.password()) ? "" : " and password",
        directory.getDescriptionFile(),
        description.formatConsoleLine(description.listLocalNodes().getFirst()),
        description.formatPsqlCommand(description.listLocalNodes().getFirst()));
    return ExitCode.OK;
  }

  /** A restart may repeat the options that created the cluster, but cannot change them. */
  private void requireSameOptions(ClusterDescription cluster) throws IOException {
    Topology existing = cluster.toTopology();
    Topology requested =
        options.generateTopology(existing.sites().size(), existing.sites().getLast().nodeCount());
    requireSame("--sites", requested.sites().size() == existing.sites().size());
    requireSame(
        "--nodes-per-site or --topology",
        (options.nodesPerSite == null && options.topologyFile == null)
            || requested.sites().equals(existing.sites()));
    requireSame(
        "--links or --topology",
        (options.linkProfile == null && options.topologyFile == null)
            || requested.links().equals(existing.links()));
    requireSame(
        "--base-port",
        options.basePort == null || options.basePort == cluster.listNodes().getFirst().sqlPort());
  }

  private void requireSame(String option, boolean isSame) {
    if (!isSame) {
      throw new IllegalArgumentException(
          "%s differs from the existing cluster in %s; omit it, or use a new --dir"
              .formatted(option, directoryOption.path));
    }
  }
}
