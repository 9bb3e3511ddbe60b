package dev.muro.planner.statistics;

import java.util.List;

/**
 * What one node has measured since its previous report. Lists have one entry per site, in the order
 * of {@code ClusterTopology.getAllSites}, and can lack the newest sites.
 *
 * @param cpuUtilization the share of its cores that the process has used
 * @param sentBytesPerSecond its traffic to each site, without that of analytic queries
 * @param capacityBytesPerSecond the probed capacity to each site; 0 if unknown, and empty unless
 *     the node is its site's relay
 */
record LoadReport(
    int queryCoreCount,
    double cpuUtilization,
    List<Long> sentBytesPerSecond,
    List<Long> capacityBytesPerSecond) {}
