package dev.muro.engine.advisory;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The claims on one key.
 *
 * @param waiting in the order in which they are granted
 */
public record LockQueue(List<LockClaim> granted, List<LockClaim> waiting) {
  static final LockQueue EMPTY = new LockQueue(List.of(), List.of());

  /** Returns this queue with {@code claim}, unless that would have to wait and may not. */
  LockQueue addClaim(LockClaim claim, boolean mayWait) {
    List<LockClaim> queued = new ArrayList<>(waiting);
    // Behind the claims that wait for its other mode, a holder would deadlock.
    boolean isHolder =
        granted.stream().anyMatch(other -> other.getOwner().equals(claim.getOwner()));
    queued.add(isHolder ? 0 : queued.size(), claim);
    LockQueue result = new LockQueue(granted, queued).grantClaims();
    return mayWait || result.granted.contains(claim) ? result : this;
  }

  LockQueue removeClaims(Predicate<LockClaim> isRemoved) {
    return new LockQueue(
            granted.stream().filter(isRemoved.negate()).toList(),
            waiting.stream().filter(isRemoved.negate()).toList())
        .grantClaims();
  }

  private LockQueue grantClaims() {
    List<LockClaim> holders = new ArrayList<>(granted);
    int index = 0;
    while (index < waiting.size()
        && holders.stream().noneMatch(waiting.get(index)::conflictsWith)) {
      holders.add(waiting.get(index++));
    }
    return new LockQueue(holders, List.copyOf(waiting.subList(index, waiting.size())));
  }

  public Stream<LockClaim> streamClaims() {
    return Stream.concat(granted.stream(), waiting.stream());
  }

  /** Returns the claims that the waiting {@code claim} waits for. */
  public Stream<LockClaim> streamBlockers(LockClaim claim) {
    return streamClaims().takeWhile(other -> !other.equals(claim)).filter(claim::conflictsWith);
  }

  /** Returns whether the session of {@code claim} waits for itself through {@code queues}. */
  static boolean isDeadlocked(LockClaim claim, List<LockQueue> queues) {
    Map<LockClaim.Owner, Stream<LockClaim>> unvisitedBlockers = new HashMap<>();
    for (LockQueue queue : queues) {
      queue.waiting.forEach(
          waiter -> unvisitedBlockers.put(waiter.getOwner(), queue.streamBlockers(waiter)));
    }
    Set<LockClaim.Owner> reached = new HashSet<>();
    Deque<LockClaim.Owner> pending = new ArrayDeque<>(List.of(claim.getOwner()));
    while (!pending.isEmpty()) {
      Stream<LockClaim> blockers = unvisitedBlockers.remove(pending.remove());
      if (blockers != null) {
        blockers.map(LockClaim::getOwner).filter(reached::add).forEach(pending::add);
      }
    }
    return reached.contains(claim.getOwner());
  }
}
