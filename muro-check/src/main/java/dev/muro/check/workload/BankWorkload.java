package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.Operation.Audit;
import dev.muro.check.history.Operation.Totals;
import dev.muro.check.history.Operation.Transfer;
import dev.muro.check.workload.Session.Request;
import dev.muro.check.workload.Session.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;

/** Transfers between accounts, and audits of their totals. */
final class BankWorkload {
  private static final int MAX_AMOUNT = 300;

  /** All sites use the first account of this many regions. Its balance is often near zero. */
  private static final int HOT_ACCOUNT_COUNT = 2;

  private static final String SELECT_SOLVENT =
      "SELECT count(*) FROM muro_check_accounts WHERE id = ? AND balance >= 0";
  private static final String UPDATE_BALANCE =
      "UPDATE muro_check_accounts SET balance = balance + ? WHERE id = ?";
  private static final String INSERT_ENTRY = "INSERT INTO muro_check_entries VALUES (?, ?, ?)";

  private static final String SUM_ACCOUNTS =
      "SELECT count(*) AS row_count, coalesce(sum(balance), 0) AS total FROM muro_check_accounts";
  private static final String SUM_ENTRIES =
      "SELECT count(*) AS row_count, coalesce(sum(amount), 0) AS total FROM muro_check_entries";
  private static final String COUNT_UNBALANCED =
      """
      SELECT count(*) AS row_count FROM (
        SELECT a.id FROM muro_check_accounts a
        LEFT JOIN muro_check_entries e ON e.account_id = a.id
        GROUP BY a.id, a.balance HAVING a.balance <> %d + coalesce(sum(e.amount), 0) OR a.balance < 0) unbalanced
      """
          .formatted(Schema.OPENING_BALANCE);
  private static final String SELECT_ALL_TOTALS =
      "SELECT * FROM (%s) accounts, (%s) entries, (%s) mismatches"
          .formatted(SUM_ACCOUNTS, SUM_ENTRIES, COUNT_UNBALANCED);

  private BankWorkload() {}

  static Transfer runTransfer(
      Session session, long callId, IntSupplier regions, RandomGenerator random) {
    long fromAccount = chooseAccount(regions, random);
    long toAccount;
    do {
      toAccount = chooseAccount(regions, random);
    } while (toAccount == fromAccount);
    long amount = 1L + random.nextInt(MAX_AMOUNT);
    List<Request> requests =
        List.of(
            Request.of(UPDATE_BALANCE, -amount, fromAccount),
            Request.of(UPDATE_BALANCE, amount, toAccount),
            Request.of(INSERT_ENTRY, fromAccount, callId, -amount),
            Request.of(INSERT_ENTRY, toAccount, callId, amount));
    boolean isInteractive = random.nextInt(3) == 0;
    boolean readsOwnUpdate = random.nextInt(3) == 0;
    Call call =
        session.runCall(
            callId,
            0,
            () -> {
              if (isInteractive) {
                session.execute(Request.of("BEGIN"));
                for (Request request : requests) {
                  Session.requireRowCount(1, session.execute(request).getLong(0));
                }
                if (readsOwnUpdate) {
                  Session.requireRowCount(
                      1, session.execute(Request.of(SELECT_SOLVENT, fromAccount)).getLong(0));
                }
                session.commit();
              } else {
                for (Result result : session.commitBatch(requests)) {
                  Session.requireRowCount(1, result.getLong(0));
                }
              }
            });
    return new Transfer(call, fromAccount, toAccount, amount);
  }

  /** Reads the totals with one statement, or with three in a read-only transaction. */
  static Audit runAudit(
      Session session, long callId, long maxStalenessMicros, RandomGenerator random) {
    boolean isInteractive = random.nextBoolean();
    List<Result> results = new ArrayList<>();
    Call call =
        session.runCall(
            callId,
            maxStalenessMicros,
            () -> {
              if (isInteractive) {
                session.execute(Request.of("BEGIN READ ONLY"));
                for (String sql : List.of(SUM_ACCOUNTS, SUM_ENTRIES, COUNT_UNBALANCED)) {
                  results.add(session.execute(Request.of(sql)));
                }
                session.execute(Request.of("COMMIT"));
              } else {
                results.add(session.execute(Request.of(SELECT_ALL_TOTALS)));
              }
              for (Result result : results) {
                Session.requireRowCount(1, result.rows().size());
              }
            });
    if (!call.wasAcknowledged()) {
      return new Audit(call, maxStalenessMicros, null, null);
    }
    long[] values =
        results.stream()
            .flatMap(result -> result.rows().getFirst().stream())
            .mapToLong(Long::parseLong)
            .toArray();
    Totals totals = new Totals(values[0], values[1], values[2], values[3], values[4]);
    // The entries reveal the snapshot's age, so their result must carry the mark.
    Result entries = results.get(isInteractive ? 1 : 0);
    return new Audit(call, maxStalenessMicros, entries.staleAsOfMicros(), totals);
  }

  private static long chooseAccount(IntSupplier regions, RandomGenerator random) {
    if (random.nextInt(5) == 0) {
      return Schema.computeKey(random.nextInt(HOT_ACCOUNT_COUNT), 0);
    }
    return Schema.computeKey(regions.getAsInt(), random.nextInt(Schema.ACCOUNTS_PER_REGION));
  }
}
