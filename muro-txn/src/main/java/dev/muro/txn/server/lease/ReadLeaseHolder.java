package dev.muro.txn.server.lease;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.commit.PendingKeys;
import dev.muro.txn.server.read.DirectReadPermit;
import dev.muro.txn.server.read.LatestReader;
import dev.muro.txn.server.read.VersionReader;
import dev.muro.txn.state.GroupLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's side of read leases; see {@link ReadLeaseGranter}. */
public final class ReadLeaseHolder {
  /** Revocations accumulate only while no renewal arrives. More keys than this end the lease. */
  private static final int MAX_REVOKED_KEY_COUNT = 4 * ReadLeaseGranter.MAX_EXCLUDED_KEY_COUNT;

  /**
   * The lease from one poll.
   *
   * @param revocationCount the revocations that arrived before the poll was sent
   * @param servesDirectReads false at the leader, which has a permit of its own
   */
  private record Lease(
      long sentNanos,
      long revocationCount,
      long index,
      Response.ReadLease terms,
      boolean servesDirectReads) {}

  private final GroupContext group;
  private final NodeServices node;
  private final PendingKeys excludedKeys = new PendingKeys();
  private final DirectReadPermit permit;

  /** By key, the number of its last revocation, unless the poll of {@link #lease} followed that. */
  private final Map<Bytes, Long> revocationNumbers = new LinkedHashMap<>();

  /** The content of {@link #excludedKeys}. */
  private MirrorBatch.PendingWrite exclusion = createExclusion(List.of());

  /** Its index is applied. */
  private @Nullable Lease lease;

  /** Replaces {@link #lease} once its index is applied. */
  private @Nullable Lease renewal;

  private long revocationCount;

  /** The number of the last revocation of all keys. It voids the polls that were sent before it. */
  private long wholeRevocationNumber;

  /** No write to a key that a transaction has read here may be at or below this. */
  private long promisedTimestamp;

  public ReadLeaseHolder(GroupContext group) {
    this.group = group;
    this.node = group.node();
    this.permit = new DirectReadPermit(group, excludedKeys);
  }

  /** Returns the handler for the answer to a poll that is sent now. */
  public Consumer<Response.Closed> startPoll() {
    long sentNanos = node.getMonotonicNanos();
    long countAtSend = revocationCount;
    return answer -> {
      if (answer.lease() != null
          && countAtSend >= wholeRevocationNumber
          && (lease == null || lease.sentNanos() < sentNanos)) {
        renewal =
            new Lease(
                sentNanos,
                countAtSend,
                answer.index(),
                answer.lease(),
                !group.replica().isLeader());
      }
    };
  }

  /** Puts into effect what waited for the applied index. */
  public void catchUp() {
    Lease next = renewal;
    if (next != null && group.replica().getAppliedIndex() >= next.index()) {
      if (getBound(List.of()) == 0) {
        // Writes may have passed between the two leases.
        permit.revokeTerms();
      }
      lease = next;
      renewal = null;
      revocationNumbers.values().removeIf(number -> number <= next.revocationCount());
      updateExcludedKeys();
    }
    updatePermit();
  }

  /** Returns the highest timestamp at which a valid lease covers {@code ranges}, or 0. */
  public long getBound(List<KeyRange> ranges) {
    return lease != null
            && isUnexpired(lease)
            && ranges.stream().noneMatch(excludedKeys::overlapsRange)
        ? lease.terms().bound()
        : 0;
  }

  /** Returns a fresh timestamp under a lease that covers {@code bound}. */
  public long pickTimestamp(long bound) {
    GroupLimits limits = group.getLimits();
    return Math.max(
        Math.max(limits.lastCommitTimestamp(), limits.collectionThreshold()),
        Math.min(node.getClock().getTimestamp(), bound));
  }

  /** Serves {@code request}, or returns {@code Unavailable}. */
  public Response readRows(Request.LeasedRead request) {
    List<KeyRange> ranges = request.listRanges();
    long bound = getBound(ranges);
    if (bound == 0
        || !KeyOwnership.ownsAll(group.replica().getDescriptor(), ranges)
        || group.state().getFences().findRejection(ranges, request.schemaVersion()) != null) {
      return new Response.Unavailable();
    }
    VersionReader reader =
        new VersionReader(
            group.replica().getStore(), Mvcc.MAX_TIMESTAMP, LatestReader.MAX_SCAN_BYTES);
    List<ReadResult> results = reader.readAll(request.reads());
    long newestTimestamp =
        Math.max(reader.getNewestTimestamp(), group.getLimits().collectionThreshold());
    node.getClock().observeTimestamp(newestTimestamp);
    long timestamp = Math.min(bound, node.getClock().getTimestamp() + Timeouts.LEASED_READ_NANOS);
    if (reader.isOversized() || timestamp < newestTimestamp) {
      return new Response.Unavailable();
    }
    promisedTimestamp = Math.max(promisedTimestamp, timestamp);
    return new Response.LockedRows(
        ReadStamp.ofLeasedRead(group.getGroupId(), timestamp), 0, newestTimestamp, false, results);
  }

  /**
   * Stops serving {@code keys}, or all keys if there are none.
   *
   * @param onRevoked runs once the clock covers every read of them
   */
  public void revokeKeys(List<Bytes> keys, Runnable onRevoked) {
    if (keys.isEmpty() || revocationNumbers.size() > MAX_REVOKED_KEY_COUNT) {
      dropLease();
    } else {
      revocationCount++;
      keys.forEach(key -> revocationNumbers.put(key, revocationCount));
      updateExcludedKeys();
      updatePermit();
    }
    permit.getGuards().runWhenUnguarded(keys, () -> awaitPromisedTimestamp(onRevoked));
  }

  private void awaitPromisedTimestamp(Runnable onRevoked) {
    // Raising the clock without this wait would push all timestamps ahead of real time.
    long timestamp = promisedTimestamp;
    node.schedule(
        Math.clamp(timestamp - node.getClock().getTimestamp(), 0, Timeouts.LEASED_READ_NANOS),
        () -> {
          node.getClock().observeTimestamp(timestamp);
          onRevoked.run();
        });
  }

  /** Ends the lease, and voids the polls in progress. */
  public void dropLease() {
    wholeRevocationNumber = ++revocationCount;
    revocationNumbers.clear();
    lease = null;
    renewal = null;
    permit.revokeTerms();
  }

  /** Ends the lease of a replica that closes. Its node then answers revocations at once. */
  public void close() {
    dropLease();
    node.getClock().observeTimestamp(promisedTimestamp);
  }

  /** Returns the terms for a mirror, or null unless a lease covers all keys. */
  public DirectReadPermit.@Nullable Terms refreshTerms() {
    updatePermit();
    return exclusion.keys().isEmpty() ? permit.getTerms() : null;
  }

  /** Returns whether the lease lasts until {@code untilNanos}, unless it is revoked. */
  public boolean isLeasedUntil(long untilNanos) {
    return lease != null && untilNanos <= node.getMonotonicNanos() + getRemainingNanos(lease);
  }

  private void updateExcludedKeys() {
    List<Bytes> keys = new ArrayList<>(revocationNumbers.keySet());
    if (lease != null) {
      keys.addAll(lease.terms().excludedKeys());
    }
    if (!keys.equals(exclusion.keys())) {
      permit.revokeTerms();
      excludedKeys.removeWrite(exclusion);
      exclusion = createExclusion(keys);
      excludedKeys.addWrite(exclusion);
    }
  }

  private static MirrorBatch.PendingWrite createExclusion(List<Bytes> keys) {
    return new MirrorBatch.PendingWrite(0, 0, keys, List.of());
  }

  private void updatePermit() {
    Lease held = lease;
    if (held == null || !held.servesDirectReads() || !isUnexpired(held)) {
      permit.revokeTerms();
    } else {
      permit.publishTerms(
          group.replica().getDescriptor(),
          group.state().getFences(),
          group.getLimits().collectionThreshold(),
          pickTimestamp(held.terms().bound()),
          held.terms().bound(),
          () -> isUnexpired(held));
    }
  }

  /** Thread-safe. */
  private boolean isUnexpired(Lease held) {
    return getRemainingNanos(held) > 0;
  }

  private long getRemainingNanos(Lease held) {
    long expiryNanos = held.sentNanos() + Timeouts.READ_LEASE_NANOS;
    return expiryNanos - Math.min(expiryNanos, node.getMonotonicUpperBoundNanos(held.sentNanos()));
  }
}
