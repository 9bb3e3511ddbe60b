package dev.muro.bench.bank;

import java.util.Locale;

/** The order in which a region's history arrives. */
public enum LoadOrder {
  /** Each account's whole history, one account after another. */
  ACCOUNT,
  /** The oldest month of all accounts, then the next one. */
  MONTH,
  /**
   * As {@link #ACCOUNT}, but each connection has its own range of accounts, as if it had a file.
   */
  RANGE;

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
