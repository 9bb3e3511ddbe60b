package dev.muro.allocator.search;

import dev.muro.common.SiteId;
import dev.muro.cost.Placement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * March and Rho's nested genetic algorithm, as a reference. The outer one evolves placements. Their
 * fitness includes the best plan that an inner one evolves for them.
 */
final class NestedGeneticSearch {
  private static final double MUTATION_PROBABILITY = 0.2;

  private record Individual(List<Integer> genes, double score) {}

  private final TinyProblem problem;
  private final RandomGenerator random;
  private final Map<List<List<SiteId>>, Double> planScores = new HashMap<>();

  NestedGeneticSearch(TinyProblem problem, long seed) {
    this.problem = problem;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the best score found. */
  double findBestScore() {
    int[] limits = new int[2 * TinyProblem.RANGE_COUNT];
    Arrays.fill(limits, TinyProblem.PLACEMENTS.size());
    return evolve(limits, 60, 60, this::computeFitness);
  }

  private double computeFitness(int[] genes) {
    List<Placement> placements =
        Arrays.stream(genes).mapToObj(TinyProblem.PLACEMENTS::get).toList();
    double planScore =
        planScores.computeIfAbsent(
            List.of(placements.get(0).copies(), placements.get(2).copies()),
            copies ->
                evolve(
                    TinyProblem.PLAN_GENE_LIMITS,
                    16,
                    12,
                    plan -> problem.computePlanScore(copies, plan)));
    return planScore
        + problem.computeRangeScore(0, placements.get(0), placements.get(1))
        + problem.computeRangeScore(1, placements.get(2), placements.get(3));
  }

  /**
   * Tournament selection, uniform crossover and mutation. The best distinct individuals survive.
   */
  private double evolve(
      int[] limits, int populationSize, int generationCount, ToDoubleFunction<int[]> scorer) {
    Function<int[], Individual> evaluate =
        genes -> new Individual(Arrays.stream(genes).boxed().toList(), scorer.applyAsDouble(genes));
    List<Individual> population =
        Stream.generate(() -> evaluate.apply(Arrays.stream(limits).map(random::nextInt).toArray()))
            .limit(populationSize)
            .toList();
    for (int generation = 0; generation < generationCount; generation++) {
      List<Individual> next = new ArrayList<>(population);
      for (int child = 0; child < populationSize; child++) {
        List<Individual> parents = List.of(selectParent(population), selectParent(population));
        next.add(
            evaluate.apply(
                IntStream.range(0, limits.length)
                    .map(
                        gene ->
                            random.nextDouble() < MUTATION_PROBABILITY
                                ? random.nextInt(limits[gene])
                                : parents.get(random.nextInt(2)).genes().get(gene))
                    .toArray()));
      }
      population =
          next.stream()
              .distinct()
              .sorted(Comparator.comparingDouble(Individual::score))
              .limit(populationSize)
              .toList();
    }
    return population.getFirst().score();
  }

  private Individual selectParent(List<Individual> population) {
    Individual first = population.get(random.nextInt(population.size()));
    Individual second = population.get(random.nextInt(population.size()));
    return first.score() <= second.score() ? first : second;
  }
}
