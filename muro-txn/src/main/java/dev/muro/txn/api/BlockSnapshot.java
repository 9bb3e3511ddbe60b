package dev.muro.txn.api;

import java.util.concurrent.CompletableFuture;

/**
 * The fresh snapshot of a transaction block, which may read any key and never restarts. It reads
 * the keys of its own site without a wide-area trip, and makes their writers wait until it is
 * closed or its timestamp is fixed. That takes one round to all leaders, which starts when a writer
 * waits, a read leaves the site, or the snapshot has been open for some milliseconds.
 *
 * <p>Until then the timestamp can rise, but only to one at which all earlier reads have the same
 * results. Every method that shows the timestamp or relies on it blocks until it is fixed, except
 * {@link #getPresentTimestamp}.
 */
public interface BlockSnapshot extends KvSnapshot {
  /** Returns a timestamp at which all results so far are valid, or 0 before the first. */
  @Override
  long getPresentTimestamp();

  /** Returns the view at the final timestamp, which {@link #close} closes too. */
  CompletableFuture<? extends KvSnapshot> fixTimestamp();

  /**
   * Lets all writers proceed, because no further read is expected. One that follows anyway fails
   * with 57P03 if its rows and those of an earlier read have both changed.
   */
  void releaseGuards();
}
