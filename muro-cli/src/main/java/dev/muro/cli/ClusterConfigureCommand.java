package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.ClusterInitializer;
import dev.muro.cli.cluster.HostLayout;
import dev.muro.cli.cluster.PortLayout;
import dev.muro.cli.topology.Topology;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "configure",
    description = {
      "Write every host's configuration and certificates from a topology file, into D/HOST.",
      "Copy each to the same path on its host, and run 'muro cluster start --dir D/HOST' there.",
      "Then run 'muro cluster init --dir D' once."
    })
final class ClusterConfigureCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();
  @Mixin DirectoryOption directoryOption = new DirectoryOption();
  @Mixin TopologyOptions options = new TopologyOptions();

  @Option(
      names = "--emulate-links",
      description =
          "Run a link emulator at each site, on its emulator_host or else its first host.")
  boolean emulatesLinks;

  @Override
  public Integer call() throws IOException {
    Topology topology = options.generateTopology();
    HostLayout hosts = HostLayout.createDistributed(topology, options.readFile(), emulatesLinks);
    ClusterDirectory directory = directoryOption.getDirectory();
    ClusterInitializer.initializeHosts(
        directory,
        topology,
        hosts,
        PortLayout.createForHosts(options.basePort, topology, emulatesLinks));
    System.out.printf(
        "Wrote the directories of %d hosts in %s. Addresses and password: %s%n",
        hosts.listHosts().size(), directory.root(), directory.getDescriptionFile());
    return ExitCode.OK;
  }
}
