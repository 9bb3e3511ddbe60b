package dev.muro.allocator.design;

import dev.muro.allocator.search.ClusterState;
import dev.muro.common.SiteId;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.replica.Layout;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/**
 * Finds the tables of which one site's queries would gain from a copy there. A join gains only once
 * all its inputs are local, so it starts from all tables and removes those that add too little.
 */
public final class CopyGainSearch {
  /** A smaller share of the queries' score is within the planner's error. */
  private static final double MIN_RELATIVE_GAIN = 0.1;

  private CopyGainSearch() {}

  /**
   * Returns the score per second and byte that a copy at {@code site} gains, by key space. The
   * result does not depend on the copies that are there now, so acting on it does not change it.
   *
   * @param tables the key spaces that the queries read, by table
   * @param scorer the queries' score per second under a layout
   */
  public static Map<Integer, Double> findGains(
      ClusterState cluster,
      Layout layout,
      SiteId site,
      List<Set<Integer>> tables,
      ToDoubleFunction<Layout> scorer) {
    Layout base = HypotheticalLayouts.removeCopies(layout, cluster.topology(), site);
    ToDoubleFunction<Set<Integer>> scoreOf =
        ids ->
            scorer.applyAsDouble(
                HypotheticalLayouts.addCopies(base, cluster.topology(), site, ids));
    double baseScore = scorer.applyAsDouble(base);
    Set<Integer> copied = new TreeSet<>();
    tables.forEach(copied::addAll);
    double score = scoreOf.applyAsDouble(copied);
    if (baseScore - score <= MIN_RELATIVE_GAIN * baseScore) {
      return Map.of();
    }
    Objective objective = Objective.TRANSACTIONAL.withAlpha(cluster.policy().alpha());
    for (Set<Integer> table :
        tables.stream()
            .sorted(Comparator.comparingDouble(ids -> -sumBytes(cluster, site, ids)))
            .toList()) {
      Set<Integer> others = new TreeSet<>(copied);
      others.removeAll(table);
      double otherScore = scoreOf.applyAsDouble(others);
      double storagePrice =
          objective.computeScore(new Cost(0, 0, 0, 0, sumBytes(cluster, site, table), 0));
      if (otherScore - score <= storagePrice) {
        copied = others;
        score = otherScore;
      }
    }
    double scorePerByte = (baseScore - score) / Math.max(1, sumBytes(cluster, site, copied));
    Map<Integer, Double> gains = new TreeMap<>();
    if (scorePerByte > 0) {
      copied.forEach(id -> gains.put(id, scorePerByte));
    }
    return gains;
  }

  /**
   * Returns the score per second and byte that each copy of one table's {@code keySpaceIds} gains
   * if all sites have one. A join then builds its hash table at each site without shipping either
   * input.
   */
  static double findReplicationGain(
      ClusterState cluster,
      Layout layout,
      Set<Integer> keySpaceIds,
      ToDoubleFunction<Layout> scorer) {

    Layout replicated = layout;
    double copiedBytes = 0;
    for (SiteId site : cluster.topology().getSites()) {
      replicated = HypotheticalLayouts.addCopies(replicated, cluster.topology(), site, keySpaceIds);
      copiedBytes += sumBytes(cluster, site, keySpaceIds);
    }
    double baseScore =
        scorer.applyAsDouble(HypotheticalLayouts.keepOnlyLeaders(layout, keySpaceIds));
    double gain = baseScore - scorer.applyAsDouble(replicated);
    return gain > MIN_RELATIVE_GAIN * baseScore ? gain / Math.max(1, copiedBytes) : 0;
  }

  /** Returns the bytes of {@code keySpaceIds} that are led outside {@code site}. */
  private static double sumBytes(ClusterState cluster, SiteId site, Set<Integer> keySpaceIds) {
    return cluster.groups().stream()
        .filter(group -> !cluster.topology().getSiteOf(group.assignment().leader()).equals(site))
        .flatMap(
            group -> keySpaceIds.stream().map(id -> group.bytesByKeySpace().getOrDefault(id, 0L)))
        .mapToDouble(Long::doubleValue)
        .sum();
  }
}
