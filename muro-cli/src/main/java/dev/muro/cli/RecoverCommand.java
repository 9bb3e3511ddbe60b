package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDescription;
import dev.muro.cli.cluster.SqlProbe;
import dev.muro.cli.recovery.ConsistencyChecks;
import dev.muro.cli.recovery.OperatorRecoveryChannel;
import dev.muro.cli.recovery.PlanReport;
import dev.muro.common.Member;
import dev.muro.replica.recovery.RecoveryCoordinator;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.schema.store.CatalogRecovery;
import dev.muro.schema.store.RecoveredSchema;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "recover",
    description = "After lost majorities: print a plan and each table's loss window, or apply it.")
final class RecoverCommand implements Callable<Integer> {
  /** The new cluster serves, but its data needs repairs. */
  private static final int EXIT_REPAIR_NEEDED = 3;

  @Mixin HelpOption help = new HelpOption();

  @Spec CommandSpec spec = CommandSpec.create();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--lost",
      arity = "1..*",
      paramLabel = "TARGET",
      description = "Nodes or sites that never return. All other nodes must run.")
  List<String> lostTargets = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description = "Apply the plan. All nodes restart as a new cluster; this cannot be undone.")
  boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    PrintWriter out = new PrintWriter(spec.commandLine().getOut(), true);
    RecoveryCoordinator coordinator =
        new RecoveryCoordinator(
            new OperatorRecoveryChannel(cluster.openSession()), CatalogRecovery::computePlan);
    switch (coordinator.recoverCluster(lostTargets, acceptsDataLoss)) {
      case RecoveryCoordinator.Previewed(RecoveryPlan plan, boolean isInterrupted) -> {
        PlanReport.printPlan(plan, out);
        out.println(
            (isInterrupted
                    ? "an interrupted recovery has left nodes suspended"
                    : "nothing was changed")
                + "; repeat with --accept-data-loss to apply this plan");
      }
      case RecoveryCoordinator.Applied(RecoveryPlan plan) -> {
        return finishRecovery(coordinator, plan, out);
      }
      case RecoveryCoordinator.Unnecessary done -> {
        out.println("no member and no commit is lost, so no new plan is needed");
        if (acceptsDataLoss && done.lastPlan() != null) {
          out.println("repeating the checks of the last recovery, which had this plan");
          return finishRecovery(coordinator, done.lastPlan(), out);
        }
      }
    }
    return ExitCode.OK;
  }

  private int finishRecovery(RecoveryCoordinator coordinator, RecoveryPlan plan, PrintWriter out)
      throws IOException, InterruptedException, SQLException {
    PlanReport.printPlan(plan, out);
    out.println("all members have joined the new cluster " + plan.membership().formatClusterId());
    // Otherwise a later start would run the lost nodes, which can form the previous cluster.
    cluster.forgetRemovedNodes(plan.membership());
    coordinator.waitUntilServing(plan, nodes -> out.println("waiting for the groups on " + nodes));
    ClusterDescription description = cluster.readDescription();
    List<String> memberNames =
        plan.membership().listCurrentMembers().stream().map(Member::name).toList();
    List<ClusterDescription.Node> nodes =
        description.listNodes().stream().filter(node -> memberNames.contains(node.name())).toList();
    for (ClusterDescription.Node node : nodes) {
      SqlProbe.waitForAnswer(description, node);
    }
    int findingCount =
        new ConsistencyChecks(description, nodes.getFirst(), out)
            .runChecks(RecoveredSchema.decodeFrom(plan));
    out.println("the recovery is finished");
    if (findingCount > 0) {
      out.println(findingCount + " of the findings above need a repair");
      return EXIT_REPAIR_NEEDED;
    }
    return ExitCode.OK;
  }
}
