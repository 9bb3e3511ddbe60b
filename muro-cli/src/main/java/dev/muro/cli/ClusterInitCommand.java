package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.SqlProbe;
import dev.muro.common.Membership;
import dev.muro.server.membership.ClusterCreation;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "init", description = "Create the cluster on started, empty nodes. Run it once.")
final class ClusterInitCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDescription description = cluster.readDescription();
    Membership membership = new ClusterCreation(description.openSession()).initializeCluster();
    SqlProbe.waitForAnswer(description, description.listNodes().getFirst());
    System.out.printf(
        "Created cluster %s with %d nodes.%n",
        membership.formatClusterId(), membership.members().size());
    return ExitCode.OK;
  }
}
