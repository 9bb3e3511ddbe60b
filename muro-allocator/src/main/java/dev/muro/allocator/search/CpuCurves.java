package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Each node's measured utilization as a function of its {@link NodeWork}. It holds what the model's
 * unit costs lack: the machine's speed, the statements, and cache misses. A request that finds the
 * node idle also pays for waking it, so its cost falls linearly with the utilization. Immutable.
 * See journal/capacity-planning.md.
 *
 * @param pointsByNode in ascending order of work
 */
public record CpuCurves(Map<NodeId, List<Point>> pointsByNode) {
  public static final CpuCurves NONE = new CpuCurves(Map.of());

  /**
   * What a request costs more at an idle node, as a multiple of its cost at a saturated one, until
   * the nodes have been measured at several loads. Also the highest fitted value: a node's constant
   * work looks like a higher one, and overstates its capacity.
   */
  private static final double DEFAULT_WAKE_RATIO = 1.5;

  /** A ratio that is 1 from the default must explain an error of 5% in one point. */
  private static final double DEFAULT_RATIO_WEIGHT = 0.0025;

  private static final double WAKE_RATIO_STEP = 0.1;

  /**
   * The CPU time per modelled second before any node has been busy. Sites of three shapes had 1.1
   * to 1.4.
   */
  private static final double DEFAULT_COST_FACTOR = 1.2;

  /** Below this utilization, a node's timers and reports hide the shape of its curve. */
  private static final double MIN_FITTED_UTILIZATION = 0.25;

  /**
   * The {@code utilization} of a node of {@code coreCount} under the modelled {@code workCores}.
   */
  public record Point(double workCores, double utilization, int coreCount) {
    /** Returns the work that would saturate the node, if waking it costs {@code wakeRatio}. */
    double computeCapacityCores(double wakeRatio) {
      return workCores * (1 + wakeRatio * (1 - utilization)) / utilization;
    }

    double computeLogDistance(double otherCores) {
      return Math.abs(Math.log(otherCores / workCores));
    }
  }

  /**
   * The curves with their fitted {@code wakeRatio}. A node that has only been quiet is assumed to
   * be as fast as the median of the others, which take {@code costFactor} times the modelled CPU
   * time.
   */
  record Model(CpuCurves curves, ClusterState cluster, double wakeRatio, double costFactor) {
    double predictUtilization(NodeId node, double workCores) {
      List<Point> points = curves.pointsByNode.getOrDefault(node, List.of());
      double capacityCores =
          points.isEmpty() || workCores <= 0
              ? computeCapacityCores(node)
              : Collections.min(
                      points,
                      Comparator.comparingDouble(point -> point.computeLogDistance(workCores)))
                  .computeCapacityCores(wakeRatio);
      double load = workCores / capacityCores;
      return load >= 1 ? load : load * (1 + wakeRatio) / (1 + wakeRatio * load);
    }

    /** Returns the work that would saturate {@code node}, as its busiest point predicts. */
    double computeCapacityCores(NodeId node) {
      List<Point> points = curves.pointsByNode.getOrDefault(node, List.of());
      return points.isEmpty()
          ? cluster.getResources(node).coreCount() / costFactor
          : points.getLast().computeCapacityCores(wakeRatio);
    }
  }

  Model fitModel(ClusterState cluster) {
    Map<NodeId, Double> capacities = computeCapacityCores();
    return new Model(
        this,
        cluster,
        fitWakeRatio(),
        capacities.isEmpty()
            ? DEFAULT_COST_FACTOR
            : new FittedCosts(cluster, capacities).getCostFactor());
  }

  /** Returns the work that would saturate each node that has been busy enough to show it. */
  Map<NodeId, Double> computeCapacityCores() {
    double wakeRatio = fitWakeRatio();
    Map<NodeId, Double> capacities = new TreeMap<>();
    pointsByNode.forEach(
        (node, points) -> {
          if (!points.isEmpty() && points.getLast().utilization() >= MIN_FITTED_UTILIZATION) {
            capacities.put(node, points.getLast().computeCapacityCores(wakeRatio));
          }
        });
    return capacities;
  }

  /** Returns the wake ratio with which the points of each node agree best on its capacity. */
  double fitWakeRatio() {
    return IntStream.rangeClosed(0, (int) Math.round(DEFAULT_WAKE_RATIO / WAKE_RATIO_STEP))
        .mapToObj(step -> step * WAKE_RATIO_STEP)
        .min(Comparator.comparingDouble(this::sumSquaredErrors))
        .orElseThrow();
  }

  private double sumSquaredErrors(double wakeRatio) {
    double sum = DEFAULT_RATIO_WEIGHT * Math.pow(wakeRatio - DEFAULT_WAKE_RATIO, 2);
    for (List<Point> points : pointsByNode.values()) {
      for (Point point : points) {
        if (point.utilization() >= MIN_FITTED_UTILIZATION) {
          sum +=
              Math.pow(
                  Math.log(
                      point.computeCapacityCores(wakeRatio)
                          / points.getLast().computeCapacityCores(wakeRatio)),
                  2);
        }
      }
    }
    return sum;
  }
}
