package dev.muro.jobs;

import dev.muro.common.CancellationScope;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.Layout;
import dev.muro.txn.api.KvClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a worker over spans, at the leaders of their groups. In each round, every node that leads
 * unprocessed keys gets one span of them. Each round uses the current layout, so a pass follows
 * splits, merges and moves. Thread-safe.
 *
 * @param <Q> the request, which is the same for all spans
 * @param <R> the result of one step
 */
public final class SpanPass<Q, R> {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(3);

  /**
   * The {@code result} for a prefix of a span, and the rest of the span, or null if none is left.
   */
  public record Step<R>(@Nullable Span remainder, R result) {}

  /** The work at a leader. A key can be processed more than once, and by a former leader. */
  @FunctionalInterface
  public interface Worker<Q, R> {
    /**
     * Blocks for about a second. After a transient error, all of {@code span} is requested again.
     */
    Step<R> processPrefix(long jobId, Q request, Span span);
  }

  /** Follows a pass on the job's thread. */
  public interface Observer<R> {
    /** Receives results whose prefixes are disjoint, and in the end cover all spans. */
    void addResult(R result);

    /**
     * Is called every 3 s with the spans that the results so far don't cover, unless an error
     * blocks the pass.
     */
    void saveProgress(List<Span> remainingSpans);

    /** Returns whether the pass should return before it has covered all spans. */
    default boolean shouldStop() {
      return false;
    }
  }

  /** What the job's record should show of a pass. */
  private static final class Activity {
    /** Whether a span has advanced since the last checkpoint interval. */
    boolean hasAdvanced;

    /** The last retried error since a span has advanced. */
    @Nullable MuroException lastError;
  }

  private final Environment environment;
  private final KvClient client;
  private final GroupDirectory directory;
  private final SpanWorkers.Stub<Q, R> stub;

  SpanPass(
      Environment environment,
      KvClient client,
      GroupDirectory directory,
      SpanWorkers.Stub<Q, R> stub) {
    this.environment = environment;
    this.client = client;
    this.directory = directory;
    this.stub = stub;
  }

  /**
   * Blocks until the disjoint {@code spans} are processed. Throws a worker's permanent error, or
   * 57P03 if only groups without a majority remain.
   *
   * @return false if {@code observer} has stopped the pass
   */
  public boolean processSpans(
      JobContext context, Q request, List<Span> spans, Observer<R> observer) {
    List<Span> remainingSpans = spans;
    Activity activity = new Activity();
    long checkpointNanos = environment.clock().getMonotonicNanos();
    while (!remainingSpans.isEmpty() && !observer.shouldStop()) {
      if (environment.clock().getMonotonicNanos() - checkpointNanos
          > CHECKPOINT_INTERVAL.toNanos()) {
        if (activity.hasAdvanced || activity.lastError == null) {
          observer.saveProgress(remainingSpans);
        } else {
          context.saveError(activity.lastError);
        }
        activity.hasAdvanced = false;
        checkpointNanos = environment.clock().getMonotonicNanos();
      }
      CancellationScope.checkCancellation();
      remainingSpans = runRound(context, request, remainingSpans, observer, activity);
    }
    return remainingSpans.isEmpty();
  }

  /**
   * Returns the share of the groups' parts of {@code allSpans} that {@code remainingSpans} don't
   * touch.
   */
  public double estimateFraction(List<Span> allSpans, List<Span> remainingSpans) {
    return Math.max(
        0,
        1
            - (double) listSegments(remainingSpans).size()
                / Math.max(1, listSegments(allSpans).size()));
  }

  private List<Layout.Segment> listSegments(List<Span> spans) {
    Layout layout = directory.getLayout();
    return spans.stream().flatMap(span -> layout.partitionSpan(span).stream()).toList();
  }

  /** Returns the spans that remain. */
  private List<Span> runRound(
      JobContext context, Q request, List<Span> spans, Observer<R> observer, Activity activity) {
    Set<NodeId> busyNodes = new HashSet<>();
    Map<Span, CompletableFuture<Step<R>>> calls = new LinkedHashMap<>();
    List<Span> remainingSpans = new ArrayList<>();
    for (Layout.Segment segment : listSegments(spans)) {
      NodeId leader = segment.route().leader();
      if (busyNodes.add(leader)) {
        calls.put(
            segment.span(),
            stub.callWorker(leader, context.getJob().id(), request, segment.span()));
      } else {
        remainingSpans.add(segment.span());
      }
    }
    CompletableFuture<?> allEnded =
        Futures.collectAll(
            calls.values().stream().map(call -> call.handle((_, _) -> true)).toList());
    while (!Timers.awaitSuccess(environment, allEnded, RETRY_INTERVAL)) {
      if (observer.shouldStop()) {
        return spans;
      }
    }
    boolean hasAdvanced = calls.isEmpty();
    for (Map.Entry<Span, CompletableFuture<Step<R>>> call : calls.entrySet()) {
      Span remainder = collectStep(context, call.getKey(), call.getValue(), observer, activity);
      hasAdvanced |= !call.getKey().equals(remainder);
      if (remainder != null) {
        remainingSpans.addFirst(remainder);
      }
    }
    if (hasAdvanced) {
      activity.hasAdvanced = true;
      activity.lastError = null;
      context.reportProgress();
    } else if (!observer.shouldStop()) {
      Timers.sleepFor(environment, RETRY_INTERVAL);
      // Fails with 57P03 if the lack of progress is a lost majority, and not a lock wait.
      Futures.await(
          client.checkWritable(
              SpanSets.normalize(remainingSpans), client.begin(KvClient.ANY_SCHEMA_VERSION, null)));
    }
    return remainingSpans;
  }

  /**
   * Passes the result of {@code call} to {@code observer}, and returns the rest of {@code span}.
   */
  private @Nullable Span collectStep(
      JobContext context,
      Span span,
      CompletableFuture<Step<R>> call,
      Observer<R> observer,
      Activity activity) {
    Step<R> step;
    try {
      step = Futures.await(call);
    } catch (MuroException e) {
      if (JobError.isTransient(e)) {
        context.logFailure(e);
        // A worker that is only slow times out with 57P03 too. A lost majority fails the pass.
        if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
          activity.lastError = e;
        }
        return span;
      }
      throw e;
    }
    observer.addResult(step.result());
    return step.remainder();
  }
}
