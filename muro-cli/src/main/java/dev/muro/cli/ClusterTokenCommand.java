package dev.muro.cli;

import dev.muro.server.membership.ClusterJoin;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "token",
    description = "Print a token with which 'muro node --join' adds one node to the cluster.")
final class ClusterTokenCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--site",
      required = true,
      paramLabel = "SITE",
      description = "A new name opens a site.")
  String siteName = "";

  @Override
  public Integer call() throws IOException {
    System.out.println(ClusterJoin.createToken(cluster.openSession(), siteName));
    return ExitCode.OK;
  }
}
