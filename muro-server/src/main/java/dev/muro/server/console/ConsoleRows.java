package dev.muro.server.console;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.moves.MoveSubject;
import dev.muro.allocator.search.Action;
import dev.muro.allocator.search.Assignment;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.MoveLatency;
import dev.muro.backup.RecoveryPoints;
import dev.muro.common.ClusterTopology;
import dev.muro.jobs.JobError;
import dev.muro.jobs.JobRecord;
import dev.muro.planner.workload.StatementSummary;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the console lists, as api.js declares them. Times are milliseconds since the Unix
 * epoch.
 */
final class ConsoleRows {
  private ConsoleRows() {}

  /** A part of a list that has {@code totalCount} rows. */
  record Page<T>(List<T> rows, int totalCount) {}

  /** A table, index or sequence. {@code ownerName} is the table of an index. */
  record Table(
      String name,
      @Nullable String ownerName,
      int fragmentCount,
      long columnGroupCount,
      int minCopyCount,
      int maxCopyCount,
      Map<String, Long> leaderCountsBySite) {
    static Table summarizeFragments(
        List<FragmentView.Part> parts, Map<String, String> indexOwners, ClusterTopology topology) {
      String name = parts.getFirst().relation().name();
      IntSummaryStatistics copyCounts =
          parts.stream()
              .mapToInt(part -> part.segment().route().descriptor().voters().size())
              .summaryStatistics();
      return new Table(
          name,
          indexOwners.get(name),
          parts.size(),
          parts.stream().map(part -> part.relation().columnNames()).distinct().count(),
          copyCounts.getMin(),
          copyCounts.getMax(),
          parts.stream()
              .collect(
                  Collectors.groupingBy(
                      part -> topology.getNode(part.segment().route().leader()).siteName(),
                      TreeMap::new,
                      Collectors.counting())));
    }
  }

  /** A move. {@code target} is null unless it changes a group's nodes. */
  record Move(
      long id,
      Decision.Kind kind,
      MoveRecord.State state,
      long groupId,
      @Nullable Subject subject,
      @Nullable Target target,
      String reason,
      double predictedGain,
      @Nullable Double realizedGain,
      @Nullable MoveLatency latency,
      long copiedBytes,
      long startMillis,
      @Nullable Long endMillis,
      String failure) {
    record Subject(String relationNames, String rowRanges) {}

    record Target(String leader, List<String> copies) {}

    static Move describeMove(MoveRecord move, ClusterTopology topology) {
      Decision decision = move.decision();
      MoveSubject subject = move.subject();
      Target target =
          decision.action() instanceof Action.Reassign(Assignment nodes)
              ? new Target(
                  topology.getNode(nodes.leader()).name(),
                  nodes.voters().stream()
                      .map(node -> topology.getNode(node).name())
                      .sorted()
                      .toList())
              : null;
      return new Move(
          move.moveId(),
          decision.kind(),
          move.state(),
          decision.groupId().value(),
          subject == null ? null : new Subject(subject.relationNames(), subject.rowRanges()),
          target,
          decision.reason(),
          decision.predictedGain(),
          move.realizedGain(),
          move.latency(),
          move.copiedBytes(),
          move.startedAtNanos() / 1_000_000,
          toMillis(move.finishedAtNanos()),
          move.failure());
    }

    /** Returns the text that a filter searches. */
    String formatSearchText() {
      return String.join(
          " ",
          kind.name(),
          state.name(),
          Long.toString(groupId),
          reason,
          failure,
          subject == null ? "" : subject.relationNames() + " " + subject.rowRanges(),
          target == null ? "" : String.join(" ", target.copies()));
    }
  }

  /**
   * The executions of one fingerprint at all sites. {@code siteNames} has the site with the most
   * time first.
   */
  record Statement(
      String fingerprint,
      String query,
      long callCount,
      long rowCount,
      double totalMillis,
      double predictedMillis,
      @Nullable Long meanWideAreaBytes,
      List<String> siteNames) {
    /** Returns the text that a filter searches. */
    String formatSearchText() {
      return String.join(" ", fingerprint, query, siteNames.getFirst());
    }

    /** Returns the statements with the most time first. */
    static List<Statement> mergeSites(Map<String, List<StatementSummary>> summariesBySite) {
      Map<Long, Map<String, StatementSummary>> byFingerprint = new HashMap<>();
      summariesBySite.forEach(
          (site, summaries) ->
              summaries.forEach(
                  summary ->
                      byFingerprint
                          .computeIfAbsent(summary.fingerprint(), _ -> new TreeMap<>())
                          .put(site, summary)));
      return byFingerprint.values().stream()
          .map(Statement::sumSites)
          .sorted(Comparator.comparingDouble(Statement::totalMillis).reversed())
          .toList();
    }

    private static Statement sumSites(Map<String, StatementSummary> bySite) {
      StatementSummary sum = bySite.values().stream().reduce(StatementSummary::merge).orElseThrow();
      return new Statement(
          HexFormat.of().toHexDigits(sum.fingerprint()),
          sum.normalizedText(),
          sum.executionCount(),
          sum.rowCount(),
          sum.elapsedNanos() / 1e6,
          sum.predicted().responseSeconds() * 1e3,
          sum.measuredCount() == 0 ? null : sum.wideAreaBytes() / sum.measuredCount(),
          bySite.entrySet().stream()
              .sorted(Comparator.comparingLong(entry -> -entry.getValue().elapsedNanos()))
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  /** A fragment's leader, and the one that its last move chose; null if no move did. */
  record Leader(String nodeName, @Nullable String chosenNodeName) {}

  /** See {@link CapacityPlan.Headroom}. */
  record Headroom(
      String siteName,
      double operationsPerSecond,
      @Nullable Limit limit,
      @Nullable String standbyName,
      @Nullable Limit standbyLimit) {
    record Limit(String nodeName, double operationsPerSecond) {}

    static Headroom describeHeadroom(CapacityPlan.Headroom row, ClusterTopology topology) {
      return new Headroom(
          topology.getSiteName(row.site()),
          row.operationsPerSecond(),
          describeLimit(row.limit(), topology),
          row.standby() == null ? null : topology.getSiteName(row.standby()),
          describeLimit(row.standbyLimit(), topology));
    }

    private static @Nullable Limit describeLimit(
        CapacityPlan.@Nullable Limit limit, ClusterTopology topology) {
      return limit == null
          ? null
          : new Limit(topology.getNode(limit.node()).name(), limit.operationsPerSecond());
    }
  }

  record Job(
      long id,
      String kind,
      String name,
      String state,
      double fractionCompleted,
      @Nullable String error,
      long startMillis,
      @Nullable Long endMillis) {
    static Job describeJob(JobRecord job) {
      JobError error = job.progress().error();
      return new Job(
          job.id(),
          job.kind(),
          job.name(),
          job.state().getSqlName(),
          job.progress().fractionCompleted(),
          error == null ? null : error.message(),
          job.startedAtNanos() / 1_000_000,
          toMillis(job.finishedAtNanos()));
    }
  }

  /** All jobs, and the time up to which a backup has every commit. */
  record Jobs(List<Job> jobs, @Nullable Long backupMillis) {
    static Jobs describeJobs(List<JobRecord> jobs) {
      return new Jobs(
          jobs.stream().map(Job::describeJob).toList(),
          toMillis(RecoveryPoints.findLatestNanos(jobs).orElse(0)));
    }
  }

  private static @Nullable Long toMillis(long epochNanos) {
    return epochNanos == 0 ? null : epochNanos / 1_000_000;
  }
}
