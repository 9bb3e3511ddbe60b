package dev.muro.bench.driver;

import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.ClientHistory;
import dev.muro.bench.check.Violations;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.SiteRouting;

/** What all clients of a run share. Every component is thread-safe. */
public record RunContext(
    Bank bank,
    ClusterFile cluster,
    SiteRouting routing,
    ClientHistory history,
    Violations violations,
    FailureCounts failures) {
  /**
   * Returns the seed of a run's traffic, which differs after each run on the same data. A repeated
   * sequence of keys would find its rows in the caches.
   *
   * @param maxUpdateId the highest transfer identifier or house number before the run
   */
  long computeTrafficSeed(long maxUpdateId) {
    return bank.getParameters().seed() ^ Long.reverse(maxUpdateId);
  }

  void checkRowCount(long updateId, int actualRowCount, int expectedRowCount) {
    if (actualRowCount != expectedRowCount) {
      violations.add(
          Violations.Promise.P3,
          "update %d changed %d rows, expected %d",
          updateId,
          actualRowCount,
          expectedRowCount);
    }
  }
}
