package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.ReadStamp;
import dev.muro.txn.protocol.StagedSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction's state in one {@link LockTable}. */
public final class LockHolder {
  /** The locks that a request conflicts with. */
  enum RequestKind {
    ORDINARY,
    /** Waits only for explicit locks. */
    EXCLUSION
  }

  private final Contender contender;

  /** The first {@link #grantId}, which orders the holders of one transaction. */
  final long firstGrantId;

  /**
   * Changes when the holder loses some of its locks, so that all its earlier reads are validated.
   */
  long grantId;

  /** That of the latest request. */
  long savepointNumber;

  /** The savepoint numbers of dropped delta locks, which the locks that replace them inherit. */
  private Map<Bytes, Long> inheritedNumbers = Map.of();

  /** The holders whose requests are reevaluated when this one releases or stops waiting. */
  final Set<LockHolder> dependents = new LinkedHashSet<>();

  /** The request that waits for locks. A transaction has at most one per group. */
  @Nullable LockRequest request;

  /** The locks of the current wait, which lasts while its request is sent again. */
  List<Lock> awaitedLocks = List.of();

  /** The holder that has this one among its dependents; null if runnable or not waiting. */
  @Nullable LockHolder blocker;

  /** The holders that wait for the same single lock, this one included. */
  @Nullable NavigableSet<LockHolder> queue;

  /** Whether {@link #request} has waited long enough to wound younger holders. */
  boolean mayWound;

  /** Whether the latest request waits without ever wounding. */
  boolean isWoundingForbidden;

  /** That of the latest request. */
  RequestKind requestKind = RequestKind.ORDINARY;

  /** Its exclusion ignores later holders, which could otherwise starve it. */
  long lastAwaitedGrantId;

  /** Whether it has or awaits an explicit lock. */
  private boolean isExplicit;

  /** The explicit locks that an earlier leader or holder had, by the stamps of their reads. */
  private Map<ReadStamp, List<Span>> restoredSpans = Map.of();

  boolean prepared;
  long lastActiveNanos;
  long lastRequestNanos;

  /** The locks that it was granted, with repetitions. */
  long grantedLockCount;

  /** The lock timeout of the latest request. */
  long lockTimeoutNanos;

  /** The start of the current lock wait, which lasts while its request is sent again. */
  private @Nullable Long waitStartNanos;

  private @Nullable Long admissionWaitStartNanos;

  private final List<StagedSpan> stagedSpans = new ArrayList<>(0);
  private @Nullable StagedKeys stagedKeys;
  private boolean hasEscalated;
  private long readBytes;
  private Set<Bytes> chainedKeys = Set.of();
  private boolean hasAbortedRead;
  private Map<ValidatedRead, Bytes> validatedEnds = Map.of();

  LockHolder(Contender contender, long grantId) {
    this.contender = contender;
    this.grantId = grantId;
    this.firstGrantId = grantId;
  }

  public Contender getContender() {
    return contender;
  }

  /** Returns a number that no other holder of this table had or will have. */
  public long getGrantId() {
    return grantId;
  }

  public long getGrantedLockCount() {
    return grantedLockCount;
  }

  public long getFirstGrantId() {
    return firstGrantId;
  }

  /** Returns whether only the outcome of the transaction's commit can release these locks. */
  public boolean isPrepared() {
    return prepared;
  }

  public boolean isExplicit() {
    return isExplicit;
  }

  public void markExplicit() {
    isExplicit = true;
  }

  /** Replaces the locks that {@link #hasRestoredLock} finds. Each list must be normalized. */
  public void setRestoredSpans(Map<ReadStamp, List<Span>> spansByStamp) {
    restoredSpans = spansByStamp;
  }

  /** Returns whether the explicit lock of {@code read} has passed to this holder. */
  public boolean hasRestoredLock(ObservedRead read) {
    Span restored =
        SpanSets.findContaining(
            restoredSpans.getOrDefault(read.stamp().withoutDependency(), List.of()),
            read.range().start());
    return restored != null && restored.contains(read.range().toSpan());
  }

  /** Returns the spans that cover the transaction's staged chunks, as a modifiable list. */
  public List<StagedSpan> getStagedSpans() {
    return stagedSpans;
  }

  /** Returns null unless this holder has staged a chunk, which that of a later leader has not. */
  public @Nullable StagedKeys findStagedKeys() {
    return stagedKeys;
  }

  StagedKeys getOrCreateStagedKeys() {
    if (stagedKeys == null) {
      stagedKeys = new StagedKeys();
    }
    return stagedKeys;
  }

  /** Returns whether a request of it is queued for locks. */
  public boolean isWaiting() {
    return request != null;
  }

  /** Returns the size of the rows that were read under these locks. */
  public long getReadBytes() {
    return readBytes;
  }

  public void addReadBytes(long byteCount) {
    readBytes += byteCount;
  }

  /** Returns the holder that this one, or the head of its queue, waits for, if any. */
  public @Nullable LockHolder getBlocker() {
    return queue == null ? blocker : queue.getFirst().blocker;
  }

  /** Returns the monotonic time of the last request or proof of life. */
  public long getLastActiveNanos() {
    return lastActiveNanos;
  }

  public void setLastActiveNanos(long nanos) {
    lastActiveNanos = nanos;
  }

  /** Starts a lock wait unless one is in progress, and returns the time until its timeout. */
  public long continueWait(long nowNanos) {
    if (waitStartNanos == null) {
      waitStartNanos = nowNanos;
    }
    return Math.max(0, lockTimeoutNanos - (nowNanos - waitStartNanos));
  }

  /** Lasts until the next request. */
  public void forbidWounding() {
    isWoundingForbidden = true;
  }

  public void endWait() {
    awaitedLocks = List.of();
    waitStartNanos = null;
  }

  /** Returns whether the latest request may wait for its locks. */
  public boolean mayWait() {
    return lockTimeoutNanos > 0;
  }

  /**
   * Starts a wait for the admission of a delta unless one is in progress, and returns its start.
   */
  public long continueAdmissionWait(long nowNanos) {
    if (admissionWaitStartNanos == null) {
      admissionWaitStartNanos = nowNanos;
    }
    return admissionWaitStartNanos;
  }

  /** Returns whether the delta of the present admission wait has asked for a write lock. */
  public boolean hasEscalated() {
    return hasEscalated;
  }

  public void recordEscalation() {
    hasEscalated = true;
  }

  public void endAdmissionWait() {
    hasEscalated = false;
    admissionWaitStartNanos = null;
  }

  public long getLockTimeoutNanos() {
    return lockTimeoutNanos;
  }

  /** Returns the keys that it has read under {@link LockMode#CHAINED}. */
  public Set<Bytes> getChainedKeys() {
    return chainedKeys;
  }

  public void addChainedKey(Bytes key) {
    if (chainedKeys.isEmpty()) {
      chainedKeys = new HashSet<>(4);
    }
    chainedKeys.add(key);
  }

  void recordDroppedDelta(Bytes key, long deltaSavepointNumber) {
    if (inheritedNumbers.isEmpty()) {
      inheritedNumbers = new HashMap<>();
    }
    inheritedNumbers.putIfAbsent(key, deltaSavepointNumber);
  }

  /** Returns the savepoint number of a new lock on {@code key}. */
  long takeSavepointNumber(Bytes key) {
    Long inherited = inheritedNumbers.isEmpty() ? null : inheritedNumbers.remove(key);
    return inherited == null ? savepointNumber : inherited;
  }

  void retainChainedKeys(Set<Bytes> keys) {
    if (!chainedKeys.isEmpty()) {
      chainedKeys.retainAll(keys);
    }
  }

  /** Returns the key before which {@code read} is known to be unchanged, or null. */
  public @Nullable Bytes findValidatedEnd(ValidatedRead read) {
    return validatedEnds.get(read);
  }

  public void recordValidatedEnd(ValidatedRead read, Bytes end) {
    if (validatedEnds.isEmpty()) {
      validatedEnds = new HashMap<>();
    }
    validatedEnds.put(read, end);
  }

  /** Returns whether it has read a prepared value that was then aborted. */
  public boolean hasAbortedRead() {
    return hasAbortedRead;
  }

  public void recordAbortedRead() {
    hasAbortedRead = true;
  }
}
