package dev.muro.server.status;

import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.TEXT;
import static dev.muro.types.SqlType.TIMESTAMPTZ;

import dev.muro.catalog.access.Authorizer;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.lock.Lock;
import dev.muro.txn.lock.LockMode;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.types.CatalogAccess;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Defines {@code pg_stat_activity} and {@code pg_locks} over all nodes. */
final class SessionViews {
  private static final SqlType OID = SqlType.of(TypeKind.OID);

  /** A lock on {@code relationOid}, or else on the transaction {@code transactionNumber}. */
  record LockRow(
      @Nullable Long relationOid,
      @Nullable Long transactionNumber,
      TransactionId holder,
      @Nullable Integer processId,
      String mode,
      boolean isGranted) {}

  private SessionViews() {}

  static ViewDefinition<SessionInfo> defineActivity(AdminService admin, Authorizer privileges) {
    return new ViewDefinition<SessionInfo>(
            "pg_catalog",
            "pg_stat_activity",
            context ->
                admin.listSessions(
                    true,
                    userId -> {
                      int roleId = CurrentRole.getId(context);
                      return roleId == CurrentRole.BOOTSTRAP_ID
                          || privileges.controlsSessionsOf(roleId, userId);
                    }))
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
        .addColumn("client_addr", TEXT, row -> row.activity().clientAddress())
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
            _ -> listLocks(sessions.gatherReport(SessionService.Scope.HELD_LOCKS), relations.get()))
        .addColumn(
            "locktype", TEXT, row -> row.relationOid() == null ? "transactionid" : "relation")
        .addColumn(
            "database", OID, row -> row.relationOid() == null ? null : CatalogAccess.DATABASE_OID)
        .addColumn("relation", OID, LockRow::relationOid)
        .addColumn("page", INT4, _ -> null)
        .addColumn("tuple", SqlType.INT2, _ -> null)
        .addColumn("virtualxid", TEXT, _ -> null)
        .addColumn("transactionid", SqlType.INT8, LockRow::transactionNumber)
        .addColumn("classid", OID, _ -> null)
        .addColumn("objid", OID, _ -> null)
        .addColumn("objsubid", SqlType.INT2, _ -> null)
        .addColumn(
            "virtualtransaction",
            TEXT,
            row -> row.holder().gateway().value() + "/" + row.holder().sequence())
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
    return List.copyOf(rows);
  }

  private static long toNumber(TransactionId id) {
    return ((long) id.gateway().value() << 44) + id.sequence();
  }

  private static @Nullable Instant toInstant(@Nullable Long epochMicros) {
    return epochMicros == null ? null : DateTimes.toInstant(epochMicros);
  }
}
