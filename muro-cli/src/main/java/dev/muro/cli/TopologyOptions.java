package dev.muro.cli;

import dev.muro.bench.bank.Profile;
import dev.muro.cli.cluster.JsonFiles;
import dev.muro.cli.topology.LinkProfile;
import dev.muro.cli.topology.Topology;
import dev.muro.cli.topology.TopologyFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new cluster's sites, nodes, links and ports. */
final class TopologyOptions {
  @Option(
      names = "--profile",
      description = "The benchmark profile whose sites and nodes are the defaults. Default: demo.")
  Profile profile = Profile.DEMO;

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
      description = "JSON file with hosts, and with exceptions to the links and node counts.")
  @Nullable Path topologyFile;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "First port, and SQL port of hq-1. Default: the first free range from 15432.")
  @Nullable Integer basePort;

  TopologyFile readFile() throws IOException {
    return topologyFile == null
        ? TopologyFile.EMPTY
        : JsonFiles.read(topologyFile, TopologyFile.class);
  }

  Topology generateTopology() throws IOException {
    return generateTopology(profile.siteCount, profile.nodesPerSite);
  }

  Topology generateTopology(int defaultSiteCount, int defaultNodesPerSite) throws IOException {
    TopologyFile overrides = readFile();
    return Topology.generate(
        siteCount != null ? siteCount : Topology.inferSiteCount(overrides, defaultSiteCount),
        Objects.requireNonNullElse(nodesPerSite, defaultNodesPerSite),
        Objects.requireNonNullElse(linkProfile, LinkProfile.STANDARD),
        overrides);
  }
}
