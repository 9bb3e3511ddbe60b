package dev.muro.bench.driver;

import java.util.Locale;
import java.util.SplittableRandom;

/** The SQL in which an application writes a transfer. */
public enum TransferForm {
  /** Two additions to balances, and two inserts. */
  PLAIN(0, 2),
  /** Each update also sets {@code updated_at} and raises {@code version}. */
  STAMPED(0, 2),
  /** Each update returns the new balance, which the client writes into the posting. */
  RETURNING(1, 2),
  /** The client locks and reads both balances, and writes the values that it has computed. */
  LOCKING(1, 3),
  /** One statement with a data-modifying CTE, which ignores a repeated transfer. */
  STATEMENT(0, 0),
  /** One call of a PL/pgSQL function, which also records a fee under a generated key. */
  PROCEDURE(0, 0),
  /** Draws evenly from the forms above. */
  MIXED(0, 0),
  /**
   * Like {@code RETURNING} in one round trip: each update is a CTE of the insert of its posting.
   */
  RUNNING(1, 0);

  private final int pipelinedTripCount;
  private final int interactiveTripCount;

  TransferForm(int pipelinedTripCount, int interactiveTripCount) {
    this.pipelinedTripCount = pipelinedTripCount;
    this.interactiveTripCount = interactiveTripCount;
  }

  /** Returns whether a run with this option sends transfers of {@code form}. */
  public boolean includesForm(TransferForm form) {
    return this == form || (this == MIXED && form != RUNNING);
  }

  /** Returns the form of one transfer. */
  TransferForm drawForm(SplittableRandom random) {
    return this == MIXED ? values()[random.nextInt(MIXED.ordinal())] : this;
  }

  boolean hasSeveralStatements() {
    return interactiveTripCount > 0;
  }

  /** Returns how often the client waits for a statement on each account before the commit. */
  int countTripsPerAccount(boolean interactive) {
    return interactive ? interactiveTripCount : pipelinedTripCount;
  }

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
