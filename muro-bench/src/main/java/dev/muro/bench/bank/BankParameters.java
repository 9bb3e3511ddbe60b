package dev.muro.bench.bank;

/** Everything that determines the generated data. Equal parameters give equal rows. */
public record BankParameters(
    long seed,
    IdLayout idLayout,
    int regionCount,
    int customerCount,
    int accountCount,
    long historyRowCount,
    int historyMonths,
    int documentBytes) {
  private static final int MIN_CUSTOMERS_PER_REGION = 200;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;

  public BankParameters {
    if (regionCount < 1 || customerCount / regionCount < MIN_CUSTOMERS_PER_REGION) {
      throw new IllegalArgumentException(
          "customerCount %d gives fewer than %d customers to each of %d regions"
              .formatted(customerCount, MIN_CUSTOMERS_PER_REGION, regionCount));
    }
    if (accountCount < customerCount) {
      throw new IllegalArgumentException(
          "accountCount %d is below customerCount %d".formatted(accountCount, customerCount));
    }
    if (historyRowCount < 0 || historyMonths < 1 || historyMonths > 600) {
      throw new IllegalArgumentException(
          "historyRowCount %d must be at least 0 and historyMonths %d must be in [1, 600]"
              .formatted(historyRowCount, historyMonths));
    }
    if (documentBytes < 0 || documentBytes > MAX_DOCUMENT_BYTES) {
      throw new IllegalArgumentException(
          "documentBytes %d is outside [0, %d]".formatted(documentBytes, MAX_DOCUMENT_BYTES));
    }
  }
}
