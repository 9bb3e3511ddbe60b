package dev.muro.txn.lock;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the holders whose locks conflict with a request. The cost does not depend on the number of
 * compatible holders, of which a hot key has hundreds.
 */
final class LockIndex {
  /** A held key lock, in the list of the locks with the same key and mode. */
  private static final class KeyLock {
    final LockHolder holder;
    final LockedKey lockedKey;
    final LockMode mode;
    final long savepointNumber;
    long fields;
    @Nullable KeyLock previous;
    @Nullable KeyLock next;

    KeyLock(LockHolder holder, LockedKey lockedKey, LockMode mode) {
      this.holder = holder;
      this.lockedKey = lockedKey;
      this.mode = mode;
      this.savepointNumber = holder.takeSavepointNumber(lockedKey.key);
    }
  }

  private static final class LockedKey {
    final Bytes key;

    /** The newest lock of each mode, by its index in {@link LockMode#ALL}. */
    final @Nullable KeyLock[] heads = new KeyLock[LockMode.ALL.size()];

    int lockCount;

    LockedKey(Bytes key) {
      this.key = key;
    }
  }

  /**
   * One holder's span locks on whole values: all of them, those that are not shared, and those that
   * may delete.
   *
   * @param partial the locks on some fields
   * @param savepointNumbers the first number under which each lock was taken
   */
  private record SpanLocks(
      DisjointSpans all,
      DisjointSpans written,
      DisjointSpans deleted,
      Map<LockKind, DisjointSpans> partial,
      Map<Lock, Long> savepointNumbers) {}

  private record LockKind(LockMode mode, long fields) {}

  /** The sorted index outlasts a span request by this many new keys, plus four per locked key. */
  private static final int MIN_SORTED_INSERTIONS = 1024;

  /** From this many packed holders on, a filter costs less than a search of each. */
  private static final int MIN_FILTERED_HOLDER_COUNT = 8;

  private final Map<Bytes, LockedKey> lockedKeys = new HashMap<>();

  /** The same in key order, while there are span requests. It costs several times as much. */
  private @Nullable NavigableMap<Bytes, LockedKey> sortedKeys;

  private long remainingSortedInsertions;
  private final Map<LockHolder, List<KeyLock>> keyLocksByHolder = new HashMap<>();
  private final Map<LockHolder, SpanLocks> spanLocksByHolder = new LinkedHashMap<>();
  private final Map<LockHolder, PackedWrites> packedLocksByHolder = new LinkedHashMap<>();

  /** All their keys, from when there are many holders until there is none. */
  private @Nullable PackedKeyFilter packedKeys;

  private final Map<LockHolder, StagedKeys> stagedLocksByHolder = new LinkedHashMap<>();

  /** Makes the plain writes of {@code keys}, also later ones, locks of {@code holder}. */
  void addStagedLocks(LockHolder holder, StagedKeys keys) {
    stagedLocksByHolder.put(holder, keys);
  }

  long computeStagedKeyBytes() {
    return stagedLocksByHolder.values().stream().mapToLong(StagedKeys::getSizeBytes).sum();
  }

  /** See {@link LockTable#holdWriteLocks}. */
  void addWriteLocks(LockHolder holder, PackedWrites writes) {
    Invariants.check(
        packedLocksByHolder.put(holder, writes) == null,
        "%s already holds packed write locks",
        holder.getContender());
    if (packedKeys != null) {
      packedKeys.addWrites(writes);
    } else if (packedLocksByHolder.size() >= MIN_FILTERED_HOLDER_COUNT) {
      packedKeys = new PackedKeyFilter();
      packedLocksByHolder.values().forEach(packedKeys::addWrites);
    }
  }

  private void addSpanLock(LockHolder holder, Lock lock, long savepointNumber) {
    SpanLocks spans =
        spanLocksByHolder.computeIfAbsent(
            holder,
            _ ->
                new SpanLocks(
                    new DisjointSpans(),
                    new DisjointSpans(),
                    new DisjointSpans(),
                    new LinkedHashMap<>(0),
                    new LinkedHashMap<>()));
    spans.savepointNumbers().putIfAbsent(lock, savepointNumber);
    if (lock.fields() != FieldLock.ALL_FIELDS) {
      spans
          .partial()
          .computeIfAbsent(new LockKind(lock.mode(), lock.fields()), _ -> new DisjointSpans())
          .addSpan(lock.range().toSpan());
      return;
    }
    spans.all().addSpan(lock.range().toSpan());
    if (lock.mode().conflictsWith(LockMode.SHARED)) {
      spans.written().addSpan(lock.range().toSpan());
    }
    if (lock.mode() == LockMode.DELETE) {
      spans.deleted().addSpan(lock.range().toSpan());
    }
  }

  void addLock(LockHolder holder, Lock lock) {
    if (lock.range().end() != null) {
      addSpanLock(holder, lock, holder.savepointNumber);
      return;
    }
    LockedKey lockedKey = lockedKeys.computeIfAbsent(lock.range().start(), this::createLockedKey);
    int modeIndex = LockMode.ALL.indexOf(lock.mode());
    KeyLock head = lockedKey.heads[modeIndex];
    // A duplicate further down the list is harmless, and the limit on a read set bounds them.
    if (head != null && head.holder.equals(holder)) {
      head.fields |= lock.fields();
      return;
    }
    KeyLock added = new KeyLock(holder, lockedKey, lock.mode());
    added.fields = lock.fields();
    added.next = head;
    if (head != null) {
      head.previous = added;
    }
    lockedKey.heads[modeIndex] = added;
    lockedKey.lockCount++;
    keyLocksByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(added);
  }

  /**
   * Returns the locks of {@code holder}: of each representation, up to {@code maxCount} at even
   * distances.
   */
  List<Lock> sampleLocks(LockHolder holder, int maxCount) {
    List<Lock> sample = new ArrayList<>();
    List<KeyLock> keyLocks = keyLocksByHolder.getOrDefault(holder, List.of());
    sampleIndexes(keyLocks.size(), maxCount)
        .mapToObj(keyLocks::get)
        .forEach(lock -> sample.add(Lock.ofKey(lock.lockedKey.key, lock.mode)));
    PackedWrites writes = packedLocksByHolder.get(holder);
    if (writes != null) {
      sampleIndexes(writes.size(), maxCount)
          .forEach(index -> sample.add(Lock.ofKey(writes.get(index).key(), LockMode.WRITE)));
    }
    if (stagedLocksByHolder.containsKey(holder)) {
      holder.getStagedSpans().stream().limit(maxCount).map(Lock::ofStagedSpan).forEach(sample::add);
    }
    SpanLocks spans = spanLocksByHolder.get(holder);
    if (spans != null) {
      spans.savepointNumbers().keySet().stream().limit(maxCount).forEach(sample::add);
    }
    return sample;
  }

  /** Includes the first and the last index below {@code size}. */
  private static IntStream sampleIndexes(int size, int maxCount) {
    return size <= maxCount
        ? IntStream.range(0, size)
        : IntStream.range(0, maxCount).map(step -> (int) ((size - 1L) * step / (maxCount - 1)));
  }

  long countKeyLocks() {
    return keyLocksByHolder.values().stream().mapToLong(List::size).sum();
  }

  void removeLocks(LockHolder holder) {
    spanLocksByHolder.remove(holder);
    PackedWrites writes = packedLocksByHolder.remove(holder);
    if (packedLocksByHolder.isEmpty()) {
      packedKeys = null;
    } else if (packedKeys != null && writes != null) {
      packedKeys.removeWrites(writes);
    }
    stagedLocksByHolder.remove(holder);
    List<KeyLock> removed = keyLocksByHolder.remove(holder);
    if (removed != null) {
      removed.forEach(this::unlinkLock);
    }
  }

  /**
   * Removes the locks whose savepoint numbers are {@code released}. Returns whether there were any.
   */
  boolean removeSavepointLocks(LockHolder holder, LongPredicate released) {
    List<KeyLock> keyLocks = keyLocksByHolder.getOrDefault(holder, new ArrayList<>());
    keyLocks.stream().filter(lock -> released.test(lock.savepointNumber)).forEach(this::unlinkLock);
    boolean hasRemovedKey = keyLocks.removeIf(lock -> released.test(lock.savepointNumber));
    SpanLocks spans = spanLocksByHolder.get(holder);
    if (spans == null || !spans.savepointNumbers().values().removeIf(released::test)) {
      return hasRemovedKey;
    }
    spanLocksByHolder.remove(holder);
    spans.savepointNumbers().forEach((lock, number) -> addSpanLock(holder, lock, number));
    return true;
  }

  Set<Bytes> listKeys(LockHolder holder, LockMode mode) {
    return keyLocksByHolder.getOrDefault(holder, List.of()).stream()
        .filter(lock -> lock.mode == mode)
        .map(lock -> lock.lockedKey.key)
        .collect(Collectors.toSet());
  }

  void removeKeyLocks(LockHolder holder, Collection<Bytes> keys, LockMode mode) {
    List<KeyLock> held = keyLocksByHolder.getOrDefault(holder, new ArrayList<>(0));
    Predicate<KeyLock> isRemoved = lock -> lock.mode == mode && keys.contains(lock.lockedKey.key);
    for (KeyLock lock : held) {
      if (isRemoved.test(lock)) {
        unlinkLock(lock);
        if (mode == LockMode.DELTA) {
          holder.recordDroppedDelta(lock.lockedKey.key, lock.savepointNumber);
        }
      }
    }
    held.removeIf(isRemoved);
  }

  /** Returns whether {@code holder} has a lock that conflicts with a lock in {@code other}. */
  boolean blocksAny(LockHolder holder, LockIndex other) {
    return spanLocksByHolder.containsKey(holder)
        || packedLocksByHolder.containsKey(holder)
        || stagedLocksByHolder.containsKey(holder)
        || keyLocksByHolder.getOrDefault(holder, List.of()).stream()
            .map(
                held ->
                    Lock.ofKey(
                            held.lockedKey.key, held.mode.isShared() ? LockMode.SHARED : held.mode)
                        .withFields(held.fields))
            .anyMatch(held -> !other.findConflicts(holder, List.of(held)).isEmpty());
  }

  /** Returns the holders, other than {@code requester}, that conflict with any of {@code locks}. */
  Set<LockHolder> findConflicts(LockHolder requester, List<Lock> locks) {
    Set<LockHolder> conflicts = new LinkedHashSet<>();
    if (lockedKeys.isEmpty()
        && spanLocksByHolder.isEmpty()
        && packedLocksByHolder.isEmpty()
        && stagedLocksByHolder.isEmpty()) {
      return conflicts;
    }
    Map<LockKind, List<Span>> spansByKind = Map.of();
    for (Lock lock : locks) {
      if (lock.range().end() == null) {
        collectConflicts(lockedKeys.get(lock.range().start()), lock, requester, conflicts);
      } else {
        spansByKind = spansByKind.isEmpty() ? new LinkedHashMap<>() : spansByKind;
        spansByKind
            .computeIfAbsent(new LockKind(lock.mode(), lock.fields()), _ -> new ArrayList<>())
            .add(lock.range().toSpan());
      }
    }
    spansByKind.forEach(
        (kind, spans) -> {
          // A read set can have thousands of spans over the same keys.
          for (Span span : SpanSets.normalize(spans)) {
            Lock lock = new Lock(KeyRange.ofSpan(span), kind.mode(), kind.fields());
            for (LockedKey lockedKey : getSortedKeys().subMap(span.start(), span.end()).values()) {
              collectConflicts(lockedKey, lock, requester, conflicts);
            }
          }
        });
    spanLocksByHolder.forEach(
        (holder, spans) -> {
          if (!holder.equals(requester)
              && locks.stream()
                  .anyMatch(lock -> conflicts(spans, lock) && !passesHolder(lock.mode(), holder))) {
            conflicts.add(holder);
          }
        });
    stagedLocksByHolder.forEach(
        (holder, keys) -> {
          if (!holder.equals(requester) && locks.stream().anyMatch(keys::conflictsWith)) {
            conflicts.add(holder);
          }
        });
    List<Lock> candidates =
        packedKeys == null ? locks : locks.stream().filter(packedKeys::mayOverlap).toList();
    if (candidates.isEmpty()) {
      return conflicts;
    }
    List<Lock> sortedLocks =
        packedLocksByHolder.size() <= 1
            ? candidates
            : candidates.stream()
                .sorted(Comparator.comparing(lock -> lock.range().start()))
                .toList();
    for (Map.Entry<LockHolder, PackedWrites> held : packedLocksByHolder.entrySet()) {
      if (!held.getKey().equals(requester)
          && hasConflict(held.getKey(), held.getValue(), sortedLocks)) {
        conflicts.add(held.getKey());
      }
    }
    return conflicts;
  }

  /** Takes linear time for {@code locks} in key order, and a binary search for each other lock. */
  private static boolean hasConflict(LockHolder holder, PackedWrites writes, List<Lock> locks) {
    int index = 0;
    Bytes previousKey = Bytes.EMPTY;
    for (Lock lock : locks) {
      Bytes key = lock.range().start();
      index = writes.findCeilingIndex(key, key.compareTo(previousKey) >= 0 ? index : 0);
      previousKey = key;
      Bytes end = lock.range().end();
      boolean overlaps =
          index < writes.size()
              && (end == null
                  ? writes.compareKey(index, key) == 0
                  : writes.compareKey(index, end) < 0);
      if (overlaps
          && !passesHolder(lock.mode(), holder)
          && (lock.mode() != LockMode.PRESENCE || writes.get(index).value() == null)) {
        return true;
      }
    }
    return false;
  }

  private LockedKey createLockedKey(Bytes key) {
    LockedKey lockedKey = new LockedKey(key);
    if (--remainingSortedInsertions < 0) {
      sortedKeys = null;
    }
    if (sortedKeys != null) {
      sortedKeys.put(key, lockedKey);
    }
    return lockedKey;
  }

  private NavigableMap<Bytes, LockedKey> getSortedKeys() {
    if (sortedKeys == null) {
      sortedKeys = new TreeMap<>(lockedKeys);
    }
    remainingSortedInsertions = MIN_SORTED_INSERTIONS + 4L * lockedKeys.size();
    return sortedKeys;
  }

  private static boolean conflicts(SpanLocks spans, Lock lock) {
    DisjointSpans conflicting =
        switch (lock.mode()) {
          case PRESENCE -> spans.deleted();
          case SHARED, FILTERED -> spans.written();
          case DELTA, WRITE, DELETE, CHAINED, PASSED_ON -> spans.all();
        };
    if (conflicting.overlaps(lock.range())) {
      return true;
    }
    for (Map.Entry<LockKind, DisjointSpans> held : spans.partial().entrySet()) {
      if (lock.conflictsWith(held.getKey().mode(), held.getKey().fields())
          && held.getValue().overlaps(lock.range())) {
        return true;
      }
    }
    return false;
  }

  private static boolean passesHolder(LockMode requested, LockHolder holder) {
    return requested == LockMode.FILTERED && !holder.prepared && holder.getStagedSpans().isEmpty();
  }

  private void unlinkLock(KeyLock lock) {
    if (lock.previous == null) {
      lock.lockedKey.heads[LockMode.ALL.indexOf(lock.mode)] = lock.next;
    } else {
      lock.previous.next = lock.next;
    }
    if (lock.next != null) {
      lock.next.previous = lock.previous;
    }
    if (--lock.lockedKey.lockCount == 0) {
      lockedKeys.remove(lock.lockedKey.key);
      if (sortedKeys != null) {
        sortedKeys.remove(lock.lockedKey.key);
      }
    }
  }

  private static void collectConflicts(
      @Nullable LockedKey lockedKey, Lock lock, LockHolder requester, Set<LockHolder> conflicts) {
    if (lockedKey == null) {
      return;
    }
    for (KeyLock head : lockedKey.heads) {
      if (head != null && lock.mode().conflictsWith(head.mode)) {
        for (KeyLock held = head; held != null; held = held.next) {
          if (!held.holder.equals(requester)
              && lock.conflictsWith(held.mode, held.fields)
              && !passesHolder(lock.mode(), held.holder)) {
            conflicts.add(held.holder);
          }
        }
      }
    }
  }

  int getLockedKeyCount() {
    return lockedKeys.size();
  }
}
