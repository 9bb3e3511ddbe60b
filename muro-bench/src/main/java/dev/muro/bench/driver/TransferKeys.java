package dev.muro.bench.driver;

import java.util.Locale;

/** The scope in which a transfer's key is unique. */
public enum TransferKeys {
  /** Within each of its two accounts. */
  LOCAL,
  /** Across the bank: each transfer also inserts a random key into the table {@code transfers}. */
  GLOBAL;

  /** Returns the spelling on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
