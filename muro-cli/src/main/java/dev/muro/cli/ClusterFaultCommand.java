package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription.Node;
import dev.muro.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "fault", description = "Inject a fault, or end one.")
final class ClusterFaultCommand implements Callable<Integer> {

  @Mixin HelpOption help = new HelpOption();

  enum Action {
    KILL,
    PAUSE,
    RESUME,
    RESTART,
    WIPE,
    PARTITION,
    HEAL
  }

  @Mixin DirectoryOption directory = new DirectoryOption();

  @Parameters(
      index = "0",
      paramLabel = "ACTION",
      description = "kill, pause, resume, restart, wipe, partition or heal.")
  Action action = Action.HEAL;

  @Parameters(
      index = "1..*",
      paramLabel = "TARGET",
      description = "Nodes or sites; only sites for partition, and none for heal.")
  List<String> targets = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (targets.isEmpty() != (action == Action.HEAL)) {
      throw new IllegalArgumentException(
          action.name().toLowerCase(Locale.ROOT)
              + (targets.isEmpty() ? " needs a TARGET" : " takes no TARGET"));
    }
    LocalCluster cluster = directory.openCluster();
    List<Node> nodes =
        action == Action.PARTITION
            ? List.of()
            : targets.stream()
                .flatMap(target -> cluster.getDescription().resolveTarget(target).stream())
                .distinct()
                .toList();
    switch (action) {
      case KILL -> cluster.killNodes(nodes);
      case PAUSE -> cluster.setPaused(nodes, true);
      case RESUME -> cluster.setPaused(nodes, false);
      case WIPE -> cluster.wipeNodes(nodes);
      case PARTITION -> cluster.partitionSites(targets);
      case HEAL -> cluster.healPartitions();
      case RESTART -> {
        for (Node node : cluster.restartNodes(nodes)) {
          System.err.println("muro: " + node.name() + " is running but does not answer SQL yet");
        }
      }
    }
    return ExitCode.OK;
  }
}
