package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.Operation.Payout;
import dev.muro.check.workload.Session.Request;
import java.sql.SQLException;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Workers that each pay an order without a payout, which they claim with SKIP LOCKED. The eligible
 * orders follow the time, so all sites compete for the same ones.
 */
final class QueueWorkload {
  static final int ORDER_COUNT = 5000;

  private static final long ORDER_MICROS = 200_000;
  private static final int WINDOW_SIZE = 10;
  private static final String FEATURE_NOT_SUPPORTED = "0A000";
  private static final String CLAIM =
      """
      SELECT o.id FROM muro_check_orders o LEFT JOIN muro_check_payouts p ON p.order_id = o.id
      WHERE p.call_id IS NULL AND o.id >= ? AND o.id < ?
      ORDER BY o.id LIMIT 1
      """;

  private QueueWorkload() {}

  /** A call that finds no order inserts a payout without one, so that each call writes one row. */
  static Payout runPayout(Session session, long callId, long nowMicros, RandomGenerator random) {
    long firstOrder = nowMicros / ORDER_MICROS % ORDER_COUNT;
    boolean locksBothTables = random.nextInt(4) == 0;
    Call call =
        session.runCall(
            callId,
            0,
            () -> {
              List<List<String>> orders = claimOrder(session, firstOrder, locksBothTables);
              session.execute(
                  orders.isEmpty()
                      ? Request.of("INSERT INTO muro_check_payouts VALUES (?, NULL)", callId)
                      : Request.of(
                          "INSERT INTO muro_check_payouts VALUES (?, ?)",
                          callId,
                          Long.parseLong(orders.getFirst().getFirst())));
              session.commit();
            });
    return new Payout(call);
  }

  /** PostgreSQL refuses to lock the nullable side. An order that is returned anyway is paid. */
  private static List<List<String>> claimOrder(
      Session session, long firstOrder, boolean locksBothTables) throws SQLException {
    session.execute(Request.of("BEGIN"));
    String sql = CLAIM + (locksBothTables ? "FOR UPDATE" : "FOR UPDATE OF o") + " SKIP LOCKED";
    try {
      return session.execute(Request.of(sql, firstOrder, firstOrder + WINDOW_SIZE)).rows();
    } catch (SQLException e) {
      if (!locksBothTables || !FEATURE_NOT_SUPPORTED.equals(e.getSQLState())) {
        throw e;
      }
      session.execute(Request.of("ROLLBACK"));
      return claimOrder(session, firstOrder, false);
    }
  }
}
