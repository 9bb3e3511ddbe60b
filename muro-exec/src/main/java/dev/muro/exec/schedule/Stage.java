package dev.muro.exec.schedule;

import dev.muro.catalog.SliceRange;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.plan.StagePlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The part of a plan below an exchange and above the next ones.
 *
 * @param id the identifier of the exchange's plan node
 * @param consumerStageId the stage that reads the exchange
 */
public record Stage(int id, PlanNode.Exchange exchange, int consumerStageId) {
  /** The stage above all exchanges, which runs on the session's thread. */
  public static final int ROOT_ID = -1;

  /** A plan node, its identifier and the stage that runs it. An exchange is run by its reader. */
  public record Member(int nodeId, PlanNode node, int stageId) {}

  /** Returns the placement of a stage at the data. Only gathered output counts as the gateway's. */
  public StagePlacement.AtData getScanPlacement() {
    StagePlacement.AtData data = (StagePlacement.AtData) exchange.placement();
    Set<Integer> parts = new TreeSet<>();
    for (Member member : listMembers(exchange.input())) {
      if (member.stageId() == ROOT_ID
          && member.node() instanceof PlanNode.RangeScan scan
          && scan.read().table().id() == data.table().id()) {
        parts.addAll(
            data.table().layout().listKeySpaces(scan.read().listReadColumns(), SliceRange.ALL));
      }
    }
    return new StagePlacement.AtData(
        data.table(),
        data.keySpaceId(),
        data.cutDepth(),
        data.scannedRowCount(),
        exchange.routing() instanceof Routing.Gather ? data.outputBytes() : 0,
        data.copies(),
        List.copyOf(parts));
  }

  ScanHistory.ScanKey getScanKey() {
    Set<Integer> tableIds = new TreeSet<>();
    for (Member member : listMembers(exchange.input())) {
      if (member.stageId() == ROOT_ID && member.node() instanceof PlanNode.RangeScan scan) {
        tableIds.add(scan.read().table().id());
      }
    }
    return new ScanHistory.ScanKey(getScanPlacement().keySpaceId(), tableIds);
  }

  /** Returns the scans of whole tables that each run of this stage repeats. */
  public List<PlanNode.ReplicaScan> listReplicaScans() {
    List<PlanNode.ReplicaScan> scans = new ArrayList<>();
    for (Member member : listMembers(exchange.input())) {
      if (member.stageId() == ROOT_ID && member.node() instanceof PlanNode.ReplicaScan scan) {
        scans.add(scan);
      }
    }
    return scans;
  }

  /** Returns whether the stage reads anything but its own chunks. */
  public boolean hasInputs() {
    return !listStages(exchange.input()).isEmpty() || !listReplicaScans().isEmpty();
  }

  /** Returns the stages of {@code plan}, each after the stages that it reads. */
  public static List<Stage> listStages(PlanNode plan) {
    List<Stage> stages = new ArrayList<>();
    for (Member member : listMembers(plan)) {
      if (member.node() instanceof PlanNode.Exchange exchange) {
        stages.add(new Stage(member.nodeId(), exchange, member.stageId()));
      }
    }
    return stages.reversed();
  }

  /** Returns the nodes of {@code plan} by identifier. */
  public static List<Member> listMembers(PlanNode plan) {
    List<Member> members = new ArrayList<>();
    collectMembers(plan, ROOT_ID, members);
    return members;
  }

  private static void collectMembers(PlanNode node, int stageId, List<Member> members) {
    int nodeId = members.size();
    members.add(new Member(nodeId, node, stageId));
    for (PlanNode input : node.getInputs()) {
      collectMembers(input, node instanceof PlanNode.Exchange ? nodeId : stageId, members);
    }
  }
}
