package dev.muro.allocator.design;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.RowCosts;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableStatistics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Turns the best paths of several tables into one rewrite, which copies each table once. */
final class PathCombiner {
  /**
   * Unlike the site of a region's clients, the column that predicts it hardly changes. So a path's
   * gain is expected to last this multiple of the time for which it has been seen.
   */
  private static final double GAIN_DURATION_FACTOR = 20;

  private PathCombiner() {}

  /**
   * Returns the rewrite for those of {@code proposals} that change none of {@code excludedTables}.
   */
  static Optional<RewriteOption> combinePaths(
      PlanningEnvironment environment,
      Objective objective,
      List<ClusteringSearch.Proposal> proposals,
      Set<String> excludedTables) {
    Catalog target = environment.catalog();
    List<LayoutChange.Recluster> changes = new ArrayList<>();
    Set<String> decidedTables = new HashSet<>();
    List<ClusteringSearch.Proposal> accepted = new ArrayList<>();
    // Ancestors go first, so that a table's own requests decide its path.
    for (ClusteringSearch.Proposal proposal :
        proposals.stream()
            .sorted(Comparator.comparingInt(each -> each.path().keys().size()))
            .toList()) {
      List<String> undecided =
          proposal.path().tables().stream()
              .map(TableDescriptor::name)
              .takeWhile(name -> !decidedTables.contains(name))
              .toList();
      List<LayoutChange.Recluster> added =
          IntStream.range(0, undecided.size())
              .mapToObj(proposal.path()::findChange)
              .flatMap(Optional::stream)
              .toList()
              .reversed();
      if (added.stream().anyMatch(change -> excludedTables.contains(change.tableName()))) {
        continue;
      }
      try {
        target = target.applyLayoutChange(new LayoutChange.ReclusterTables(added));
      } catch (MuroException _) {
        // A table is being rewritten, or would become its own ancestor.
        continue;
      }
      changes.addAll(added);
      decidedTables.addAll(undecided);
      accepted.add(proposal);
    }
    double price =
        Rewrites.listChangedTables(environment.catalog(), target).stream()
            .mapToDouble(table -> objective.computeScore(estimateCopy(environment, table)))
            .sum();
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new RewriteOption(
                new LayoutChange.ReclusterTables(List.copyOf(changes)),
                accepted.stream().mapToDouble(ClusteringSearch.Proposal::gain).sum(),
                price / GAIN_DURATION_FACTOR,
                accepted.stream()
                    .map(PathCombiner::describeProposal)
                    .collect(Collectors.joining("; "))));
  }

  private static String describeProposal(ClusteringSearch.Proposal proposal) {
    return String.format(
        Locale.ROOT,
        "%s: cluster by %s, which predicts the site of %.0f%% of the requests",
        proposal.path().tables().getFirst().name(),
        proposal.path().describeTarget(),
        100 * proposal.locality());
  }

  private static Cost estimateCopy(PlanningEnvironment environment, TableDescriptor table) {
    TableStatistics statistics = environment.statistics().getStatistics(table);
    RowCosts costs = new RowCosts(environment.costModel().units());
    double rowBytes = statistics.storedBytes() / Math.max(1, statistics.rowCount());
    return costs
        .estimateRead(1, rowBytes)
        .then(costs.estimateWrite(table.indexes().size(), rowBytes))
        .times(statistics.rowCount());
  }
}
