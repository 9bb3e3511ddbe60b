package dev.muro.schema.sequence;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Clock;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.schema.sequence.SequenceAllocator.Counter;
import dev.muro.schema.sequence.SequenceProtocol.Fenced;
import dev.muro.schema.sequence.SequenceProtocol.Grant;
import dev.muro.schema.sequence.SequenceProtocol.Granted;
import dev.muro.schema.sequence.SequenceProtocol.Position;
import dev.muro.schema.sequence.SequenceProtocol.Response;
import dev.muro.schema.sequence.SequenceProtocol.TakeValues;
import dev.muro.txn.api.StaleSchemaException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Issues the values of one ordered sequence from memory, at the leader of its counter's group.
 * Thread-safe.
 *
 * <ol>
 *   <li>A transaction writes a new lease and a ceiling into the counter. It continues after the
 *       position at which the previous holder releases its lease, or else after that holder's
 *       ceiling.
 *   <li>Each batch of requests is served after a fresh read that finds the lease in the counter.
 *       The read begins after the requests have arrived, so no other holder can have answered
 *       before they were sent. The order therefore depends on neither a timer nor the routing.
 *   <li>That read also meets the fence that precedes the commit of an alteration. So no request
 *       gets a value of the old definition once another has got one of the new.
 *   <li>Further transactions raise the ceiling in the background, while the counter has the lease.
 * </ol>
 */
final class SequenceLeaseholder {
  /** The ceiling's smallest lead, which is also what a crash skips in PostgreSQL. */
  private static final long MIN_LEAD_COUNT = 32;

  private static final long MAX_LEAD_COUNT = 1 << 20;

  /** A crash skips the lead, so it is at most this fraction of the sequence's range. */
  private static final long MIN_LEADS_PER_RANGE = 1 << 14;

  /** A lead whose first half is used sooner grows, so that the second half outlasts a commit. */
  private static final long MIN_RAISE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int GROWTH_FACTOR = 8;

  /** The counter keeps naming an earlier lease until an acquisition commits. */
  private static final int RETAINED_RANGE_COUNT = 64;

  /** Bounds the acquisitions and raises for one grant, since another node can compete. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  private record QueuedRequest(TakeValues request, CompletableFuture<Response> response) {}

  private final SequenceCounters counters;
  private final Clock clock;
  private final Executor executor;
  private final BooleanSupplier isLeader;

  /** Oldest first. All but the last are released. */
  private final Deque<LeasedRange> ranges = new ArrayDeque<>();

  private List<QueuedRequest> queue = new ArrayList<>();
  private boolean isServing;
  private long lastRequestNanos;

  // Only the thread that serves the queue uses the remaining fields.
  private final RandomGenerator random;
  private CompletableFuture<Void> raise = CompletableFuture.completedFuture(null);
  private long leadCount = MIN_LEAD_COUNT;
  private long lastRaiseNanos;

  SequenceLeaseholder(
      SequenceCounters counters,
      Clock clock,
      Executor executor,
      BooleanSupplier isLeader,
      long seed) {
    this.isLeader = isLeader;
    this.counters = counters;
    this.clock = clock;
    this.executor = executor;
    this.random = new SplittableRandom(seed);
  }

  /** Serves {@code request} after those that were submitted earlier. Does not block. */
  synchronized CompletableFuture<Response> submitRequest(TakeValues request) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    queue.add(new QueuedRequest(request, response));
    lastRequestNanos = clock.getMonotonicNanos();
    if (!isServing) {
      isServing = true;
      executor.execute(this::serveQueue);
    }
    return response;
  }

  /** Ends the lease {@code leaseId}. Returns its final position, or null if it is unknown here. */
  synchronized @Nullable Position releaseLease(long leaseId) {
    return ranges.stream()
        .filter(range -> range.getLeaseId() == leaseId)
        .findFirst()
        .map(LeasedRange::releaseLease)
        .orElse(null);
  }

  /** Ends the present lease, and stores its last value in place of the ceiling. Blocks. */
  void storePosition() {
    LeasedRange range = findNewestRange();
    if (range != null) {
      counters.storePosition(range.getLeaseId(), range.releaseLease());
    }
  }

  synchronized long getIdleNanos() {
    return isServing ? 0 : clock.getMonotonicNanos() - lastRequestNanos;
  }

  private void serveQueue() {
    for (List<QueuedRequest> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      try {
        serveBatch(batch);
      } catch (RuntimeException failure) {
        batch.forEach(queued -> queued.response().completeExceptionally(failure));
      }
    }
  }

  private synchronized List<QueuedRequest> takeBatch() {
    List<QueuedRequest> batch = queue;
    queue = new ArrayList<>();
    isServing = !batch.isEmpty();
    return batch;
  }

  private void serveBatch(List<QueuedRequest> batch) {
    // No fence rejects this catalog version, or a later one.
    OptionalLong validatedVersion = OptionalLong.empty();
    for (QueuedRequest queued : batch) {
      TakeValues request = queued.request();
      try {
        if (validatedVersion.isEmpty() || request.catalogVersion() < validatedVersion.getAsLong()) {
          validateLease(request);
          validatedVersion = OptionalLong.of(request.catalogVersion());
        }
        queued.response().complete(serveRequest(request));
      } catch (StaleSchemaException rejection) {
        queued.response().complete(new Fenced(rejection.getMinimumVersion()));
      }
    }
  }

  private void validateLease(TakeValues request) {
    Counter counter = counters.readCounter(request.sequence(), request.catalogVersion());
    LeasedRange range = findNewestRange();
    if (range != null && !counter.hasLease(range.getLeaseId())) {
      range.releaseLease();
    }
  }

  private Granted serveRequest(TakeValues request) {
    LeasedRange range = findNewestRange();
    if (range != null) {
      request.returns().forEach(range::returnValues);
    }
    List<Grant> grants = new ArrayList<>();
    try {
      request.counts().forEach(count -> grants.add(issueValues(request.sequence(), count)));
    } catch (MuroException failure) {
      if (grants.isEmpty()) {
        throw failure;
      }
    }
    return new Granted(grants);
  }

  private Grant issueValues(SequenceDescriptor sequence, long count) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      LeasedRange range = findNewestRange();
      if (range == null || !range.isUsableFor(sequence)) {
        range = acquireLease(sequence, count);
        if (range == null) {
          return Grant.EMPTY;
        }
      }
      Grant grant = range.tryIssueValues(count);
      if (raise.isDone() && !range.hasReservedValues(grant == null ? count : leadCount / 2)) {
        startRaise(range, count);
      }
      if (grant != null) {
        return grant;
      }
      Futures.await(raise);
    }
    throw new MuroException(
        SqlState.CANNOT_CONNECT_NOW,
        "the lease of sequence %s was lost %d times".formatted(sequence.name(), MAX_ATTEMPT_COUNT));
  }

  /** Returns a range with {@code count} reserved values, or null if the sequence is exhausted. */
  private @Nullable LeasedRange acquireLease(SequenceDescriptor sequence, long count) {
    if (!isLeader.getAsBoolean()) {
      // A former leader with queued requests would keep taking the lease from its successor.
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW, "sequence " + sequence.name() + " has another leader");
    }
    releaseNewestRange();
    leadCount = limitLeadCount(sequence, Math.max(leadCount, 2 * count));
    lastRaiseNanos = clock.getMonotonicNanos();
    raise = CompletableFuture.completedFuture(null);
    try {
      return counters.acquireLease(sequence, count + leadCount, this::addRange);
    } catch (MuroException error) {
      releaseNewestRange();
      if (error.getSqlState() == SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED) {
        return null;
      }
      throw error;
    }
  }

  private void startRaise(LeasedRange range, long count) {
    long intervalNanos = clock.getMonotonicNanos() - lastRaiseNanos;
    lastRaiseNanos += intervalNanos;
    if (intervalNanos < MIN_RAISE_INTERVAL_NANOS) {
      leadCount *= GROWTH_FACTOR;
    } else if (intervalNanos > GROWTH_FACTOR * MIN_RAISE_INTERVAL_NANOS) {
      leadCount /= 2;
    }
    leadCount = limitLeadCount(range.getSequence(), Math.max(leadCount, 2 * count));
    long reservedCount = range.computeReservedCount(count + leadCount);
    raise = CompletableFuture.runAsync(() -> counters.raiseCeiling(range, reservedCount), executor);
  }

  private static long limitLeadCount(SequenceDescriptor sequence, long count) {
    long rangeFraction =
        SequenceCounters.countSteps(sequence, SequenceCounters.getFirstBound(sequence))
            / MIN_LEADS_PER_RANGE;
    return Math.clamp(Math.min(count, rangeFraction), MIN_LEAD_COUNT, MAX_LEAD_COUNT);
  }

  /** Runs before the lease commits, since a successor may ask for its release at once. */
  private synchronized LeasedRange addRange(Position startPosition) {
    releaseNewestRange();
    ranges.addLast(new LeasedRange(random.nextLong(), startPosition));
    if (ranges.size() > RETAINED_RANGE_COUNT) {
      ranges.removeFirst();
    }
    return ranges.getLast();
  }

  private synchronized void releaseNewestRange() {
    if (!ranges.isEmpty()) {
      ranges.getLast().releaseLease();
    }
  }

  private synchronized @Nullable LeasedRange findNewestRange() {
    return ranges.peekLast();
  }
}
