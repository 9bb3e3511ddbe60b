package dev.muro.txn.routing;

import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.state.SortedWrites;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How {@link GroupCaller} sends one request.
 *
 * @param attemptNanos the timeout of one attempt
 * @param unavailableNanos how long to keep trying without progress
 * @param preferredCopy the node to try before the leader, if any
 * @param cancelled stops further attempts once true; the call then ends as {@code Unavailable}
 */
public record CallOptions(
    TrafficClass trafficClass,
    long attemptNanos,
    long unavailableNanos,
    @Nullable NodeId preferredCopy,
    BooleanSupplier cancelled) {

  /** A small foreground request to the leader. */
  public static final CallOptions DEFAULT =
      new CallOptions(
          TrafficClass.FOREGROUND,
          Timeouts.ATTEMPT_NANOS,
          Timeouts.UNAVAILABLE_NANOS,
          null,
          () -> false);

  /** A read that may queue behind other large reads, on the link and at the replica. */
  public static final CallOptions LARGE_READ =
      new CallOptions(
          TrafficClass.QUERY,
          20 * Timeouts.ATTEMPT_NANOS,
          Timeouts.UNAVAILABLE_NANOS,
          null,
          () -> false);

  /** A foreground read that may return many rows. Two attempts still end within 5 s. */
  public static final CallOptions FOREGROUND_SCAN =
      new CallOptions(
          TrafficClass.FOREGROUND,
          2 * Timeouts.ATTEMPT_NANOS,
          Timeouts.UNAVAILABLE_NANOS,
          null,
          () -> false);

  /** A larger commit takes over 20 ms on the slowest link. */
  static final long MAX_FOREGROUND_COMMIT_BYTES = 256 << 10;

  /** Keeps large commits off the connection on which small requests would time out behind them. */
  TrafficClass selectTrafficClass(Request request) {
    return request instanceof Request.Commit commit
            && SortedWrites.computeSizeBytes(commit.part().writes()) > MAX_FOREGROUND_COMMIT_BYTES
        ? TrafficClass.BULK
        : trafficClass;
  }

  public CallOptions withPreferredCopy(@Nullable NodeId copy) {
    return new CallOptions(trafficClass, attemptNanos, unavailableNanos, copy, cancelled);
  }

  public CallOptions withCancellation(BooleanSupplier isCancelled) {
    return new CallOptions(
        trafficClass, attemptNanos, unavailableNanos, preferredCopy, isCancelled);
  }

  /** Returns these options with {@code nanos} added to both timeouts. */
  public CallOptions withExtraTime(long nanos) {
    return new CallOptions(
        trafficClass, attemptNanos + nanos, unavailableNanos + nanos, preferredCopy, cancelled);
  }

  public CallOptions withUnavailableTimeout(long nanos) {
    return new CallOptions(trafficClass, attemptNanos, nanos, preferredCopy, cancelled);
  }

  /** Returns these options with both timeouts set to {@code nanos}. */
  public CallOptions withTimeout(long nanos) {
    return new CallOptions(trafficClass, nanos, nanos, preferredCopy, cancelled);
  }
}
