package dev.muro.engine.feed;

import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.types.Lsns;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What this node's sessions hold and other nodes ask about: slots and exported snapshots. A claim
 * ends with its session or its node, so nothing has to be stored to release it. Thread-safe.
 */
public final class SessionClaims {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A node's answer about a claim. */
  public enum State {
    HELD,
    ENDED,
    /** The node has not answered. */
    UNKNOWN
  }

  /** The {@code sentLsn} of a slot's stream; {@link Lsns#INVALID} for any other claim. */
  public record Status(State state, long sentLsn) {}

  private record Query(long token) {}

  private final FeedContext context;
  private final Rpc<Query, Status> rpc;
  private final Map<Long, Long> sentLsnsByToken = new ConcurrentHashMap<>();

  SessionClaims(FeedContext context) {
    this.context = context;
    rpc =
        new Rpc<>(
            context.environment(),
            context.transport(),
            Service.SESSION_CLAIMS,
            Codec.of(Query.class),
            Codec.of(Status.class));
    rpc.serve(
        (_, query) -> {
          Long sentLsn = sentLsnsByToken.get(query.token());
          return CompletableFuture.completedFuture(
              sentLsn == null
                  ? new Status(State.ENDED, Lsns.INVALID)
                  : new Status(State.HELD, sentLsn));
        });
  }

  /** Returns the random, positive token of a new claim. Blocks. */
  long addClaim() {
    long token =
        Futures.await(
            CompletableFuture.supplyAsync(
                () -> context.environment().random().nextLong(1, Long.MAX_VALUE),
                context.environment().loop()));
    sentLsnsByToken.put(token, Lsns.INVALID);
    return token;
  }

  void recordSentLsn(long token, long lsn) {
    sentLsnsByToken.replace(token, lsn);
  }

  void removeClaim(long token) {
    sentLsnsByToken.remove(token);
  }

  /** Asks {@code node} about its claim {@code token}. The future does not fail. */
  CompletableFuture<Status> queryClaim(NodeId node, long token) {
    Status unknown = new Status(State.UNKNOWN, Lsns.INVALID);
    if (!context.catalogs().getTopology().getNodeIds().contains(node)) {
      return CompletableFuture.completedFuture(new Status(State.ENDED, Lsns.INVALID));
    }
    return context.transport().isReachable(node)
        ? rpc.call(node, new Query(token), TrafficClass.FOREGROUND, TIMEOUT.toNanos())
            .exceptionally(_ -> unknown)
        : CompletableFuture.completedFuture(unknown);
  }
}
