package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.MirrorBatch.PendingWrite;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose writes have a timestamp and may be missing from the store: those of a commit until
 * it is applied, and those of a prepare until its outcome is.
 */
public final class PendingWrites {
  /** More writes than this are tracked as one span. */
  private static final int MAX_TRACKED_KEY_COUNT = 64;

  /** Learns of each change, in the task that makes it. */
  public interface Listener {
    void onWriteAdded(long index, PendingWrite write);

    void onWriteRemoved(long id);
  }

  /** {@code write} ends when the entry at {@code index} is applied. */
  private record Release(long index, PendingWrite write) {}

  private record UnappliedPrepare(long index, long timestamp) {}

  private final ArrayDeque<UnappliedPrepare> unappliedPrepares = new ArrayDeque<>();
  private final PendingKeys keys = new PendingKeys();
  private final Map<CommitId, PendingWrite> unresolved = new LinkedHashMap<>();
  private final ArrayDeque<Release> releases = new ArrayDeque<>();
  private @Nullable Listener listener;
  private long lastId;

  /** Starts with the applied {@code prepares} of earlier terms. */
  public PendingWrites(Collection<UnresolvedPrepare> prepares) {
    keys.setVotedTimestamp(0);
    for (UnresolvedPrepare inherited : prepares) {
      Command.Prepare command = inherited.getCommand();
      unresolved.put(command.id(), addWrites(0, 0, command.writes(), command.stagedSpans()));
    }
  }

  public PendingKeys getKeys() {
    return keys;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public List<PendingWrite> listWrites() {
    return Stream.concat(unresolved.values().stream(), releases.stream().map(Release::write))
        .toList();
  }

  /** Must be called in the task of the node loop that chose the timestamp of {@code command}. */
  public void addEntry(long index, Command command) {
    switch (command) {
      case Command.Commit commit ->
          releases.add(
              new Release(index, addWrites(index, commit.timestamp(), commit.writes(), List.of())));
      case Command.Prepare prepare -> {
        unresolved.put(
            prepare.id(),
            addWrites(index, prepare.timestamp(), prepare.writes(), prepare.stagedSpans()));
        unappliedPrepares.add(new UnappliedPrepare(index, prepare.timestamp()));
      }
      case Command.Resolve resolve -> {
        PendingWrite write = unresolved.remove(resolve.id());
        if (write != null) {
          releases.add(new Release(index, write));
        }
      }
      case Command.Clear clear ->
          releases.add(
              new Release(index, addRanges(index, 0, List.of(), KeyRange.ofSpans(clear.spans()))));
      // These change no user key, or only those of an unresolved prepare.
      case Command.Refuse _,
          Command.RaiseVote _,
          Command.Advance _,
          Command.DeleteOutcomes _,
          Command.Fence _,
          Command.Stage _,
          Command.ApplyStaged _,
          Command.DiscardStaged _,
          Command.HoldLocks _,
          Command.ReleaseLocks _ -> {}
    }
  }

  /** Must be called in the task that applies {@code index}, since a vote can follow at once. */
  public void recordApplied(long index) {
    while (!unappliedPrepares.isEmpty() && unappliedPrepares.getFirst().index() <= index) {
      keys.setVotedTimestamp(unappliedPrepares.removeFirst().timestamp());
    }
  }

  /** Removes the writes that the store has once it holds the entries up to {@code appliedIndex}. */
  public void removeApplied(long appliedIndex) {
    while (!releases.isEmpty() && releases.getFirst().index() <= appliedIndex) {
      PendingWrite write = releases.removeFirst().write();
      keys.removeWrite(write);
      if (listener != null) {
        listener.onWriteRemoved(write.id());
      }
    }
  }

  private PendingWrite addWrites(
      long index, long timestamp, List<Write> writes, List<StagedSpan> stagedSpans) {
    if (writes.size() <= MAX_TRACKED_KEY_COUNT && stagedSpans.isEmpty()) {
      List<Bytes> writtenKeys = new ArrayList<>(writes.size());
      writes.forEach(write -> writtenKeys.add(write.key()));
      return addRanges(index, timestamp, writtenKeys, List.of());
    }
    List<KeyRange> covering = new ArrayList<>();
    stagedSpans.forEach(staged -> covering.add(staged.toRange()));
    if (!writes.isEmpty()) {
      covering.add(new KeyRange(writes.getFirst().key(), writes.getLast().key().successor()));
    }
    return addRanges(index, timestamp, List.of(), covering);
  }

  private PendingWrite addRanges(
      long index, long timestamp, List<Bytes> writtenKeys, List<KeyRange> spans) {
    PendingWrite write = new PendingWrite(++lastId, timestamp, writtenKeys, spans);
    keys.addWrite(write);
    if (listener != null) {
      listener.onWriteAdded(index, write);
    }
    return write;
  }
}
