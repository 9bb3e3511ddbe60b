package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.Invariants;
import dev.muro.txn.lock.LockHolder;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The prepares at a leader that have passed on the lock of a key before their outcome. A later
 * prepare of that key was computed from the earlier one's value, so it is its <em>successor</em>:
 *
 * <ul>
 *   <li>A successor votes only after its predecessors have committed, and above their timestamps.
 *   <li>The log has its raised vote before their commits, and its abort before theirs.
 * </ul>
 *
 * <p>So any later leader derives the same chains and votes from the unresolved prepares alone.
 */
public final class PrepareChains {
  /** Bounds the transactions that one abort repeats, and the prepares that a read waits for. */
  private static final int MAX_LENGTH = 512;

  /** A chain does not grow behind a prepare of this age, whose participant may be unreachable. */
  private static final long MAX_AGE_NANOS = 300 * Timeouts.MILLISECOND;

  private static final long UNRESOLVED = Long.MAX_VALUE;

  private static final class Link {
    final Command.Prepare command;
    final List<Bytes> keys;
    final long openedNanos;
    final SequencedSet<Link> predecessors = new LinkedHashSet<>(2);
    final SequencedSet<Link> successors = new LinkedHashSet<>(2);

    /** The holders that have read one of its values. */
    final List<LockHolder> readers = new ArrayList<>(1);

    long voteTimestamp;
    long outcomeIndex = UNRESOLVED;
    boolean aborted;

    Link(Command.Prepare command, List<Bytes> keys, long voteTimestamp, long openedNanos) {
      this.command = command;
      this.keys = keys;
      this.voteTimestamp = voteTimestamp;
      this.openedNanos = openedNanos;
    }
  }

  private final GroupContext group;
  private final LeaderLog log;

  /** A link stays until its outcome is applied, since the group's state until then shows a vote. */
  private final Map<CommitId, Link> links = new HashMap<>();

  /** The unresolved links of each key, in log order. */
  private final Map<Bytes, ArrayDeque<Link>> chainsByKey = new HashMap<>();

  private final boolean hasInheritedChains;
  private long highestVoteTimestamp;

  /** Creates the chains among the prepares of earlier terms. */
  PrepareChains(GroupContext group, LeaderLog log) {
    this.group = group;
    this.log = log;
    List<UnresolvedPrepare> inherited = new ArrayList<>(group.state().getPrepares());
    inherited.sort(Comparator.comparingLong(prepare -> prepare.getCommand().timestamp()));
    Map<Bytes, Integer> writerCounts = new HashMap<>();
    for (UnresolvedPrepare prepare : inherited) {
      highestVoteTimestamp = Math.max(highestVoteTimestamp, prepare.getVoteTimestamp());
      listReplacedKeys(prepare.getCommand().writes())
          .forEach(key -> writerCounts.merge(key, 1, Integer::sum));
    }
    for (UnresolvedPrepare prepare : inherited) {
      List<Bytes> keys = listReplacedKeys(prepare.getCommand().writes());
      keys.removeIf(key -> writerCounts.getOrDefault(key, 0) == 1);
      addLink(prepare.getCommand(), keys, prepare.getVoteTimestamp());
    }
    hasInheritedChains = !links.isEmpty();
  }

  /** Returns the keys that a prepare of {@code part} by {@code holder} may write in a chain. */
  static List<Bytes> listChainedKeys(CommitPart part, @Nullable LockHolder holder) {
    if (holder == null || holder.getChainedKeys().isEmpty()) {
      return List.of();
    }
    List<Bytes> keys = listReplacedKeys(part.writes());
    keys.retainAll(holder.getChainedKeys());
    // A condition is tested on the committed value, which implies only the key's presence.
    part.conditions().stream()
        .filter(condition -> !condition.present() || condition.operation() != null)
        .forEach(condition -> keys.remove(condition.key()));
    return keys;
  }

  /** Returns whether an earlier leader may have sent a raised vote that this log lacks. */
  public boolean hasInheritedChains() {
    return hasInheritedChains;
  }

  public long getHighestVoteTimestamp() {
    return highestVoteTimestamp;
  }

  public boolean hasChain(Bytes key) {
    return chainsByKey.containsKey(key);
  }

  /** Returns whether the last link of {@code key} may pass on its lock. */
  boolean mayGrow(Bytes key) {
    ArrayDeque<Link> chain = requireNonNull(chainsByKey.get(key));
    return chain.size() < MAX_LENGTH && getAgeNanos(chain.getFirst()) < MAX_AGE_NANOS;
  }

  /** Returns the last prepared value of {@code key} and makes {@code holder} depend on it. */
  public Bytes readPreparedValue(Bytes key, LockHolder holder) {
    ArrayDeque<Link> chain = requireNonNull(chainsByKey.get(key));
    chain.getLast().readers.add(holder);
    return requireNonNull(
        SortedWrites.selectRange(chain.getLast().command.writes(), KeyRange.ofKey(key))
            .getFirst()
            .value());
  }

  /** Appends {@code prepare} to the chains of {@code keys}. */
  void addLink(Command.Prepare prepare, List<Bytes> keys, long voteTimestamp) {
    if (keys.isEmpty()) {
      return;
    }
    Link link = new Link(prepare, keys, voteTimestamp, group.node().getMonotonicNanos());
    links.put(prepare.id(), link);
    for (Bytes key : keys) {
      ArrayDeque<Link> chain = chainsByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(2));
      if (!chain.isEmpty()) {
        link.predecessors.add(chain.getLast());
        chain.getLast().successors.add(link);
      }
      chain.addLast(link);
    }
  }

  boolean hasLink(CommitId id) {
    return findLink(id) != null;
  }

  boolean hasPredecessors(CommitId id) {
    Link link = findLink(id);
    return link != null && !link.predecessors.isEmpty();
  }

  /** Runs {@code next} once the predecessors of {@code id}, which has some, are resolved. */
  void awaitPredecessors(CommitId id, Call call, Runnable next) {
    awaitPredecessors(requireNonNull(findLink(id)), call, next);
  }

  /**
   * Returns the call to which the state of the prepare {@code id} must be sent in place of {@code
   * call}. It holds a vote until that is final.
   *
   * @param isCommit whether {@code call} may not be repeated, so that an ended wait means {@code
   *     Unknown}
   */
  Call withholdVote(CommitId id, Call call, boolean isCommit) {
    return new Call(
        response -> {
          Link link = response instanceof Response.Prepared ? findLink(id) : null;
          if (link == null) {
            call.sendReply(
                isCommit && response instanceof Response.Prepared
                    ? new Response.Unknown()
                    : response);
            return;
          }
          awaitPredecessors(
              link,
              new Call(
                  end -> call.sendReply(isCommit ? new Response.Unknown() : end),
                  group.node().getMonotonicNanos()),
              () ->
                  call.sendReply(
                      link.aborted
                          ? new Response.Refused()
                          : new Response.Prepared(link.voteTimestamp)));
        },
        group.node().getMonotonicNanos());
  }

  /** Returns the direct and indirect successors of {@code id}, the last in the log first. */
  List<CommitId> listSuccessors(CommitId id) {
    Link link = findLink(id);
    if (link == null) {
      return List.of();
    }
    Set<Link> found = new LinkedHashSet<>();
    ArrayDeque<Link> pending = new ArrayDeque<>(link.successors);
    while (!pending.isEmpty()) {
      Link next = pending.removeFirst();
      if (found.add(next)) {
        pending.addAll(next.successors);
      }
    }
    return found.stream()
        .map(successor -> successor.command)
        .sorted(Comparator.comparingLong(Command.Prepare::timestamp).reversed())
        .map(Command.Prepare::id)
        .toList();
  }

  /**
   * Precedes the commit of {@code id} at {@code timestamp}. Returns false if the log rejected that.
   */
  boolean raiseSuccessorVotes(CommitId id, long timestamp) {
    Link link = findLink(id);
    if (link == null) {
      return true;
    }
    for (Link successor : link.successors) {
      if (successor.voteTimestamp <= timestamp) {
        if (successor.command.maxVoteTimestamp() <= timestamp
            || !log.appendCommand(new Command.RaiseVote(successor.command.id(), timestamp + 1))) {
          return false;
        }
        successor.voteTimestamp = timestamp + 1;
        highestVoteTimestamp = Math.max(highestVoteTimestamp, timestamp + 1);
        group.node().getClock().observeTimestamp(timestamp + 1);
      }
    }
    return true;
  }

  /**
   * Returns a successor of {@code id} whose leased reads do not last beyond {@code timestamp}, or
   * null.
   */
  @Nullable CommitId findExpiredSuccessor(CommitId id, long timestamp) {
    Link link = findLink(id);
    return link == null
        ? null
        : link.successors.stream()
            .map(successor -> successor.command)
            .filter(command -> command.maxVoteTimestamp() <= timestamp)
            .map(Command.Prepare::id)
            .findFirst()
            .orElse(null);
  }

  /** Ends the link of {@code id}, if any, whose outcome is the last entry of the log. */
  void removeLink(CommitId id, boolean aborted) {
    Link link = findLink(id);
    if (link == null) {
      return;
    }
    Invariants.check(
        (aborted ? link.successors : link.predecessors).isEmpty(),
        "the prepare %s is resolved out of its chain's order",
        id);
    link.outcomeIndex = log.getLastIndex();
    link.aborted = aborted;
    if (aborted) {
      link.readers.forEach(LockHolder::recordAbortedRead);
    }
    link.successors.forEach(successor -> successor.predecessors.remove(link));
    link.predecessors.forEach(predecessor -> predecessor.successors.remove(link));
    link.successors.clear();
    link.predecessors.clear();
    for (Bytes key : link.keys) {
      ArrayDeque<Link> chain = requireNonNull(chainsByKey.get(key));
      chain.remove(link);
      if (chain.isEmpty()) {
        chainsByKey.remove(key);
      }
    }
  }

  void runTick() {
    links.values().removeIf(link -> log.isApplied(link.outcomeIndex));
  }

  private static List<Bytes> listReplacedKeys(List<Write> writes) {
    List<Bytes> keys = new ArrayList<>();
    for (Write write : writes instanceof PackedWrites ? List.<Write>of() : writes) {
      if (!write.isDelta() && write.value() != null) {
        keys.add(write.key());
      }
    }
    return keys;
  }

  private @Nullable Link findLink(CommitId id) {
    return links.isEmpty() ? null : links.get(id);
  }

  private void awaitPredecessors(Link link, Call call, Runnable next) {
    // Only the ceiling tells a later leader about a raised vote whose entry is lost.
    group
        .waitList()
        .waitUntil(
            call,
            () ->
                link.predecessors.isEmpty()
                    && link.voteTimestamp
                        <= Math.max(link.command.timestamp(), group.getLimits().ceiling()),
            () -> getAgeNanos(link) > Timeouts.STUCK_PREPARE_NANOS,
            next);
  }

  private long getAgeNanos(Link link) {
    return group.node().getMonotonicNanos() - link.openedNanos;
  }
}
