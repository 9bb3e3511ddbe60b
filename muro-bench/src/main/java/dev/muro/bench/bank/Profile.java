package dev.muro.bench.bank;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The clusters, data sizes and teller rates of the benchmark. A run takes the sites that it finds.
 */
public enum Profile {
  DEMO(5, 1, 0, 10_000, 25_000, 200_000, 200, 680),
  SMALL(7, 2, 0, 200_000, 500_000, 4_000_000, 200, 10_200),
  WIDE(5, 2, 0, 20_000, 50_000, 3_000_000, 2_800, 3_400),
  PINNED(6, 4, 1, 400_000, 1_000_000, 10_000_000, 100, 34_000),
  /** Five regions with as many customers and accounts as each region of {@link #FULL}. */
  REGION(5, 2, 2, 1_463_000, 3_658_000, 6_000_000, 100, 34_000),
  /** Three regions with the real accounts and the real history: 67 postings per account. */
  DEEP(3, 2, 2, 878_000, 2_195_000, 146_000_000, 0, 2_490),
  BANK(41, 2, 0, 1_200_000, 3_000_000, 20_000_000, 100, 34_000),
  FULL(41, 3, 0, 12_000_000, 30_000_000, 2_000_000_000, 0, 34_000);

  public final int siteCount;
  public final int nodesPerSite;

  /** The cores that each node of a local cluster is pinned to; 0 if nodes are not pinned. */
  public final int pinnedCoresPerNode;

  public final int customerCount;
  public final int accountCount;
  public final long historyRowCount;
  public final int documentBytes;
  public final int operationsPerSecond;

  Profile(
      int siteCount,
      int nodesPerSite,
      int pinnedCoresPerNode,
      int customerCount,
      int accountCount,
      long historyRowCount,
      int documentBytes,
      int operationsPerSecond) {
    this.siteCount = siteCount;
    this.nodesPerSite = nodesPerSite;
    this.pinnedCoresPerNode = pinnedCoresPerNode;
    this.customerCount = customerCount;
    this.accountCount = accountCount;
    this.historyRowCount = historyRowCount;
    this.documentBytes = documentBytes;
    this.operationsPerSecond = operationsPerSecond;
  }

  /** Returns the hot site's peak rate, or null if that is a share of the total rate. */
  public @Nullable Integer findHotRate() {
    return this == DEEP ? 20_400 : null;
  }

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
