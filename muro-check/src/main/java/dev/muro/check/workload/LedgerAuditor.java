package dev.muro.check.workload;

import dev.muro.check.history.Call;
import dev.muro.check.history.LedgerOperation.LedgerAudit;
import dev.muro.check.history.LedgerOperation.Window;
import dev.muro.check.ledger.AuditQuery;
import dev.muro.check.ledger.GroupTotal;
import dev.muro.check.workload.Session.Request;
import dev.muro.check.workload.Session.Result;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Runs audit joins, each with a query that identifies its snapshot. */
final class LedgerAuditor {
  /** Marks the rows that list payments. No audit has a negative group. */
  private static final long PAYMENT_GROUP = -1;

  /** Longer than the other clients' socket timeout, so a writer that it blocks is reported. */
  private static final Duration IDLE_TIME = Session.DEFAULT_SOCKET_TIMEOUT.plusSeconds(2);

  private enum Mode {
    ONE_STATEMENT,
    READ_ONLY_BLOCK,
    IDLE_BLOCK
  }

  private final PaymentRegistry registry;

  LedgerAuditor(PaymentRegistry registry) {
    this.registry = registry;
  }

  LedgerAudit runAudit(Session session, long callId, RandomGenerator random) {
    Mode mode = random.nextBoolean() ? Mode.ONE_STATEMENT : Mode.READ_ONLY_BLOCK;
    // A stale query runs on its gateway alone, so it gets the audit that reads no postings.
    return random.nextInt(8) == 0
        ? runQuery(
            session, callId, AuditQuery.TRIAL_BALANCE, mode, LedgerWorkload.STALENESS_BOUND_MICROS)
        : runQuery(session, callId, chooseQuery(random), mode, 0);
  }

  /** Runs an audit after a plain {@code BEGIN}, and leaves the transaction idle before it ends. */
  LedgerAudit runIdleAudit(Session session, long callId, RandomGenerator random) {
    return runQuery(session, callId, chooseQuery(random), Mode.IDLE_BLOCK, 0);
  }

  private LedgerAudit runQuery(
      Session session, long callId, AuditQuery query, Mode mode, long stalenessMicros) {
    Window window = registry.getWindow(stalenessMicros);
    List<Result> results = new ArrayList<>();
    Set<Long> paymentIds = new TreeSet<>();
    Map<Long, GroupTotal> totals = new TreeMap<>();
    Call call =
        session.runCall(
            callId,
            stalenessMicros,
            () -> {
              results.addAll(
                  executeQueries(session, query.getSql(), formatWindowQuery(window), mode));
              List<List<String>> rows =
                  results.stream().flatMap(each -> each.rows().stream()).toList();
              for (List<String> row : rows) {
                long group = Long.parseLong(row.getFirst());
                long value = Long.parseLong(row.get(1));
                if (group == PAYMENT_GROUP) {
                  paymentIds.add(value);
                } else {
                  totals.put(group, new GroupTotal(value, Session.parseCents(row.getLast())));
                }
              }
              Session.requireRowCount((long) paymentIds.size() + totals.size(), rows.size());
            });
    Long staleAsOfMicros = results.isEmpty() ? null : results.getFirst().staleAsOfMicros();
    return new LedgerAudit(
        call, stalenessMicros, staleAsOfMicros, query, window, paymentIds, totals);
  }

  private static List<Result> executeQueries(
      Session session, String auditSql, String windowSql, Mode mode) throws SQLException {
    if (mode == Mode.ONE_STATEMENT) {
      return List.of(session.execute(Request.of(auditSql + " UNION ALL " + windowSql)));
    }
    session.execute(Request.of(mode == Mode.IDLE_BLOCK ? "BEGIN" : "BEGIN READ ONLY"));
    Result audit = session.execute(Request.of(auditSql));
    if (mode == Mode.IDLE_BLOCK) {
      try {
        Thread.sleep(IDLE_TIME);
      } catch (InterruptedException e) {
        throw new IllegalStateException("the idle auditor was interrupted", e);
      }
    }
    Result payments = session.execute(Request.of(windowSql));
    session.execute(Request.of("COMMIT"));
    return List.of(audit, payments);
  }

  private static String formatWindowQuery(Window window) {
    String sql =
        "SELECT %d, payment_id, 0 FROM muro_check_payments WHERE payment_id >= %d"
            .formatted(PAYMENT_GROUP, window.firstId());
    return window.unknownIds().isEmpty()
        ? sql
        : window.unknownIds().stream()
            .map(String::valueOf)
            .collect(Collectors.joining(", ", sql + " OR payment_id IN (", ")"));
  }

  private static AuditQuery chooseQuery(RandomGenerator random) {
    return AuditQuery.values()[random.nextInt(AuditQuery.values().length)];
  }
}
