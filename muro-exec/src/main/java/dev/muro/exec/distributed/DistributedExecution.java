package dev.muro.exec.distributed;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.SiteId;
import dev.muro.exec.operator.MemoryAccount;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.operator.RowBatch;
import dev.muro.txn.api.KvSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one execution of a plan with exchanges and runs its root stage. If a node is lost
 * before any row was output, it starts again at the same timestamp without that node.
 */
public final class DistributedExecution implements Operator, AutoCloseable {
  /** After this many attempts all tasks run at the gateway, which reads through the leaders. */
  private static final int MAX_DISTRIBUTED_ATTEMPTS = 3;

  private final TaskService service;
  private final NodeId gateway;
  private final QueryDefinition definition;
  private final OperatorFactory root;
  private final KvSnapshot snapshot;
  private final RangeAssigner assigner;
  private final Runnable cancellationCheck;
  private final Set<NodeId> excludedNodes = new HashSet<>();
  private final MemoryAccount memory;

  private Map<Integer, List<NodeId>> nodesByStage = Map.of();
  private @Nullable LocalQuery query;
  private @Nullable Operator rootOperator;
  private int attemptCount;
  private boolean hasOutputRows;

  /** Prepares an execution; {@code snapshot} must be fixed, and stay open until it is closed. */
  public DistributedExecution(
      TaskService service,
      QueryDefinition definition,
      OperatorFactory root,
      KvSnapshot snapshot,
      RangeAssigner assigner,
      Runnable cancellationCheck) {
    this.service = service;
    this.gateway = service.getNode().nodeId();
    this.definition = definition;
    this.root = root;
    this.snapshot = snapshot;
    this.assigner = assigner;
    this.cancellationCheck = cancellationCheck;
    this.memory = new MemoryAccount(service.getMemoryPool());
  }

  /** Returns the nodes of each exchange's stage in the latest attempt, by plan node identifier. */
  public Map<Integer, List<NodeId>> getNodesByStage() {
    return nodesByStage;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    while (true) {
      try {
        if (rootOperator == null) {
          rootOperator = startAttempt();
        }
        RowBatch batch = rootOperator.nextBatch();
        hasOutputRows |= batch != null && !batch.isEmpty();
        return batch;
      } catch (NodeLostException e) {
        if (hasOutputRows || attemptCount > MAX_DISTRIBUTED_ATTEMPTS) {
          throw e;
        }
        excludedNodes.add(e.getNode());
        close();
      }
    }
  }

  /** Ends the execution and waits for the counters of all nodes that still answer. */
  public PlanCounters finishAndCollectCounters() {
    PlanCounters total = new PlanCounters(definition.plan());
    for (TaskResponse response : Futures.await(Futures.collectAll(finishAttempt()))) {
      if (response instanceof TaskResponse.Counters(var values)) {
        total.addAll(values);
      }
    }
    return total;
  }

  @Override
  public void close() {
    finishAttempt();
  }

  private List<CompletableFuture<TaskResponse>> finishAttempt() {
    List<CompletableFuture<TaskResponse>> responses = new ArrayList<>();
    if (query != null) {
      TaskRequest finish = new TaskRequest.Finish(query.getId());
      responses.add(service.send(gateway, finish));
      query.getWorkers().forEach(worker -> responses.add(service.send(worker, finish)));
    }
    query = null;
    rootOperator = null;
    memory.close();
    return responses;
  }

  private Operator startAttempt() {
    attemptCount++;
    excludedNodes.addAll(service.getSuspectedNodes());
    // Only the gateway can read a stale snapshot: other nodes may lack a copy that is old enough.
    boolean isLocal = snapshot.isStale() || attemptCount > MAX_DISTRIBUTED_ATTEMPTS;
    Schedule schedule =
        Schedule.create(
            definition.plan(),
            gateway,
            site -> isLocal ? List.of(gateway) : listUsableNodes(site),
            placement ->
                isLocal
                    ? Map.of(gateway, List.of(StorageKeys.ALL_SUFFIXES))
                    : assigner.assignRanges(placement, excludedNodes));
    nodesByStage = schedule.nodesByStage();
    QueryId queryId = service.createQueryId();
    LocalQuery local =
        service.startQuery(schedule.createStart(queryId, definition, gateway), snapshot);
    query = local;
    for (NodeId worker : local.getWorkers()) {
      service
          .send(worker, schedule.createStart(queryId, definition, worker))
          .thenAccept(
              response -> {
                if (!(response instanceof TaskResponse.Accepted)) {
                  local.fail(TaskFailures.toException(response, worker));
                }
              });
    }
    return root.createOperator(
        local.createTaskContext(
            Stage.ROOT_ID, CpuPermit.createUnlimited(), memory, cancellationCheck));
  }

  /** Returns the nodes of {@code site} that are not excluded, or else the gateway. */
  private List<NodeId> listUsableNodes(SiteId site) {
    List<NodeId> nodes = new ArrayList<>(service.getNode().topology().getNodesOf(site));
    nodes.removeAll(excludedNodes);
    return nodes.isEmpty() ? List.of(gateway) : nodes;
  }
}
