package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.txn.lock.StagedKeys;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch.PendingWrite;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.KeyStateTable;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a leader's {@link PendingEntry}s in its {@link KeyStateTable}, and tells its mirrors. */
public final class PendingWrites {
  /** More writes than this are not hashed, but searched within their covering span. */
  private static final int MAX_TRACKED_KEY_COUNT = 64;

  /** Mirrors learn only the covering span of more writes than this. */
  private static final int MAX_LISTED_KEY_COUNT = 4096;

  /** The same for the keys of staged chunks. A payroll of 50,000 salaries has about 3 MB. */
  private static final int MAX_LISTED_STAGED_BYTES = 4 << 20;

  private static final PendingWrite NO_KEYS = new PendingWrite(0, 0, List.of(), List.of());

  /** Learns of each change, in the task that makes it. */
  public interface Listener {
    void onWriteAdded(long index, PendingWrite write);

    void onWriteRemoved(long id);
  }

  private final ArrayDeque<PendingEntry> unappliedPrepares = new ArrayDeque<>();
  private final PendingKeys keys = new PendingKeys();
  private final KeyStateTable table = keys.getTable();

  /** The prepares whose outcome is not applied. */
  private final Map<CommitId, PendingEntry> prepares = new HashMap<>();

  private @Nullable Listener listener;
  private long lastId;

  /** Starts with the applied {@code inheritedPrepares} of earlier terms. */
  public PendingWrites(Collection<UnresolvedPrepare> inheritedPrepares) {
    keys.setVotedTimestamp(0);
    for (UnresolvedPrepare inherited : inheritedPrepares) {
      Command.Prepare prepare = inherited.getCommand();
      PendingEntry entry =
          new PendingEntry(
              describeWrites(0, prepare.writes(), prepare.stagedSpans()),
              prepare,
              0,
              prepare.timestamp(),
              PendingEntry.Writes.of(prepare.writes()),
              0,
              null);
      prepares.put(prepare.id(), entry);
      table.addWriter(entry);
    }
  }

  public PendingKeys getKeys() {
    return keys;
  }

  /** Returns the table, all of whose writers are {@link PendingEntry}s. */
  public KeyStateTable getTable() {
    return table;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /** Returns the writes that the listener has been told of, and whose removal it will be. */
  public List<PendingWrite> listWrites() {
    return table.listWriters().stream()
        .filter(writer -> !((PendingEntry) writer).isOutcome())
        .map(KeyStateTable.Writer::getPendingWrite)
        .toList();
  }

  /** Returns the keys of the entry for {@code command}. An outcome has those of its prepare. */
  public PendingWrite describeCommand(Command command, PendingEntry.Writes writes) {
    return switch (command) {
      case Command.Commit commit -> describeWrites(commit.timestamp(), commit.writes(), List.of());
      case Command.Prepare prepare -> describePrepare(prepare, writes.stagedKeys());
      case Command.Resolve resolve -> requireNonNull(prepares.get(resolve.id())).getPendingWrite();
      case Command.ApplyStaged apply ->
          describeWrites(apply.timestamp(), writes.operands(), List.of());
      case Command.Clear clear ->
          new PendingWrite(++lastId, 0, List.of(), KeyRange.ofSpans(clear.spans()));
      case Command.Batch _, Command.EvaluatedResolve _ ->
          throw new IllegalArgumentException(
              "command " + command + " is only an encoding of others");
      // These change no user key, or only those of an unresolved prepare.
      case Command.Refuse _,
          Command.RaiseVote _,
          Command.Advance _,
          Command.DeleteOutcomes _,
          Command.Fence _,
          Command.Stage _,
          Command.DiscardStaged _,
          Command.HoldLocks _,
          Command.ReleaseLocks _ ->
          NO_KEYS;
    };
  }

  /** Must be called in the task of the node loop that chose the timestamp of {@code entry}. */
  public void addEntry(PendingEntry entry) {
    table.addWriter(entry);
    if (entry.getCommand() instanceof Command.Prepare prepare) {
      prepares.put(prepare.id(), entry);
      unappliedPrepares.add(entry);
    }
    if (listener != null && hasKeys(entry) && !entry.isOutcome()) {
      listener.onWriteAdded(entry.getIndex(), entry.getPendingWrite());
    }
  }

  /** Must be called in the task that applies {@code index}, since a vote can follow at once. */
  public void recordApplied(long index) {
    while (!unappliedPrepares.isEmpty() && unappliedPrepares.getFirst().getIndex() <= index) {
      keys.setVotedTimestamp(unappliedPrepares.removeFirst().getTimestamp());
    }
  }

  /** Removes the writes that the store has now that {@code entry} is applied. */
  public void removeApplied(PendingEntry entry) {
    if (entry.getCommand() instanceof Command.Resolve resolve) {
      table.removeWriter(requireNonNull(prepares.remove(resolve.id())));
    }
    if (entry.isVisible() && hasKeys(entry)) {
      table.removeWriter(entry);
      if (listener != null && !(entry.getCommand() instanceof Command.ApplyStaged)) {
        listener.onWriteRemoved(entry.getPendingWrite().id());
      }
    }
  }

  private static boolean hasKeys(PendingEntry entry) {
    return !entry.getPendingWrite().keys().isEmpty() || !entry.getPendingWrite().spans().isEmpty();
  }

  private PendingWrite describePrepare(Command.Prepare prepare, @Nullable StagedKeys stagedKeys) {
    List<Write> writes = prepare.writes();
    PendingWrite covering = describeWrites(prepare.timestamp(), writes, prepare.stagedSpans());
    List<Bytes> sortedKeys = new ArrayList<>(0);
    if (stagedKeys == null
        || prepare.stagedSpans().isEmpty()
        || writes.size() > MAX_LISTED_KEY_COUNT
        || !stagedKeys.tryAddKeysTo(sortedKeys, MAX_LISTED_STAGED_BYTES)) {
      return covering;
    }
    writes.forEach(write -> sortedKeys.add(write.key()));
    sortedKeys.sort(null);
    return new PendingWrite(covering.id(), covering.timestamp(), sortedKeys, covering.spans());
  }

  private PendingWrite describeWrites(
      long timestamp, List<Write> writes, List<StagedSpan> stagedSpans) {
    boolean isListed = writes.size() <= MAX_LISTED_KEY_COUNT && stagedSpans.isEmpty();
    List<Bytes> writtenKeys = new ArrayList<>(isListed ? writes.size() : 0);
    for (int index = 0; isListed && index < writes.size(); index++) {
      writtenKeys.add(SortedWrites.getKey(writes, index));
    }
    if (isListed && writes.size() <= MAX_TRACKED_KEY_COUNT) {
      return new PendingWrite(++lastId, timestamp, writtenKeys, List.of());
    }
    List<KeyRange> covering = new ArrayList<>();
    stagedSpans.forEach(staged -> covering.add(staged.toRange()));
    if (!writes.isEmpty()) {
      covering.add(new KeyRange(writes.getFirst().key(), writes.getLast().key().successor()));
    }
    return new PendingWrite(++lastId, timestamp, writtenKeys, covering);
  }
}
