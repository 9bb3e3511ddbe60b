package dev.muro.txn.server;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.SnapshotMode;
import dev.muro.txn.routing.KeyOwnership;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.DirectReadPermit;
import dev.muro.txn.server.read.GuardTable;
import dev.muro.txn.state.SchemaFences;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a leader may serve a request now: lease, ownership, schema fence and splits. */
public final class LeaderGate {
  private final GroupContext group;
  private final CeilingWait ceilingWait;
  private final PendingWrites pendingWrites;
  private final DirectReadPermit permit;
  private final BooleanSupplier leaseCheck;
  private SchemaFences appendedFences;
  private long fenceCount;
  private boolean closed;

  /** The spans that a split is moving, to which nothing may be appended. Empty otherwise. */
  private final NavigableMap<Bytes, Span> drainingSpans = new TreeMap<>();

  /**
   * Whether the split may be in the log. Its new group could then commit writes before this leader
   * applies the split, so reads of the moving spans wait too.
   */
  private boolean drained;

  /** After a split has ended, the index that must be applied before its spans are served again. */
  private long reopenIndex = Long.MAX_VALUE;

  LeaderGate(GroupContext group, CeilingWait ceilingWait) {
    this.ceilingWait = ceilingWait;
    this.group = group;
    appendedFences = group.state().getFences();
    pendingWrites = new PendingWrites(group.state().getPrepares());
    permit = new DirectReadPermit(group, pendingWrites.getKeys());
    leaseCheck = group.replica().createLeaseCheck();
  }

  public PendingWrites getPendingWrites() {
    return pendingWrites;
  }

  public GuardTable getGuards() {
    return permit.getGuards();
  }

  public DirectReadPermit.@Nullable Terms getPermitTerms() {
    return permit.getTerms();
  }

  /** Lets other threads read at {@code readTimestamp}, if this leader may serve all its keys. */
  public void updatePermit(long readTimestamp) {
    if (closed || drained || !group.replica().isLeader()) {
      permit.revokeTerms();
    } else {
      permit.publishTerms(
          group.replica().getDescriptor(),
          appendedFences,
          group.getLimits().collectionThreshold(),
          readTimestamp,
          group.getLimits().ceiling(),
          leaseCheck);
    }
  }

  /** Returns whether this leader's term goes on and it holds the lease. */
  public boolean hasLease() {
    return !closed && group.replica().hasLease();
  }

  /** Returns whether the clock is above every read of earlier terms, as each write needs. */
  public boolean coversEarlierReads() {
    return ceilingWait.hasEnded();
  }

  public boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    permit.revokeTerms();
  }

  /** Returns why a request for {@code ranges} can't be served here, or null if it can. */
  public @Nullable Response findRejection(List<KeyRange> ranges, long schemaVersion) {
    return findRejection(ranges, schemaVersion, /* areOwned= */ false);
  }

  /** As above. If the caller knows that the ranges {@code areOwned}, that is not checked. */
  public @Nullable Response findRejection(
      List<KeyRange> ranges, long schemaVersion, boolean areOwned) {
    if (!hasLease()) {
      return group.createNotLeader();
    }
    if (!areOwned && !KeyOwnership.ownsAll(group.replica().getDescriptor(), ranges)) {
      return group.createWrongGroup(ranges);
    }
    return appendedFences.findRejection(ranges, schemaVersion);
  }

  /**
   * Returns whether a read of {@code ranges} may go ahead. If not, {@code call} was rejected, or
   * {@code retry} will run when the split in progress ends.
   */
  public boolean admitRead(List<KeyRange> ranges, long schemaVersion, Call call, Runnable retry) {
    Response rejection = findRejection(ranges, schemaVersion);
    if (rejection != null) {
      call.sendReply(rejection);
      return false;
    }
    if (drained && overlapsDrain(ranges)) {
      group.waitList().waitUntil(call, () -> !drained, retry);
      return false;
    }
    return true;
  }

  /** Returns the version with which to admit {@code read}: any, if the fences exempt it. */
  public long getAdmissionVersion(Request.SnapshotRead read, SnapshotMode mode) {
    return mode == SnapshotMode.EXACT && appendedFences.findRejection(read, mode) == null
        ? KvClient.ANY_SCHEMA_VERSION
        : read.schemaVersion();
  }

  void addFences(List<SchemaFences.Fence> fences) {
    appendedFences = appendedFences.addFences(fences, group.getLimits().collectionThreshold());
    permit.revokeTerms();
    fenceCount++;
  }

  /**
   * Returns a number that rises whenever keys may change despite their locks: with each split and
   * merge, and with each fence, behind which a schema change replaces rows that it has not locked.
   */
  public long getLockGeneration() {
    return group.replica().getDescriptor().generation() + fenceCount;
  }

  public boolean isDraining() {
    return !drainingSpans.isEmpty();
  }

  boolean isDrained() {
    return drained;
  }

  public boolean overlapsDrain(List<KeyRange> ranges) {
    if (drainingSpans.isEmpty()) {
      return false;
    }
    for (KeyRange range : ranges) {
      Map.Entry<Bytes, Span> last =
          range.end() == null
              ? drainingSpans.floorEntry(range.start())
              : drainingSpans.lowerEntry(range.end());
      if (last != null && last.getValue().end().compareTo(range.start()) > 0) {
        return true;
      }
    }
    return false;
  }

  void startDrain(List<Span> movedSpans) {
    // An earlier split that timed out may still be in the log, so its spans stay closed.
    List<Span> spans = SpanSets.union(List.copyOf(drainingSpans.values()), movedSpans);
    drainingSpans.clear();
    spans.forEach(span -> drainingSpans.put(span.start(), span));
    reopenIndex = Long.MAX_VALUE;
  }

  void markDrained() {
    drained = true;
    permit.revokeTerms();
  }

  /** Ends the drain once the log is applied up to its end, which may hold the split. */
  void endDrain() {
    reopenIndex = drained ? group.replica().getLastIndex() : 0;
  }

  void reopenIfApplied() {
    if (group.replica().getAppliedIndex() >= reopenIndex) {
      reopenIndex = Long.MAX_VALUE;
      drainingSpans.clear();
      drained = false;
    }
  }
}
