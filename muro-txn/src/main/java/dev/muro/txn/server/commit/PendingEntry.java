package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.storage.mvcc.EvaluatedPuts;
import dev.muro.txn.lock.StagedKeys;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.Call;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.KeyStateTable;
import dev.muro.txn.state.SortedWrites;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command in a leader's log whose writes the store may lack: until it is applied, and for a
 * prepare until its outcome is.
 */
public final class PendingEntry extends KeyStateTable.Writer {
  /**
   * What a command writes. Each list is sorted by key.
   *
   * @param results the new values, or the writes of a prepare
   * @param operands has the deltas whose new values are in {@code results}
   * @param logged what the replicas apply; it has the keys of {@code results}, or is empty
   * @param stagedKeys those of a prepare's chunks, unless an earlier leader has staged them
   */
  public record Writes(
      List<Write> results,
      List<Write> operands,
      List<Write> logged,
      @Nullable StagedKeys stagedKeys) {
    public static final Writes NONE = of(List.of());

    public Writes(List<Write> results, List<Write> operands, List<Write> logged) {
      this(results, operands, logged, null);
    }

    /** Describes {@code writes} that the leader has not evaluated. */
    public static Writes of(List<Write> writes) {
      return new Writes(writes, writes, List.of());
    }
  }

  private final Command command;
  private final long index;
  private final long timestamp;
  private final Writes writes;
  private final int sizeBytes;
  private final @Nullable Call call;

  /** Creates an entry at {@code index}, which is 0 for a prepare of an earlier term. */
  public PendingEntry(
      MirrorBatch.PendingWrite keys,
      Command command,
      long index,
      long timestamp,
      Writes writes,
      int sizeBytes,
      @Nullable Call call) {
    super(keys);
    this.command = command;
    this.index = index;
    this.timestamp = timestamp;
    this.writes = writes;
    this.sizeBytes = sizeBytes;
    this.call = call;
  }

  @Override
  protected boolean mayWriteIn(KeyRange range) {
    StagedKeys stagedKeys = writes.stagedKeys();
    return command instanceof Command.Clear
        || !SortedWrites.selectRange(writes.operands(), range).isEmpty()
        || (stagedKeys == null ? !getStagedSpans().isEmpty() : stagedKeys.mayWriteIn(range));
  }

  /** Returns whether the keys of an earlier prepare, of which the mirrors know, include its own. */
  boolean isOutcome() {
    return command instanceof Command.Resolve || command instanceof Command.ApplyStaged;
  }

  public Command getCommand() {
    return command;
  }

  /** Returns the log index, which the commands of one batch share. */
  public long getIndex() {
    return index;
  }

  public long getTimestamp() {
    return timestamp;
  }

  public Writes getWrites() {
    return writes;
  }

  public int getSizeBytes() {
    return sizeBytes;
  }

  public @Nullable Call getCall() {
    return call;
  }

  /** Returns whether locked reads see the results: false for a prepare, which keeps its locks. */
  public boolean isVisible() {
    return !(command instanceof Command.Prepare);
  }

  /**
   * Returns true for a commit or prepare, which no client knows of until it is applied. The
   * timestamps of such entries rise with their order in the log.
   */
  public boolean isUnacknowledged() {
    return command instanceof Command.Commit || command instanceof Command.Prepare;
  }

  public List<StagedSpan> getStagedSpans() {
    return command instanceof Command.Prepare prepare ? prepare.stagedSpans() : List.of();
  }

  /**
   * Returns the store's entry for the result at {@code writeIndex}, if the leader has evaluated it.
   */
  public @Nullable Bytes findStoredEntry(int writeIndex) {
    Write logged = writes.logged().isEmpty() ? null : writes.logged().get(writeIndex);
    return logged != null && logged.kind() == Write.Kind.EVALUATED
        ? EvaluatedPuts.getNewestEntry(requireNonNull(logged.value()))
        : null;
  }
}
