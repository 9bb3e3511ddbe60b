package dev.muro.exec.distributed;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.OperatorFactory;
import dev.muro.exec.operator.OutputLog;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.operator.ReadAheadOperator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.schedule.CopySource;
import dev.muro.exec.schedule.Stage;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one execution of a plan with exchanges, and its root stage. If an attempt cannot continue,
 * another starts at the same timestamp, and skips the rows that were output. An attempt whose rows
 * another need not repeat reads ahead, so that a small result no longer needs other nodes at its
 * first row. A larger one is computed again at the gateway alone, whose reads outlast any node.
 */
public final class DistributedExecution implements Operator, AutoCloseable {
  /** After this many lost nodes all tasks run at the gateway, which reads through the leaders. */
  private static final int MAX_LOST_NODES = 3;

  /** A large cluster loses more nodes at once, and its gateway could hardly read all of it. */
  private static final int NODES_PER_LOST_ATTEMPT = 32;

  /** After this many restarts for moved data, the tasks read it over the network. */
  private static final int MAX_MOVE_RESTARTS = 3;

  /** The first restart may have been for a node that had only paused. */
  private static final int MAX_SLOW_RESTARTS = 2;

  /**
   * Reserved until the first rows, by when a query accounts for its actual buffers. So a burst of
   * queries waits for memory, instead of starting together and failing together.
   */
  private static final long START_BYTES = 4 << 20;

  private static final String INSUFFICIENT_RESOURCES_CLASS = "53";

  private static final Logger LOG = LoggerFactory.getLogger(DistributedExecution.class);

  /** The session and the coordinator race to leave the first state. */
  private enum Phase {
    RESTARTABLE,
    RESTARTING,
    HAS_OUTPUT
  }

  /** Where the tasks of a query that reads ahead run. */
  private enum Placement {
    ALL_NODES,
    /** The result was too large to read ahead. */
    GATEWAY,
    /** The gateway alone lacked memory or disk space. The loss of a node can fail the query. */
    ALL_NODES_STREAMING
  }

  private final TaskService service;
  private final QueryDefinition definition;
  private final OperatorFactory root;
  private final KvSnapshot snapshot;
  private final CopySource copies;
  private final int maxLostAttemptCount;
  private final boolean isLarge;
  private final boolean mayResume;
  private final boolean isBlocking;
  private final boolean readsAhead;
  private final OutputLog output;
  private final Runnable cancellationCheck;
  private final Set<NodeId> excludedNodes = new HashSet<>();
  private final LedgerAccount startMemory;
  private final CompletableFuture<ExecutionActuals> actuals = new CompletableFuture<>();

  private AtomicReference<Phase> phase = new AtomicReference<>(Phase.RESTARTABLE);
  private TaskService.@Nullable Attempt attempt;
  private @Nullable Operator rootOperator;
  private @Nullable ReadAheadOperator readAhead;

  /** The account of the root stage of the latest attempt. */
  private MemoryAccount memory;

  /** The last loss of a node after a row was output. */
  private @Nullable NodeLostException lossAfterOutput;

  private Placement placement = Placement.ALL_NODES;
  private int lostAttemptCount;
  private int moveRestartCount;
  private int slowRestartCount;
  private boolean hasLargeQuerySlot;
  private boolean isClosed;

  /** Prepares an execution; {@code snapshot} must be fixed, and stay open until it is closed. */
  public DistributedExecution(
      TaskService service,
      QueryDefinition definition,
      OperatorFactory root,
      KvSnapshot snapshot,
      CopySource copies,
      double estimatedCpuSeconds,
      boolean isRepeatable,
      Runnable cancellationCheck) {
    this.isLarge = estimatedCpuSeconds >= LargeQueryGate.MIN_CPU_SECONDS;
    this.isBlocking = isBlocking(definition.plan());
    this.readsAhead =
        !isBlocking && !snapshot.isStale() && (!isRepeatable || hasSort(definition.plan()));
    this.mayResume = !isBlocking && !snapshot.isStale();
    this.output = new OutputLog(service.getMemoryPool(), collectRandomColumns(definition.plan()));
    this.maxLostAttemptCount =
        Math.max(
            MAX_LOST_NODES,
            service.getNode().topology().getNodeIds().size() / NODES_PER_LOST_ATTEMPT);
    this.service = service;
    this.definition = definition;
    this.root = root;
    this.snapshot = snapshot;
    this.copies = copies;
    this.cancellationCheck = cancellationCheck;
    this.startMemory = service.getMemoryPool().openAccount();
    this.memory = new MemoryAccount(service.getMemoryPool());
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    while (true) {
      try {
        if (rootOperator == null) {
          if (isLarge && !hasLargeQuerySlot) {
            service.getLargeQueryGate().acquireSlot(cancellationCheck);
            hasLargeQuerySlot = true;
          }
          startMemory.awaitGrowth(
              Math.min(START_BYTES, service.getMaxBufferBytes()), cancellationCheck);
          rootOperator = startAttempt();
        }
        RowBatch batch = rootOperator.nextBatch();
        if (batch != null && needsGatewayAttempt()) {
          placement = Placement.GATEWAY;
          var _ = finishAttempt();
          continue;
        }
        if (batch != null
            && !batch.isEmpty()
            && phase.compareAndExchange(Phase.RESTARTABLE, Phase.HAS_OUTPUT) == Phase.RESTARTING) {
          throw new DataMovedException();
        }
        if (batch != null && !batch.isEmpty()) {
          memory.recordInputBatch(
              batch.size() * MemoryAccount.estimateRowBytes(batch.iterator().next()));
          releaseStartResources();
          if (mayResume) {
            output.recordRows(batch);
          }
        }
        return batch;
      } catch (NodeLostException e) {
        lossAfterOutput = phase.get() == Phase.HAS_OUTPUT ? e : lossAfterOutput;
        if ((lossAfterOutput != null && !mayResume) || lostAttemptCount == maxLostAttemptCount) {
          throw e;
        }
        lostAttemptCount++;
        excludedNodes.add(e.getNode());
      } catch (SlowNodeException e) {
        LOG.info("restarting a query: {}", e.getMessage());
        slowRestartCount++;
        service.getLoads().recordStall(e.getNode());
        excludedNodes.add(e.getNode());
      } catch (DataMovedException _) {
        moveRestartCount++;
      } catch (MuroException e) {
        if (placement != Placement.GATEWAY
            || phase.get() == Phase.HAS_OUTPUT
            || lossAfterOutput != null
            || !e.getSqlState().getCode().startsWith(INSUFFICIENT_RESOURCES_CLASS)) {
          throw e;
        }
        placement = Placement.ALL_NODES_STREAMING;
      }
      var _ = finishAttempt();
    }
  }

  /** Returns whether the attempt would stream rows that another node's loss makes unrepeatable. */
  private boolean needsGatewayAttempt() {
    return placement == Placement.ALL_NODES
        && readAhead != null
        && !readAhead.isInputComplete()
        && phase.get() != Phase.HAS_OUTPUT
        && Objects.requireNonNull(attempt).query().getGraph().listAllNodes().size() > 1;
  }

  /** Completes after {@link #close}, once all nodes have answered or are lost. */
  public CompletableFuture<ExecutionActuals> getActuals() {
    return actuals;
  }

  @Override
  public void close() {
    if (!isClosed) {
      Futures.logFailure(finishAttempt().thenAccept(actuals::complete));
    }
    isClosed = true;
    output.close();
    releaseStartResources();
  }

  private void releaseStartResources() {
    startMemory.close();
    if (hasLargeQuerySlot) {
      hasLargeQuerySlot = false;
      service.getLargeQueryGate().releaseSlot();
    }
  }

  private CompletableFuture<ExecutionActuals> finishAttempt() {
    TaskService.Attempt finished = attempt;
    attempt = null;
    rootOperator = null;
    readAhead = null;
    memory.close();
    PlanCounters total = new PlanCounters(definition.plan());
    int restartCount = lostAttemptCount + moveRestartCount + slowRestartCount;
    if (finished == null) {
      return CompletableFuture.completedFuture(new ExecutionActuals(total, Map.of(), restartCount));
    }
    TaskRequest finish = new TaskRequest.Finish(finished.query().getId());
    List<CompletableFuture<Void>> responses = new ArrayList<>();
    // A node that hears of the gateway's end before its own request discards its counters.
    List<NodeId> nodes = new ArrayList<>(finished.query().getGraph().listAllNodes());
    nodes.sort(Comparator.comparing(finished.query().getSelf()::equals));
    for (NodeId node : nodes) {
      responses.add(
          service
              .sendRequest(node, finish)
              .thenAccept(
                  response -> {
                    if (response instanceof TaskResponse.Counters(var values, var load)) {
                      total.addAll(values);
                      service.getLoads().recordLoad(node, load);
                    }
                  }));
    }
    // The gateway is among the nodes, so the control thread has left the coordinator by then.
    return Futures.collectAll(responses)
        .thenApply(
            _ -> new ExecutionActuals(total, finished.coordinator().getActuals(), restartCount));
  }

  private Operator startAttempt() {
    // Only the gateway can read a stale snapshot: other nodes may lack a copy that is old enough.
    boolean isLocal =
        snapshot.isStale()
            || lostAttemptCount == maxLostAttemptCount
            || placement == Placement.GATEWAY;
    boolean mayRestart = moveRestartCount < MAX_MOVE_RESTARTS;
    // If the slowness moves from node to node, further attempts would only add to it.
    boolean mayAvoidNode = mayRestart && slowRestartCount < MAX_SLOW_RESTARTS;
    AtomicReference<Phase> attemptPhase = new AtomicReference<>(Phase.RESTARTABLE);
    phase = attemptPhase;
    attempt =
        service.startAttempt(
            definition,
            snapshot,
            service.createSchedulingContext(copies, excludedNodes, isLocal),
            cause ->
                (cause instanceof SlowNodeException ? mayAvoidNode : mayRestart)
                    && attemptPhase.compareAndSet(Phase.RESTARTABLE, Phase.RESTARTING));
    LocalQuery query = attempt.query();
    TaskThread thread =
        TaskThread.createUnlimited(
            () -> {
              cancellationCheck.run();
              boolean hasAllRows = isBlocking || (readAhead != null && readAhead.isInputComplete());
              if (!hasAllRows || attemptPhase.get() != Phase.HAS_OUTPUT) {
                query.checkFailure();
              }
            });
    memory = query.createTaskMemory(thread);
    return new OperatorRun(query, Stage.ROOT_ID, thread)
        .createOperator(this::createRootOperator, memory);
  }

  private Operator createRootOperator(TaskContext context) {
    Operator operator = root.createOperator(context);
    if (readsAhead && placement == Placement.ALL_NODES && lossAfterOutput == null) {
      readAhead = new ReadAheadOperator(context, operator);
      return readAhead;
    }
    return lossAfterOutput == null
        ? operator
        : output.skipRecordedRows(
            operator,
            context,
            hasSort(definition.plan()) || mayBeOrdered(definition.plan()),
            new MuroException(
                lossAfterOutput.getSqlState(),
                lossAfterOutput.getMessage()
                    + ", and could not resume after the rows that were sent"));
  }

  /** Returns whether {@code node} has read all its exchanges when it outputs its first row. */
  private static boolean isBlocking(PlanNode node) {
    return switch (node) {
      case PlanNode.Exchange _ -> false;
      case PlanNode.Sort _ -> true;
      case PlanNode.Aggregate aggregate -> aggregate.step() != AggregationStep.PARTIAL;
      default -> node.getInputs().size() == 1 && isBlocking(node.getInputs().getFirst());
    };
  }

  /**
   * Returns the output columns that are drawn anew for each row, as {@code random()} is, and that
   * neither depend on the row nor select or order it.
   */
  private static Set<Integer> collectRandomColumns(PlanNode node) {
    return switch (node) {
      case PlanNode.Exchange exchange -> collectRandomColumns(exchange.input());
      case PlanNode.Project(PlanNode input, List<Expression> expressions) -> {
        Set<Integer> inputColumns = collectRandomColumns(input);
        yield IntStream.range(0, expressions.size())
            .filter(index -> isRandom(expressions.get(index), inputColumns))
            .boxed()
            .collect(Collectors.toSet());
      }
      default -> Set.of();
    };
  }

  private static boolean isRandom(Expression expression, Set<Integer> randomColumns) {
    return expression instanceof Expression.ColumnReference(int column, _)
        ? randomColumns.contains(column)
        : Expressions.isVolatile(expression)
            && !Expressions.containsNode(expression, Expression.ColumnReference.class::isInstance);
  }

  /** Rows with equal sort keys come in no fixed order. */
  private static boolean hasSort(PlanNode node) {
    return node instanceof PlanNode.Sort
        || node.getInputs().stream().anyMatch(DistributedExecution::hasSort);
  }

  private static boolean mayBeOrdered(PlanNode node) {
    return (node instanceof PlanNode.IndexSeek seek && seek.isOrdered())
        || node.getInputs().stream().anyMatch(DistributedExecution::mayBeOrdered);
  }
}
