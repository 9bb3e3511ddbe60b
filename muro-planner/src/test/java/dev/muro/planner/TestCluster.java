package dev.muro.planner;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Codec;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.cost.CostModel;
import dev.muro.cost.NetworkModel;
import dev.muro.exec.ExecutionLimits;
import dev.muro.exec.ResultCursor;
import dev.muro.exec.distributed.LocalStorage;
import dev.muro.exec.distributed.NodeServices;
import dev.muro.exec.distributed.TaskService;
import dev.muro.exec.operator.SystemViewSource;
import dev.muro.exec.schedule.SpanSampler;
import dev.muro.planner.shipping.ShippedRead;
import dev.muro.planner.shipping.ShippedReadResponse;
import dev.muro.planner.shipping.ShippingTransport;
import dev.muro.planner.statistics.TableSketch;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Query engines on three sites that share one store and exchange encoded messages in memory. */
final class TestCluster implements AutoCloseable {
  private static final int CHUNKS_PER_SEGMENT = 12;

  final ClusterTopology topology;
  final MemoryKvClient store = new MemoryKvClient();
  final Map<String, TableStatistics> statistics = new ConcurrentHashMap<>();
  final List<QueryEngine> engines = new ArrayList<>();

  final TaskNetwork network = new TaskNetwork();

  /** Called with the node of each read that a task makes for another gateway. It may block. */
  volatile Consumer<NodeId> beforeTaskRead = _ -> {};

  final List<ShippedRead> shippedReads = new CopyOnWriteArrayList<>();
  volatile boolean dropsShippedReads;
  volatile Duration shippingTimeout = Duration.ofHours(1);

  /** The shipped reads, plus the rounds of adaptive snapshots that leave their node's site. */
  final AtomicInteger tripCount = new AtomicInteger();

  /** The keys that each node would report to the allocator. */
  final Map<NodeId, Set<Bytes>> sampledKeys = new ConcurrentHashMap<>();

  /** The store's round count at the last {@link #resetCounters}. */
  int initialRoundCount;

  private final Map<NodeId, Function<ShippedRead, CompletableFuture<ShippedReadResponse>>>
      shippingHandlers = new ConcurrentHashMap<>();
  private final Map<Bytes, Bytes> gatewayHints = new ConcurrentHashMap<>();
  private volatile boolean learnsHints;

  /** The settings of plans and executions. */
  volatile EvaluationContext evaluation = EvaluationContext.EMPTY;

  volatile CostModel costModel;

  private Catalog catalog = Catalog.EMPTY;
  private volatile Layout layout;

  TestCluster(long memoryBytes) {
    this(memoryBytes, null);
  }

  /**
   * Creates a cluster whose nodes share column blocks in {@code blockDirectory}, unless it is null.
   */
  TestCluster(long memoryBytes, Path blockDirectory) {
    this(memoryBytes, blockDirectory, 2);
  }

  TestCluster(long memoryBytes, Path blockDirectory, int nodesPerSite) {
    topology = ClusterTopology.createUniform(3, nodesPerSite);
    costModel = CostModel.of(NetworkModel.builder(topology.getSites()).build());
    LocalStorage storage =
        blockDirectory == null
            ? LocalStorage.TEMPORARY
            : new LocalStorage(store.enableBlocks(blockDirectory), blockDirectory);
    splitAt(List.of());

    SystemViewSource systemViews = (_, _) -> List.of();
    for (NodeId node : topology.getNodeIds()) {
      engines.add(
          new QueryEngine(
              new NodeServices(
                  node,
                  topology,
                  network.createTransport(node),
                  new GatewayKvClient(store, new RoundCounter(node), true),
                  engines.isEmpty() ? new GatewayHints() : KeyHints.NONE,
                  systemViews,
                  storage),
              new MemoryShippingTransport(node),
              Thread::startVirtualThread,
              () -> layout,
              () -> costModel,
              table -> statistics.getOrDefault(table.name(), TableStatistics.EMPTY),
              _ -> {
                throw new UnsupportedOperationException("this cluster has no sequences");
              },
              this::sampleSpan,
              new ExecutionLimits(memoryBytes, 1, 128)));
    }
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Runs {@code sql}, which sets the layout of an empty table. */
  void setLayout(String sql) {
    catalog = catalog.applyLayoutChange(((BoundStatement.SetLayout) bind(sql).action()).change());
  }

  QueryEngine getGateway() {
    return engines.getFirst();
  }

  void setSettings(Map<String, String> settings) {
    evaluation =
        new EvaluationContext(
            new Object[0], Instant.EPOCH, Instant.EPOCH, ZoneOffset.UTC, settings);
  }

  void setRowCount(String table, double rowCount) {
    statistics.put(table, new TableStatistics(rowCount, rowCount * 300, List.of()));
  }

  /** Sets the statistics of every table from all its rows. */
  void analyzeTables() {
    for (TableDescriptor table : catalog.tables().values()) {
      TableSketch sketch = new TableSketch(table.columns().size(), 1024, 0);
      List<KeyValue> entries = listEntries(table);
      long storedBytes = 0;
      for (int index = 0; index < entries.size(); index++) {
        storedBytes += sketch.addRow(RowCodec.decode(entries.get(index).value()), index % 2 == 0);
      }
      statistics.put(table.name(), sketch.summarize(entries.size(), storedBytes, List.of()));
    }
  }

  List<KeyValue> listEntries(TableDescriptor table) {
    return store.listEntries(StorageKeys.createSpan(table.id(), StorageKeys.ALL_SUFFIXES));
  }

  /** Cuts every table at {@code suffixes}, and gives the parts to groups on different nodes. */
  void splitAt(List<Bytes> suffixes) {
    TreeSet<Bytes> boundaries = new TreeSet<>(List.of(Span.ALL.start(), Span.ALL.end()));
    for (TableDescriptor table : catalog.tables().values()) {
      suffixes.forEach(suffix -> boundaries.add(StorageKeys.createKey(table.id(), suffix)));
    }
    List<NodeId> nodes = topology.getNodeIds();
    List<GroupRoute> routes = new ArrayList<>();
    for (Bytes start : boundaries.headSet(boundaries.last())) {
      int index = routes.size();
      List<NodeId> voters =
          IntStream.of(0, 2, 4).mapToObj(step -> nodes.get((index + step) % nodes.size())).toList();
      List<Span> spans = List.of(new Span(start, boundaries.higher(start)));
      routes.add(
          new GroupRoute(
              new GroupDescriptor(new GroupId(index + 1), 1, spans, voters, List.of()),
              voters.getFirst(),
              1));
    }
    setRoutes(routes);
  }

  /** Changes one session setting of the later statements. */
  void putSetting(String name, String value) {
    Map<String, String> settings = new TreeMap<>(evaluation.getSettings());
    settings.put(name, value);
    evaluation =
        new EvaluationContext(
            new Object[0],
            evaluation.getTransactionTime(),
            evaluation.getStatementTime(),
            evaluation.getTimeZone(),
            settings);
  }

  Layout getLayout() {
    return layout;
  }

  void setRoutes(List<GroupRoute> routes) {
    layout = new Layout(layout == null ? 1 : layout.getVersion() + 1, routes);
  }

  /** Gives the gateway a hint for every global index entry, and lets it learn from then on. */
  void loadGatewayHints() {
    learnsHints = true;
    for (TableDescriptor table : catalog.tables().values()) {
      for (IndexDescriptor index : table.indexes()) {
        if (index.kind() == IndexDescriptor.Kind.GLOBAL) {
          store
              .listEntries(index.getSpan())
              .forEach(entry -> gatewayHints.put(entry.key(), entry.value()));
        }
      }
    }
  }

  /** Returns the gateway's mutable hints. The other nodes have none. */
  Map<Bytes, Bytes> getGatewayHints() {
    return gatewayHints;
  }

  void resetCounters() {
    initialRoundCount = store.roundCount.get();
    tripCount.set(0);
    shippedReads.clear();
    sampledKeys.clear();
  }

  BoundStatement bind(String sql) {
    return Binder.bind(SqlParser.parse(sql).getFirst(), catalog, List.of(), List.of());
  }

  StatementPlan plan(String sql) {
    return getGateway().plan(bind(sql), catalog, false, evaluation);
  }

  /** Runs each statement of {@code script}; returns the rows that the last one affected. */
  long execute(String script) {
    long affectedRowCount = 0;
    for (String sql : script.strip().split(";", -1)) {
      switch (bind(sql).action()) {
        case BoundStatement.CreateTable create ->
            catalog = catalog.createTable(create.definition(), _ -> 0);
        case BoundStatement.CreateIndex create ->
            catalog = catalog.createIndex(create.definition());
        default -> {
          try (ResultCursor cursor = open(plan(sql), () -> {})) {
            affectedRowCount = cursor.getAffectedRowCount();
          }
        }
      }
    }
    return affectedRowCount;
  }

  ResultCursor open(StatementPlan plan, Runnable cancellationCheck, Object... parameters) {
    EvaluationContext evaluation = this.evaluation.withParameters(parameters);
    return plan.needsTransaction()
        ? getGateway()
            .executeInTransaction(plan, store.begin(1, null), false, evaluation, cancellationCheck)
        : getGateway().executeOnOwnSnapshot(plan, evaluation, cancellationCheck);
  }

  List<String> query(String sql, Object... parameters) {
    return query(plan(sql), parameters);
  }

  List<String> query(StatementPlan plan, Object... parameters) {
    List<String> rows = new ArrayList<>();
    try (ResultCursor cursor = open(plan, () -> {}, parameters)) {
      for (Object[] row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        rows.add(formatRow(row));
      }
    }
    return rows;
  }

  String explain(String sql) {
    return String.join("\n", query("EXPLAIN " + sql));
  }

  static String formatRow(Object[] row) {
    return Arrays.stream(row).map(String::valueOf).collect(Collectors.joining("|"));
  }

  /** Blocks until no node holds a query, memory or a snapshot. The test's timeout bounds it. */
  void waitUntilIdle() throws InterruptedException {
    for (QueryEngine engine : engines) {
      TaskService tasks = engine.getTaskService();
      while (tasks.getQueryCount() > 0
          || tasks.getMemoryPool().getReservedBytes() != 0
          || store.openSnapshotCount.get() > 0) {
        Thread.sleep(5);
      }
    }
  }

  @Override
  public void close() {
    engines.forEach(QueryEngine::close);
  }

  /** Reports a size for which even a few rows are cut into several chunks. */
  private CompletableFuture<SpanSampler.Sample> sampleSpan(Span span, int keyCount) {
    List<KeyValue> entries = store.listEntries(span);
    int stride = 1 + entries.size() / Math.min(keyCount, CHUNKS_PER_SEGMENT);
    List<Bytes> keys =
        IntStream.iterate(stride, index -> index < entries.size(), index -> index + stride)
            .mapToObj(index -> entries.get(index).key())
            .toList();
    return CompletableFuture.completedFuture(
        new SpanSampler.Sample((keys.size() + 1L) << 20, keys));
  }

  private final class GatewayHints implements KeyHints {
    @Override
    public Bytes findSuffix(Bytes indexKey) {
      return gatewayHints.get(indexKey);
    }

    @Override
    public void recordSuffix(Bytes indexKey, Bytes suffix) {
      if (learnsHints) {
        gatewayHints.put(indexKey, suffix);
      }
    }
  }

  private final class RoundCounter implements GatewayKvClient.Listener {
    private final NodeId node;

    RoundCounter(NodeId node) {
      this.node = node;
    }

    @Override
    public void recordRound(List<Bytes> keys) {
      if (!keys.stream().map(layout::locateKey).allMatch(this::isServedInSite)) {
        tripCount.incrementAndGet();
      }
    }

    @Override
    public void awaitTaskRead() {
      beforeTaskRead.accept(node);
    }

    @Override
    public void recordSampledKeys(List<Bytes> keys) {
      sampledKeys.computeIfAbsent(node, _ -> ConcurrentHashMap.newKeySet()).addAll(keys);
    }

    private boolean isServedInSite(GroupRoute route) {
      List<NodeId> siteNodes = topology.getNodesOf(topology.getSiteOf(node));
      return siteNodes.contains(route.leader())
          || route.descriptor().readLeaseHolders().stream().anyMatch(siteNodes::contains);
    }
  }

  private final class MemoryShippingTransport implements ShippingTransport {
    private static final Codec<ShippedRead> REQUEST_CODEC = Codec.of(ShippedRead.class);
    private static final Codec<ShippedReadResponse> RESPONSE_CODEC =
        Codec.of(ShippedReadResponse.class);

    private final NodeId node;

    MemoryShippingTransport(NodeId node) {
      this.node = node;
    }

    @Override
    public void serve(Function<ShippedRead, CompletableFuture<ShippedReadResponse>> handler) {
      shippingHandlers.put(node, handler);
    }

    @Override
    public long getMonotonicNanos() {
      return System.nanoTime();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS).execute(task);
    }

    @Override
    public Set<NodeId> getUnreachablePeers() {
      return Set.of();
    }

    @Override
    public long computeTimeoutNanos(NodeId destination) {
      return shippingTimeout.toNanos();
    }

    @Override
    public CompletableFuture<ShippedReadResponse> send(NodeId destination, ShippedRead request) {
      shippedReads.add(request);
      tripCount.incrementAndGet();
      if (dropsShippedReads) {
        return new CompletableFuture<>();
      }
      return shippingHandlers
          .get(destination)
          .apply(REQUEST_CODEC.decode(REQUEST_CODEC.encode(request)))
          .thenApply(response -> RESPONSE_CODEC.decode(RESPONSE_CODEC.encode(response)));
    }
  }
}
