package dev.muro.bench.check;

import dev.muro.bench.bank.LedgerRow;
import java.util.List;

/**
 * An answer that depends on updates, so that it can be judged only when their outcomes are known.
 */
public sealed interface Read {
  Interval interval();

  record Balance(int accountIndex, long balanceCents, Interval interval) implements Read {}

  record Address(int customerIndex, long houseNumber, Interval interval) implements Read {}

  /** An account's newest {@link #ROW_LIMIT} rows, newest first. */
  record Statement(int accountIndex, List<LedgerRow> rows, Interval interval) implements Read {
    public static final int ROW_LIMIT = 10;
  }

  record Rate(int rateIndex, long quote, Interval interval) implements Read {}
}
