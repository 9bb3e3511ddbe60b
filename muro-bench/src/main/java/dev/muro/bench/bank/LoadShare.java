package dev.muro.bench.bank;

import java.sql.SQLException;

/**
 * The regions that one process loads, through the nodes of {@code siteIndex}. The process at the
 * head office also creates the schema and loads the reference tables.
 */
public record LoadShare(int siteIndex, int firstRegion, int endRegion, Barrier barrier) {
  /** Synchronizes the loading processes. */
  @FunctionalInterface
  public interface Barrier {
    /** Waits until all have reached {@code step}, and returns the highest {@code value}. */
    long awaitStep(String step, long value) throws SQLException, InterruptedException;
  }

  /** Returns the share of a process that loads alone. */
  public static LoadShare createWhole(int regionCount) {
    return new LoadShare(0, 0, regionCount, (_, value) -> value);
  }
}
