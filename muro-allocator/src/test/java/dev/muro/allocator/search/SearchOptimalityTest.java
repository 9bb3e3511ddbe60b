package dev.muro.allocator.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.allocator.TestTopologies;
import dev.muro.allocator.design.CopyGainSearch;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.common.GroupId;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.cost.Placement;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the allocator's search and the nested genetic algorithm with exhaustive search. */
class SearchOptimalityTest {
  private static final int PROBLEM_COUNT = Integer.getInteger("muro.allocator.problemCount", 30);
  private static final int ROUND_COUNT = 4;

  @Test
  void searchIsWithinTwoPercentOfTheOptimum() {
    Map<String, DoubleSummaryStatistics> ratios = new TreeMap<>();
    for (int seed = 0; seed < PROBLEM_COUNT; seed++) {
      TinyProblem problem = new TinyProblem(seed);
      double optimum = problem.searchExhaustively();
      Map.of(
              "genetic", new NestedGeneticSearch(problem, seed).findBestScore(),
              "local", searchLocally(problem, new Margins(0, 0, 0)),
              "local with margins", searchLocally(problem, Margins.DEFAULT))
          .forEach(
              (name, score) ->
                  ratios
                      .computeIfAbsent(name, _ -> new DoubleSummaryStatistics())
                      .accept(score / optimum));
    }
    ratios.forEach(
        (name, ratio) ->
            System.out.printf(
                "%s: mean %.4f, worst %.4f%n", name, ratio.getAverage(), ratio.getMax()));

    assertThat(ratios.values()).allMatch(ratio -> ratio.getMin() > 1 - 1e-9);
    assertThat(ratios.get("local").getMax()).isLessThan(1.02);
  }

  /** Applies the search's proposal to a bulk-loaded group a few times, and scores the result. */
  private static double searchLocally(TinyProblem problem, Margins margins) {
    List<SiteId> sites = problem.topology.getSites();
    List<GroupState> groups =
        List.of(
            createGroup(
                problem,
                1,
                List.of(Span.ALL),
                new Placement(sites.getFirst(), sites.subList(0, 3), List.of())));
    for (int round = 0; round < ROUND_COUNT; round++) {
      Map<Integer, Double> gains =
          CopyGainSearch.findGains(
              describeCluster(problem, groups, CopyGains.NONE),
              toLayout(groups),
              problem.querySite,
              List.of(Set.of(TinyProblem.HOT)),
              layout -> computeQueryScore(problem, layout));
      List<LayoutProposal.Part> parts =
          LayoutProposal.proposeLayout(
              describeCluster(problem, groups, new CopyGains(Map.of(problem.querySite, gains))),
              problem.workload,
              margins);
      groups =
          IntStream.range(0, parts.size())
              .mapToObj(
                  i -> createGroup(problem, i + 1, parts.get(i).spans(), parts.get(i).proposed()))
              .toList();
    }
    Layout layout = toLayout(groups);
    double score = computeQueryScore(problem, layout);
    for (int range = 0; range < TinyProblem.RANGE_COUNT; range++) {
      score +=
          problem.computeRangeScore(
              range,
              getPlacement(problem, layout, TinyProblem.HOT, range),
              getPlacement(problem, layout, TinyProblem.COLD, range));
    }
    return score;
  }

  private static double computeQueryScore(TinyProblem problem, Layout layout) {
    return problem.computeBestPlanScore(
        IntStream.range(0, TinyProblem.RANGE_COUNT)
            .mapToObj(range -> getPlacement(problem, layout, TinyProblem.HOT, range).copies())
            .toList());
  }

  private static Placement getPlacement(
      TinyProblem problem, Layout layout, int keySpaceId, int range) {
    return Assignment.of(layout.locateKey(TinyProblem.createKey(keySpaceId, range)))
        .toPlacement(problem.topology);
  }

  private static GroupState createGroup(
      TinyProblem problem, int id, List<Span> spans, Placement placement) {
    Map<Integer, Long> bytes = new TreeMap<>();
    for (int keySpaceId : List.of(TinyProblem.HOT, TinyProblem.COLD)) {
      for (int range = 0; range < TinyProblem.RANGE_COUNT; range++) {
        if (SpanSets.findContaining(spans, TinyProblem.createKey(keySpaceId, range)) != null) {
          bytes.merge(keySpaceId, problem.getBytes(keySpaceId, range), Long::sum);
        }
      }
    }
    long sizeBytes = bytes.values().stream().mapToLong(Long::longValue).sum();
    return new GroupState(
        new GroupId(id),
        spans,
        TestTopologies.assignFirstNodes(problem.topology, placement),
        sizeBytes,
        bytes);
  }

  private static Layout toLayout(List<GroupState> groups) {
    return new Layout(
        1,
        groups.stream()
            .map(
                group ->
                    new GroupRoute(
                        new GroupDescriptor(
                            group.id(),
                            1,
                            group.spans(),
                            group.assignment().voters(),
                            group.assignment().readLeaseHolders()),
                        group.assignment().leader(),
                        1))
            .toList());
  }

  private static ClusterState describeCluster(
      TinyProblem problem, List<GroupState> groups, CopyGains gains) {
    return new ClusterState(
        problem.topology,
        problem.model,
        new Families(TinyProblem.FAMILIES),
        groups,
        Map.of(),
        Set.of(),
        Set.of(),
        Map.of(),
        AllocatorPolicy.DEFAULT,
        Set.of(),
        gains,
        0);
  }
}
