package dev.muro.cli;

import dev.muro.bench.bank.Profile;
import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.ClusterInitializer;
import dev.muro.cli.cluster.CorePinning;
import dev.muro.cli.cluster.JsonFiles;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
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

  @Option(
      names = "--profile",
      description = "The benchmark profile whose sites and nodes are the defaults. Default: demo.")
  Profile profile = Profile.DEMO;

  @Option(
      names = "--pin",
      description = "Pin each node to a core of its own, as the profile pinned does.")
  boolean pinsNodes;

  @Option(names = "--sites", paramLabel = "N", description = "Default: the profile's.")
  @Nullable Integer siteCount;

  @Option(names = "--nodes-per-site", paramLabel = "K", description = "Default: the profile's.")
  @Nullable Integer nodesPerSite;

  @Option(
      names = "--links",
      paramLabel = "standard|slow",
      description = "With slow, every third site has only 100 Mbit/s links of 60-80 ms.")
  @Nullable LinkProfile linkProfile;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "JSON file that overrides links and node counts.")
  @Nullable Path topologyFile;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First port, and SQL port of hq-1. Default: the first free range from 15432.")
  @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.getDirectory();
    if (directory.isInitialized()) {
      requireSameOptions(directory.readDescription());
      requireSame("--pin", !pinsNodes || CorePinning.isPinned(directory));
    } else {
      Topology topology = generateTopology(profile.siteCount, profile.nodesPerSite);
      List<Integer> cores =
          pinsNodes || profile == Profile.PINNED
              ? CorePinning.requireCores(topology.countNodes())
              : List.of();
      PortLayout ports = PortLayout.choose(basePort, topology);
      ClusterInitializer.initializeDirectory(directory, topology, ports);
      if (!cores.isEmpty()) {
        CorePinning.assignCores(directory, cores);
      }
    }
    LocalCluster cluster = LocalCluster.open(directory);
    cluster.start(true);
    ClusterDescription description = cluster.getDescription();
    System.out.printf(
        "%d nodes in %d sites are running. Ports and password: %s%n%s%n",
        description.listNodes().size(),
        description.sites().size(),
        directory.getDescriptionFile(),
        description.formatPsqlCommand(description.listNodes().getFirst()));
    return ExitCode.OK;
  }

  private Topology generateTopology(int defaultSiteCount, int defaultNodesPerSite)
      throws IOException {
    TopologyFile overrides =
        topologyFile == null
            ? TopologyFile.EMPTY
            : JsonFiles.read(topologyFile, TopologyFile.class);
    return Topology.generate(
        siteCount != null ? siteCount : Topology.inferSiteCount(overrides, defaultSiteCount),
        Objects.requireNonNullElse(nodesPerSite, defaultNodesPerSite),
        Objects.requireNonNullElse(linkProfile, LinkProfile.STANDARD),
        overrides);
  }

  /** A restart may repeat the options that created the cluster, but cannot change them. */
  private void requireSameOptions(ClusterDescription cluster) throws IOException {
    Topology existing = cluster.toTopology();
    Topology requested =
        generateTopology(existing.sites().size(), existing.sites().getLast().nodeCount());
    requireSame("--sites", requested.sites().size() == existing.sites().size());
    requireSame(
        "--nodes-per-site or --topology",
        (nodesPerSite == null && topologyFile == null)
            || requested.sites().equals(existing.sites()));
    requireSame(
        "--links or --topology",
        (linkProfile == null && topologyFile == null)
            || requested.links().equals(existing.links()));
    requireSame(
        "--base-port", basePort == null || basePort == cluster.listNodes().getFirst().sqlPort());
  }

  private void requireSame(String option, boolean isSame) {
    if (!isSame) {
      throw new IllegalArgumentException(
          "%s differs from the existing cluster in %s; omit it, or use a new --dir"
              .formatted(option, directoryOption.path));
    }
  }
}
