package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.LocalMembers;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "add-node",
    description = "Start one more local node, and wait until SQL works there.")
final class ClusterAddNodeCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();
  @Mixin DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--site",
      required = true,
      paramLabel = "SITE",
      description = "A new name opens a site.")
  String siteName = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDescription.Node node = new LocalMembers(directory.getDirectory()).addNode(siteName);
    System.out.printf("%s answers SQL on port %d.%n", node.name(), node.sqlPort());
    return ExitCode.OK;
  }
}
