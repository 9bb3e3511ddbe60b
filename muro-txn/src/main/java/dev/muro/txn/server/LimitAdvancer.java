package dev.muro.txn.server;

import dev.muro.txn.clock.HybridClock;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.server.commit.OutcomeExpiry;
import dev.muro.txn.server.lease.ReadLeaseGranter;
import dev.muro.txn.server.read.LocalCopy;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.GroupLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a leader's replicated {@link GroupLimits} moving, on idle groups too. */
public final class LimitAdvancer {
  /**
   * How far the ceiling is set ahead of physical time. A new leader starts above the ceiling, so a
   * longer lead means fewer log entries and a longer {@link CeilingWait}.
   */
  static final long CEILING_LEAD_NANOS = 1200 * Timeouts.MILLISECOND;

  private static final long MIN_CEILING_LEAD_NANOS = 750 * Timeouts.MILLISECOND;

  /** A clock that is ahead of physical time advances by single nanoseconds, so this lasts long. */
  private static final long LOGICAL_LEAD_NANOS = 20 * Timeouts.MILLISECOND;

  /** Each step of the resolved horizon leaves a range tombstone in the store. */
  private static final long HORIZON_INTERVAL_NANOS = Timeouts.RETENTION_NANOS / 2;

  /**
   * A round of {@link OutcomeExpiry} asks every partner, so a group with many of them has fewer
   * rounds and keeps its outcomes longer. The cluster's requests then grow only linearly.
   */
  private static final long EXPIRY_INTERVAL_PER_PARTNER_NANOS = 500 * Timeouts.MILLISECOND;

  private final GroupContext group;
  private final LeaderLog log;
  private final ReadLeaseGranter leases;
  private final LocalCopy copy;

  /** The last round, until its result is appended. */
  private @Nullable OutcomeExpiry expiry;

  private boolean isExpiryDue;
  private long nextExpiryNanos = Long.MIN_VALUE;
  private long appendedCeiling;
  private long appendedHorizon;
  private long lastHorizonNanos;

  /** The end of the last {@code DeleteOutcomes}. Overlapping range deletions slow reads down. */
  private long deletedOutcomesEnd;

  private boolean appendedLeasesEnabled;

  /** The index of the last entry that changed {@code readLeasesEnabled}. */
  private long leaseFlagIndex;

  LimitAdvancer(GroupContext group, LeaderLog log, ReadLeaseGranter leases, LocalCopy copy) {
    this.copy = copy;
    this.group = group;
    this.log = log;
    this.leases = leases;
    appendedCeiling = group.getLimits().ceiling();
    appendedHorizon = group.getLimits().outcomeHorizon();
    appendedLeasesEnabled = group.getLimits().readLeasesEnabled();
    lastHorizonNanos = group.node().getMonotonicNanos();
  }

  /** Returns the timestamp below which no commit may start, counting unapplied entries. */
  public long getOutcomeHorizon() {
    return appendedHorizon;
  }

  /** Returns whether every later leader will wait out a read lease that is granted now. */
  boolean areReadLeasesLogged() {
    return appendedLeasesEnabled && log.isApplied(leaseFlagIndex);
  }

  /** Raises the clock to {@code timestamp}, and starts to raise the ceiling if it is lower. */
  public void requestCeiling(long timestamp) {
    group.node().getClock().observeTimestamp(timestamp);
    if (timestamp > appendedCeiling) {
      appendAdvance();
    }
  }

  /** Appends an entry if any limit is due. */
  void advanceIfDue() {
    long nowNanos = group.node().getMonotonicNanos();
    if (isExpiryDue
        && nowNanos >= nextExpiryNanos
        && group.getLimits().outcomeHorizon() == appendedHorizon) {
      isExpiryDue = false;
      expiry = new OutcomeExpiry(group);
      nextExpiryNanos =
          nowNanos + group.state().listPartners().size() * EXPIRY_INTERVAL_PER_PARTNER_NANOS;
    }
    HybridClock clock = group.node().getClock();
    boolean due =
        appendedCeiling < clock.getPhysicalTime() + MIN_CEILING_LEAD_NANOS
            || appendedCeiling < clock.getTimestamp() + LOGICAL_LEAD_NANOS / 2
            || appendedLeasesEnabled != areLeasesNeeded();
    if (due && log.hasCapacity()) {
      appendAdvance();
    }
  }

  /** Returns the highest timestamp that is below every unapplied commit and can be served. */
  public long pickReadTimestamp() {
    GroupLimits limits = group.getLimits();
    long highest = Math.min(group.node().getClock().getTimestamp(), limits.ceiling());
    return Math.max(
        limits.lastCommitTimestamp(),
        Math.min(highest, log.findLowestUnacknowledgedTimestamp() - 1));
  }

  /** Returns a timestamp at or below which every write is applied, and none will follow. */
  long computeClosedTimestamp() {
    long lowestPending =
        Math.min(log.findLowestUnacknowledgedTimestamp(), group.findLowestPrepareTimestamp());
    long highest = Math.min(group.node().getClock().getTimestamp(), group.getLimits().ceiling());
    return Math.min(highest, lowestPending - 1);
  }

  private boolean areLeasesNeeded() {
    return leases.hasLeases() || !group.replica().getDescriptor().readLeaseHolders().isEmpty();
  }

  private void appendAdvance() {
    HybridClock clock = group.node().getClock();
    long nowNanos = group.node().getMonotonicNanos();
    long ceiling =
        Math.max(
            clock.getPhysicalTime() + CEILING_LEAD_NANOS,
            clock.getTimestamp() + LOGICAL_LEAD_NANOS);
    boolean horizonDue = nowNanos - lastHorizonNanos >= HORIZON_INTERVAL_NANOS;
    long horizon = horizonDue ? group.retention().getExpiredTimestamp() : appendedHorizon;
    long threshold = Math.min(group.retention().getCollectionThreshold(), computeClosedTimestamp());
    boolean leasesEnabled = areLeasesNeeded();
    long resolvedHorizon = expiry == null ? 0 : expiry.getResolvedHorizon();
    if (!log.appendCommand(
        new Command.Advance(
            ceiling,
            threshold,
            horizon,
            leasesEnabled,
            copy.getClosedTimestamp(),
            expiry == null ? List.of() : expiry.listForgottenIds(),
            resolvedHorizon))) {
      return;
    }
    if (expiry != null && (resolvedHorizon > 0 || horizonDue)) {
      Command.DeleteOutcomes newer = expiry.findNewerOutcomes(deletedOutcomesEnd);
      if (newer != null && log.appendCommand(newer)) {
        deletedOutcomesEnd = newer.endTimestamp();
      }
    }
    if (resolvedHorizon > 0) {
      expiry = null;
    }
    appendedCeiling = Math.max(appendedCeiling, ceiling);
    appendedHorizon = Math.max(appendedHorizon, horizon);
    if (horizonDue) {
      lastHorizonNanos = nowNanos;
      isExpiryDue = appendedHorizon > 0;
    }
    if (leasesEnabled != appendedLeasesEnabled) {
      appendedLeasesEnabled = leasesEnabled;
      leaseFlagIndex = log.getLastIndex();
    }
  }
}
