package dev.muro.cli;

import dev.muro.server.membership.MemberDeparture;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "decommission",
    description = "Move everything off a node or site, and then stop and remove it.")
final class ClusterDecommissionCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(names = "--cancel", description = "Let a node that is still draining take copies again.")
  boolean cancels;

  @Parameters(paramLabel = "TARGET", description = "A node or a site.")
  String target = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    MemberDeparture departure =
        new MemberDeparture(cluster.openSession(), target, System.out::println);
    if (cancels) {
      departure.setDraining(false);
    } else {
      cluster.forgetRemovedNodes(departure.decommissionMembers());
      System.out.println(target + " is decommissioned.");
    }
    return ExitCode.OK;
  }
}
