package dev.muro.check.ledger;

import java.util.List;
import java.util.stream.LongStream;

/**
 * The rows that the ledger starts with. Each is a function of its index, so the checker needs no
 * copy. Identifiers are scattered: the region of a customer or account is its id modulo {@code
 * regionCount}.
 */
public record LedgerData(int regionCount, long postingCount) {
  public static final long OPENING_CENTS = 100_000;

  private static final int SEGMENT_COUNT = 5;
  private static final int POSTINGS_PER_CUSTOMER = 30;
  private static final int MIN_CUSTOMERS_PER_REGION = 100;
  private static final int ROWS_PER_INSERT = 10_000;

  public long countCustomers() {
    return regionCount
        * Math.max(MIN_CUSTOMERS_PER_REGION, postingCount / POSTINGS_PER_CUSTOMER / regionCount);
  }

  public long countAccounts() {
    return 2 * countCustomers();
  }

  public long findCustomer(long account) {
    return account % countCustomers();
  }

  long findRegion(long account) {
    return account % regionCount;
  }

  long findSegment(long account) {
    return findCustomer(account) / regionCount % SEGMENT_COUNT;
  }

  /** Returns a loaded posting. Account 0 is the counterparty of 30% of them. */
  public Posting computePosting(long index) {
    return new Posting(
        index * countAccounts() / postingCount,
        -1 - index,
        index % 10 < 3 ? 0 : index * 7919 % countAccounts(),
        index * 31 % 1009 - 400);
  }

  /** Returns the inserts of each table, parents first. Those of one table can run concurrently. */
  public List<List<String>> listInserts() {
    long accountCount = countAccounts();
    return List.of(
        formatInserts("regions", "i", regionCount),
        formatInserts(
            "customers",
            "i, i %% %d, i / %d %% %d".formatted(regionCount, regionCount, SEGMENT_COUNT),
            countCustomers()),
        formatInserts(
            "balances",
            "i, i %% %d, 'MU' || i::text, %d * 0.01, 0, now()"
                .formatted(countCustomers(), OPENING_CENTS),
            accountCount),
        formatInserts(
            "postings",
            """
            i * %d / %d, -1 - i, CASE WHEN i %% 10 < 3 THEN 0 ELSE i * 7919 %% %d END,
            (i * 31 %% 1009 - 400) * 0.01
            """
                .formatted(accountCount, postingCount, accountCount),
            postingCount));
  }

  private static List<String> formatInserts(String tableSuffix, String values, long rowCount) {
    return LongStream.iterate(0, first -> first < rowCount, first -> first + ROWS_PER_INSERT)
        .mapToObj(
            first ->
                "INSERT INTO muro_check_%s SELECT %s FROM generate_series(%d::bigint, %d) AS s (i)"
                    .formatted(
                        tableSuffix,
                        values,
                        first,
                        Math.min(rowCount, first + ROWS_PER_INSERT) - 1))
        .toList();
  }
}
