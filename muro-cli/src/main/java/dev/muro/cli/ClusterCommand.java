package dev.muro.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "cluster",
    description = "Configure a multi-site cluster, and manage this machine's part of it.",
    subcommands = {
      ClusterConfigureCommand.class,
      ClusterStartCommand.class,
      ClusterInitCommand.class,
      ClusterUpgradeCommand.class,
      ClusterStatusCommand.class,
      ClusterHealthCommand.class,
      ClusterStopCommand.class,
      ClusterFaultCommand.class,
      ClusterAddNodeCommand.class,
      ClusterTokenCommand.class,
      ClusterVerifierCommand.class,
      ClusterReplaceKeyCommand.class,
      ClusterDecommissionCommand.class,
      ClusterRemoveCommand.class
    })
final class ClusterCommand {

  @Mixin HelpOption help = new HelpOption();
}
