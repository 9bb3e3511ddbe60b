package dev.muro.server.membership;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.raft.log.LogPosition;
import dev.muro.server.membership.HistoryEvidence.AppliedPrefix;
import dev.muro.server.membership.HistoryEvidence.EntryDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds replicas whose logs violate Raft's invariants, as those of a diverged clone do. */
final class LogComparison {
  /** One node's replica of a group. {@code entries} is a nonempty sample of its log, by index. */
  private record SampledLog(
      String nodeName, AppliedPrefix applied, NavigableMap<Long, EntryDigest> entries) {
    LogPosition getLastPosition() {
      return entries.lastEntry().getValue().id().position();
    }

    /** Returns whether this log ends before {@code entry}, or has another one at its index. */
    boolean lacksEntry(EntryDigest entry) {
      long index = entry.id().position().index();
      return index > entries.lastKey() || !entries.getOrDefault(index, entry).equals(entry);
    }

    boolean lacksCommittedEntryOf(SampledLog other) {
      return other.entries.headMap(other.applied.index(), true).values().stream()
          .anyMatch(this::lacksEntry);
    }
  }

  private static final Comparator<SampledLog> ELECTION_ORDER =
      Comparator.comparing(
          SampledLog::getLastPosition,
          Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index));

  private LogComparison() {}

  static void requireMatchingLogs(
      SortedMap<String, HistoryEvidence> nodes, Function<String, NodeId> nodeIds)
      throws IOException {
    for (List<SampledLog> logs : groupLogs(nodes).values()) {
      for (SampledLog log : logs) {
        Set<String> conflicting = listNodeNames(logs, other -> hasConflictingEntry(log, other));
        if (!conflicting.isEmpty()) {
          throw createRefusal(logs, conflicting, "has different log entries at one index");
        }
        Set<String> lacking = listNodeNames(logs, other -> other.lacksCommittedEntryOf(log));
        if (lacking.contains(Collections.max(logs, ELECTION_ORDER).nodeName())) {
          throw createRefusal(logs, lacking, "has a committed entry that its newest log lacks");
        }
        List<NodeId> voters = log.applied().voters();
        if (2 * lacking.stream().map(nodeIds).filter(voters::contains).count() > voters.size()) {
          throw createRefusal(logs, lacking, "has a committed entry that most of its voters lack");
        }
      }
    }
  }

  /** Entries at one index may differ only if their terms differ and one is uncommitted. */
  private static boolean hasConflictingEntry(SampledLog log, SampledLog other) {
    long commonAppliedIndex = Math.min(log.applied().index(), other.applied().index());
    for (EntryDigest entry : log.entries().values()) {
      long index = entry.id().position().index();
      EntryDigest otherEntry = other.entries().getOrDefault(index, entry);
      if (!otherEntry.equals(entry)
          && (otherEntry.id().equals(entry.id()) || index <= commonAppliedIndex)) {
        return true;
      }
    }
    return false;
  }

  private static Map<GroupId, List<SampledLog>> groupLogs(
      SortedMap<String, HistoryEvidence> nodes) {
    Map<GroupId, List<SampledLog>> logs = new TreeMap<>();
    nodes.forEach(
        (name, evidence) -> {
          Map<GroupId, AppliedPrefix> prefixes = new HashMap<>();
          evidence.appliedPrefixes().forEach(prefix -> prefixes.put(prefix.groupId(), prefix));
          Map<GroupId, NavigableMap<Long, EntryDigest>> samples = new TreeMap<>();
          for (EntryDigest entry : evidence.entries()) {
            samples
                .computeIfAbsent(entry.id().groupId(), _ -> new TreeMap<>())
                .put(entry.id().position().index(), entry);
          }
          samples.forEach(
              (groupId, entries) -> {
                AppliedPrefix applied =
                    prefixes.getOrDefault(groupId, new AppliedPrefix(groupId, 0, List.of()));
                logs.computeIfAbsent(groupId, _ -> new ArrayList<>())
                    .add(new SampledLog(name, applied, entries));
              });
        });
    return logs;
  }

  private static Set<String> listNodeNames(List<SampledLog> logs, Predicate<SampledLog> filter) {
    return new TreeSet<>(logs.stream().filter(filter).map(SampledLog::nodeName).toList());
  }

  private static IOException createRefusal(List<SampledLog> logs, Set<String> side, String reason) {
    return HistoryComparison.createRefusal(
        List.of(listNodeNames(logs, log -> !side.contains(log.nodeName())), side),
        "group " + logs.getFirst().applied().groupId().value() + " " + reason);
  }
}
