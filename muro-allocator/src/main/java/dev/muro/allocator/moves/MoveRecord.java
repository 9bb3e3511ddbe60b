package dev.muro.allocator.moves;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.MoveLatency;
import dev.muro.catalog.LayoutChange;
import dev.muro.common.AddedField;
import org.jspecify.annotations.Nullable;

/**
 * The durable record of one move, and a row of {@code muro.moves}.
 *
 * @param startedAtNanos wall time, in nanoseconds since the epoch
 * @param finishedAtNanos wall time, or 0 while the move is running
 * @param failure why the move failed; empty unless {@code state} is {@code FAILED}
 * @param realizedGain the fall of the objective under the traffic that followed the move, once
 *     known
 * @param subject null for a move of a release up to 0.4.0
 * @param latency of the requests to the group, once measured
 */
public record MoveRecord(
    long moveId,
    Decision decision,
    State state,
    long copiedBytes,
    long startedAtNanos,
    long finishedAtNanos,
    String failure,
    @Nullable Double realizedGain,
    @AddedField @Nullable MoveSubject subject,
    @AddedField @Nullable MoveLatency latency) {

  /** A move starts as {@code RUNNING} and ends in one of the other states. */
  public enum State {
    RUNNING,
    DONE,
    FAILED,
    CANCELLED
  }

  static MoveRecord start(long moveId, Decision decision, MoveSubject subject, long nowNanos) {
    return new MoveRecord(moveId, decision, State.RUNNING, 0, nowNanos, 0, "", null, subject, null);
  }

  /** Returns whether the move concerned {@code fragment}, whichever group had its keys then. */
  public boolean concernsFragment(FragmentView.Part fragment) {
    if (decision.action() instanceof Action.Rewrite(LayoutChange change)) {
      return change.tableName().equals(fragment.relation().name());
    }
    return (subject == null || subject.spans().isEmpty())
        ? decision.groupId().equals(fragment.segment().route().getGroupId())
        : subject.spans().stream().anyMatch(fragment.segment().span()::overlaps);
  }

  MoveRecord addCopiedBytes(long byteCount) {
    return new MoveRecord(
        moveId,
        decision,
        state,
        copiedBytes + byteCount,
        startedAtNanos,
        finishedAtNanos,
        failure,
        realizedGain,
        subject,
        latency);
  }

  MoveRecord finish(State finalState, String finalFailure, long nowNanos) {
    return new MoveRecord(
        moveId,
        decision,
        finalState,
        copiedBytes,
        startedAtNanos,
        nowNanos,
        finalFailure,
        realizedGain,
        subject,
        latency);
  }

  /** Returns this record with what was observed after the move. */
  public MoveRecord withOutcome(double gain, @Nullable MoveLatency measured) {
    return new MoveRecord(
        moveId,
        decision,
        state,
        copiedBytes,
        startedAtNanos,
        finishedAtNanos,
        failure,
        gain,
        subject,
        measured);
  }
}
