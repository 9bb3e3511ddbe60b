package dev.muro.bench.driver;

/** What a teller asks for. */
sealed interface Operation {
  record BalanceById(int accountIndex) implements Operation {}

  record BalanceByIban(int accountIndex) implements Operation {}

  record LastTransactions(int accountIndex) implements Operation {}

  record CustomerOverview(int customerIndex) implements Operation {}

  /** An {@code interactive} transfer sends one statement per round trip. */
  record Transfer(
      int payerIndex, int payeeIndex, long amountCents, TransferForm form, boolean interactive)
      implements Operation {}

  record AddressChange(int customerIndex) implements Operation {}

  record RateLookup(int rateIndex) implements Operation {}

  record RateChange(int rateIndex) implements Operation {}
}
