package dev.muro.catalog;

import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calling convention of trigger functions. For each table, such a function is an ordinary
 * routine whose parameters are NEW, OLD and the TG_ variables.
 */
public final class TriggerFunctions {
  public static final List<RoutineDescriptor.Column> RESULT =
      List.of(new RoutineDescriptor.Column("", SqlType.of(TypeKind.TRIGGER)));

  /** Separates the table from the signature in a routine key. No name contains it. */
  private static final char KEY_SEPARATOR = '\0';

  private static final List<String> TEXT_VARIABLES = List.of("tg_when", "tg_level", "tg_op");
  private static final List<String> NAME_VARIABLES =
      List.of("tg_name", "tg_relname", "tg_table_name", "tg_table_schema");

  private TriggerFunctions() {}

  /** Returns the key by which {@code trigger} calls its function. */
  public static String formatRoutineKey(TriggerDescriptor trigger) {
    return trigger.tableName() + KEY_SEPARATOR + trigger.getFunctionSignature();
  }

  public static boolean isTriggerKey(String routineKey) {
    return routineKey.indexOf(KEY_SEPARATOR) >= 0;
  }

  /** Returns the signature under which the catalog has the routine of {@code routineKey}. */
  public static String getDeclaredSignature(String routineKey) {
    return routineKey.substring(routineKey.indexOf(KEY_SEPARATOR) + 1);
  }

  static RoutineDescriptor resolveKey(Catalog catalog, String key) {
    int separator = key.indexOf(KEY_SEPARATOR);
    return specializeFor(
        RoutineDescriptor.resolveKey(catalog, getDeclaredSignature(key)),
        RowTypes.describeRow(catalog.getTable(key.substring(0, separator))));
  }

  /** Returns the form of {@code function} for the rows of {@code rowType}. */
  public static RoutineDescriptor specializeFor(RoutineDescriptor function, RowType rowType) {
    Map<String, SqlType> variables = new LinkedHashMap<>();
    variables.put("new", rowType.toSqlType());
    variables.put("old", rowType.toSqlType());
    TEXT_VARIABLES.forEach(name -> variables.put(name, SqlType.TEXT));
    NAME_VARIABLES.forEach(name -> variables.put(name, SqlType.NAME));
    variables.put("tg_relid", SqlType.OID);
    variables.put("tg_nargs", SqlType.INT4);
    variables.put("tg_argv", SqlType.TEXT.getArrayType());
    return function.withInterface(
        variables.entrySet().stream()
            .map(
                entry ->
                    new RoutineDescriptor.Parameter(
                        entry.getKey(), entry.getValue(), true, false, null, false))
            .toList(),
        List.of(new RoutineDescriptor.Column("", rowType.toSqlType())),
        false);
  }

  /** Returns the arguments of {@link #specializeFor}, with NULL for the first two, NEW and OLD. */
  public static @Nullable Object[] createArguments(
      Catalog catalog, TriggerDescriptor trigger, TriggerDescriptor.Event event) {
    return createArguments(catalog, trigger, event, trigger.tableName());
  }

  /** As above, for a row of {@code relationName}: the trigger's table, or a partition of it. */
  public static @Nullable Object[] createArguments(
      Catalog catalog,
      TriggerDescriptor trigger,
      TriggerDescriptor.Event event,
      String relationName) {
    return new @Nullable Object[] {
      null,
      null,
      trigger.isBefore() ? "BEFORE" : "AFTER",
      trigger.isRowLevel() ? "ROW" : "STATEMENT",
      event.name(),
      trigger.name(),
      Schemas.splitName(catalog, relationName).name(),
      Schemas.splitName(catalog, relationName).name(),
      Schemas.getSchema(catalog, relationName),
      new ObjectIdentifiers(catalog).getRelationOid(relationName),
      (long) trigger.arguments().size(),
      trigger.arguments().isEmpty() ? null : SqlArray.ofLowerBound(0, trigger.arguments())
    };
  }
}
