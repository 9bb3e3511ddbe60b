package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.NodeId;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.Routing;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import dev.muro.exec.schedule.StageNodes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.QuerySettings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The stages and channels of one attempt, which every node derives alike. Immutable. */
final class QueryGraph {
  /** Several pages, so that a sender need not wait for each. */
  private static final long MIN_WINDOW_BYTES = 64 * 1024;

  /** Fills a link of 800 Mbit/s with a round trip of 80 ms. */
  private static final long MAX_WINDOW_BYTES = 8 << 20;

  private final NodeId gateway;
  private final QuerySpecification specification;
  private final Map<String, String> settings;
  private final Map<Integer, Stage> stages = new TreeMap<>();
  private final Map<Integer, Channel> channels = new TreeMap<>();
  private final Map<Integer, SplittableJoin> joins = new TreeMap<>();
  private final Map<Integer, KeyReduction> reductions = new TreeMap<>();

  QueryGraph(NodeId gateway, QuerySpecification specification) {
    this.gateway = gateway;
    this.specification = specification;
    QueryDefinition definition = specification.definition();
    this.settings = EvaluationContext.decode(definition.evaluationContext()).getSettings();
    for (Stage stage : Stage.listStages(definition.plan())) {
      stages.put(stage.id(), stage);
      addChannel(
          stage.id(),
          stage.id(),
          getNodes(stage.id()).nodes(),
          getNodes(stage.consumerStageId()).nodes(),
          stage.exchange().routing() instanceof Routing.Broadcast);
      SplittableJoin join = SplittableJoin.find(stage);
      if (join != null
          && isEnabled(QuerySettings.SKEW_SPLITTING)
          && getNodes(stage.id()).partitionOwners().size() > 1) {
        joins.put(stage.id(), join);
      }
    }
    addReductions(Stage.listMembers(definition.plan()));
  }

  QueryDefinition getDefinition() {
    return specification.definition();
  }

  long getBufferBytes() {
    return specification.bufferBytes();
  }

  /** Returns the number of keys beyond which a key filter passes all rows. */
  long getMaxFilterKeyCount() {
    return getBufferBytes() / Long.BYTES;
  }

  /** Returns whether the session setting {@code name} is on, as it is by default. */
  boolean isEnabled(String name) {
    return !"off".equals(settings.get(name));
  }

  Collection<Stage> getStages() {
    return stages.values();
  }

  StageNodes getNodes(int stageId) {
    return requireNonNull(specification.nodesByStage().get(stageId), "stage");
  }

  /** Returns the nodes with tasks, and the gateway. */
  Set<NodeId> listAllNodes() {
    Set<NodeId> nodes = new TreeSet<>();
    specification.nodesByStage().values().forEach(stageNodes -> nodes.addAll(stageNodes.nodes()));
    return nodes;
  }

  Collection<Channel> getChannels() {
    return channels.values();
  }

  Channel getChannel(int channelId) {
    return requireNonNull(channels.get(channelId), "channel");
  }

  /** Returns the node of each partition of the output of {@code stage}. */
  List<NodeId> listPartitionOwners(Stage stage) {
    StageNodes consumers = getNodes(stage.consumerStageId());
    return stage.exchange().routing() instanceof Routing.Repartition
        ? consumers.partitionOwners()
        : List.of(consumers.nodes().getFirst());
  }

  /** Returns the stages that {@code stageId} reads. */
  List<Stage> listInputs(int stageId) {
    return stages.values().stream().filter(stage -> stage.consumerStageId() == stageId).toList();
  }

  /** Returns the join of {@code stageId} that may be split, if there is one. */
  @Nullable SplittableJoin findJoin(int stageId) {
    return joins.get(stageId);
  }

  Collection<KeyReduction> getReductions() {
    return reductions.values();
  }

  /** Returns null if the filter {@code filterId} passes all rows. */
  @Nullable KeyReduction findReduction(int filterId) {
    return reductions.get(filterId);
  }

  /** Returns the reductions whose keys {@code stageId} collects. */
  List<KeyReduction> listReductionsFrom(int stageId) {
    return reductions.values().stream().filter(each -> each.buildStageId() == stageId).toList();
  }

  /** Returns whether the stage is one task at the gateway. */
  boolean isAtGateway(int stageId) {
    Stage stage = stages.get(stageId);
    return stage == null || stage.exchange().placement() instanceof StagePlacement.AtGateway;
  }

  /**
   * Returns whether the chunks of a lost node can be read again elsewhere. That needs all output to
   * pass through the gateway, which holds it back until it is complete.
   */
  boolean isRedoable(int stageId) {
    Stage stage = stages.get(stageId);
    return stage != null
        && stage.exchange().placement() instanceof StagePlacement.AtData
        && stage.exchange().routing() instanceof Routing.Gather
        && getChannel(stageId).receivers().equals(List.of(gateway))
        && listReductionsFrom(stageId).isEmpty();
  }

  private Channel addChannel(
      int id, int planNodeId, List<NodeId> senders, List<NodeId> receivers, boolean isBroadcast) {
    long windowBytes =
        Math.clamp(getBufferBytes() / senders.size(), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    Channel channel = new Channel(id, planNodeId, senders, receivers, windowBytes, isBroadcast);
    channels.put(id, channel);
    return channel;
  }

  private void addReductions(List<Stage.Member> members) {
    for (Stage.Member member : members) {
      // Elsewhere, the keys could be incomplete until the rows that they filter have been read.
      if (!(member.node() instanceof PlanNode.KeyFilterBuild build)
          || (member.nodeId() != member.stageId() + 1 && !isAtGateway(member.stageId()))) {
        continue;
      }
      List<NodeId> receivers =
          members.stream()
              .filter(
                  other ->
                      other.node() instanceof PlanNode.KeyFilterProbe probe
                          && probe.filterId() == build.filterId())
              .flatMap(probe -> getNodes(probe.stageId()).nodes().stream())
              .distinct()
              .toList();
      int channelId = members.size() + 2 * reductions.size();
      List<NodeId> senders = getNodes(member.stageId()).nodes();
      reductions.put(
          build.filterId(),
          new KeyReduction(
              build,
              member.stageId(),
              addChannel(channelId, member.nodeId(), senders, List.of(gateway), false),
              addChannel(channelId + 1, member.nodeId(), List.of(gateway), receivers, true)));
    }
  }
}
