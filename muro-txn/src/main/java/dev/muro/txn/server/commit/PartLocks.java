package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.lock.LockTable;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Condition;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.ObservedRead;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.StagedSpan;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The locks of one group's part of a transaction.
 *
 * @param readRanges without the keys whose write locks cover them
 * @param filteredRanges those that were read with a filter, or only in some fields
 * @param presentKeys the keys that must exist and are not written
 */
public record PartLocks(
    List<Write> writes,
    List<KeyRange> readRanges,
    List<KeyRange> filteredRanges,
    List<Bytes> presentKeys,
    List<StagedSpan> stagedSpans) {
  static PartLocks ofPart(CommitPart part) {
    PartLocks locks =
        new PartLocks(
            part.writes(), new ArrayList<>(0), new ArrayList<>(0), new ArrayList<>(0), List.of());
    for (Condition condition : part.conditions()) {
      KeyRange range = KeyRange.ofKey(condition.key());
      if (!SortedWrites.selectRange(part.writes(), range).isEmpty()) {
        continue;
      }
      if (condition.present()) {
        locks.presentKeys.add(condition.key());
      } else {
        locks.readRanges.add(range);
      }
    }
    for (ObservedRead read : part.reads()) {
      List<Write> written =
          read.range().end() == null
              ? SortedWrites.selectRange(part.writes(), read.range())
              : List.of();
      if (written.isEmpty() || written.getFirst().isDelta()) {
        (read.filter() == null ? locks.readRanges : locks.filteredRanges).add(read.range());
      }
    }
    return locks;
  }

  public static PartLocks ofPrepare(Command.Prepare prepare) {
    return new PartLocks(
        prepare.writes(),
        prepare.readRanges(),
        List.of(),
        prepare.presentKeys(),
        prepare.stagedSpans());
  }

  /** Takes these locks, which must have just been reported as available. */
  void holdLocks(LockTable table, LockHolder holder) {
    if (writes instanceof PackedWrites packed) {
      table.holdWriteLocks(holder, packed);
      table.holdLocks(holder, listLocksWithoutWrites());
    } else {
      table.holdLocks(holder, listLocks());
    }
  }

  /** Returns the ranges that a prepare keeps from changing. */
  List<KeyRange> listProtectedRanges() {
    return filteredRanges.isEmpty()
        ? readRanges
        : Stream.concat(readRanges.stream(), filteredRanges.stream()).toList();
  }

  private List<Lock> listLocksWithoutWrites() {
    return new PartLocks(List.of(), readRanges, filteredRanges, presentKeys, stagedSpans)
        .listLocks();
  }

  static Lock toLock(Write write) {
    LockMode mode = write.value() == null ? LockMode.DELETE : LockMode.WRITE;
    return Lock.ofKey(write.key(), write.isDelta() ? LockMode.DELTA : mode);
  }

  PartLocks withoutStagedSpans() {
    return new PartLocks(writes, readRanges, filteredRanges, presentKeys, List.of());
  }

  public List<Lock> listLocks() {
    List<Lock> locks = new ArrayList<>(writes.size() + readRanges.size() + presentKeys.size());
    for (Write write : writes) {
      locks.add(toLock(write));
    }
    readRanges.forEach(range -> locks.add(new Lock(range, LockMode.SHARED)));
    filteredRanges.forEach(range -> locks.add(new Lock(range, LockMode.FILTERED)));
    presentKeys.forEach(key -> locks.add(Lock.ofKey(key, LockMode.PRESENCE)));
    stagedSpans.forEach(staged -> locks.add(Lock.ofStagedSpan(staged)));
    return locks;
  }

  /**
   * Returns locks that conflict with at least as much, with one span for each key space of {@code
   * packed}.
   */
  List<Lock> listCoveringLocks(PackedWrites packed) {
    List<Lock> locks = listLocksWithoutWrites();
    packed
        .splitByKeySpace()
        .forEach(
            run -> locks.add(new Lock(KeyRange.ofSpan(run.getCoveringSpan()), LockMode.DELETE)));
    return locks;
  }

  /** Returns {@code locks} with {@link LockMode#CHAINED} for the write locks of {@code keys}. */
  static List<Lock> chainLocks(List<Lock> locks, List<Bytes> keys) {
    return keys.isEmpty()
        ? locks
        : locks.stream()
            .map(
                lock ->
                    lock.mode() == LockMode.WRITE && keys.contains(lock.range().start())
                        ? new Lock(lock.range(), LockMode.CHAINED)
                        : lock)
            .toList();
  }

  public static List<KeyRange> listRanges(List<Lock> locks) {
    List<KeyRange> ranges = new ArrayList<>(locks.size());
    locks.forEach(lock -> ranges.add(lock.range()));
    return ranges;
  }

  public static List<Lock> concatenate(List<Lock> first, List<Lock> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }
}
