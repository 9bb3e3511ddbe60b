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
