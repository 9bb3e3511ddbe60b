package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.server.delta.DeltaReservations;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A leader's background work on staged writes: it applies those of committed transactions chunk by
 * chunk, and discards those that can no longer commit.
 */
public final class StagedCommits {
  /** Bounds what a commit waits for that is appended behind these entries. */
  private static final int MAX_UNAPPLIED_CHUNKS = 64;

  /** Lets other requests run between the chunks. */
  private static final long APPEND_INTERVAL_NANOS = 2 * Timeouts.MILLISECOND;

  private final GroupContext group;
  private final LeaderGate gate;
  private final LeaderLog log;
  private final LockTable locks;
  private final DeltaReservations reservations;

  StagedCommits(
      GroupContext group,
      LeaderGate gate,
      LeaderLog log,
      LockTable locks,
      DeltaReservations reservations) {
    this.reservations = reservations;
    this.group = group;
    this.gate = gate;
    this.log = log;
    this.locks = locks;
  }

  /** Returns whether a transaction that may still commit has staged writes in {@code spans}. */
  public boolean hasStagedWrites(List<Span> spans) {
    return streamStagedHolders(locks, spans).findAny().isPresent();
  }

  static Stream<LockHolder> streamStagedHolders(LockTable locks, List<Span> spans) {
    return locks.listHolders().stream()
        .filter(
            holder ->
                holder.getStagedSpans().stream()
                    .anyMatch(staged -> spans.stream().anyMatch(staged.span()::overlaps)));
  }

  /**
   * Applies all chunks of the commit {@code id} and then runs {@code onApplied}, unless the term
   * ends first.
   */
  void applyChunks(CommitId id, long timestamp, Runnable onApplied) {
    appendNextChunk(id, timestamp, new ArrayDeque<>(), onApplied);
  }

  private void appendNextChunk(
      CommitId id, long timestamp, ArrayDeque<Long> unappliedIndexes, Runnable onApplied) {
    if (gate.isClosed()) {
      return;
    }
    unappliedIndexes.removeIf(log::isApplied);
    int chunkCount = group.state().getStagedWrites().countChunks(id.transaction());
    if (chunkCount == 0) {
      onApplied.run();
      return;
    }
    if (unappliedIndexes.size() < Math.min(chunkCount, MAX_UNAPPLIED_CHUNKS)
        && group.replica().getStore().hasCapacity(Integer.MAX_VALUE)
        && appendChunk(id, timestamp, unappliedIndexes.size())) {
      unappliedIndexes.add(log.getLastIndex());
    }
    group
        .node()
        .schedule(
            APPEND_INTERVAL_NANOS,
            () -> appendNextChunk(id, timestamp, unappliedIndexes, onApplied));
  }

  /**
   * Appends the application of the remaining chunk at {@code position}. Its deltas end their
   * reservations like those of a resolved prepare. Returns false if the log rejects it.
   */
  private boolean appendChunk(CommitId id, long timestamp, int position) {
    List<Write> deltas = group.state().getStagedWrites().listDeltas(id.transaction(), position);
    if (!log.appendChunkOutcome(
        new Command.ApplyStaged(id.transaction(), timestamp),
        reservations.commitDeltas(deltas, id, timestamp))) {
      return false;
    }
    LockHolder holder = requireNonNull(locks.findHolder(id.transaction()));
    deltas.forEach(delta -> reservations.releaseDelta(holder, delta));
    return true;
  }

  /** Returns the writes of {@code prepare}, and the staged deltas behind which others may queue. */
  List<Write> listAbortedWrites(Command.Prepare prepare) {
    if (!prepare.hasStagedWrites()) {
      return prepare.writes();
    }
    Map<Bytes, Write> blocking = new TreeMap<>();
    LockHolder holder = requireNonNull(locks.findHolder(prepare.id().transaction()));
    for (Write delta : reservations.listReserved(holder)) {
      if (SortedWrites.findIndex(prepare.writes(), delta.key()) < 0
          && (group.state().getDeltaQueues().countQueued(delta.key()) > 0
              || !log.findOverlay(KeyRange.ofKey(delta.key())).writes().isEmpty())) {
        blocking.put(delta.key(), delta);
      }
    }
    return SortedWrites.mergeWrites(prepare.writes(), List.copyOf(blocking.values()));
  }

  /** Discards the chunks whose lock holder is gone. An open prepare has one. */
  void discardAbandonedChunks() {
    for (TransactionId transaction :
        List.copyOf(group.state().getStagedWrites().getTransactions())) {
      if (locks.findHolder(transaction) == null) {
        log.appendCommand(new Command.DiscardStaged(transaction));
      }
    }
  }
}
