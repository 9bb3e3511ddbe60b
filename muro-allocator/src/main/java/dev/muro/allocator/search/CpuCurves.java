package dev.muro.allocator.search;

import dev.muro.common.NodeId;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleUnaryOperator;

/**
 * Each node's measured utilization as a function of its {@link NodeWork}. It holds what the model's
 * unit costs lack: the machine's speed, the statements, and cache misses. Batching makes a request
 * cheaper under load, so the function is a power of the work. Immutable. See
 * journal/capacity-planning.md.
 *
 * @param pointsByNode in ascending order of work
 */
public record CpuCurves(Map<NodeId, List<Point>> pointsByNode) {
  public static final CpuCurves NONE = new CpuCurves(Map.of());

  /** The exponent until the nodes have been measured at several loads. */
  private static final double DEFAULT_EXPONENT = 0.6;

  /** The default counts as much as one node that was measured at loads 1.4 times apart. */
  private static final double DEFAULT_EXPONENT_WEIGHT = 0.1;

  private static final double MIN_EXPONENT = 0.4;

  /** Below this utilization, a node's timers and reports hide its requests. */
  private static final double MIN_FITTED_UTILIZATION = 0.1;

  /** The {@code utilization} of a node under the modelled {@code workCores}. */
  public record Point(double workCores, double utilization) {
    double computeLogDistance(double otherCores) {
      return Math.abs(Math.log(otherCores / workCores));
    }
  }

  /** Returns the function of {@code node}. One without measurements gets the model's figure. */
  DoubleUnaryOperator getCurve(NodeId node, int coreCount, double exponent) {
    List<Point> points = pointsByNode.getOrDefault(node, List.of());
    return workCores -> {
      if (points.isEmpty() || workCores <= 0) {
        return workCores / coreCount;
      }
      Point nearest =
          Collections.min(
              points, Comparator.comparingDouble(point -> point.computeLogDistance(workCores)));
      double utilization =
          nearest.utilization() * Math.pow(workCores / nearest.workCores(), exponent);
      // A saturated node's batches grow no further.
      return utilization <= 1 ? utilization : Math.pow(utilization, 1 / exponent);
    };
  }

  /** Returns the exponent that fits all nodes best, by least squares of the logarithms. */
  double fitExponent() {
    double covariance = DEFAULT_EXPONENT_WEIGHT * DEFAULT_EXPONENT;
    double variance = DEFAULT_EXPONENT_WEIGHT;
    for (List<Point> points : pointsByNode.values()) {
      List<Point> fitted =
          points.stream().filter(point -> point.utilization() >= MIN_FITTED_UTILIZATION).toList();
      for (Point point : fitted) {
        double logWork = Math.log(point.workCores() / fitted.getLast().workCores());
        covariance += logWork * Math.log(point.utilization() / fitted.getLast().utilization());
        variance += logWork * logWork;
      }
    }
    return Math.clamp(covariance / variance, MIN_EXPONENT, 1);
  }
}
