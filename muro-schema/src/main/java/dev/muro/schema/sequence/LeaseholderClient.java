package dev.muro.schema.sequence;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Cancellable;
import dev.muro.common.Clock;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.RpcTimeoutException;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.schema.sequence.SequenceProtocol.Fenced;
import dev.muro.schema.sequence.SequenceProtocol.Grant;
import dev.muro.schema.sequence.SequenceProtocol.Granted;
import dev.muro.schema.sequence.SequenceProtocol.NotLeader;
import dev.muro.schema.sequence.SequenceProtocol.Request;
import dev.muro.schema.sequence.SequenceProtocol.Response;
import dev.muro.schema.sequence.SequenceProtocol.TakeValues;
import dev.muro.schema.sequence.SequenceProtocol.ValueReturn;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.StaleSchemaException;
import dev.muro.txn.api.WorkloadSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Requests the values of ordered sequences from their leaseholders. Thread-safe.
 *
 * <p>The calls that arrive before the node loop's next turn share one message. No call joins a
 * message that was already sent, whose values may precede one that another node has returned since.
 */
final class LeaseholderClient {
  /** After this time without an answer, a caller checks whether the group has another leader. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Ends the wait for a leaseholder whose group answers reads, within the 5 s for 57P03. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4200);

  /** The size of a grant, for the allocator's samples. */
  private static final int GRANT_BYTES = 5 * Long.BYTES;

  /** One message. */
  private static final class Batch {
    final NodeId leader;
    final List<Long> counts = new ArrayList<>();
    final CompletableFuture<Response> response = new CompletableFuture<>();

    /** Completes after {@link #response}, or {@link #PROBE_DELAY_NANOS} after the send. */
    final CompletableFuture<Void> firstWait = new CompletableFuture<>();

    /** The highest catalog version of the callers, all of which have the same descriptor. */
    long catalogVersion;

    Batch(NodeId leader) {
      this.leader = leader;
    }
  }

  private final Clock clock;
  private final EventLoop loop;
  private final Transport transport;
  private final Rpc<Request, Response> rpc;
  private final GroupDirectory directory;
  private final KvClient sampledClient;
  private final SequenceCounters counters;
  private final Map<SequenceDescriptor, Batch> unsentBatches = new HashMap<>();

  /**
   * By counter and grant, in the order of the calls. Every message repeats them until one is
   * answered, so that no later request of this node overtakes them.
   */
  private final Map<Long, LinkedHashMap<Long, ValueReturn>> pendingReturns = new HashMap<>();

  LeaseholderClient(
      Environment environment,
      Transport transport,
      Rpc<Request, Response> rpc,
      GroupDirectory directory,
      KvClient sampledClient,
      SequenceCounters counters) {
    this.clock = environment.clock();
    this.loop = environment.loop();
    this.transport = transport;
    this.rpc = rpc;
    this.directory = directory;
    this.sampledClient = sampledClient;
    this.counters = counters;
  }

  /**
   * Requests {@code count} values without blocking. The result blocks until they arrive, and throws
   * {@link StaleSchemaException} if the sequence may have changed since {@code catalogVersion}.
   */
  Supplier<Grant> requestValues(SequenceDescriptor sequence, long catalogVersion, long count) {
    sampledClient.reportDelegatedReads(
        List.of(
            new WorkloadSample.ReadRound(
                List.of(sequence.getCounterKey()), List.of(), GRANT_BYTES)));
    return new ValueCall(sequence, catalogVersion, count)::awaitGrant;
  }

  /** Sends {@code returned} without blocking. If it is lost, its values remain a gap. */
  synchronized void returnValues(SequenceDescriptor sequence, ValueReturn returned) {
    pendingReturns
        .computeIfAbsent(sequence.counterId(), _ -> new LinkedHashMap<>())
        .putLast(returned.grant().id(), returned);
    var _ = openBatch(sequence);
  }

  private synchronized Attempt startAttempt(
      SequenceDescriptor sequence, long catalogVersion, long count) {
    Batch batch = openBatch(sequence);
    batch.counts.add(count);
    batch.catalogVersion = Math.max(batch.catalogVersion, catalogVersion);
    return new Attempt(batch, batch.counts.size() - 1);
  }

  private synchronized Batch openBatch(SequenceDescriptor sequence) {
    Batch batch = unsentBatches.get(sequence);
    if (batch != null) {
      return batch;
    }
    Batch opened = new Batch(findLeader(sequence));
    unsentBatches.put(sequence, opened);
    loop.execute(() -> sendBatch(sequence, opened));
    return opened;
  }

  private synchronized TakeValues closeBatch(SequenceDescriptor sequence, Batch batch) {
    unsentBatches.remove(sequence);
    Map<Long, ValueReturn> returns = pendingReturns.get(sequence.counterId());
    return new TakeValues(
        sequence,
        batch.counts.isEmpty() ? KvClient.ANY_SCHEMA_VERSION : batch.catalogVersion,
        returns == null ? List.of() : List.copyOf(returns.values()),
        batch.counts);
  }

  private void sendBatch(SequenceDescriptor sequence, Batch batch) {
    TakeValues request = closeBatch(sequence, batch);
    Cancellable timer = loop.schedule(PROBE_DELAY_NANOS, () -> batch.firstWait.complete(null));
    loop.onComplete(
        rpc.call(batch.leader, request, TrafficClass.FOREGROUND, TIMEOUT_NANOS),
        (response, failure) -> {
          timer.cancel();
          removeReturns(request);
          if (response instanceof NotLeader(GroupRoute route)) {
            directory.mergeRoutes(List.of(route));
          }
          if (response instanceof Fenced(long minimumVersion)) {
            batch.response.completeExceptionally(new StaleSchemaException(minimumVersion));
          } else if (failure == null) {
            batch.response.complete(response);
          } else {
            batch.response.completeExceptionally(Futures.unwrap(failure));
          }
          batch.firstWait.complete(null);
        });
  }

  private synchronized void removeReturns(TakeValues answered) {
    pendingReturns.computeIfPresent(
        answered.sequence().counterId(),
        (_, returns) -> {
          answered.returns().forEach(sent -> returns.remove(sent.grant().id(), sent));
          return returns.isEmpty() ? null : returns;
        });
  }

  private NodeId findLeader(SequenceDescriptor sequence) {
    return directory.getLayout().locateKey(sequence.getCounterKey()).leader();
  }

  /** The entry at {@code index} of the counts of {@code batch}. */
  private record Attempt(Batch batch, int index) {
    /** Returns null while there is no answer, and after a failure that a retry can overcome. */
    @Nullable Grant findGrant() {
      try {
        return batch.response.isDone()
                && Futures.await(batch.response) instanceof Granted granted
                && index < granted.grants().size()
            ? granted.grants().get(index)
            : null;
      } catch (MuroException error) {
        if (error instanceof RpcTimeoutException
            || error.getSqlState() == SqlState.CANNOT_CONNECT_NOW) {
          return null;
        }
        throw error;
      }
    }
  }

  /** One caller's request, with its retries. */
  private final class ValueCall {
    private final SequenceDescriptor sequence;
    private final long catalogVersion;
    private final long count;
    private final long startNanos = clock.getMonotonicNanos();
    private Attempt attempt;

    ValueCall(SequenceDescriptor sequence, long catalogVersion, long count) {
      this.sequence = sequence;
      this.catalogVersion = catalogVersion;
      this.count = count;
      this.attempt = startAttempt(sequence, catalogVersion, count);
    }

    Grant awaitGrant() {
      while (true) {
        Futures.await(attempt.batch().firstWait);
        Grant grant = attempt.findGrant();
        if (grant != null) {
          return grant;
        }
        if (clock.getMonotonicNanos() - startNanos >= TIMEOUT_NANOS) {
          throw new MuroException(
              SqlState.CANNOT_CONNECT_NOW,
              "the leaseholder of sequence " + sequence.name() + " does not answer");
        }
        if (!attempt.batch().response.isDone() || !hasLeaderChanged()) {
          // The read finds a new leader, or fails with 57P03 by the statement's deadline.
          var _ = counters.readCounter(sequence);
          awaitRetryDelay();
        }
        if ((attempt.batch().response.isDone() || isFormerLeaderUnreachable())
            && attempt.findGrant() == null) {
          attempt = startAttempt(sequence, catalogVersion, count);
        }
      }
    }

    private boolean hasLeaderChanged() {
      return !findLeader(sequence).equals(attempt.batch().leader);
    }

    /** A reachable former leader may still answer, and abandoning its grant would leave a gap. */
    private boolean isFormerLeaderUnreachable() {
      return hasLeaderChanged() && !transport.isReachable(attempt.batch().leader);
    }

    private void awaitRetryDelay() {
      CompletableFuture<Void> delay = new CompletableFuture<>();
      loop.schedule(RETRY_DELAY_NANOS, () -> delay.complete(null));
      Futures.await(delay);
    }
  }
}
