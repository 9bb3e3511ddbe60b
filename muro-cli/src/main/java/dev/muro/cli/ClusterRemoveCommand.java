package dev.muro.cli;

import dev.muro.server.membership.MemberDeparture;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = "Remove a dead node or site for good. It can return only as a new member.")
final class ClusterRemoveCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "TARGET", description = "A node or a site that no other member reaches.")
  String target = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    MemberDeparture departure =
        new MemberDeparture(cluster.openSession(), target, System.out::println);
    cluster.forgetRemovedNodes(departure.removeMembers(MemberDeparture.REMOVAL_SILENCE));
    System.out.println(target + " is removed.");
    return ExitCode.OK;
  }
}
