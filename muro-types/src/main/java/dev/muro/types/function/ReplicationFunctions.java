package dev.muro.types.function;

import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.ExportedSnapshot;
import dev.muro.types.Lsns;
import dev.muro.types.SessionAccess;
import dev.muro.types.SessionValues;
import dev.muro.types.SlotAccess;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.format.BinaryFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** The functions for replication slots and exported snapshots. A position is {@code text}. */
final class ReplicationFunctions {
  static final String CREATE_SLOT = "pg_create_logical_replication_slot";
  static final String ADVANCE_SLOT = "pg_replication_slot_advance";

  private static final List<String> CURRENT_LSN_NAMES =
      List.of("pg_current_wal_lsn", "pg_current_wal_insert_lsn", "pg_current_wal_flush_lsn");
  private static final List<String> TRANSACTION_ID_NAMES =
      List.of("pg_current_xact_id", "txid_current");
  private static final int SESSION_BITS = 13;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final Set<String> OTHER_NAMES =
      Set.of(
          PlanFunctions.PREFIX + CREATE_SLOT,
          PlanFunctions.PREFIX + ADVANCE_SLOT,
          "pg_drop_replication_slot",
          "pg_export_snapshot");

  private ReplicationFunctions() {}

  /** Returns whether the function {@code name} needs the session. */
  static boolean needsSession(String name) {
    return CURRENT_LSN_NAMES.contains(name)
        || TRANSACTION_ID_NAMES.contains(name)
        || OTHER_NAMES.contains(name);
  }

  static void register(FunctionList functions) {
    List<TypeKind> parameters = List.of(TEXT, TEXT, BOOLEAN, BOOLEAN);
    for (int count = 2; count <= parameters.size(); count++) {
      functions.addVolatile(
          PlanFunctions.PREFIX + CREATE_SLOT,
          parameters.subList(0, count),
          TEXT_ARRAY,
          ReplicationFunctions::createSlot);
    }
    functions.addVolatile(
        PlanFunctions.PREFIX + ADVANCE_SLOT,
        List.of(TEXT, TEXT),
        TEXT_ARRAY,
        (values, context) ->
            toColumn(
                authorizeChange(context)
                    .advanceSlot((String) values[0], Lsns.parse((String) values[1]))));
    functions.addUnary(
        PlanFunctions.PREFIX + "slot_name", TEXT, TEXT_ARRAY, name -> SqlArray.of(List.of(name)));
    functions.addVolatile(
        "pg_drop_replication_slot",
        List.of(TEXT),
        TypeKind.VOID,
        (values, context) -> {
          authorizeChange(context).dropSlot((String) values[0], /* waitsForOwner= */ false);
          return "";
        });
    for (String name : CURRENT_LSN_NAMES) {
      functions.addVolatile(
          name, List.of(), TEXT, (_, context) -> Lsns.format(readCurrentLsn(context)));
    }
    functions.addStable("pg_last_wal_receive_lsn", List.of(), TEXT, (_, _) -> null);
    functions.addStable("pg_last_wal_replay_lsn", List.of(), TEXT, (_, _) -> null);
    for (String name : TRANSACTION_ID_NAMES) {
      functions.addStable(
          name, List.of(), TypeKind.INT8, (_, context) -> getTransactionId(context));
    }
    functions.addBinary(
        "pg_wal_lsn_diff",
        TEXT,
        TEXT,
        TypeKind.NUMERIC,
        (left, right) -> toNumeric(left).subtract(toNumeric(right)));
    functions.addVolatile(
        "pg_export_snapshot",
        List.of(),
        TEXT,
        (_, context) -> context.getAttachment(ExportedSnapshot.Source.class).exportSnapshot().id());
  }

  private static Object createSlot(Object[] values, EvaluationContext context) {
    if (values.length > 3 && (Boolean) values[3]) {
      throw new MuroException(SqlState.FEATURE_NOT_SUPPORTED, "a two-phase slot is not supported");
    }
    boolean isTemporary = values.length > 2 && (Boolean) values[2];
    return toColumn(
        authorizeChange(context).createSlot((String) values[0], (String) values[1], isTemporary));
  }

  /** Transactions have no counter, so this joins the start time and a hash of the session. */
  private static long getTransactionId(EvaluationContext context) {
    long micros =
        BinaryFormat.toPostgresMicros(DateTimes.toEpochMicros(context.getTransactionTime()));
    long processId =
        Long.parseLong(context.getSettings().getOrDefault(SessionValues.PROCESS_ID, "0"));
    return micros << SESSION_BITS | (processId * HASH_MULTIPLIER) >>> (Long.SIZE - SESSION_BITS);
  }

  private static SqlArray toColumn(long lsn) {
    return SqlArray.of(List.of(Lsns.format(lsn)));
  }

  private static BigDecimal toNumeric(Object lsn) {
    return new BigDecimal(Long.toUnsignedString(Lsns.parse((String) lsn)));
  }

  /** In a block, this is the position of its snapshot, from which a stream continues exactly. */
  private static long readCurrentLsn(EvaluationContext context) {
    OptionalLong timestamp =
        context.getAttachment(ExportedSnapshot.Source.class).findSnapshotTimestamp();
    return timestamp.isPresent()
        ? Lsns.getEndLsn(timestamp.getAsLong())
        : context.getAttachment(SessionAccess.class).getSlots().readCurrentLsn();
  }

  private static SlotAccess authorizeChange(EvaluationContext context) {
    SlotAccess slots = context.getAttachment(SessionAccess.class).getSlots();
    slots.checkRole(CurrentRole.getId(context));
    GatewayFunctions.prepareIrreversibleEffect(context);
    return slots;
  }
}
