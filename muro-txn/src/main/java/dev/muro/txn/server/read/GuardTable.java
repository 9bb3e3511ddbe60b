package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.PrefixHashes;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ParentKeys;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.commit.PendingKeys;
import dev.muro.txn.state.SortedWrites;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The guards on the keys of one {@link DirectReadPermit}. Any thread adds and removes them. The
 * public methods are confined to the node loop, which never waits for another thread here.
 *
 * <p>A reader links its guard and then looks for writes. A writer publishes its writes and then
 * looks for guards. So at least one of them finds the other.
 */
public final class GuardTable {
  private static final int BUCKET_COUNT = 256;

  /** Bounds the node loop's search. Further readers take the round. */
  private static final int MAX_GUARD_COUNT = 16 * BUCKET_COUNT;

  /** A commit with more writes is compared with every guard. */
  private static final int MAX_HASHED_WRITE_COUNT = 64;

  /** No guard is granted this soon after {@link #drainGuards}, so that its cause can proceed. */
  private static final long QUIET_PERIOD_NANOS = 100 * Timeouts.MILLISECOND;

  /** The keys of one round of {@code owner} in {@code table}. */
  static final class Guard {
    final GuardService.Owner owner;
    final GuardTable table;
    final List<KeyRange> ranges = new ArrayList<>(2);
    final List<ParentKeys> parents = new ArrayList<>(0);
    private final IntList bucketIndexes = new IntArrayList(2);

    /**
     * A bit for the hash of each prefix, which spares most colliding keys the ranges' comparison.
     */
    private long hashBits;

    Guard(GuardService.Owner owner, GuardTable table) {
      this.owner = owner;
      this.table = table;
    }

    private boolean containsKey(Bytes key) {
      for (KeyRange range : ranges) {
        if (range.containsKey(key)) {
          return true;
        }
      }
      for (ParentKeys parent : parents) {
        if (parent.containsKey(key)) {
          return true;
        }
      }
      return false;
    }

    private boolean overlapsWrites(List<Write> writes) {
      if (isLarge(writes)) {
        return SortedWrites.overlapsAny(writes, ranges)
            || parents.stream()
                .anyMatch(parent -> SortedWrites.overlapsAny(writes, parent.listRanges()));
      }
      for (Write write : writes) {
        if (containsKey(write.key())) {
          return true;
        }
      }
      return false;
    }
  }

  private record WaitingCommit(List<Write> writes, long expiryNanos) {}

  private final NodeServices node;
  private final PendingKeys pendingKeys;

  /**
   * By the hash of the prefix that a range's keys share, without its key space: a tail has one
   * range with the same parent in each slice. The arrays are immutable.
   */
  private final AtomicReferenceArray<Guard @Nullable []> buckets =
      new AtomicReferenceArray<>(BUCKET_COUNT);

  /** A bit for the length of each prefix that was ever hashed. */
  private final AtomicLong prefixLengths = new AtomicLong();

  private final AtomicInteger guardCount = new AtomicInteger();

  /** The writes that may get their timestamp now, until {@link #pendingKeys} has them. */
  private volatile List<Write> admittedWrites = List.of();

  /** Later guards would make these commits wait for a second round. Each map is immutable. */
  private volatile Map<TransactionId, WaitingCommit> waitingCommits = Map.of();

  private volatile long quietUntilNanos = Long.MIN_VALUE;
  private volatile boolean isDraining;

  GuardTable(NodeServices node, PendingKeys pendingKeys) {
    this.node = node;
    this.pendingKeys = pendingKeys;
  }

  /** Adds {@code guard} and returns true, unless one of its keys is being written. */
  boolean tryAddGuard(Guard guard) {
    for (KeyRange range : guard.ranges) {
      addPrefix(guard, range.start(), range.computePrefixLength());
    }
    for (ParentKeys parent : guard.parents) {
      addPrefix(guard, parent.prefix(), parent.computePrefixLength());
    }
    guardCount.incrementAndGet();
    for (int position = 0; position < guard.bucketIndexes.size(); position++) {
      buckets.updateAndGet(
          guard.bucketIndexes.getInt(position), guards -> appendGuard(guards, guard));
    }
    boolean isWritten = isWritten(guard);
    if (isWritten) {
      removeGuard(guard);
    }
    return !isWritten;
  }

  private void addPrefix(Guard guard, Bytes key, int length) {
    if ((prefixLengths.get() >>> length & 1) == 0) {
      prefixLengths.accumulateAndGet(1L << length, (mask, bit) -> mask | bit);
    }
    long hash = computePrefixHash(key, length);
    guard.hashBits |= toHashBit(hash);
    if (!guard.bucketIndexes.contains(toBucketIndex(hash))) {
      guard.bucketIndexes.add(toBucketIndex(hash));
    }
  }

  /** The order matters: a write moves from the waiting to the admitted to the pending ones. */
  private boolean isWritten(Guard guard) {
    for (WaitingCommit waiting : waitingCommits.values()) {
      if (guard.overlapsWrites(waiting.writes())) {
        return true;
      }
    }
    if (guard.overlapsWrites(admittedWrites)) {
      return true;
    }
    for (KeyRange range : guard.ranges) {
      if (pendingKeys.overlapsRange(range)) {
        return true;
      }
    }
    for (ParentKeys parent : guard.parents) {
      if (pendingKeys.blocksRead(parent, Long.MAX_VALUE)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isLarge(List<Write> writes) {
    return writes instanceof PackedWrites || writes.size() > MAX_HASHED_WRITE_COUNT;
  }

  /** Returns whether a guard that was just added may stay. */
  boolean acceptsGuards() {
    return !isDraining
        && guardCount.get() <= MAX_GUARD_COUNT
        && node.getMonotonicNanos() >= quietUntilNanos;
  }

  void removeGuard(Guard guard) {
    for (int position = 0; position < guard.bucketIndexes.size(); position++) {
      buckets.updateAndGet(
          guard.bucketIndexes.getInt(position), guards -> omitGuard(guards, guard));
    }
    guardCount.decrementAndGet();
  }

  private static Guard[] appendGuard(Guard @Nullable [] guards, Guard added) {
    Guard[] result = guards == null ? new Guard[1] : Arrays.copyOf(guards, guards.length + 1);
    result[result.length - 1] = added;
    return result;
  }

  private static Guard @Nullable [] omitGuard(Guard @Nullable [] guards, Guard removed) {
    if (guards == null || guards.length == 1) {
      return null;
    }
    int index = Arrays.asList(guards).indexOf(removed);
    Guard[] result = Arrays.copyOf(guards, guards.length - 1);
    System.arraycopy(guards, index + 1, result, index, result.length - index);
    return result;
  }

  private static long computePrefixHash(Bytes key, int prefixLength) {
    int start = Math.min(Integer.BYTES, prefixLength);
    return PrefixHashes.computeHash((byte) 0, key.unwrap(), start, prefixLength);
  }

  private static int toBucketIndex(long hash) {
    return (int) hash & (BUCKET_COUNT - 1);
  }

  private static long toHashBit(long hash) {
    return 1L << (hash / BUCKET_COUNT & (Long.SIZE - 1));
  }

  /**
   * Returns whether the sorted {@code writes} of {@code writer} may get their timestamp in this
   * task. If not, {@code wakeListener} runs once that may have changed.
   */
  public boolean admitWrites(TransactionId writer, List<Write> writes, Runnable wakeListener) {
    admittedWrites = writes;
    Set<GuardService.Owner> owners = guardCount.get() == 0 ? Set.of() : findOwners(writes);
    if (!owners.isEmpty() || waitingCommits.containsKey(writer)) {
      Map<TransactionId, WaitingCommit> waiting = new LinkedHashMap<>(waitingCommits);
      long expiryNanos = node.getMonotonicNanos() + Timeouts.HOLD_NANOS;
      waiting.compute(
          writer, (_, _) -> owners.isEmpty() ? null : new WaitingCommit(writes, expiryNanos));
      waitingCommits = waiting;
    }
    for (GuardService.Owner owner : owners) {
      owner.requestRelease(wakeListener);
    }
    return owners.isEmpty();
  }

  /** Ends the last admission, whose writes are pending by now unless their commit has failed. */
  public void endAdmission() {
    admittedWrites = List.of();
  }

  /** Forgets the commits that have stopped waiting without an admission, and an abandoned drain. */
  public void runTick() {
    endAdmission();
    isDraining &= guardCount.get() > 0;
    if (!waitingCommits.isEmpty()) {
      Map<TransactionId, WaitingCommit> waiting = new LinkedHashMap<>(waitingCommits);
      waiting.values().removeIf(commit -> commit.expiryNanos() < node.getMonotonicNanos());
      waitingCommits = waiting;
    }
  }

  /** Like {@link #admitWrites}, for a change of any keys. */
  public boolean drainGuards(Runnable wakeListener) {
    quietUntilNanos = node.getMonotonicNanos() + QUIET_PERIOD_NANOS;
    Set<GuardService.Owner> owners = selectOwners(_ -> true);
    isDraining = !owners.isEmpty();
    owners.forEach(owner -> owner.requestRelease(wakeListener));
    return owners.isEmpty();
  }

  /**
   * Runs {@code action} once the present guards on {@code keys} have ended, or all if there are no
   * keys. The permit must no longer cover them.
   */
  public void runWhenUnguarded(List<Bytes> keys, Runnable action) {
    List<CompletableFuture<Void>> releases = new ArrayList<>(0);
    for (GuardService.Owner owner :
        selectOwners(guard -> keys.isEmpty() || keys.stream().anyMatch(guard::containsKey))) {
      CompletableFuture<Void> release = new CompletableFuture<>();
      owner.requestRelease(() -> release.complete(null));
      releases.add(release);
    }
    node.getLoop()
        .detach(
            CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new)).thenRun(action));
  }

  private Set<GuardService.Owner> findOwners(List<Write> writes) {
    if (isLarge(writes)) {
      return selectOwners(guard -> guard.overlapsWrites(writes));
    }
    Set<GuardService.Owner> owners = new LinkedHashSet<>();
    long usedLengths = prefixLengths.get();
    for (Write write : writes) {
      Bytes key = write.key();
      Predicate<Guard> containsKey = guard -> guard.containsKey(key);
      for (long lengths = usedLengths; lengths != 0; lengths &= lengths - 1) {
        int length = Long.numberOfTrailingZeros(lengths);
        if (length <= key.length()) {
          long hash = computePrefixHash(key, length);
          collectOwners(toBucketIndex(hash), toHashBit(hash), containsKey, owners);
        }
      }
    }
    return owners;
  }

  private Set<GuardService.Owner> selectOwners(Predicate<Guard> filter) {
    Set<GuardService.Owner> owners = new LinkedHashSet<>();
    for (int index = 0; index < BUCKET_COUNT && guardCount.get() > 0; index++) {
      collectOwners(index, /* hashBits= */ -1, filter, owners);
    }
    return owners;
  }

  private void collectOwners(
      int bucketIndex, long hashBits, Predicate<Guard> filter, Set<GuardService.Owner> owners) {
    Guard[] guards = buckets.get(bucketIndex);
    for (int index = 0; guards != null && index < guards.length; index++) {
      if ((guards[index].hashBits & hashBits) != 0 && filter.test(guards[index])) {
        owners.add(guards[index].owner);
      }
    }
  }
}
