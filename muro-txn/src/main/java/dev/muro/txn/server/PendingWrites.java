package dev.muro.txn.server;

import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The keys whose writes have a timestamp and may be missing from the store: those of a commit until
 * it is applied, and those of a prepare until its outcome is. Any thread may ask about them.
 */
final class PendingWrites {
  /** More writes than this are tracked as one span. */
  private static final int MAX_TRACKED_KEY_COUNT = 64;

  private record Footprint(List<Write> writes, List<KeyRange> spans) {}

  /** {@code footprint} ends when the entry at {@code index} is applied. */
  private record Release(long index, Footprint footprint) {}

  private final KeyMultiset keys = new KeyMultiset();
  private final List<KeyRange> spans = new CopyOnWriteArrayList<>();
  private final Map<CommitId, Footprint> unresolved = new HashMap<>();
  private final ArrayDeque<Release> releases = new ArrayDeque<>();

  /** Must be called in the task of the node loop that chose the timestamp of {@code command}. */
  void addEntry(long index, Command command) {
    switch (command) {
      case Command.Commit commit ->
          releases.add(new Release(index, addFootprint(commit.writes(), List.of())));
      case Command.Prepare prepare ->
          unresolved.put(prepare.id(), addFootprint(prepare.writes(), prepare.stagedSpans()));
      case Command.Resolve resolve -> {
        Footprint footprint = unresolved.remove(resolve.id());
        if (footprint != null) {
          releases.add(new Release(index, footprint));
        }
      }
      case Command.Clear clear -> {
        Footprint footprint = new Footprint(List.of(), KeyRange.ofSpans(clear.spans()));
        spans.addAll(footprint.spans());
        releases.add(new Release(index, footprint));
      }
      // These change no user key, or only those of an unresolved prepare.
      case Command.Refuse _,
          Command.Advance _,
          Command.Fence _,
          Command.Stage _,
          Command.ApplyStaged _,
          Command.DiscardStaged _ -> {}
    }
  }

  /** Removes the writes that the store has once it holds the entries up to {@code appliedIndex}. */
  void removeApplied(long appliedIndex) {
    while (!releases.isEmpty() && releases.getFirst().index() <= appliedIndex) {
      Footprint footprint = releases.removeFirst().footprint();
      for (Write write : footprint.writes()) {
        keys.removeKey(write.key());
      }
      footprint.spans().forEach(spans::remove);
    }
  }

  /** Thread-safe. Off the node loop, a concurrent change can cause a false positive. */
  boolean overlapsRange(KeyRange range) {
    return keys.mayOverlapRange(range)
        || (!spans.isEmpty() && spans.stream().anyMatch(range::overlaps));
  }

  private Footprint addFootprint(List<Write> writes, List<StagedSpan> stagedSpans) {
    if (writes.size() <= MAX_TRACKED_KEY_COUNT && stagedSpans.isEmpty()) {
      for (Write write : writes) {
        keys.addKey(write.key());
      }
      return new Footprint(writes, List.of());
    }
    List<KeyRange> covering = new ArrayList<>();
    stagedSpans.forEach(staged -> covering.add(staged.toRange()));
    if (!writes.isEmpty()) {
      covering.add(new KeyRange(writes.getFirst().key(), writes.getLast().key().successor()));
    }
    spans.addAll(covering);
    return new Footprint(List.of(), covering);
  }
}
