package dev.muro.cost;

import dev.muro.common.SiteId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Prices query operators and data movement. Operator terms are for one core; divide the response
 * time with {@link Cost#spreadOver}. {@link PlacementCosts} adds the terms of replication.
 */
public record CostModel(NetworkModel network, UnitCosts units) {
  /** Payload of one message of a stream. */
  private static final double STREAM_MESSAGE_BYTES = 64 * 1024;

  /** Size of a request that carries no rows. */
  static final double REQUEST_BYTES = 100;

  private static final double CACHED_GROUP_COUNT = 250_000;

  /** A key filter with this many times the keys of a hash table misses the cache as often. */
  private static final double BLOOM_DENSITY_FACTOR = 4;

  /** Measured with 3 million keys: 104 to 129 ns each in the tasks, and 121 ns at the gateway. */
  private static final double KEY_COLLECTION_PROBES = 4;

  /** Returns a model of {@code network} with {@link UnitCosts#DEFAULT}. */
  public static CostModel of(NetworkModel network) {
    return new CostModel(network, UnitCosts.DEFAULT);
  }

  /** Prices a sequential scan of {@code rowCount} rows that occupy {@code storedBytes} in all. */
  public Cost estimateScan(double rowCount, double storedBytes) {
    double cpuSeconds = units.seekSeconds() + rowCount * units.scanRowSeconds();
    double diskSeconds = storedBytes / units.diskBytesPerSecond();
    return new Cost(cpuSeconds, storedBytes, 0, 0, 0, cpuSeconds + diskSeconds);
  }

  /** Prices a task's scan of {@code columnCount} columns from cached column blocks. */
  public Cost estimateColumnScan(double rowCount, int columnCount) {
    QueryUnitCosts queries = units.queries();
    return Cost.ofCpu(
        rowCount * (queries.scanRowSeconds() + columnCount * queries.scanValueSeconds()));
  }

  /** Prices merging two inputs that are both in storage key order. */
  public Cost estimateMergeJoin(
      double childRowCount, double parentRowCount, double outputRowCount) {
    return Cost.ofCpu(
            (parentRowCount + Math.min(childRowCount, parentRowCount))
                * units.queries().mergeRowSeconds())
        .then(estimateRowProcessing(outputRowCount));
  }

  /** Prices encoding and decoding {@code valueCount} values for an exchange. */
  public Cost estimateCoding(double valueCount) {
    return Cost.ofCpu(valueCount * units.queries().codeValueSeconds());
  }

  /**
   * Prices hashing {@code rowCount} keys, and testing them against a filter of {@code keyCount}.
   */
  public Cost estimateKeyFiltering(double rowCount, double keyCount) {
    return Cost.ofCpu(
        rowCount
            * computeProbeFactor(keyCount / BLOOM_DENSITY_FACTOR)
            * units.hashRowSeconds()
            / 2);
  }

  /** Prices collecting, sorting and encoding {@code keyCount} distinct keys, or merging them. */
  public Cost estimateKeyCollection(double keyCount) {
    return Cost.ofCpu(keyCount * KEY_COLLECTION_PROBES * units.hashRowSeconds());
  }

  /** Beyond the processor's cache, a probe costs three times as much. */
  private static double computeProbeFactor(double entryCount) {
    return 1 + 2 * Math.clamp(entryCount / CACHED_GROUP_COUNT - 1, 0, 1);
  }

  /** Prices the control of one stage: its parallel tasks and the streams between sites. */
  public Cost estimateStageControl(
      double taskCount, double remoteTaskCount, double remoteStreamCount) {
    QueryUnitCosts queries = units.queries();
    return new Cost(
        taskCount * queries.taskSeconds() + remoteStreamCount * 2 * units.messageSeconds(),
        0,
        remoteTaskCount * queries.taskBytes() + remoteStreamCount * queries.streamBytes(),
        2 * (remoteTaskCount + remoteStreamCount),
        0,
        queries.taskSeconds());
  }

  /** Prices writing {@code bytes} that exceed the memory budget to disk, and reading them back. */
  public Cost estimateSpill(double bytes) {
    return new Cost(0, 2 * bytes, 0, 0, 0, 2 * bytes / units.diskBytesPerSecond())
        .then(Cost.ofCpu(bytes * units.byteSeconds()));
  }

  /** Prices {@code seekCount} index seeks that read {@code rowCount} rows and bytes in all. */
  public Cost estimateSeeks(double seekCount, double rowCount, double storedBytes) {
    return Cost.ofCpu(Math.max(0, seekCount - 1) * units.seekSeconds())
        .then(estimateScan(rowCount, storedBytes));
  }

  /** Prices a filter or a projection over {@code rowCount} rows. */
  public Cost estimateRowProcessing(double rowCount) {
    return Cost.ofCpu(rowCount * units.processRowSeconds());
  }

  /** Prices a hash join of inputs that are already at the join site. */
  public Cost estimateHashJoin(double buildRowCount, double probeRowCount, double outputRowCount) {
    // A build row is also copied and retained, so it costs twice a probe.
    return Cost.ofCpu((2 * buildRowCount + probeRowCount) * units.hashRowSeconds())
        .then(estimateRowProcessing(outputRowCount));
  }

  /** Prices a join that evaluates its condition on every pair of rows. */
  public Cost estimateNestedLoopJoin(double leftRowCount, double rightRowCount) {
    return estimateRowProcessing(leftRowCount * rightRowCount);
  }

  /** Prices a partial or final hash aggregation. */
  public Cost estimateAggregation(
      double inputRowCount, double groupCount, int keyCount, int callCount) {
    double probeFactor = computeProbeFactor(groupCount);
    double hashedRowCount = keyCount == 0 ? 0 : probeFactor * inputRowCount + 2 * groupCount;
    return Cost.ofCpu(hashedRowCount * units.hashRowSeconds())
        .then(estimateRowProcessing(inputRowCount * callCount));
  }

  /** Prices a sort of {@code rowCount} rows that keeps only the first {@code keptRowCount}. */
  public Cost estimateSort(double rowCount, double keptRowCount) {
    double depth = Math.log(Math.max(2, Math.min(rowCount, keptRowCount))) / Math.log(2);
    return Cost.ofCpu(rowCount * depth * units.compareSeconds());
  }

  /** Prices sending {@code bytes} one way. Within a site it uses no wide-area resources. */
  public Cost estimateTransfer(SiteId source, SiteId destination, double bytes) {
    double messageCount = Math.max(1, bytes / STREAM_MESSAGE_BYTES);
    double cpuSeconds = messageCount * units.messageSeconds() + bytes * units.byteSeconds();
    double seconds = network.getLink(source, destination).getDeliverySeconds(bytes);
    return source.equals(destination)
        ? new Cost(cpuSeconds, 0, 0, 0, 0, seconds)
        : new Cost(cpuSeconds, 0, bytes, messageCount, 0, seconds);
  }

  /** Prices the time that one thread needs for sending {@code bytes}, which a transfer omits. */
  public Cost estimateSending(double bytes) {
    return Cost.ofDelay(bytes * units.byteSeconds() / 2);
  }

  /** Prices a request from {@code client} to {@code server} and its response. */
  public Cost estimateRoundTrip(
      SiteId client, SiteId server, double requestBytes, double responseBytes) {
    return estimateTransfer(client, server, requestBytes)
        .then(estimateTransfer(server, client, responseBytes));
  }

  /**
   * Prices concurrent {@code flows}: a gather, a broadcast or a repartition. Flows on one link
   * share its capacity, and wide-area flows into one site share its inbound capacity.
   */
  public Cost estimateExchange(Collection<Flow> flows) {
    record Ends(SiteId source, SiteId destination) {}
    Map<Ends, Double> bytesByLink = new LinkedHashMap<>();
    Map<SiteId, Double> inboundBytesBySite = new LinkedHashMap<>();
    for (Flow flow : flows) {
      bytesByLink.merge(new Ends(flow.source(), flow.destination()), flow.bytes(), Double::sum);
      if (!flow.source().equals(flow.destination())) {
        inboundBytesBySite.merge(flow.destination(), flow.bytes(), Double::sum);
      }
    }
    Cost total = Cost.ZERO;
    for (Map.Entry<Ends, Double> link : bytesByLink.entrySet()) {
      Ends ends = link.getKey();
      total = total.alongside(estimateTransfer(ends.source(), ends.destination(), link.getValue()));
    }
    for (double bytes : inboundBytesBySite.values()) {
      total = total.alongside(Cost.ofDelay(bytes / network.getSiteInboundBytesPerSecond()));
    }
    return total;
  }

  /** Prices one round in which {@code client} reads {@code keyCount} keys from {@code server}. */
  public Cost estimateRead(SiteId client, SiteId server, double keyCount, double resultBytes) {
    return estimateRoundTrip(client, server, REQUEST_BYTES * Math.max(1, keyCount), resultBytes)
        .then(Cost.ofCpu(keyCount * units.seekSeconds()));
  }
}
