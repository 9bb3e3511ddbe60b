package dev.muro.cli;

import dev.muro.common.Membership;
import dev.muro.server.membership.ClusterCreation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description =
        "Give the data of release 0.4.0 or earlier a member record, once all nodes run this release.")
final class ClusterUpgradeCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--absent",
      arity = "1..*",
      paramLabel = "TARGET",
      description = "Nodes or sites that cannot be started. They count as lost disks.")
  List<String> absentTargets = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Membership membership =
        new ClusterCreation(cluster.openSession()).upgradeCluster(absentTargets);
    System.out.printf(
        "Cluster %s uses protocol version %d.%n",
        membership.formatClusterId(), membership.activeVersion());
    return ExitCode.OK;
  }
}
