package dev.muro.allocator.search;

import dev.muro.allocator.search.CpuCurves.Point;
import dev.muro.common.NodeId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Collects the points of the {@link CpuCurves} from the periods in which a node's work is steady.
 */
final class CpuCurveFitter {

  /**
   * The ratio of the highest to the lowest work that share a point. A period counts if both
   * adjacent ones would share its point.
   */
  private static final double LEVEL_RATIO = 1.5;

  /** A point is the median of this many periods, which omits compilation and single audits. */
  private static final int PERIODS_PER_LEVEL = 5;

  /** Above it, the reported utilization is capped, and refused requests count as work. */
  private static final double MAX_UTILIZATION = 0.97;

  /**
   * Below this modelled work, timers, reports and cold caches take most of a node's CPU time, and
   * the model's own figure is nearer to its capacity.
   */
  private static final double MIN_WORK_PER_CORE = 0.05;

  private static final class Node {
    private double workCoreSeconds;
    private double busySeconds;

    /** The last three periods. */
    private final Deque<Point> periods = new ArrayDeque<>();

    private final NavigableMap<Long, Deque<Point>> periodsByLevel = new TreeMap<>();
  }

  private final Map<NodeId, Node> nodes = new TreeMap<>();
  private double periodSeconds;
  private CpuCurves curves;
  private FittedCosts fittedCosts = FittedCosts.NONE;

  /** Continues from the {@link #listSteadyPoints} of a predecessor. */
  CpuCurveFitter(Map<NodeId, List<Point>> pointsByNode) {
    curves = new CpuCurves(pointsByNode);
    pointsByNode.forEach(
        (id, points) ->
            points.forEach(
                point -> addSteadyPeriod(nodes.computeIfAbsent(id, _ -> new Node()), point)));
  }

  /** Returns the points of the nodes that have had a steady period. */
  Map<NodeId, List<Point>> listSteadyPoints() {
    Map<NodeId, List<Point>> pointsByNode = new TreeMap<>(curves.pointsByNode());
    pointsByNode
        .keySet()
        .removeIf(id -> !nodes.containsKey(id) || nodes.get(id).periodsByLevel.isEmpty());
    return pointsByNode;
  }

  FittedCosts getFittedCosts() {
    return fittedCosts;
  }

  CpuCurves getCurves() {
    return curves;
  }

  /** Records the nodes' utilization beside their modelled work in the last {@code seconds}. */
  void addRound(ClusterState cluster, Map<NodeId, Double> workCoresByNode, double seconds) {
    nodes.keySet().retainAll(Set.copyOf(cluster.topology().getNodeIds()));
    workCoresByNode.forEach(
        (id, workCores) -> {
          if (cluster.resources().containsKey(id)
              && !cluster.suspectNodes().contains(id)
              && !cluster.getResources(id).isCold()) {
            Node node = nodes.computeIfAbsent(id, _ -> new Node());

            node.workCoreSeconds += workCores * seconds;
            node.busySeconds += cluster.getResources(id).estimateRequiredUtilization() * seconds;
          }
        });
    periodSeconds += seconds;
    if (periodSeconds >= TimeScales.WINDOW_SECONDS) {
      Map<NodeId, List<Point>> pointsByNode = new TreeMap<>();
      nodes.forEach(
          (id, node) ->
              pointsByNode.put(id, finishPeriod(node, cluster.getResources(id).coreCount())));
      curves = new CpuCurves(pointsByNode);
      fittedCosts = new FittedCosts(cluster, curves.computeCapacityCores());
      periodSeconds = 0;
    }
  }

  /** Returns the points of {@code node}. Without a steady period, it has that of the last one. */
  private List<Point> finishPeriod(Node node, int coreCount) {
    Point last =
        new Point(
            node.workCoreSeconds / periodSeconds, node.busySeconds / periodSeconds, coreCount);
    // The node may have been restarted on another machine.
    node.periodsByLevel.values().removeIf(periods -> periods.getLast().coreCount() != coreCount);
    node.workCoreSeconds = 0;
    node.busySeconds = 0;
    Point middle = node.periods.peekLast();
    addBounded(node.periods, last, 3);
    if (middle != null
        && node.periods.size() == 3
        && isUsable(middle)
        && node.periods.stream()
            .allMatch(
                period ->
                    middle.computeLogDistance(period.workCores()) < Math.log(LEVEL_RATIO) / 2)) {
      addSteadyPeriod(node, middle);
    }
    return node.periodsByLevel.isEmpty() && isUsable(last)
        ? List.of(last)
        : node.periodsByLevel.values().stream().map(CpuCurveFitter::findMedian).toList();
  }

  private static void addSteadyPeriod(Node node, Point period) {
    long level = Math.round(Math.log(period.workCores()) / Math.log(LEVEL_RATIO));
    addBounded(
        node.periodsByLevel.computeIfAbsent(level, _ -> new ArrayDeque<>()),
        period,
        PERIODS_PER_LEVEL);
  }

  private static boolean isUsable(Point point) {
    return point.workCores() >= MIN_WORK_PER_CORE * point.coreCount()
        && point.utilization() > 0
        && point.utilization() < MAX_UTILIZATION;
  }

  private static void addBounded(Deque<Point> points, Point point, int maxCount) {
    points.addLast(point);
    if (points.size() > maxCount) {
      points.removeFirst();
    }
  }

  private static Point findMedian(Deque<Point> periods) {
    return periods.stream()
        .sorted(Comparator.comparingDouble(point -> point.utilization() / point.workCores()))
        .toList()
        .get((periods.size() - 1) / 2);
  }
}
