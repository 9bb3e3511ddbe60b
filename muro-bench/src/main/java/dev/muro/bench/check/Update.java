package dev.muro.bench.check;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.concurrent.TimeUnit;

/** An update that a client sent, with its outcome. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Update.Transfer.class),
  @JsonSubTypes.Type(Update.AddressChange.class),
  @JsonSubTypes.Type(Update.RateChange.class),
  @JsonSubTypes.Type(Update.InterestRun.class),
  @JsonSubTypes.Type(Update.MonthRemoval.class)
})
public sealed interface Update {
  /** Moves money and adds one row of {@code transactions} to each of the two accounts. */
  record Transfer(
      long transferId,
      int payerIndex,
      int payeeIndex,
      long amountCents,
      Interval interval,
      Outcome outcome)
      implements Update {}

  /**
   * Sets a customer's address to one that no other update uses.
   *
   * @param hasUnknownAttempt an attempt may take effect even after a retry was acknowledged
   */
  record AddressChange(
      int customerIndex,
      long houseNumber,
      Interval interval,
      Outcome outcome,
      boolean hasUnknownAttempt)
      implements Update {}

  /** Sets a row of {@code rates} to a quote that no other update uses. */
  record RateChange(
      int rateIndex, long quote, Interval interval, Outcome outcome, boolean hasUnknownAttempt)
      implements Update {}

  /** Removes the oldest month of the history, atomically for each account. */
  record MonthRemoval(Interval interval, Outcome outcome) implements Update {}

  /**
   * Adds a row with {@code transferId} to every account but the bank's own, which gets a row for
   * each chunk.
   */
  record InterestRun(long transferId, Interval interval, Outcome outcome) implements Update {
    /** No teller transfer has an identifier this far before the run's. */
    private static final long DEBIT_OFFSET_MICROS = TimeUnit.DAYS.toMicros(30);

    /** A chunk's debit has this identifier plus that of its lowest account. */
    public static long computeDebitBase(long transferId) {
      return transferId - DEBIT_OFFSET_MICROS;
    }
  }
}
