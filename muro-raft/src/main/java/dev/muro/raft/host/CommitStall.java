package dev.muro.raft.host;

import static java.util.Objects.requireNonNull;

import dev.muro.raft.core.Leader;
import dev.muro.raft.core.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples, once per tick, why a leader with unapplied entries applies none. */
final class CommitStall {
  private static final Logger LOG = LoggerFactory.getLogger(CommitStall.class);

  /** A stall is reported if it exceeds the quorum's round trip by this much. */
  private static final long MIN_REPORTED_NANOS = 100_000_000;

  private static final long MIN_REPORT_INTERVAL_NANOS = 1_000_000_000;

  /** A longer interval between two ticks counts as a wait for the node loop. */
  private static final long MAX_TICK_INTERVAL_NANOS = 2 * Timing.TICK_NANOS;

  private final Map<String, Long> nanosByCause = new LinkedHashMap<>();
  private long lastTickNanos;
  private long lastAppliedIndex;
  private boolean hadUnappliedEntries;
  private long nextReportNanos = Long.MIN_VALUE;

  /** Samples {@code group}, and logs a long stall that has just ended. */
  void reportIfEnded(HostedGroup group, MultiRaft host) {
    Leader leader = group.getReplica().getLeaderRole();
    long appliedIndex = group.getAppliedIndex();
    // The next tick of a quiet group may be deferred, which is no wait for the node loop.
    boolean isWaiting =
        leader != null && appliedIndex < group.getLastIndex() && !group.getReplica().isQuiet();
    String description =
        recordTick(
            host.getMonotonicNanos(),
            appliedIndex,
            leader == null || nanosByCause.isEmpty() ? 0 : leader.computeQuorumRoundTripNanos(),
            isWaiting ? () -> findCause(group) : null);
    if (description != null) {
      LOG.info("Commits of {} at {} waited {}", group.getGroupId(), host.getSelf(), description);
    }
  }

  private static String findCause(HostedGroup group) {
    if (group.getCommitIndex() <= group.getAppliedIndex()) {
      return "a quorum";
    }
    return group.getLog().getDurableIndex() <= group.getAppliedIndex()
        ? "its own log"
        : group.getStateMachine().describeApplyDelay();
  }

  /**
   * Returns the description of a long stall that has just ended, or null.
   *
   * @param causeSupplier gives what the next entry waits for; null unless this node leads and has
   *     unapplied entries
   */
  @Nullable String recordTick(
      long nowNanos,
      long appliedIndex,
      long roundTripNanos,
      @Nullable Supplier<String> causeSupplier) {
    long intervalNanos = nowNanos - lastTickNanos;
    boolean isStalled = causeSupplier != null && appliedIndex == lastAppliedIndex;
    if (hadUnappliedEntries && intervalNanos > MAX_TICK_INTERVAL_NANOS) {
      nanosByCause.merge("the node loop", intervalNanos, Long::sum);
    } else if (hadUnappliedEntries && isStalled) {
      nanosByCause.merge(requireNonNull(causeSupplier).get(), intervalNanos, Long::sum);
    }
    lastTickNanos = nowNanos;
    lastAppliedIndex = appliedIndex;
    hadUnappliedEntries = causeSupplier != null;
    if (isStalled || nanosByCause.isEmpty()) {
      return null;
    }
    long stallNanos = nanosByCause.values().stream().mapToLong(Long::longValue).sum();
    String description = null;
    if (stallNanos - MIN_REPORTED_NANOS >= roundTripNanos && nowNanos >= nextReportNanos) {
      nextReportNanos = nowNanos + MIN_REPORT_INTERVAL_NANOS;
      description =
          nanosByCause.entrySet().stream()
              .map(cause -> cause.getValue() / 1_000_000 + " ms for " + cause.getKey())
              .collect(Collectors.joining(", "));
    }
    nanosByCause.clear();
    return description;
  }
}
