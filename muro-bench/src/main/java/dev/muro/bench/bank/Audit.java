package dev.muro.bench.bank;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An analytic query of the head office with its answer, computed from the generator. Audits read
 * closed months only, so live transfers do not change their answers.
 *
 * @param expectedRows rows as {@link #formatRow} prints them, sorted
 * @param shippingBytes what sending each table's filtered and projected rows to the head office
 *     takes, at 8 bytes for a bigint, numeric or text and 4 for an int
 */
public record Audit(String name, String sql, List<String> expectedRows, long shippingBytes) {
  private static final int HIGH_RISK_CUSTOMER_COUNT = 300;

  /** Prints a row so that numbers of equal value are equal, whatever their type and scale. */
  public static String formatRow(Object... values) {
    return Arrays.stream(values)
        .map(
            value ->
                value instanceof BigDecimal number
                    ? number.stripTrailingZeros().toPlainString()
                    : String.valueOf(value))
        .collect(Collectors.joining("|"));
  }

  /** Reads all {@code rows} through {@link #formatRow}. */
  public static List<String> formatRows(ResultSet rows) throws SQLException {
    List<String> formattedRows = new ArrayList<>();
    Object[] values = new Object[rows.getMetaData().getColumnCount()];
    while (rows.next()) {
      for (int column = 0; column < values.length; column++) {
        values[column] = rows.getObject(column + 1);
      }
      formattedRows.add(formatRow(values));
    }
    return formattedRows;
  }

  /** Returns all audits. This generates the whole history once. */
  public static List<Audit> createAll(Bank bank) {
    return createAll(bank, /* skipsOldestMonth= */ false);
  }

  /** With {@code skipsOldestMonth}, the answers are the same whether or not that month exists. */
  public static List<Audit> createAll(Bank bank, boolean skipsOldestMonth) {
    long endMicros = Bank.getMicrosBeforeHistoryEnd(0);
    long startMicros =
        skipsOldestMonth
            ? bank.getOldestMonthEndMicros()
            : Bank.getMicrosBeforeHistoryEnd(bank.getParameters().historyMonths());
    long lastMonthMicros = Bank.getMicrosBeforeHistoryEnd(1);
    long dormantSinceMicros =
        (Bank.getMicrosBeforeHistoryEnd(bank.getParameters().historyMonths()) + endMicros) / 2;
    int minRiskScore =
        Bank.RISK_SCORE_LIMIT
            - Math.ceilDiv(
                HIGH_RISK_CUSTOMER_COUNT * Bank.RISK_SCORE_LIMIT,
                bank.getParameters().customerCount());
    long customers = bank.getParameters().customerCount();
    long accounts = bank.getParameters().accountCount();
    HistoryTotals totals =
        IntStream.range(0, bank.getParameters().accountCount())
            .parallel()
            .collect(
                () -> new HistoryTotals(bank, minRiskScore, startMicros, dormantSinceMicros),
                HistoryTotals::addAccount,
                HistoryTotals::addAll);
    long lastMonthRows = totals.lastMonthRowCount;
    GroupTotals counterpartyHistory = new GroupTotals();
    totals.highRiskCounterparties.stream()
        .forEach(
            account ->
                bank.generateHistory(account, startMicros, endMicros)
                    .forEach(
                        row ->
                            counterpartyHistory.add(
                                Long.toString(bank.getAccountId(account)), row.amountCents())));

    String end = Bank.formatTimestampConstant(endMicros);
    String wholeHistory =
        skipsOldestMonth
            ? "BETWEEN %s AND %s"
                .formatted(
                    Bank.formatTimestampConstant(startMicros),
                    Bank.formatTimestampConstant(endMicros - 1))
            : "< " + end;
    String lastMonth = Bank.formatTimestampConstant(lastMonthMicros);
    return List.of(
        new Audit(
            "segment_totals",
            """
            SELECT c.region_id, c.segment, count(*), sum(t.amount)
            FROM customers c
            JOIN accounts a ON a.customer_id = c.customer_id
            JOIN transactions t ON t.account_id = a.account_id
            WHERE t.posted_at >= %s AND t.posted_at < %s
            GROUP BY c.region_id, c.segment
            """
                .formatted(lastMonth, end),
            totals.segmentTotals.formatRows(),
            computeRemoteBytes(bank, 20 * customers + 16 * accounts + 16 * lastMonthRows)),
        new Audit(
            "region_flows",
            """
            SELECT c.region_id, pc.region_id, count(*), sum(t.amount)
            FROM customers c
            JOIN accounts a ON a.customer_id = c.customer_id
            JOIN transactions t ON t.account_id = a.account_id
            JOIN accounts pa ON pa.account_id = t.counterparty_id
            JOIN customers pc ON pc.customer_id = pa.customer_id
            WHERE t.posted_at >= %s AND t.posted_at < %s
            GROUP BY c.region_id, pc.region_id
            """
                .formatted(lastMonth, end),
            totals.flows.formatRows(),
            computeRemoteBytes(bank, 12 * customers + 16 * accounts + 24 * lastMonthRows)),
        new Audit(
            "high_risk_counterparties",
            """
            SELECT h.account_id, count(*), sum(h.amount)
            FROM transactions h
            WHERE h.posted_at %s AND h.account_id IN (
              SELECT t.counterparty_id
              FROM customers c
              JOIN accounts a ON a.customer_id = c.customer_id
              JOIN transactions t ON t.account_id = a.account_id
              WHERE c.risk_score >= %d AND t.posted_at %s)
            GROUP BY h.account_id
            """
                .formatted(wholeHistory, minRiskScore, wholeHistory),
            counterpartyHistory.formatRows(),
            computeRemoteBytes(
                bank,
                8 * HIGH_RISK_CUSTOMER_COUNT
                    + 16 * accounts
                    + 24 * bank.getParameters().historyRowCount())),
        new Audit(
            "dormant_accounts",
            """
            SELECT a.product_id, count(*), sum(a.credit_limit)
            FROM accounts a
            WHERE NOT EXISTS (
              SELECT 1 FROM transactions t
              WHERE t.account_id = a.account_id AND t.posted_at >= %s AND t.posted_at < %s)
            GROUP BY a.product_id
            """
                .formatted(Bank.formatTimestampConstant(dormantSinceMicros), end),
            totals.dormantAccounts.formatRows(),
            computeRemoteBytes(bank, 20 * accounts + 8 * totals.recentRowCount)),
        new Audit(
            "skewed_exposure",
            """
            SELECT pa.product_id, count(*), sum(abs(t.amount - pa.credit_limit))
            FROM transactions t
            JOIN accounts pa ON pa.account_id = t.counterparty_id
            WHERE t.posted_at >= %s AND t.posted_at < %s
            GROUP BY pa.product_id
            """
                .formatted(lastMonth, end),
            totals.exposure.formatRows(),
            computeRemoteBytes(bank, 20 * accounts + 16 * lastMonthRows)));
  }

  /** Returns the query whose answer is the same at every moment, while money moves. */
  public static Audit createTrialBalance(Bank bank) {
    return new Audit(
        "trial_balance",
        "SELECT count(*), sum(balance) FROM accounts",
        List.of(
            formatRow(
                bank.getParameters().accountCount(),
                Bank.toMoney(bank.computeTotalBalanceCents()))),
        computeRemoteBytes(bank, 8L * bank.getParameters().accountCount()));
  }

  /** Leaves out the head office's own region. */
  private static long computeRemoteBytes(Bank bank, long totalBytes) {
    return totalBytes - totalBytes / bank.getParameters().regionCount();
  }

  /** Returns whether {@code actualRows} are the expected rows, in any order. */
  public boolean matchesRows(List<String> actualRows) {
    return actualRows.stream().sorted().toList().equals(expectedRows);
  }

  /** Describes how {@code actualRows} differ from the expected rows. */
  public String describeDifference(List<String> actualRows) {
    TreeSet<String> missingRows = new TreeSet<>(expectedRows);
    actualRows.forEach(missingRows::remove);
    TreeSet<String> unexpectedRows = new TreeSet<>(actualRows);
    expectedRows.forEach(unexpectedRows::remove);
    return "%s returned %d rows, expected %d; first missing row: %s; first unexpected row: %s"
        .formatted(
            name,
            actualRows.size(),
            expectedRows.size(),
            missingRows.pollFirst(),
            unexpectedRows.pollFirst());
  }
}
