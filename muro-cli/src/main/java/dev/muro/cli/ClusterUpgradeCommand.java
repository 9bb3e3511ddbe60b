package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.RollingRestart;
import dev.muro.common.Membership;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.ClusterCreation;
import dev.muro.server.membership.DirectoryState;
import dev.muro.server.membership.MembershipProtocol;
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
        "Restart the nodes of --dir on this build in turn, or upgrade older data after a stop of all nodes.")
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

  @Option(
      names = "--accept-data-loss",
      description = "Go on if the absent nodes have half of a group's copies.")
  boolean acceptsDataLoss;

  @Option(
      names = "--finalize",
      description =
          "Restart nothing, and switch to this build's protocol. The previous release cannot return.")
  boolean finalizes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OperatorSession session = cluster.openSession();
    Membership membership;
    if (finalizes) {
      membership = MembershipProtocol.finalizeUpgrade(session);
    } else if (cluster.directory == null
        || !absentTargets.isEmpty()
        || MembershipProtocol.describeNodes(session).responses().values().stream()
            .anyMatch(
                node ->
                    node.state() == DirectoryState.UNSTAMPED
                        || node.state() == DirectoryState.OUTDATED)) {
      membership = new ClusterCreation(session).upgradeCluster(absentTargets, acceptsDataLoss);
    } else {
      membership = MembershipProtocol.fetchMembership(session);
      new RollingRestart(ClusterDirectory.of(cluster.directory), System.out::println)
          .restartNodes(membership);
    }
    System.out.printf(
        "Cluster %s uses protocol version %d.%n",
        membership.formatClusterId(), membership.activeVersion());
    return ExitCode.OK;
  }
}
