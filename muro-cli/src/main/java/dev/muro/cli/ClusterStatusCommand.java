package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.cli.cluster.LocalCluster;
import dev.muro.cli.cluster.LocalCluster.NodeStatus;
import dev.muro.cli.cluster.ProcessState;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Print the state of each node and of the links.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-8s %-8s %-8s %-9s %-9s %s%n";
  private static final int MAX_CONCURRENT_PROBES = 16;

  @Mixin HelpOption help = new HelpOption();

  @Mixin DirectoryOption directory = new DirectoryOption();

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = directory.openCluster();
    List<NodeStatus> statuses =
        cluster.getDescription().listLocalNodes().stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PROBES, cluster::probeNode))
            .toList();
    System.out.printf(ROW_FORMAT, "node", "state", "pid", "sql_port", "http_port", "sql");
    for (NodeStatus status : statuses) {
      Node node = status.node();
      System.out.printf(
          ROW_FORMAT,
          node.name(),
          formatState(status.state()),
          status.state() == ProcessState.STOPPED ? "-" : node.pid(),
          node.sqlPort(),
          node.httpPort(),
          status.sqlFailure().orElse("ok"));
    }
    if (!cluster.hasEmulator()) {
      System.out.println("link emulator: none on this host");
      return ExitCode.OK;
    }
    ProcessState emulatorState = cluster.getEmulatorState();
    System.out.println("link emulator: " + formatState(emulatorState));
    if (emulatorState == ProcessState.RUNNING) {
      List<String> cutLinks =
          cluster.listCutLinks().stream().map(link -> link.from() + "->" + link.to()).toList();
      System.out.println(
          "cut links: " + (cutLinks.isEmpty() ? "none" : String.join(" ", cutLinks)));
    }
    return ExitCode.OK;
  }

  private static String formatState(ProcessState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
