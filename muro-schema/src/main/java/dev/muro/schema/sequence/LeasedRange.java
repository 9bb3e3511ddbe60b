package dev.muro.schema.sequence;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.Invariants;
import dev.muro.schema.sequence.SequenceProtocol.Grant;
import dev.muro.schema.sequence.SequenceProtocol.Position;
import dev.muro.schema.sequence.SequenceProtocol.ValueReturn;
import org.jspecify.annotations.Nullable;

/** The values that one lease on a counter may issue, up to the stored ceiling. Thread-safe. */
final class LeasedRange {
  private final long leaseId;
  private final SequenceDescriptor sequence;
  private final Position startPosition;
  private final long firstValue;

  /** The number of values from {@link #firstValue} to the sequence's bound. */
  private final long maxCount;

  /** The number of values up to the ceiling. Never below {@link #issuedCount}. */
  private long reservedCount;

  private long issuedCount;
  private long grantCount;
  private long lastGrantId;

  /** The values of the last grant that were not returned. */
  private long lastGrantValueCount;

  private boolean isReleased;

  /** Creates a range without reserved values. Fails with 2200H if none follows the position. */
  LeasedRange(long leaseId, Position startPosition) {
    this.leaseId = leaseId;
    this.sequence = startPosition.definition();
    this.startPosition = startPosition;
    this.firstValue = SequenceCounters.computeNextValue(startPosition);
    this.maxCount =
        1 + Math.min(SequenceCounters.countSteps(sequence, firstValue), Long.MAX_VALUE - 1);
  }

  long getLeaseId() {
    return leaseId;
  }

  SequenceDescriptor getSequence() {
    return sequence;
  }

  long getValue(long index) {
    return firstValue + index * sequence.increment();
  }

  /** Returns whether it can answer for {@code definition}. Each cycle needs a new lease. */
  synchronized boolean isUsableFor(SequenceDescriptor definition) {
    return !isReleased
        && sequence.hasSameValuesAs(definition)
        && (issuedCount < maxCount || !sequence.cycles());
  }

  /** Returns the reserved count that leaves {@code valueCount} values to issue, or all. */
  synchronized long computeReservedCount(long valueCount) {
    return issuedCount + Math.min(valueCount, maxCount - issuedCount);
  }

  synchronized boolean hasReservedValues(long valueCount) {
    return reservedCount >= computeReservedCount(valueCount);
  }

  /** Records that a ceiling which covers {@code count} values is committed. */
  synchronized void setReservedCount(long count) {
    Invariants.check(count >= reservedCount, "the ceiling of sequence %s fell", sequence.name());
    reservedCount = count;
  }

  /** Issues up to {@code count} values. Returns null if the lease or the ceiling forbids that. */
  synchronized @Nullable Grant tryIssueValues(long count) {
    if (isReleased || !hasReservedValues(count)) {
      return null;
    }
    if (issuedCount == maxCount) {
      return Grant.EMPTY;
    }
    // The lease identifier is random, so no grant of another lease has this identifier.
    Grant grant =
        new Grant(
            leaseId + ++grantCount,
            getValue(issuedCount),
            Math.min(count, maxCount - issuedCount),
            lastGrantId,
            lastGrantValueCount);
    issuedCount += grant.count();
    lastGrantId = grant.id();
    lastGrantValueCount = grant.count();
    return grant;
  }

  synchronized void returnValues(ValueReturn returned) {
    Grant grant = returned.grant();
    if (isReleased || grant.id() != lastGrantId || returned.keptCount() >= lastGrantValueCount) {
      return;
    }
    issuedCount -= lastGrantValueCount - returned.keptCount();
    lastGrantValueCount = returned.keptCount();
    if (returned.keptCount() == 0) {
      lastGrantId = grant.previousId();
      lastGrantValueCount = grant.previousCount();
    }
  }

  /** Ends the lease, and returns its final position. */
  synchronized Position releaseLease() {
    isReleased = true;
    return issuedCount == 0
        ? startPosition
        : new Position(sequence, getValue(issuedCount - 1), true);
  }
}
