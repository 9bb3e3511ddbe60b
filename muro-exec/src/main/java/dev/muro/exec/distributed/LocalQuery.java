package dev.muro.exec.distributed;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryOwner;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.exchange.Inbox;
import dev.muro.exec.exchange.KeyFilters;
import dev.muro.exec.exchange.Page;
import dev.muro.exec.exchange.PageSource;
import dev.muro.exec.operator.Counter;
import dev.muro.exec.operator.PlanCounters;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.TaskHost;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.schedule.Chunk;
import dev.muro.exec.schedule.Stage;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.types.EvaluationContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One node's part of a query: its inboxes and its stages. Thread-safe unless stated otherwise. */
final class LocalQuery {
  private final TaskService service;
  private final NodeServices node;
  private final QueryId id;
  private final QueryGraph graph;
  private final KvSnapshot snapshot;
  private final PlanCounters counters;
  private final PageSender sender;
  private final Map<Integer, Inbox> inboxes = new ConcurrentHashMap<>();
  private final Map<Integer, StageWorker> workers = new ConcurrentHashMap<>();
  private final Map<Integer, LongPredicate> keyFilters = new ConcurrentHashMap<>();
  private final AtomicInteger lastHelperChannelId = new AtomicInteger();
  private final AtomicInteger lastRunId = new AtomicInteger();
  private final AtomicReference<@Nullable MuroException> failure = new AtomicReference<>();
  private volatile long renewedAtNanos = System.nanoTime();
  private final MemoryOwner memoryOwner;
  private final AtomicInteger memoryWaiterCount = new AtomicInteger();

  /** The end of the last interval in which a task has worked. */
  private volatile long activeAtNanos = System.nanoTime();

  /** Confined to the control thread, as are the following fields. */
  private final Set<Integer> incompleteChannelIds = new TreeSet<>();

  private final MemoryAccount bufferMemory;
  private long reportedCpuNanos;

  LocalQuery(
      TaskService service,
      QueryId id,
      MemoryOwner memoryOwner,
      QueryGraph graph,
      KvSnapshot snapshot) {
    this.memoryOwner = memoryOwner;
    this.service = service;
    this.node = service.getNode();
    this.id = id;
    this.graph = graph;
    this.snapshot = snapshot;
    this.reportedCpuNanos = service.readQueryCpuNanos();
    this.counters = new PlanCounters(graph.getDefinition().plan());
    this.sender = new PageSender(this, service);
    this.bufferMemory = new MemoryAccount(service.getMemoryPool(), memoryOwner);
    for (Channel channel : graph.getChannels()) {
      if (channel.receivers().contains(node.nodeId())) {
        incompleteChannelIds.add(channel.id());
        Inbox inbox = createInbox(channel.id(), channel.windowBytes());
        if (channel.isBroadcast()) {
          // Any number of runs may read it, now or later.
          inbox.retainPages(graph.getBufferBytes());
          inbox.drainPages();
        }
      }
    }
  }

  TaskService getService() {
    return service;
  }

  QueryId getId() {
    return id;
  }

  NodeId getSelf() {
    return node.nodeId();
  }

  QueryGraph getGraph() {
    return graph;
  }

  PlanCounters getCounters() {
    return counters;
  }

  PageSender getSender() {
    return sender;
  }

  Inbox getInbox(int channelId) {
    return requireNonNull(inboxes.get(channelId), "inbox");
  }

  StageWorker getWorker(int stageId) {
    return requireNonNull(workers.get(stageId), "stage");
  }

  int createRunId() {
    return lastRunId.incrementAndGet();
  }

  /** Creates the inbox of a channel from the owner of a partition, and returns its identifier. */
  int openHelperChannel() {
    int channelId = lastHelperChannelId.decrementAndGet();
    Inbox inbox = createInbox(channelId, Channel.HELPER_WINDOW_BYTES);
    if (hasEnded()) {
      inbox.close();
    }
    return channelId;
  }

  /** Starts this node's stages with {@code chunksByStage}. Confined to the control thread. */
  void startStages(Map<Integer, List<Chunk>> chunksByStage) {
    for (Stage stage : graph.getStages()) {
      if (graph.getNodes(stage.id()).nodes().contains(getSelf())) {
        workers.put(stage.id(), new StageWorker(this, stage));
      }
    }
    workers.forEach(
        (stageId, worker) -> worker.startTasks(chunksByStage.getOrDefault(stageId, List.of())));
    if (id.gateway().equals(getSelf())) {
      graph.getReductions().forEach(each -> startTask(new WorkClock(), t -> mergeKeys(each, t)));
    }
  }

  /** Handles a request other than those of the coordinator. Confined to the control thread. */
  TaskResponse handleRequest(TaskRequest request) {
    switch (request) {
      case TaskRequest.Data data -> {
        getInbox(data.channelId()).addPage(data.sender(), data.page());
        accountBufferedPages();
        if (data.channelId() >= 0
            && data.sender() != null
            && graph.getChannel(data.channelId()).isBroadcast()) {
          sender.relayPage(graph.getChannel(data.channelId()), data.page());
        }
      }
      case TaskRequest.End end -> getInbox(end.channelId()).setTotal(end.total());
      case TaskRequest.Credit credit -> sender.addCredit(credit);
      case TaskRequest.Assign assign -> getWorker(assign.stageId()).addChunks(assign.chunks());
      case TaskRequest.Revoke revoke -> {
        return new TaskResponse.Revoked(
            getWorker(revoke.stageId()).revokeChunks(revoke.chunkIds()));
      }
      case TaskRequest.Help help -> getWorker(help.stageId()).getSplitter().startHelperRun(help);
      case TaskRequest.SharePartition share ->
          getWorker(share.stageId()).getSplitter().sharePartition(share);
      case TaskRequest.CopyBuildRows copy ->
          getWorker(copy.stageId()).getSplitter().copyBuildRows(copy);
      case TaskRequest.Probe _ -> renewedAtNanos = System.nanoTime();
      case TaskRequest.Start _,
          TaskRequest.StartSite _,
          TaskRequest.Finish _,
          TaskRequest.ToCoordinator _ ->
          throw new IllegalArgumentException("request is not for a running query: " + request);
    }
    return new TaskResponse.Accepted();
  }

  private void accountBufferedPages() {
    long bytes =
        sender.getUnsentBytes() + inboxes.values().stream().mapToLong(Inbox::getMemoryBytes).sum();
    bufferMemory.recordReceivedBytes(bytes);
  }

  /** Accounts for buffered pages and reports any progress. Confined to the control thread. */
  void reportProgress(long intervalNanos) {
    accountBufferedPages();
    List<StageProgress> stages =
        workers.values().stream().map(StageWorker::takeProgress).filter(Objects::nonNull).toList();
    List<Integer> completeIds =
        incompleteChannelIds.stream().filter(each -> getInbox(each).isComplete()).toList();
    completeIds.forEach(incompleteChannelIds::remove);
    long availableNanos = (long) (intervalNanos * measureCpuShare());
    // The gateway takes the silence of a partition's owner for a stall.
    boolean runsJoin =
        workers.keySet().stream().anyMatch(stageId -> graph.findJoin(stageId) != null);
    if (runsJoin || !stages.isEmpty() || !completeIds.isEmpty()) {
      sendToCoordinator(
          new TaskRequest.Report(
              id, getSelf(), stages, completeIds, service.getLoad(), availableNanos));
    }
  }

  /** Returns the share of a core that queries got while this one had work, since the last call. */
  private double measureCpuShare() {
    long busyNanos =
        workers.values().stream().mapToLong(StageWorker::takeBusyNanos).max().orElse(0);
    if (busyNanos > 0) {
      activeAtNanos = System.nanoTime();
    }
    long cpuNanos = service.readQueryCpuNanos() - reportedCpuNanos;
    reportedCpuNanos += cpuNanos;
    return cpuNanos >= busyNanos ? 1 : (double) cpuNanos / busyNanos;
  }

  void sendRunEnd(int stageId, OperatorRun run, List<Integer> unitIds) {
    // A run that saw the query end may have missed rows.
    checkFailure();
    sendToCoordinator(
        new TaskRequest.RunEnd(
            id, getSelf(), stageId, run.getRunId(), unitIds, run.getPageCounts()));
  }

  /** Sends {@code request}, and tells the coordinator if it gets no response. */
  CompletableFuture<TaskResponse> sendRequest(NodeId destination, TaskRequest request) {
    return service
        .sendRequest(destination, request)
        .whenComplete(
            (response, _) -> {
              if (response instanceof TaskResponse.NodeLost && !hasEnded()) {
                handleLostPeer(destination);
              }
            });
  }

  /** Runs {@code task} on a thread of its own, with a CPU permit. */
  void startTask(WorkClock clock, Consumer<TaskThread> task) {
    TaskThread thread = new TaskThread(service.createCpuPermit(), clock, this::checkFailure);
    service.executeTask(() -> runTask(thread, task));
  }

  /** Runs {@code transfer}, which mostly waits and passes pages on, on a virtual thread. */
  void startTransfer(Consumer<TaskThread> transfer) {
    Thread.startVirtualThread(
        () -> runTask(TaskThread.createUnlimited(this::checkFailure), transfer));
  }

  /**
   * Lets the node's copies of {@code chunks} catch up together, instead of as a scan reaches each.
   */
  void prepareChunks(int keySpaceId, List<Chunk> chunks) {
    snapshot.prepareLocalViews(
        chunks.stream()
            .map(chunk -> StorageKeys.createSpan(keySpaceId, chunk.suffixes()))
            .toList());
  }

  @Nullable BlockSource createBlockSource(TaskThread thread) {
    ColumnStore columns = node.storage().columnStore();
    if (columns == null) {
      return null;
    }
    return new BlockSource(
        columns,
        snapshot.getTimestamp(),
        (span, key) -> Futures.await(thread.permit().awaitRead(snapshot.openLocalView(span, key))));
  }

  MemoryAccount createTaskMemory(TaskThread thread) {
    return bufferMemory.createForTask(
        wait -> {
          memoryWaiterCount.incrementAndGet();
          try {
            thread.runBlocking(wait);
          } finally {
            memoryWaiterCount.decrementAndGet();
          }
        });
  }

  MemoryOwner getMemoryOwner() {
    return memoryOwner;
  }

  /** Returns for how long the tasks have only waited for other nodes. */
  long getIdleNanos() {
    return memoryWaiterCount.get() > 0 ? 0 : System.nanoTime() - activeAtNanos;
  }

  TaskContext createTaskContext(
      EvaluationContext evaluation, TaskHost host, TaskThread thread, MemoryAccount memory) {
    TableReader reader =
        new TableReader(
                graph.getDefinition().catalog(), thread.permit().wrapReader(snapshot), node.hints())
            .reportRoundsTo(memory::recordInputBatch);
    return new TaskContext(evaluation, reader, node.systemViews(), memory, host, counters);
  }

  /** Blocks until the filter of {@code reduction} has arrived, and returns it. */
  LongPredicate awaitKeyFilter(KeyReduction reduction, TaskThread thread) {
    Inbox inbox = getInbox(reduction.filterChannel().id());
    thread.waitUntil(inbox, inbox::isComplete);
    return keyFilters.computeIfAbsent(
        reduction.build().filterId(),
        _ ->
            KeyFilters.decodeFilter(
                reduction.build().kind(),
                inbox.openReplayingReader(TaskThread.createUnlimited(this::checkFailure))));
  }

  long getNanosSinceRenewal() {
    return System.nanoTime() - renewedAtNanos;
  }

  boolean hasEnded() {
    return failure.get() != null;
  }

  void checkFailure() {
    MuroException cause = failure.get();
    if (cause != null) {
      throw cause;
    }
  }

  /** Stops all tasks. The first cause reaches the session. */
  void fail(Throwable cause) {
    if (hasEnded()) {
      return;
    }
    MuroException error = TaskFailures.toException(cause);
    if (failure.compareAndSet(null, error) && !id.gateway().equals(getSelf())) {
      sendToCoordinator(new TaskRequest.Failure(id, getSelf(), TaskFailures.toResponse(error)));
    }
  }

  /** Stops all tasks and releases the pages. Confined to the control thread. */
  void close() {
    failure.compareAndSet(null, new MuroException(SqlState.QUERY_CANCELED, "the query has ended"));
    inboxes.values().forEach(Inbox::close);
    bufferMemory.close();
    // The gateway's snapshot belongs to its session.
    if (!id.gateway().equals(getSelf())) {
      snapshot.close();
    }
  }

  private Inbox createInbox(int channelId, long windowBytes) {
    Inbox inbox =
        new Inbox(
            windowBytes,
            service.getMemoryPool(),
            (creditor, bytes) -> {
              var _ =
                  sendRequest(creditor, new TaskRequest.Credit(id, channelId, getSelf(), bytes));
            });
    inboxes.put(channelId, inbox);
    return inbox;
  }

  private void handleLostPeer(NodeId peer) {
    if (peer.equals(id.gateway())) {
      // If the gateway is alive, its next probe finds that this node's output is incomplete.
      var _ = service.sendRequest(getSelf(), new TaskRequest.Finish(id));
    } else {
      sendToCoordinator(new TaskRequest.Failure(id, getSelf(), new TaskResponse.NodeLost(peer)));
    }
  }

  private void sendToCoordinator(TaskRequest.ToCoordinator request) {
    Futures.logFailure(
        sendRequest(id.gateway(), request)
            .thenAccept(
                response -> {
                  if (response instanceof TaskResponse.Accepted) {
                    renewedAtNanos = System.nanoTime();
                  } else if (response instanceof TaskResponse.UnknownQuery) {
                    handleLostPeer(id.gateway());
                  }
                }));
  }

  private void mergeKeys(KeyReduction reduction, TaskThread thread) {
    Inbox keys = getInbox(reduction.keyChannel().id());
    List<Page> filter =
        KeyFilters.mergeFingerprints(
            reduction.build().kind(), keys.openSharedReader(thread), graph.getMaxFilterKeyCount());
    keys.drainPages();
    counters.add(
        reduction.filterChannel().planNodeId(),
        Counter.FILTER_BYTES,
        filter.contains(KeyFilters.PASS_ALL_PAGE)
            ? 0
            : filter.stream().mapToLong(Page::getSizeBytes).sum());
    sender.sendChannel(reduction.filterChannel(), PageSource.of(filter), thread);
  }

  private void runTask(TaskThread thread, Consumer<TaskThread> task) {
    thread.clock().startWork();
    thread.permit().acquire();
    try {
      new CancellationScope(thread.cancellationCheck()).runCancellable(() -> task.accept(thread));
    } catch (RuntimeException | Error e) {
      // Without a failure, the consumers of this task would wait for it forever.
      fail(e);
    } finally {
      thread.permit().release();
      thread.clock().stopWork();
    }
  }
}
