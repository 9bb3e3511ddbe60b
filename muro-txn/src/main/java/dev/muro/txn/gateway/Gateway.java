package dev.muro.txn.gateway;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterFeature;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.RoundReader;
import dev.muro.txn.api.StatementAge;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.api.WorkloadObserver;
import dev.muro.txn.api.WorkloadSample;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.CallOptions;
import dev.muro.txn.routing.CommitResolver;
import dev.muro.txn.routing.GroupCaller;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.StatementDeadline;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link KvClient} of a node. */
public final class Gateway implements KvClient {
  /** Keeps sums with monotonic times far from overflow. */
  private static final Duration MAX_STALENESS = Duration.ofDays(3650);

  private final GatewayContext context;
  private final ValueTransformer transformer;

  /** Shared with {@link #withoutSampling}. Only the threads of sessions have a value. */
  private final ThreadLocal<StatementDeadline> sessionDeadlines;

  /** Creates a gateway that reports sampled work to {@code observer}. */
  public Gateway(
      NodeServices node,
      GroupCaller caller,
      CommitResolver resolver,
      WorkloadObserver observer,
      SpillArea spillArea,
      ValueTransformer transformer) {
    this(
        transformer,
        GatewayContext.create(node, caller, resolver, observer, spillArea),
        new ThreadLocal<>());
  }

  private Gateway(
      ValueTransformer transformer,
      GatewayContext context,
      ThreadLocal<StatementDeadline> sessionDeadlines) {
    this.transformer = transformer;
    this.sessionDeadlines = sessionDeadlines;
    this.context = context;
  }

  /** Confined to the node loop. */
  public void recordLockWait(Request.ReportLockWait report) {
    context.registry().recordLockWait(report);
  }

  /** Confined to the node loop. */
  public void handleDeadlockProbe(Request.ProbeDeadlock probe) {
    context.registry().handleDeadlockProbe(probe);
  }

  /** Confined to the node loop. */
  public void reclaimLocks(TransactionId holder) {
    context.registry().reclaimLocks(holder);
  }

  /** Answers a leader's question about silent lock holders. Confined to the node loop. */
  public Response answerProbe(Request.ProbeTransactions probe) {
    return new Response.Running(
        probe.transactions().stream().filter(context.registry()::isRunning).toList());
  }

  /** Serves {@code request} for another gateway. Confined to the node loop. */
  public CompletableFuture<Response> collectTimestamps(Request.CollectFreshTimestamps request) {
    return new SnapshotOpener(context.withDeadline(new StatementDeadline()))
        .collectTimestamps(request);
  }

  /** Serves {@code request} for another gateway. Confined to the node loop. */
  public CompletableFuture<Response.VoteBound> collectVoteBounds(
      Request.CollectVoteBounds request) {
    return new VoteBoundCollector(context, request.lateSpans()).collectFromLeaders(request.spans());
  }

  /** Serves {@code request} for another site. Confined to the node loop. */
  public CompletableFuture<Response> collectSiteVoteBound(Request.GetSiteVoteBound request) {
    return context.clusterSnapshots().collectSiteBound(request);
  }

  /** Serves {@link Request.JoinRound}. Confined to the node loop. */
  public CompletableFuture<Response> joinRound() {
    return context.clusterSnapshots().joinRound();
  }

  /** See {@link dev.muro.txn.LockInspector#visitTransactions}. */
  public void visitTransactions(BiConsumer<TransactionId, BooleanSupplier> visitor) {
    context.registry().visitTransactions(visitor);
  }

  /** Serves {@link Request.AwaitGuardRelease}. Confined to the node loop. */
  public void awaitGuardRelease(TransactionId block, Consumer<Response> reply) {
    context.guards().awaitRelease(block, reply);
  }

  /** Runs the periodic work. Confined to the node loop. */
  public void runTick() {
    context.registry().runTick();
  }

  @Override
  public void startStatement(BooleanSupplier isCancelled) {
    StatementDeadline deadline = sessionDeadlines.get();
    if (deadline == null || !deadline.hasCancellation(isCancelled)) {
      deadline = new StatementDeadline();
      sessionDeadlines.set(deadline);
    }
    deadline.startStatement(context.node().getMonotonicNanos(), isCancelled);
  }

  @Override
  public @Nullable BooleanSupplier findSessionSignal() {
    StatementDeadline deadline = sessionDeadlines.get();
    return deadline == null ? null : deadline.getCancellation();
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<T> applyDeadline(
      CompletableFuture<T> shared, Bytes key) {
    StatementDeadline deadline = shared.isDone() ? null : sessionDeadlines.get();
    if (deadline == null) {
      return shared;
    }
    CompletableFuture<T> result = shared.copy();
    GroupId group = context.node().getLayout().locateKey(key).getGroupId();
    context
        .node()
        .execute(
            () ->
                context
                    .caller()
                    .watchSharedCall(
                        group,
                        deadline,
                        result::isDone,
                        () ->
                            result.completeExceptionally(
                                context.toException(group, new Response.Unavailable()))));
    return result;
  }

  @Override
  public void setReadConfirmation(boolean isRequired) {
    Objects.requireNonNull(sessionDeadlines.get(), "startStatement has not been called")
        .setReadConfirmation(isRequired);
  }

  @Override
  public void observeTimestamp(long timestamp) {
    context.node().getClock().observeOffLoop(timestamp);
  }

  @Override
  public KvTransaction begin(long schemaVersion, @Nullable KvTransaction previousAttempt) {
    return new Transaction(
        createContext(),
        transformer,
        schemaVersion,
        previousAttempt instanceof Transaction previous ? previous : null);
  }

  @Override
  public KvSnapshot beginAdaptiveSnapshot(long schemaVersion) {
    return new AdaptiveSnapshot(createContext(), schemaVersion);
  }

  @Override
  public RoundReader beginDirectSnapshot(long schemaVersion) {
    return new DirectSnapshot(context, schemaVersion);
  }

  @Override
  public @Nullable BlockSnapshot tryBeginBlockSnapshot(long schemaVersion) {
    GatewayContext caller = createContext();
    return caller.deadline().needsCompleteSnapshot()
            || !context.node().isActive(ClusterFeature.READ_GUARDS)
        ? null
        : context.guards().beginSnapshot(caller, schemaVersion);
  }

  @Override
  public CompletableFuture<Long> fixBlockSnapshots() {
    return context.guards().fixSnapshots();
  }

  @Override
  public CompletableFuture<KvSnapshot> beginFixedSnapshot(long schemaVersion, List<Span> spans) {
    List<Span> normalized = SpanSets.normalize(spans);
    return openSnapshot(opener -> opener.openFresh(schemaVersion, normalized));
  }

  @Override
  public CompletableFuture<KvSnapshot> beginStaleSnapshot(
      long schemaVersion, List<Span> spans, Duration maxStaleness, long preferredTimestamp) {
    List<Span> normalized = SpanSets.normalize(spans);
    long nanos = Collections.min(List.of(maxStaleness, MAX_STALENESS)).toNanos();
    return openSnapshot(
        opener -> opener.openStale(schemaVersion, normalized, nanos, preferredTimestamp));
  }

  @Override
  public KvSnapshot openSnapshotAt(long schemaVersion, long timestamp) {
    FixedSnapshot snapshot =
        new FixedSnapshot(createContext(), schemaVersion, timestamp, 0, null, List.of());
    snapshot.register();
    return snapshot;
  }

  @Override
  public KvSnapshot openSnapshotAt(long schemaVersion, long timestamp, StatementAge age) {
    StatementDeadline deadline =
        StatementDeadline.continueStatement(age, context.node().getMonotonicNanos());
    return new FixedSnapshot(
        context.withDeadline(deadline), schemaVersion, timestamp, 0, null, List.of());
  }

  @Override
  public CompletableFuture<Void> checkWritable(List<Span> spans, KvTransaction transaction) {
    return changeSpans(
        context.withDeadline(((Transaction) transaction).getDeadline()),
        spans,
        Request.CheckWritable::new);
  }

  @Override
  public CompletableFuture<Void> fence(List<Span> spans, long schemaVersion) {
    return changeSpans(
        createContext(),
        spans,
        (group, owned) -> new Request.Fence(group, owned, schemaVersion, false));
  }

  @Override
  public CompletableFuture<Void> fenceLaterTimestamps(List<Span> spans, long schemaVersion) {
    return changeSpans(
        createContext(),
        spans,
        (group, owned) -> new Request.Fence(group, owned, schemaVersion, true));
  }

  @Override
  public CompletableFuture<Void> clearSpans(List<Span> spans, long schemaVersion) {
    return changeSpans(
        createContext(),
        spans,
        (group, owned) -> new Request.FencedClear(group, owned, schemaVersion));
  }

  @Override
  public void reportDelegatedReads(List<WorkloadSample.ReadRound> rounds) {
    WorkloadObserver observer = context.observer();
    context
        .node()
        .execute(
            () -> {
              double weight = observer.drawSampleWeight(false);
              if (weight > 0) {
                observer.recordSample(
                    new WorkloadSample(weight, rounds, List.of(), 0, true, false));
              }
            });
  }

  @Override
  public long getMaxTransactionBytes() {
    return context.spillArea().getLimits().totalBytes();
  }

  @Override
  public KvClient withoutSampling() {
    return new Gateway(
        transformer,
        context.withoutSampling().withDeadline(new StatementDeadline()),
        sessionDeadlines);
  }

  private GatewayContext createContext() {
    StatementDeadline deadline = sessionDeadlines.get();
    return context.withDeadline(deadline == null ? new StatementDeadline() : deadline);
  }

  private CompletableFuture<KvSnapshot> openSnapshot(
      Function<SnapshotOpener, CompletableFuture<FixedSnapshot>> open) {
    SnapshotOpener opener = new SnapshotOpener(createContext());
    return context.submit(
        () ->
            open.apply(opener)
                .<KvSnapshot>thenApply(
                    snapshot -> {
                      // Remote tasks may do all of its reading, so it is pinned from the start.
                      snapshot.register();
                      return snapshot;
                    }));
  }

  private CompletableFuture<Void> changeSpans(
      GatewayContext caller,
      List<Span> spans,
      BiFunction<GroupId, List<Span>, Request.ToGroup> requestFactory) {
    List<Span> normalized = SpanSets.normalize(spans);
    return context.submit(
        () ->
            caller.callSpans(
                normalized,
                requestFactory,
                group -> CallOptions.DEFAULT,
                (request, response) -> {
                  if (!(response instanceof Response.Done)) {
                    throw context.toException(request.group(), response);
                  }
                }));
  }
}
