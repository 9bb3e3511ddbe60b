package dev.muro.bench.driver;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sizes each site's connection pools by Little's law, from samples of the whole run's traffic. */
final class PoolSizes {
  private static final int MIN_CONNECTIONS_PER_POOL = 6;
  private static final int MIN_CONNECTIONS_PER_NODE = 3;
  private static final int INSTANT_COUNT = 25;
  private static final int DRAWS_PER_INSTANT = 20_000;

  /** Until its data has followed, an operation at a guest site makes about this many trips. */
  private static final int GUEST_ROUND_TRIPS = 3;

  /** A read of an account with cross-region transfers in flight waits for their commit round. */
  private static final double HOT_READ_BUDGET_SECONDS = 0.3;

  /** A debit of such an account at its limit waits for credits. */
  private static final double HOT_UPDATE_BUDGET_SECONDS = 1;

  record Key(int site, OperationClass.Pool pool) {}

  record Size(int connectionCount, double peakRate) {}

  private record Demand(double rate, double busyConnections) {}

  private PoolSizes() {}

  static Map<Key, Size> estimateSizes(RunContext context, TrafficPlan plan) {
    Map<Key, Demand> peaks = new LinkedHashMap<>();
    for (int site = 0; site < plan.schedule().siteCount(); site++) {
      for (OperationClass.Pool pool :
          List.of(
              OperationClass.Pool.READS,
              OperationClass.Pool.UPDATES,
              OperationClass.Pool.SALARIES)) {
        peaks.put(new Key(site, pool), new Demand(0, 0));
      }
    }
    Workload workload = new Workload(context, plan, context.bank().getParameters().seed());
    for (int instant = 0; instant < INSTANT_COUNT; instant++) {
      sampleDemand(context, workload, plan.duration().toNanos() * instant / (INSTANT_COUNT - 1))
          .forEach(
              (key, demand) ->
                  peaks.merge(
                      key,
                      demand,
                      (first, second) ->
                          first.busyConnections() > second.busyConnections() ? first : second));
    }
    double totalCount =
        peaks.entrySet().stream()
            .mapToDouble(peak -> countConnections(context, peak.getKey(), peak.getValue()))
            .sum();
    Integer requestedCount = plan.connectionCount();
    double scale = requestedCount == null ? 1 : requestedCount / totalCount;
    Map<Key, Size> sizes = new LinkedHashMap<>();
    peaks.forEach(
        (key, demand) ->
            sizes.put(
                key,
                new Size(
                    (int) Math.max(1, Math.round(countConnections(context, key, demand) * scale)),
                    demand.rate())));
    sizes
        .keySet()
        .removeIf(key -> !plan.hasClientsAt(key.site()) && !plan.hasStandbyClientsOf(key.site()));
    return sizes;
  }

  /** Each node of the site gets its share of the requests, and a queue of its own. */
  private static double countConnections(RunContext context, Key key, Demand demand) {
    int nodeCount = context.cluster().sites().get(key.site()).nodes().size();
    return Math.max(MIN_CONNECTIONS_PER_POOL, MIN_CONNECTIONS_PER_NODE * nodeCount)
        + Math.floor(demand.busyConnections());
  }

  private static Map<Key, Demand> sampleDemand(
      RunContext context, Workload workload, long elapsedNanos) {
    Map<Key, Demand> demands = new LinkedHashMap<>();
    double ratePerDraw = workload.getRate(elapsedNanos) / DRAWS_PER_INSTANT;
    for (int index = 0; index < DRAWS_PER_INSTANT; index++) {
      OperationGenerator.Draw draw = workload.drawOperation(elapsedNanos);
      OperationClass.Pool pool = draw.operationClass().pool;
      double serviceSeconds = pool.serviceTimeBudgetSeconds;
      if (workload.hasHotKeys()) {
        serviceSeconds =
            pool == OperationClass.Pool.READS ? HOT_READ_BUDGET_SECONDS : HOT_UPDATE_BUDGET_SECONDS;
      }
      if (draw.region() != draw.clientSite()) {
        serviceSeconds +=
            GUEST_ROUND_TRIPS
                * context.cluster().getRttMillis(draw.region(), draw.clientSite())
                / 1e3;
      }
      demands.merge(
          new Key(draw.clientSite(), pool),
          new Demand(ratePerDraw, ratePerDraw * serviceSeconds),
          (first, second) ->
              new Demand(
                  first.rate() + second.rate(),
                  first.busyConnections() + second.busyConnections()));
    }
    return demands;
  }
}
