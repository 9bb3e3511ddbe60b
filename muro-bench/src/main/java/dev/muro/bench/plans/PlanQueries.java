package dev.muro.bench.plans;

import dev.muro.bench.bank.Bank;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Queries over the benchmark's bank that vary in join shape, selectivity and grouping. */
final class PlanQueries {
  private static final String PATH =
      "customers c JOIN accounts a USING (customer_id) JOIN transactions t USING (account_id)";

  /** Each reads the months after %1$s, or the customers with a risk score above %2$d. */
  private static final List<Map.Entry<String, String>> TEMPLATES =
      List.of(
          Map.entry(
              "totals",
              "SELECT c.region_id, c.segment, sum(t.amount) FROM "
                  + PATH
                  + " WHERE t.posted_at >= %1$s GROUP BY 1, 2"),
          Map.entry(
              "flows",
              "SELECT c.region_id, p.product_id, count(*) FROM "
                  + PATH
                  + " JOIN accounts p ON p.account_id = t.counterparty_id WHERE t.posted_at >= %1$s GROUP BY 1, 2"),
          Map.entry(
              "exposure",
              "SELECT p.product_id, sum(abs(t.amount - p.credit_limit)) FROM transactions t JOIN accounts p ON p.account_id = t.counterparty_id WHERE t.posted_at >= %1$s GROUP BY 1"),
          Map.entry(
              "risky",
              "SELECT count(*), sum(h.amount) FROM transactions h WHERE h.account_id IN (SELECT t.counterparty_id FROM "
                  + PATH
                  + " WHERE c.risk_score >= %2$d)"),
          Map.entry(
              "payees",
              "SELECT t.counterparty_id, sum(t.amount) FROM transactions t WHERE t.posted_at >= %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"));

  private static final int[] MONTH_COUNTS = {1, 3, 6, 12, 24};
  private static final int[] MIN_RISK_SCORES = {99_990, 99_900, 99_000, 90_000, 50_000};

  private PlanQueries() {}

  /** Returns 25 queries by name. */
  static Map<String, String> createAll() {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int size = 0; size < MONTH_COUNTS.length; size++) {
      String start =
          Bank.formatTimestampConstant(Bank.getMicrosBeforeHistoryEnd(MONTH_COUNTS[size]));
      for (Map.Entry<String, String> template : TEMPLATES) {
        queries.put(
            template.getKey() + "-" + (size + 1),
            template.getValue().formatted(start, MIN_RISK_SCORES[size]));
      }
    }
    return queries;
  }
}
