package dev.muro.exec.distributed;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SharedCarrier;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.MemoryOwner;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.exchange.Compression;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.schedule.ChunkCutter;
import dev.muro.exec.schedule.CopySource;
import dev.muro.exec.schedule.NodeLoads;
import dev.muro.exec.schedule.ScanHistory;
import dev.muro.exec.schedule.Schedule;
import dev.muro.exec.schedule.SchedulingContext;
import dev.muro.exec.schedule.SpanSampler;
import dev.muro.txn.api.KvSnapshot;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs this node's part of all distributed queries. Tasks are platform threads, so that the
 * operating system preempts them and the sessions' virtual threads keep their carriers. Requests
 * are handled on one control thread, so the node loop only queues them. Thread-safe.
 */
public final class TaskService implements AutoCloseable {
  private static final Codec<QuerySpecification> SPECIFICATIONS =
      Codec.of(QuerySpecification.class);
  private static final TaskResponse ACCEPTED = new TaskResponse.Accepted();
  private static final TaskResponse UNKNOWN_QUERY = new TaskResponse.UnknownQuery();

  private static final long MAINTENANCE_INTERVAL_MILLIS = 1000;

  /** A query that has not heard from its gateway for this long is cancelled. */
  private static final long EXPIRY_NANOS = 10_000_000_000L;

  private static final long MIN_TICK_MILLIS = 40;

  /** Larger queries report less often, so that a gateway gets at most 4,000 reports a second. */
  private static final int NODES_PER_TICK_MILLISECOND = 4;

  /** The share of the node's query memory that one channel may fill, inverted. */
  private static final int BUFFER_DIVISOR = 16;

  /** The requests of other nodes that have overtaken the start of their query. */
  private record EarlyRequests(long createdAtNanos, List<TaskRequest> requests) {}

  private final NodeServices node;
  private final ExecutionLimits limits;
  private final MemoryPool memoryPool;
  private final PermitQueue cpuPermits;
  private final LargeQueryGate largeQueries;
  private final QueryCpuClock queryClock;

  private final LoadMeter loadMeter;
  private final ChunkCutter cutter;
  private final NodeLoads loads = new NodeLoads();
  private final ScanHistory history = new ScanHistory(System::nanoTime);
  private final ThreadPoolExecutor taskThreads;
  private final ScheduledThreadPoolExecutor control;
  private final Map<QueryId, LocalQuery> queries = new ConcurrentHashMap<>();
  private final AtomicLong nextSequence = new AtomicLong(new SplittableRandom().nextLong());

  /** The nodes whose latest request from this node got no response. */
  private final Set<NodeId> suspectedNodes = ConcurrentHashMap.newKeySet();

  /** Confined to the control thread, as are the following fields. */
  private final Map<QueryId, QueryCoordinator> coordinators = new HashMap<>();

  private final Map<QueryId, EarlyRequests> earlyRequests = new HashMap<>();
  private final Map<QueryId, Long> endedAtNanosByQuery = new HashMap<>();
  private final Map<SiteId, PacedLink> links = new HashMap<>();

  private TaskService(NodeServices node, SpanSampler sampler, ExecutionLimits limits) {
    this.node = node;
    this.limits = limits;
    this.queryClock = limits.queryCpuClock();
    this.memoryPool =
        new MemoryPool(
            limits.memory(), node.storage().spillDirectory(), node.storage().spillExecutor());
    this.cpuPermits = new PermitQueue(limits.cpuPermits());
    int coreCount = Runtime.getRuntime().availableProcessors();

    this.largeQueries =
        new LargeQueryGate(Math.max(4, 2 * coreCount), LargeQueryGate.DEFAULT_TIMEOUT);

    this.loadMeter = new LoadMeter(limits::readOtherCpuNanos, coreCount, System.nanoTime());
    this.cutter = new ChunkCutter(sampler);
    this.taskThreads =
        new ThreadPoolExecutor(
            0,
            limits.maxTaskCount(),
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            queryClock.wrapFactory(ThreadClass.BACKGROUND.createFactory("query-task-")));
    this.control =
        new ScheduledThreadPoolExecutor(
            1,
            queryClock.wrapFactory(Thread.ofPlatform().daemon().name("query-control").factory()),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Creates the service and starts answering other nodes. */
  public static TaskService start(NodeServices node, SpanSampler sampler, ExecutionLimits limits) {
    TaskService service = new TaskService(node, sampler, limits);
    node.transport()
        .serve(
            request -> {
              service.queryClock.recordMessage();
              return service.receiveRequest(request);
            });
    var _ =
        service.control.scheduleWithFixedDelay(
            service::runMaintenance,
            MAINTENANCE_INTERVAL_MILLIS,
            MAINTENANCE_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    return service;
  }

  public MemoryPool getMemoryPool() {
    return memoryPool;
  }

  /** Returns how many queries have tasks or buffers on this node. */
  public int getQueryCount() {
    return queries.size();
  }

  /** Returns the context for a schedule without {@code excludedNodes} and the suspected nodes. */
  public SchedulingContext createSchedulingContext(
      CopySource copies, Set<NodeId> excludedNodes, boolean isLocal) {
    Set<NodeId> allExcluded = new HashSet<>(excludedNodes);
    allExcluded.addAll(suspectedNodes);
    return new SchedulingContext(
        node.nodeId(), node.topology(), copies, cutter, loads, history, allExcluded, isLocal);
  }

  /** Cancels all tasks and stops the threads. */
  @Override
  public void close() {
    control.execute(() -> List.copyOf(queries.keySet()).forEach(this::finishQuery));
    control.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    control.shutdown();
    taskThreads.shutdownNow();
  }

  NodeServices getNode() {
    return node;
  }

  LargeQueryGate getLargeQueryGate() {
    return largeQueries;
  }

  NodeLoads getLoads() {
    return loads;
  }

  double getLoad() {
    return loadMeter.getLoad();
  }

  long readQueryCpuNanos() {
    return queryClock.readCpuNanos();
  }

  int getCpuPermitCount() {
    return cpuPermits.getPermitCount();
  }

  CpuPermit createCpuPermit() {
    return new CpuPermit(
        cpuPermits,
        new CpuThrottle(
            limits.background(), ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime),
        queries::size,
        System::nanoTime);
  }

  /** Runs {@code task} on a thread of its own, or fails with 53000. */
  void executeTask(Runnable task) {
    try {
      taskThreads.execute(task);
    } catch (RejectedExecutionException _) {
      throw new MuroException(
          SqlState.INSUFFICIENT_RESOURCES,
          "node %s runs its limit of %d query tasks"
              .formatted(node.nodeId(), limits.maxTaskCount()));
    }
  }

  /** Runs {@code action} on the control thread, unless {@code query} has ended by then. */
  void executeOnControl(LocalQuery query, Runnable action) {
    control.execute(() -> runForQuery(query, action));
  }

  /**
   * Runs {@code action}, which sends {@code byteCount} bytes to {@code site}, at this node's share
   * of the link's rate. Its exchange has {@code senderCount} senders in this site.
   */
  void submitPage(
      SiteId site,
      int byteCount,
      int senderCount,
      Supplier<@Nullable CompletableFuture<TaskResponse>> action) {
    ClusterTopology topology = node.topology();
    int siteNodeCount = topology.getNodesOf(topology.getSiteOf(node.nodeId())).size();
    control.execute(
        () ->
            links
                .computeIfAbsent(site, _ -> new PacedLink(siteNodeCount, control))
                .submitPage(byteCount, senderCount, action));
  }

  /** Sends {@code request}. The future never fails; it gives {@code NodeLost} instead. */
  CompletableFuture<TaskResponse> sendRequest(NodeId destination, TaskRequest request) {
    if (destination.equals(node.nodeId())) {
      return receiveRequest(request);
    }
    queryClock.recordMessage();
    return node.transport()
        .send(destination, request)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                suspectedNodes.add(destination);
                return new TaskResponse.NodeLost(destination);
              }
              suspectedNodes.remove(destination);
              return response;
            });
  }

  /** One attempt of a query whose gateway is this node. */
  record Attempt(LocalQuery query, QueryCoordinator coordinator) {}

  /** Starts an attempt on all its nodes. The tasks of this node read {@code snapshot}. */
  Attempt startAttempt(
      QueryDefinition definition,
      KvSnapshot snapshot,
      SchedulingContext context,
      Predicate<MuroException> restartPermission) {
    SharedCarrier.leaveIfMounted();
    Schedule schedule = Schedule.create(definition.plan(), context);
    QuerySpecification specification =
        new QuerySpecification(
            definition, schedule.nodesByStage(), computeBufferBytes(), snapshot.getStatementAge());
    Bytes encoded = Compression.compress(SPECIFICATIONS.encode(specification));
    QueryId queryId = new QueryId(node.nodeId(), nextSequence.getAndIncrement());
    LocalQuery query =
        new LocalQuery(
            this,
            queryId,
            MemoryOwner.getCurrent(),
            new QueryGraph(node.nodeId(), specification),
            snapshot);
    QueryCoordinator coordinator =
        new QueryCoordinator(query, schedule, context, restartPermission);
    queries.put(queryId, query);
    executeOnControl(
        query,
        () -> {
          coordinators.put(queryId, coordinator);
          coordinator.startNodes(schedule, encoded);
          scheduleTicks(query);
        });
    return new Attempt(query, coordinator);
  }

  long getMaxBufferBytes() {
    return limits.memoryBytes() / BUFFER_DIVISOR;
  }

  /** Falls with the square of the query count, so all channels together get half of the memory. */
  private long computeBufferBytes() {
    long queryCount = queries.size() + 1L;
    return limits.memoryBytes() / Math.max(BUFFER_DIVISOR, queryCount * queryCount);
  }

  private CompletableFuture<TaskResponse> receiveRequest(TaskRequest request) {
    CompletableFuture<TaskResponse> response =
        CompletableFuture.supplyAsync(() -> handleRequest(request), control);
    // The sender's pacer takes any delay of a page's acknowledgement for a queue on the link.
    return request instanceof TaskRequest.Data
        ? CompletableFuture.completedFuture(ACCEPTED)
        : response;
  }

  private TaskResponse handleRequest(TaskRequest request) {
    if (request instanceof TaskRequest.Finish) {
      return finishQuery(request.queryId());
    }
    if (request instanceof TaskRequest.StartSite start) {
      start
          .chunksByNode()
          .keySet()
          .forEach(receiver -> relayStart(receiver, start.createStart(receiver)));
      return ACCEPTED;
    }
    LocalQuery query = queries.get(request.queryId());
    if (query == null) {
      return handleUnknownQuery(request);
    }
    QueryCoordinator coordinator = coordinators.get(request.queryId());
    try {
      if (query.hasEnded()) {
        // Its failure is on the way to the session.
        return ACCEPTED;
      } else if (coordinator != null && request instanceof TaskRequest.ToCoordinator message) {
        return coordinator.handleRequest(message);
      } else if (coordinator != null
          && request instanceof TaskRequest.Data data
          && coordinator.interceptPage(data)) {
        return ACCEPTED;
      }
      return query.handleRequest(request);
    } catch (RuntimeException | Error e) {
      query.fail(e);
      return ACCEPTED;
    }
  }

  /** Sends {@code start}, and tells the gateway if {@code receiver} does not answer. */
  private void relayStart(NodeId receiver, TaskRequest.Start start) {
    Futures.logFailure(
        sendRequest(receiver, start)
            .thenAccept(
                response -> {
                  if (response instanceof TaskResponse.NodeLost) {
                    var _ =
                        sendRequest(
                            start.queryId().gateway(),
                            new TaskRequest.Failure(start.queryId(), node.nodeId(), response));
                  }
                }));
  }

  private TaskResponse handleUnknownQuery(TaskRequest request) {
    QueryId queryId = request.queryId();
    if (endedAtNanosByQuery.containsKey(queryId)
        || request instanceof TaskRequest.Probe
        || request instanceof TaskRequest.ToCoordinator) {
      return UNKNOWN_QUERY;
    }
    if (request instanceof TaskRequest.Start start) {
      startQuery(start);
    } else if (!(request instanceof TaskRequest.Revoke)) {
      // The windows bound these. If the start never comes, the gateway's probe finds that out.
      earlyRequests
          .computeIfAbsent(queryId, _ -> new EarlyRequests(System.nanoTime(), new ArrayList<>()))
          .requests()
          .add(request);
    }
    return ACCEPTED;
  }

  private void startQuery(TaskRequest.Start start) {
    QueryId queryId = start.queryId();
    QuerySpecification specification =
        SPECIFICATIONS.decode(Compression.decompress(start.specification()));
    QueryDefinition definition = specification.definition();
    MemoryOwner owner = new MemoryOwner();
    LocalQuery query =
        new LocalQuery(
            this,
            queryId,
            owner,
            new QueryGraph(queryId.gateway(), specification),
            node.kvClient()
                .openSnapshotAt(
                    definition.catalog().version(),
                    definition.timestamp(),
                    specification.statementAge()));
    queries.put(queryId, query);
    // The gateway takes the end of a suspended query for the loss of this node, and resumes it.
    limits
        .memory()
        .addOwner(
            owner,
            new MemoryOwner.Client(
                query::getIdleNanos, _ -> control.execute(() -> finishQuery(queryId))));
    runForQuery(query, () -> query.startStages(start.chunksByStage()));
    scheduleTicks(query);
    EarlyRequests early = earlyRequests.remove(queryId);
    if (early != null) {
      early.requests().forEach(this::handleRequest);
    }
  }

  private TaskResponse finishQuery(QueryId queryId) {
    endedAtNanosByQuery.put(queryId, System.nanoTime());
    earlyRequests.remove(queryId);
    coordinators.remove(queryId);
    LocalQuery query = queries.get(queryId);
    if (query == null) {
      return UNKNOWN_QUERY;
    }
    query.close();
    if (!queryId.gateway().equals(node.nodeId())) {
      limits.memory().removeOwner(query.getMemoryOwner());
    }
    queries.remove(queryId);
    return new TaskResponse.Counters(query.getCounters().toList(), getLoad());
  }

  private void scheduleTicks(LocalQuery query) {
    int nodeCount = query.getGraph().listAllNodes().size();
    scheduleTick(query, Math.max(MIN_TICK_MILLIS, nodeCount / NODES_PER_TICK_MILLISECOND));
  }

  private void scheduleTick(LocalQuery query, long intervalMillis) {
    Runnable tick =
        () -> {
          query.reportProgress(TimeUnit.MILLISECONDS.toNanos(intervalMillis));
          QueryCoordinator coordinator = coordinators.get(query.getId());
          if (coordinator != null) {
            coordinator.runTick();
          }
          scheduleTick(query, intervalMillis);
        };
    var _ = control.schedule(() -> runForQuery(query, tick), intervalMillis, TimeUnit.MILLISECONDS);
  }

  private static void runForQuery(LocalQuery query, Runnable action) {
    try {
      if (!query.hasEnded()) {
        action.run();
      }
    } catch (RuntimeException | Error e) {
      query.fail(e);
    }
  }

  /** Also probes the suspected nodes, so that they receive tasks again once they answer. */
  private void runMaintenance() {
    long nowNanos = System.nanoTime();
    loadMeter.updateLoad(nowNanos);
    cpuPermits.setPermitCount(
        limits.background().isConstrained()
            ? Math.max(1, limits.cpuPermits() / 2)
            : limits.cpuPermits());
    for (LocalQuery query : queries.values()) {
      if (!query.getId().gateway().equals(node.nodeId())
          && query.getNanosSinceRenewal() > EXPIRY_NANOS) {
        finishQuery(query.getId());
      }
    }
    endedAtNanosByQuery.values().removeIf(endedAtNanos -> nowNanos - endedAtNanos > EXPIRY_NANOS);
    earlyRequests.values().removeIf(early -> nowNanos - early.createdAtNanos() > EXPIRY_NANOS);
    for (NodeId suspected : suspectedNodes) {
      QueryId unusedId = new QueryId(node.nodeId(), nextSequence.getAndIncrement());
      var _ = sendRequest(suspected, new TaskRequest.Probe(unusedId));
    }
  }
}
