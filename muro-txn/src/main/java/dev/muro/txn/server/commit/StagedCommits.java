package dev.muro.txn.server.commit;

import dev.muro.common.Span;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderGate;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.state.Command;
import java.util.ArrayDeque;
import java.util.List;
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

  StagedCommits(GroupContext group, LeaderGate gate, LeaderLog log, LockTable locks) {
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
   * Applies all chunks of {@code transaction} and then runs {@code onApplied}, unless the term ends
   * first.
   */
  void applyChunks(TransactionId transaction, long timestamp, Runnable onApplied) {
    appendNextChunk(new Command.ApplyStaged(transaction, timestamp), new ArrayDeque<>(), onApplied);
  }

  private void appendNextChunk(
      Command.ApplyStaged command, ArrayDeque<Long> unappliedIndexes, Runnable onApplied) {
    if (gate.isClosed()) {
      return;
    }
    unappliedIndexes.removeIf(log::isApplied);
    int chunkCount = group.state().getStagedWrites().countChunks(command.transaction());
    if (chunkCount == 0) {
      onApplied.run();
      return;
    }
    if (unappliedIndexes.size() < Math.min(chunkCount, MAX_UNAPPLIED_CHUNKS)
        && group.replica().getStore().hasCapacity(Integer.MAX_VALUE)
        && log.appendCommand(command)) {
      unappliedIndexes.add(log.getLastIndex());
    }
    group
        .node()
        .schedule(
            APPEND_INTERVAL_NANOS, () -> appendNextChunk(command, unappliedIndexes, onApplied));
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
