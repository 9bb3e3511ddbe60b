package dev.muro.server.status;

import static dev.muro.types.SqlType.BOOLEAN;
import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;

import dev.muro.engine.feed.FeedService;
import dev.muro.engine.feed.ReplicationSlot;
import dev.muro.engine.feed.SessionClaims;
import dev.muro.types.CatalogAccess;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Interval;
import dev.muro.types.Lsns;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Defines {@code pg_replication_slots} and {@code pg_stat_replication}. */
final class SlotViews {
  /** A slot, as a query in {@code database} sees it at {@code time}. */
  record SlotRow(FeedService.SlotDescription description, String database, Instant time) {
    ReplicationSlot getSlot() {
      return description.slot();
    }

    @Nullable Long findProcessId() {
      ReplicationSlot.Owner owner = getSlot().owner();
      return owner != null && description.status().state() == SessionClaims.State.HELD
          ? Long.valueOf(owner.processId())
          : null;
    }

    /** Returns null while the slot is being created. */
    @Nullable String formatPosition() {
      return getSlot().timestamp() == 0 ? null : Lsns.format(Lsns.getEndLsn(getSlot().timestamp()));
    }

    @Nullable Interval computeLag() {
      long positionMicros = TimeUnit.NANOSECONDS.toMicros(getSlot().timestamp());
      return positionMicros == 0
          ? null
          : new Interval(0, 0, Math.max(0, DateTimes.toEpochMicros(time) - positionMicros));
    }
  }

  private SlotViews() {}

  private static List<SlotRow> listRows(Supplier<FeedService> feed, EvaluationContext context) {
    String database = context.getSettings().getOrDefault(SessionValues.DATABASE, "");
    return feed.get().describeSlots().stream()
        .map(slot -> new SlotRow(slot, database, context.getStatementTime()))
        .toList();
  }

  static ViewDefinition<SlotRow> defineSlots(Supplier<FeedService> feed) {
    return new ViewDefinition<SlotRow>(
            "pg_catalog", "pg_replication_slots", context -> listRows(feed, context))
        .addColumn("slot_name", TEXT, row -> row.getSlot().name())
        .addColumn("plugin", TEXT, _ -> "pgoutput")
        .addColumn("slot_type", TEXT, _ -> "logical")
        .addColumn("datoid", SqlType.of(TypeKind.OID), _ -> CatalogAccess.DATABASE_OID)
        .addColumn("database", TEXT, SlotRow::database)
        .addColumn("temporary", BOOLEAN, row -> row.getSlot().isTemporary())
        .addColumn("active", BOOLEAN, row -> row.findProcessId() != null)
        .addColumn("active_pid", INT4, SlotRow::findProcessId)
        .addColumn("xmin", INT8, _ -> null)
        .addColumn("catalog_xmin", INT8, _ -> null)
        .addColumn("restart_lsn", TEXT, SlotRow::formatPosition)
        .addColumn("confirmed_flush_lsn", TEXT, SlotRow::formatPosition)
        .addColumn(
            "wal_status", TEXT, row -> row.description().lossReason() == null ? "reserved" : "lost")
        .addColumn("safe_wal_size", INT8, _ -> null)
        .addColumn("two_phase", BOOLEAN, _ -> false)
        .addColumn("invalidation_reason", TEXT, row -> row.description().lossReason())
        .addColumn("lag", SqlType.of(TypeKind.INTERVAL), SlotRow::computeLag);
  }

  static ViewDefinition<SlotRow> defineStreams(Supplier<FeedService> feed) {
    return new ViewDefinition<SlotRow>(
            "pg_catalog",
            "pg_stat_replication",
            context ->
                listRows(feed, context).stream()
                    .filter(row -> row.description().status().sentLsn() != Lsns.INVALID)
                    .toList())
        .addColumn("pid", INT4, SlotRow::findProcessId)
        .addColumn("slot_name", TEXT, row -> row.getSlot().name())
        .addColumn("state", TEXT, _ -> "streaming")
        .addColumn("sent_lsn", TEXT, row -> Lsns.format(row.description().status().sentLsn()))
        .addColumn("flush_lsn", TEXT, SlotRow::formatPosition)
        .addColumn("flush_lag", SqlType.of(TypeKind.INTERVAL), SlotRow::computeLag)
        .addColumn("sync_state", TEXT, _ -> "async");
  }
}
