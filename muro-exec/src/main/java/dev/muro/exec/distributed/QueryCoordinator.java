package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.exec.schedule.Chunk;
import dev.muro.exec.schedule.ChunkAssignment;
import dev.muro.exec.schedule.ChunkBalancer;
import dev.muro.exec.schedule.JoinSide;
import dev.muro.exec.schedule.Schedule;
import dev.muro.exec.schedule.SchedulingContext;
import dev.muro.exec.schedule.SplittableJoin;
import dev.muro.exec.schedule.Stage;
import dev.muro.types.QuerySettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The gateway's control of one attempt: starts the nodes, moves work between them, and decides
 * whether the attempt survives a lost node. Confined to the control thread.
 */
final class QueryCoordinator {
  /** A node that has sent nothing for this long is probed. */
  private static final long PROBE_INTERVAL_NANOS = 500_000_000;

  /** Reading over the network is so slow that a new attempt pays beyond this share of a scan. */
  private static final double MAX_STRANDED_SHARE = 0.1;

  /** Another site with this many nodes gets one copy of the specification, which is not paced. */
  private static final int MIN_RELAYED_NODE_COUNT = 4;

  /** A probe that overtook a relayed start would find no query, so the first waits this long. */
  private static final long RELAYED_START_NANOS = 2_000_000_000;

  private final LocalQuery query;
  private final QueryGraph graph;
  private final SchedulingContext context;
  private final Predicate<MuroException> restartPermission;
  private final Map<Integer, StageTracker> stages = new TreeMap<>();
  private final Map<Integer, Set<NodeId>> incompleteReceiversByChannel = new HashMap<>();
  private final long startedAtNanos = System.nanoTime();
  private final Set<NodeId> lostNodes = new HashSet<>();

  /** Has the nodes that have started the query and have no probe in flight. */
  private final Map<NodeId, Long> heardAtNanosByNode = new HashMap<>();

  /** {@code restartPermission} commits the session to a new attempt if it accepts the cause. */
  QueryCoordinator(
      LocalQuery query,
      Schedule schedule,
      SchedulingContext context,
      Predicate<MuroException> restartPermission) {
    this.query = query;
    this.graph = query.getGraph();
    this.context = context;
    this.restartPermission = restartPermission;
    for (Stage stage : graph.getStages()) {
      ChunkAssignment assignment = schedule.chunksByStage().get(stage.id());
      stages.put(
          stage.id(),
          new StageTracker(
              query, stage, assignment, context, (node, request) -> send(node, request, _ -> {})));
    }
    for (Channel channel : graph.getChannels()) {
      incompleteReceiversByChannel.put(channel.id(), new HashSet<>(channel.receivers()));
    }
  }

  /** Starts the stages on all nodes at once. */
  void startNodes(Schedule schedule, Bytes specification) {
    Map<NodeId, Map<Integer, List<Chunk>>> chunksByNode = new HashMap<>();
    schedule
        .chunksByStage()
        .forEach(
            (stageId, assignment) ->
                assignment
                    .groupByOwner()
                    .forEach(
                        (node, chunks) ->
                            chunksByNode
                                .computeIfAbsent(node, _ -> new TreeMap<>())
                                .put(stageId, chunks)));
    Map<SiteId, Map<NodeId, Map<Integer, List<Chunk>>>> chunksBySite = new TreeMap<>();
    for (NodeId node : graph.listAllNodes()) {
      if (!node.equals(query.getSelf())) {
        chunksBySite
            .computeIfAbsent(context.topology().getSiteOf(node), _ -> new TreeMap<>())
            .put(node, chunksByNode.getOrDefault(node, Map.of()));
      }
    }
    chunksBySite.forEach(
        (site, chunks) ->
            startSite(site, new TaskRequest.StartSite(query.getId(), specification, chunks)));
    query.startStages(chunksByNode.getOrDefault(query.getSelf(), Map.of()));
  }

  private void startSite(SiteId site, TaskRequest.StartSite request) {
    List<NodeId> nodes = List.copyOf(request.chunksByNode().keySet());
    if (nodes.size() < MIN_RELAYED_NODE_COUNT
        || site.equals(context.topology().getSiteOf(query.getSelf()))) {
      nodes.forEach(node -> sendWatched(node, request.createStart(node)));
      return;
    }
    NodeId relay = nodes.get(query.getSelf().value() % nodes.size());
    sendRequest(
        relay,
        request,
        response -> {
          boolean isAccepted = response instanceof TaskResponse.Accepted;
          // After the loss of the relay, the probes tell which nodes it has started.
          long probeBaseNanos = System.nanoTime() + (isAccepted ? RELAYED_START_NANOS : 0);
          nodes.stream()
              .filter(node -> !lostNodes.contains(node))
              .forEach(node -> heardAtNanosByNode.put(node, probeBaseNanos));
          if (!isAccepted) {
            handleLostNode(relay);
          }
        });
  }

  Map<Integer, StageActuals> getActuals() {
    Map<Integer, StageActuals> actuals = new TreeMap<>();
    stages.forEach((stageId, stage) -> actuals.put(stageId, stage.getActuals()));
    return actuals;
  }

  /** Takes {@code data} if its channel is held back, and returns whether it did. */
  boolean interceptPage(TaskRequest.Data data) {
    StageTracker stage = stages.get(data.channelId());
    RunGate gate = stage == null ? null : stage.getGate();
    NodeId sender = data.sender();
    if (gate != null && sender != null && !lostNodes.contains(sender)) {
      gate.addPage(sender, data.runId(), data.page());
    }
    return gate != null;
  }

  TaskResponse handleRequest(TaskRequest.ToCoordinator request) {
    NodeId node = request.sender();
    if (lostNodes.contains(node)) {
      return new TaskResponse.UnknownQuery();
    }
    heardAtNanosByNode.replace(node, System.nanoTime());
    switch (request) {
      case TaskRequest.Report report -> {
        context.loads().recordLoad(node, report.load());
        stages.values().forEach(stage -> stage.recordAvailability(node, report.availableNanos()));
        report.stages().forEach(each -> getStage(each.stageId()).recordProgress(node, each));
        report.completeChannelIds().forEach(id -> getIncompleteReceivers(id).remove(node));
      }
      case TaskRequest.RunEnd end -> getStage(end.stageId()).recordRunEnd(end);
      case TaskRequest.Failure(_, _, TaskResponse.NodeLost(var lost)) -> handleLostNode(lost);
      case TaskRequest.Failure failure -> query.fail(TaskFailures.fromResponse(failure.cause()));
    }
    return new TaskResponse.Accepted();
  }

  /** Probes silent nodes and moves work. */
  void runTick() {
    long nowNanos = System.nanoTime();
    for (Map.Entry<NodeId, Long> heard : Map.copyOf(heardAtNanosByNode).entrySet()) {
      if (nowNanos - heard.getValue() > PROBE_INTERVAL_NANOS) {
        heardAtNanosByNode.remove(heard.getKey());
        sendWatched(heard.getKey(), new TaskRequest.Probe(query.getId()));
      }
    }
    stages.forEach(
        (stageId, stage) -> {
          if (query.hasEnded() || tryAvoidSlowOwner(stageId, nowNanos)) {
            return;
          }
          stage.splitPartitions();
          ChunkBalancer chunks = stage.findUnfinishedChunks();
          if (chunks != null
              && !context.isLocal()
              && graph.isEnabled(QuerySettings.WORK_REASSIGNMENT)) {
            moveChunks(stageId, chunks);
          }
        });
  }

  private boolean tryRestart(MuroException cause) {
    boolean isPermitted = restartPermission.test(cause);
    if (isPermitted) {
      query.fail(cause);
    }
    return isPermitted;
  }

  private boolean tryAvoidSlowOwner(int stageId, long nowNanos) {
    SplittableJoin join = graph.findJoin(stageId);
    if (join == null || !graph.isEnabled(QuerySettings.WORK_REASSIGNMENT)) {
      return false;
    }
    ChunkBalancer probeChunks = getStage(join.getExchangeId(JoinSide.PROBE)).findUnfinishedChunks();
    double elapsedSeconds = (nowNanos - startedAtNanos) / 1e9;
    NodeId owner =
        getStage(stageId)
            .findOwnerToAvoid(
                probeChunks == null ? 1 : probeChunks.computeStartedShare(), elapsedSeconds);
    // Most stalls end soon, so the query first waits as long as the restart would build blocks.
    return owner != null
        && !owner.equals(query.getSelf())
        && stages.values().stream()
            .allMatch(stage -> stage.estimateRebuildSeconds(owner) < elapsedSeconds)
        && tryRestart(new SlowNodeException(owner));
  }

  private void moveChunks(int stageId, ChunkBalancer chunks) {
    if (chunks.computeStrandedShare() > MAX_STRANDED_SHARE
        && tryRestart(new DataMovedException())) {
      return;
    }
    chunks
        .planRevocations()
        .forEach(
            (owner, chunkIds) ->
                send(
                    owner,
                    new TaskRequest.Revoke(query.getId(), stageId, chunkIds),
                    response -> {
                      List<Integer> revokedIds =
                          response instanceof TaskResponse.Revoked(var ids) ? ids : List.of();
                      getStage(stageId).sendChunks(chunks.completeRevocation(chunkIds, revokedIds));
                    }));
  }

  private void handleLostNode(NodeId node) {
    if (!lostNodes.add(node)) {
      return;
    }
    heardAtNanosByNode.remove(node);
    incompleteReceiversByChannel.values().forEach(receivers -> receivers.remove(node));
    List<StageTracker> redoneStages = new ArrayList<>();
    for (Channel channel : graph.getChannels()) {
      StageTracker stage = stages.get(channel.id());
      boolean isSender = channel.senders().contains(node);
      boolean isRelay = channel.isBroadcast() && channel.receivers().contains(node);
      if (isSender && stage != null && stage.canReplaceNode(node)) {
        redoneStages.add(stage);
      } else if ((isSender || isRelay) && !getIncompleteReceivers(channel.id()).isEmpty()) {
        query.fail(new NodeLostException(node));
        return;
      }
    }
    redoneStages.forEach(stage -> stage.replaceNode(node));
  }

  /** Sends a request whose response shows that the node runs the query. */
  private void sendWatched(NodeId node, TaskRequest request) {
    send(node, request, _ -> heardAtNanosByNode.put(node, System.nanoTime()));
  }

  /** Passes the response to {@code handler}, unless the node or the query is lost by then. */
  private void send(NodeId node, TaskRequest request, Consumer<TaskResponse> handler) {
    sendRequest(node, request, response -> handleResponse(node, response, handler));
  }

  /** Passes any response to {@code handler}, unless the query has ended by then. */
  private void sendRequest(NodeId node, TaskRequest request, Consumer<TaskResponse> handler) {
    TaskService service = query.getService();
    Futures.logFailure(
        service
            .sendRequest(node, request)
            .thenAccept(
                response -> service.executeOnControl(query, () -> handler.accept(response))));
  }

  private void handleResponse(NodeId node, TaskResponse response, Consumer<TaskResponse> handler) {
    if (response instanceof TaskResponse.NodeLost
        || response instanceof TaskResponse.UnknownQuery) {
      handleLostNode(node);
    } else if (!lostNodes.contains(node)) {
      handler.accept(response);
    }
  }

  private StageTracker getStage(int stageId) {
    return requireNonNull(stages.get(stageId), "stage");
  }

  private Set<NodeId> getIncompleteReceivers(int channelId) {
    return requireNonNull(incompleteReceiversByChannel.get(channelId), "channel");
  }
}
