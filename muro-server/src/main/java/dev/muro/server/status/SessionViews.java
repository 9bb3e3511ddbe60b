package dev.muro.server.status;

import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.TEXT;
import static dev.muro.types.SqlType.TIMESTAMPTZ;

import dev.muro.catalog.access.Authorizer;
import dev.muro.engine.advisory.LockClaim;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.types.AdvisoryLock;
import dev.muro.types.CatalogAccess;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Defines {@code pg_stat_activity} and {@code pg_locks} over all nodes. */
final class SessionViews {
  private static final SqlType INET = SqlType.of(TypeKind.INET);
  private static final SqlType OID = SqlType.of(TypeKind.OID);

  /**
   * A lock on {@code relationOid} or the transaction {@code transactionNumber}, or an advisory one.
   */
  record LockRow(
      @Nullable Long relationOid,
      @Nullable Long transactionNumber,
      @Nullable AdvisoryLock advisory,
      String virtualTransaction,
      @Nullable Integer processId,
      String mode,
      boolean isGranted) {
    LockRow(
        @Nullable Long relationOid,
        @Nullable Long transactionNumber,
        TransactionId holder,
        @Nullable Integer processId,
        String mode,
        boolean isGranted) {
      this(
          relationOid,
          transactionNumber,
          null,
          holder.gateway().value() + "/" + holder.sequence(),
          processId,
          mode,
          isGranted);
    }

    LockRow(LockClaim claim, boolean isGranted) {
      this(
          null,
          null,
          claim.lock(),
          claim.lease().node().value() + "/0",
          claim.processId(),
          claim.lock().getModeName(),
          isGranted);
    }
  }

  private SessionViews() {}

  static ViewDefinition<SessionInfo> defineActivity(AdminService admin, Authorizer privileges) {
    return new ViewDefinition<SessionInfo>(
            "pg_catalog",
            "pg_stat_activity",
            context ->
                admin
                    .listSessions(
                        true,
                        userId -> {
                          int roleId = CurrentRole.getId(context);
                          return roleId == CurrentRole.BOOTSTRAP_ID
                              || privileges.controlsSessionsOf(roleId, userId);
                        })
                    .value())
        .addColumn("datname", TEXT, row -> row.activity().database())
        .addColumn("pid", INT4, row -> (long) row.activity().processId())
        .addColumn("usename", TEXT, row -> row.activity().user())
        .addColumn("application_name", TEXT, row -> row.activity().applicationName())
        .addColumn("backend_start", TIMESTAMPTZ, row -> toInstant(row.activity().startMicros()))
        .addColumn(
            "xact_start", TIMESTAMPTZ, row -> toInstant(row.activity().transactionStartMicros()))
        .addColumn("query_start", TIMESTAMPTZ, row -> toInstant(row.activity().queryStartMicros()))
        .addColumn("state", TEXT, row -> row.activity().state())
        .addColumn("query", TEXT, row -> row.activity().query())
        .addColumn("backend_type", TEXT, _ -> "client backend")
        .addColumn("node_name", TEXT, SessionInfo::nodeName)
        .addColumn("client_addr", INET, row -> parseAddress(row.activity().clientAddress()))
        .addColumn("wait_event_type", TEXT, row -> describeWait(row, "Lock", "Client"))
        .addColumn("wait_event", TEXT, row -> describeWait(row, "transactionid", "ClientRead"));
  }

  private static @Nullable String describeWait(
      SessionInfo session, String lockWait, String clientWait) {
    if (!session.blockerIds().isEmpty()) {
      return lockWait;
    }
    return session.activity().state().equals("active") ? null : clientWait;
  }

  /**
   * As in PostgreSQL, row locks appear as a lock on their relation, and a wait for one as a wait
   * for its transaction.
   */
  static ViewDefinition<LockRow> defineLocks(
      SessionService sessions, Supplier<RelationIndex> relations) {
    return new ViewDefinition<LockRow>(
            "pg_catalog",
            "pg_locks",
            _ ->
                listLocks(
                    sessions.gatherReport(SessionService.Scope.HELD_LOCKS).value(),
                    relations.get()))
        .addColumn(
            "locktype",
            TEXT,
            row ->
                row.advisory() != null
                    ? "advisory"
                    : row.relationOid() == null ? "transactionid" : "relation")
        .addColumn(
            "database",
            OID,
            row -> row.transactionNumber() != null ? null : CatalogAccess.DATABASE_OID)
        .addColumn("relation", OID, LockRow::relationOid)
        .addColumn("page", INT4, _ -> null)
        .addColumn("tuple", SqlType.INT2, _ -> null)
        .addColumn("virtualxid", TEXT, _ -> null)
        .addColumn("transactionid", SqlType.INT8, LockRow::transactionNumber)
        .addColumn(
            "classid",
            OID,
            row -> row.advisory() == null ? null : row.advisory().key() >>> Integer.SIZE)
        .addColumn(
            "objid",
            OID,
            row ->
                row.advisory() == null ? null : Integer.toUnsignedLong((int) row.advisory().key()))
        .addColumn(
            "objsubid",
            SqlType.INT2,
            row -> row.advisory() == null ? null : (row.advisory().isPair() ? 2L : 1L))
        .addColumn("virtualtransaction", TEXT, LockRow::virtualTransaction)
        .addColumn("pid", INT4, row -> row.processId() == null ? null : (long) row.processId())
        .addColumn("mode", TEXT, LockRow::mode)
        .addColumn("granted", SqlType.BOOLEAN, LockRow::isGranted)
        .addColumn("fastpath", SqlType.BOOLEAN, _ -> false);
  }

  private static List<LockRow> listLocks(SessionReport report, RelationIndex relations) {
    WaitGraph waits = new WaitGraph(report);
    Set<LockRow> rows = new LinkedHashSet<>();
    for (HolderReport holder : report.holders()) {
      TransactionId id = holder.transaction();
      Integer processId = waits.findProcessId(id);
      rows.add(new LockRow(null, toNumber(id), id, processId, "ExclusiveLock", true));
      for (Lock lock : holder.heldLocks()) {
        Long oid = relations.findRelationOid(lock.range().start());
        boolean isShared = lock.mode() == LockMode.PRESENCE || lock.mode() == LockMode.SHARED;
        if (oid != null) {
          rows.add(
              new LockRow(
                  oid, null, id, processId, isShared ? "RowShareLock" : "RowExclusiveLock", true));
        }
      }
      if (waits.isWaiting(holder)) {
        holder
            .blockers()
            .forEach(
                blocker ->
                    rows.add(
                        new LockRow(null, toNumber(blocker), id, processId, "ShareLock", false)));
      }
    }
    report.grantedClaims().forEach(claim -> rows.add(new LockRow(claim, true)));
    report.waitingClaims().forEach(claim -> rows.add(new LockRow(claim, false)));
    return List.copyOf(rows);
  }

  /** An inet has no IPv6 zone. */
  private static @Nullable Object parseAddress(@Nullable String address) {
    return address == null || address.isEmpty()
        ? null
        : TextFormat.parse(address.replaceFirst("%.*", ""), INET, EvaluationContext.EMPTY);
  }

  private static long toNumber(TransactionId id) {
    return ((long) id.gateway().value() << 44) + id.sequence();
  }

  private static @Nullable Instant toInstant(@Nullable Long epochMicros) {
    return epochMicros == null ? null : DateTimes.toInstant(epochMicros);
  }
}
