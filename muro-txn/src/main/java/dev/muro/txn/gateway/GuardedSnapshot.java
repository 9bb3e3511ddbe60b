package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.resource.Event;
import dev.muro.txn.api.BlockSnapshot;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.SnapshotRestartException;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.StatementAge;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.ReadGuards;
import dev.muro.txn.routing.StatementDeadline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link BlockSnapshot}. Thread-safe. See journal/guarded-blocks.md.
 *
 * <p>While it is <em>guarded</em>, a round first guards its keys and then reads an {@link
 * AdaptiveSnapshot}. The end of a round to all leaders moves it to a {@link FixedSnapshot}.
 *
 * <p>No result relies on a guard. The timestamp rises only if the keys of all earlier results have
 * the same rows at the old and the new one. If a lost guard has let a writer change them, it stays,
 * and all groups count as {@linkplain LateGroups late}.
 */
final class GuardedSnapshot implements BlockSnapshot {
  /** With the next limit, a little more than the commit round of one group. */
  private static final long RETRY_DELAY_NANOS = 4 * Timeouts.MILLISECOND;

  private static final int MAX_ATTEMPT_COUNT = 9;

  /** Outlasts a failover, and leaves the reads of other groups time within their deadline. */
  private static final long COMPARISON_TIMEOUT_NANOS = 2200 * Timeouts.MILLISECOND;

  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final GatewayContext gateway;
  private final TransactionId id;
  private final long startNanos;
  private final AdaptiveSnapshot adaptive;

  // The monitor guards all other fields.
  private final ReadLog log = new ReadLog();
  private final List<NodeId> holders = new ArrayList<>(2);

  /** The results in {@link #log} are those of this timestamp, and fresh. 0 until the first. */
  private long timestamp;

  /** False for good once no further result may enter {@link #log}. */
  private boolean isGuarded = true;

  private boolean hasFailedRound;
  private boolean isReleased;
  private boolean isClosed;

  /** Guarded reads run one at a time, as the adaptive snapshot requires. */
  private CompletableFuture<?> lastRead = DONE;

  private @Nullable CompletableFuture<FixedSnapshot> fixed;
  private @Nullable CompletableFuture<Void> guardRelease;

  GuardedSnapshot(GatewayContext gateway, TransactionId id, long schemaVersion) {
    this.gateway = gateway;
    this.id = id;
    startNanos = gateway.node().getMonotonicNanos();
    adaptive = new AdaptiveSnapshot(gateway, schemaVersion);
  }

  long getStartNanos() {
    return startNanos;
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    List<ReadRequest> reads = List.copyOf(requests);
    CompletableFuture<List<ReadResult>> result = new CompletableFuture<>();
    CompletableFuture<?> previous;
    synchronized (this) {
      previous = lastRead;
      lastRead = isGuarded ? result : previous;
    }
    GatewayContext.forwardResult(
        previous.isDone()
            ? guardAndRead(reads, 1)
            : previous.handle((_, _) -> true).thenCompose(_ -> guardAndRead(reads, 1)),
        result);
    return result;
  }

  private synchronized boolean isGuarded() {
    return isGuarded;
  }

  private synchronized boolean mayGuard(List<ReadRequest> reads) {
    return isGuarded && !hasFailedRound && log.hasRoomFor(reads);
  }

  private CompletableFuture<List<ReadResult>> guardAndRead(List<ReadRequest> reads, int attempt) {
    if (reads.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (!mayGuard(reads)) {
      return readFixed(reads);
    }
    return gateway
        .guards()
        .addGuards(id, reads, this::recordHolder)
        .thenCompose(
            outcome -> {
              if (!isGuarded()) {
                // The release may have overtaken these guards.
                sendRelease();
                return readFixed(reads);
              }
              if (outcome == ReadGuards.Outcome.GRANTED) {
                return readGuarded(reads);
              }
              if (outcome == ReadGuards.Outcome.BUSY && attempt < MAX_ATTEMPT_COUNT) {
                return awaitRetry().thenCompose(_ -> guardAndRead(reads, attempt + 1));
              }
              NodeId leader = gateway.guards().findDistantLeader(reads);
              return leader == null ? readFixed(reads) : readDistant(leader, reads);
            });
  }

  /**
   * Sends the guards and the read to {@code leader} together, beside the round, which bounds the
   * wait of its writers. If the round ends first, the read is repeated at its timestamp.
   */
  private CompletableFuture<List<ReadResult>> readDistant(NodeId leader, List<ReadRequest> reads) {
    recordHolder(leader);
    CompletableFuture<ReadGuards.Outcome> guards =
        gateway.guards().addDistantGuards(leader, id, reads);
    CompletableFuture<List<ReadResult>> round = adaptive.read(reads);
    CompletableFuture<Boolean> isUsable = new CompletableFuture<>();
    var _ = requestRelease().thenRun(() -> isUsable.complete(false));
    var _ =
        guards
            .thenCombine(round, (outcome, _) -> outcome == ReadGuards.Outcome.GRANTED)
            .whenComplete(
                (isGranted, failure) -> {
                  isUsable.complete(failure == null && isGranted);
                  if (!isGuarded()) {
                    // The release may have overtaken these guards.
                    sendRelease();
                  }
                });
    return isUsable.thenCompose(
        hasRows ->
            hasRows
                ? acceptResults(reads, round.resultNow(), adaptive.getTimestamp())
                : readFixed(reads));
  }

  /** A pending write usually ends before the round does, but a hot row always has another. */
  private CompletableFuture<Boolean> awaitRetry() {
    return gateway.completeOnTimeout(
        fixTimestamp().handle((_, _) -> true), true, RETRY_DELAY_NANOS);
  }

  private synchronized void recordHolder(NodeId holder) {
    if (!holders.contains(holder)) {
      holders.add(holder);
    }
  }

  private CompletableFuture<List<ReadResult>> readGuarded(List<ReadRequest> reads) {
    CompletableFuture<List<ReadResult>> round = adaptive.read(reads);
    return round
        .handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrap))
        .thenCompose(
            failure ->
                failure.isPresent()
                    ? handleFailure(reads, failure.get())
                    : acceptResults(reads, round.resultNow(), adaptive.getTimestamp()));
  }

  private CompletableFuture<List<ReadResult>> handleFailure(
      List<ReadRequest> reads, Throwable failure) {
    if (!mayGuard(reads)) {
      return readFixed(reads);
    }
    if (failure instanceof SnapshotRestartException) {
      return readGuarded(reads);
    }
    // The other calls of the failed round can still raise the adaptive snapshot's timestamp.
    synchronized (this) {
      hasFailedRound = true;
    }
    // A fence may spare the fixed timestamp.
    return failure instanceof StaleSchemaException
        ? readFixed(reads)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<List<ReadResult>> acceptResults(
      List<ReadRequest> reads, List<ReadResult> results, long readTimestamp) {
    long earlierTimestamp;
    List<Span> earlierSpans;
    synchronized (this) {
      earlierTimestamp = timestamp;
      earlierSpans = timestamp == 0 || timestamp == readTimestamp ? List.of() : log.listSpans();
    }
    return haveSameRows(earlierSpans, earlierTimestamp, readTimestamp)
        .thenCompose(
            areSame ->
                areSame && tryLogRound(reads, results, readTimestamp)
                    ? CompletableFuture.completedFuture(results)
                    : readFixed(reads));
  }

  private synchronized boolean tryLogRound(
      List<ReadRequest> reads, List<ReadResult> results, long readTimestamp) {
    if (isGuarded) {
      log.addRound(reads, results);
      timestamp = readTimestamp;
    }
    return isGuarded;
  }

  /** Completes with false if the rows differ, or a group does not answer in time. */
  private CompletableFuture<Boolean> haveSameRows(List<Span> spans, long older, long newer) {
    if (spans.isEmpty() || older == newer) {
      return CompletableFuture.completedFuture(true);
    }
    GatewayContext context = gateway.withDeadline(new StatementDeadline()).withoutSampling();
    long version = adaptive.schemaVersion;
    FixedSnapshot first = new FixedSnapshot(context, version, older, 0, null, List.of());
    FixedSnapshot second = new FixedSnapshot(context, version, newer, 0, null, List.of());
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    var _ =
        ReadLog.haveSameRows(spans, first::readDirectlyFirst, second::readDirectlyFirst)
            .whenComplete((areSame, failure) -> result.complete(failure == null && areSame));
    return gateway
        .completeOnTimeout(result, false, COMPARISON_TIMEOUT_NANOS)
        .whenComplete((_, _) -> List.of(first, second).forEach(Snapshot::close));
  }

  private CompletableFuture<List<ReadResult>> readFixed(List<ReadRequest> reads) {
    return fixTimestamp()
        .thenCompose(snapshot -> snapshot.readDirectlyFirst(reads))
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrap(failure) instanceof StaleSchemaException)) {
                return CompletableFuture.failedFuture(failure);
              }
              // This node has missed the fence's announcement. A replay takes the round first.
              gateway.deadline().recordUnprovenSnapshot();
              Bytes key = KeyRange.ofRead(reads.getFirst()).start();
              return CompletableFuture.failedFuture(
                  GroupUnavailableException.createForUnprovenSnapshot(
                      gateway.node().getLayout().locateKey(key).getGroupId()));
            });
  }

  @Override
  public synchronized CompletableFuture<FixedSnapshot> fixTimestamp() {
    if (fixed == null) {
      fixed =
          isClosed
              ? CompletableFuture.failedFuture(LockingSession.createCancellation())
              : gateway.submit(this::runRound);
    }
    return fixed;
  }

  synchronized boolean hasStartedRound() {
    return fixed != null;
  }

  private CompletableFuture<FixedSnapshot> runRound() {
    gateway.node().getControls().metrics().countEvent(Event.FIXED_BLOCKS);
    return gateway
        .clusterSnapshots()
        .openSnapshot(gateway, adaptive.schemaVersion)
        .thenCompose(this::adoptRound)
        .whenComplete((_, _) -> releaseGuards());
  }

  /** Runs on the node loop. {@code round} is fresh for all keys, and so is any later timestamp. */
  private CompletableFuture<FixedSnapshot> adoptRound(FixedSnapshot round) {
    long earlierTimestamp;
    List<Span> earlierSpans;
    FixedSnapshot snapshot;
    synchronized (this) {
      earlierTimestamp = timestamp;
      earlierSpans = isClosed ? List.of() : log.listSpans();
      snapshot = round.raiseTimestamp(timestamp);
      gateway.guards().recordFixedTimestamp(snapshot.getTimestamp());
      isGuarded = false;
      log.clear();
    }
    snapshot.register();
    // While the guards last, the comparison needs only the newest versions.
    CompletableFuture<Boolean> comparison =
        haveSameRows(earlierSpans, earlierTimestamp, snapshot.getTimestamp());
    releaseGuards();
    return comparison.thenCompose(
        areSame ->
            areSame
                ? CompletableFuture.completedFuture(recordFixed(snapshot))
                : gateway.submit(
                    () ->
                        CompletableFuture.completedFuture(
                            recordFixed(stayAt(earlierTimestamp, snapshot)))));
  }

  private FixedSnapshot stayAt(long earlierTimestamp, FixedSnapshot unusable) {
    gateway.node().getControls().metrics().countEvent(Event.LOST_GUARDS);
    unusable.close();
    FixedSnapshot snapshot =
        new FixedSnapshot(
            gateway,
            adaptive.schemaVersion,
            earlierTimestamp,
            0,
            null,
            List.of(),
            new LateGroups(gateway, earlierTimestamp, startNanos, List.of(Span.ALL), List.of()));
    snapshot.register();
    return snapshot;
  }

  private synchronized FixedSnapshot recordFixed(FixedSnapshot snapshot) {
    timestamp = snapshot.getTimestamp();
    return snapshot;
  }

  /** Starts the round. Completes when the guards have ended, at the latest with that round. */
  synchronized CompletableFuture<Void> requestRelease() {
    if (guardRelease == null) {
      guardRelease = new CompletableFuture<>();
      var _ = fixTimestamp();
    }
    return guardRelease;
  }

  @Override
  public void releaseGuards() {
    CompletableFuture<Void> release;
    synchronized (this) {
      if (isReleased) {
        return;
      }
      isGuarded = false;
      isReleased = true;
      release = guardRelease;
      guardRelease = DONE;
    }
    sendRelease();
    if (release != null) {
      release.complete(null);
    }
  }

  private void sendRelease() {
    List<NodeId> usedHolders;
    synchronized (this) {
      usedHolders = List.copyOf(holders);
    }
    gateway.guards().releaseGuards(id, usedHolders);
  }

  @Override
  public void close() {
    CompletableFuture<FixedSnapshot> opened;
    synchronized (this) {
      isClosed = true;
      opened = fixed;
    }
    releaseGuards();
    adaptive.close();
    if (opened != null) {
      var _ = opened.thenAccept(FixedSnapshot::close);
    }
  }

  @Override
  public synchronized long getPresentTimestamp() {
    return timestamp;
  }

  private FixedSnapshot awaitFixed() {
    // A cancelled wait closes its result, but the block can continue from a savepoint.
    Futures.await(fixTimestamp().thenApply(_ -> true));
    return requireNonNull(fixTimestamp().resultNow());
  }

  @Override
  public long getTimestamp() {
    return awaitFixed().getTimestamp();
  }

  @Override
  public void requireConfirmed(List<Span> spans) {
    awaitFixed().requireConfirmed(spans);
  }

  @Override
  public CompletableFuture<LocalView> openLocalView(Span span, Bytes key) {
    return fixTimestamp().thenCompose(snapshot -> snapshot.openLocalView(span, key));
  }

  @Override
  public void prepareLocalViews(List<Span> spans) {
    awaitFixed().prepareLocalViews(spans);
  }

  @Override
  public void raiseSchemaVersion(long version) {
    awaitFixed().raiseSchemaVersion(version);
  }

  @Override
  public boolean isStale() {
    return false;
  }

  @Override
  public boolean servesTails() {
    return adaptive.servesTails();
  }

  @Override
  public StatementAge getStatementAge() {
    return adaptive.getStatementAge();
  }

  @Override
  public List<Span> listSpansInSite(Span span) {
    return adaptive.listSpansInSite(span);
  }
}
