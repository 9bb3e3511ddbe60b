package dev.muro.types.function;

import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CatalogAccess;
import dev.muro.types.ClusterAccess;
import dev.muro.types.ClusterAccess.SizeScope;
import dev.muro.types.EvaluationContext;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code pg_blocking_pids} and the size functions. */
public final class MonitoringFunctions {
  /**
   * The functions whose argument is a relation, which they look up in the {@link CatalogAccess}.
   */
  public static final Set<String> RELATION_FUNCTION_NAMES =
      Set.of("pg_relation_size", "pg_table_size", "pg_indexes_size", "pg_total_relation_size");

  private static final List<String> UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
  private static final Pattern SIZE_TEXT =
      Pattern.compile(
          "\\s*+([+-]?(?:[0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?)(.*)", Pattern.DOTALL);

  private MonitoringFunctions() {}

  /** Returns whether the function {@code name} needs a {@link ClusterAccess}. */
  static boolean needsCluster(String name) {
    return RELATION_FUNCTION_NAMES.contains(name)
        || name.equals("pg_blocking_pids")
        || name.equals("pg_database_size");
  }

  static void register(FunctionList functions) {
    functions.addVolatile(
        "pg_blocking_pids",
        List.of(TypeKind.INT4),
        TypeKind.INT4_ARRAY,
        (values, context) ->
            SqlArray.of(
                getCluster(context)
                    .listBlockingProcessIds(
                        IntegerFunctions.toInt(values[0]), context.getStatementTime())
                    .stream()
                    .map(Long::valueOf)
                    .toList()));
    addSizeFunction(functions, "pg_relation_size", SizeScope.RELATION);
    addSizeFunction(functions, "pg_table_size", SizeScope.RELATION);
    addSizeFunction(functions, "pg_indexes_size", SizeScope.INDEXES);
    addSizeFunction(functions, "pg_total_relation_size", SizeScope.TOTAL);
    functions.addVolatile(
        "pg_database_size", List.of(TEXT), INT8, MonitoringFunctions::estimateDatabaseBytes);
    functions.addVolatile(
        "pg_database_size",
        List.of(TypeKind.OID),
        INT8,
        MonitoringFunctions::estimateDatabaseBytes);
    functions.addUnary(
        "pg_size_pretty", INT8, TEXT, size -> formatSize(BigDecimal.valueOf((Long) size)));
    functions.addUnary(
        "pg_size_pretty", TypeKind.NUMERIC, TEXT, size -> formatSize((BigDecimal) size));
    functions.addUnary("pg_size_bytes", TEXT, INT8, text -> parseSize((String) text));
  }

  private static void addSizeFunction(FunctionList functions, String name, SizeScope scope) {
    functions.addVolatile(
        name,
        List.of(TEXT),
        INT8,
        (values, context) -> {
          SearchPath path = SearchPath.of(context);
          NamedOid relation =
              context
                  .getAttachment(CatalogAccess.class)
                  .findObject(TypeKind.REGCLASS, (String) values[0], path, path);
          if (relation == null) {
            throw new MuroException(
                SqlState.UNDEFINED_TABLE, "relation \"" + values[0] + "\" does not exist");
          }
          return getCluster(context).estimateRelationBytes(relation.oid(), scope);
        });
    functions.addVolatile(
        name,
        List.of(TypeKind.REGCLASS),
        INT8,
        (values, context) -> {
          NamedOid relation = (NamedOid) values[0];
          long sizeBytes = getCluster(context).estimateRelationBytes(relation.oid(), scope);
          return sizeBytes == 0 && !containsRelation(context, relation) ? null : sizeBytes;
        });
  }

  /** The implicit cast from oid leaves {@code relation} unnamed, even if it exists. */
  private static boolean containsRelation(EvaluationContext context, NamedOid relation) {
    String number = NamedOid.ofUnnamed(relation.oid()).name();
    if (!relation.name().equals(number)) {
      return true;
    }
    SearchPath path = SearchPath.of(context);
    NamedOid found =
        context
            .getAttachment(CatalogAccess.class)
            .findObject(TypeKind.REGCLASS, number, path, path);
    return found != null && !found.name().equals(number);
  }

  private static @Nullable Object estimateDatabaseBytes(
      Object[] values, EvaluationContext context) {
    if (values[0] instanceof String name
        && !name.equals(context.getSettings().get(SessionValues.DATABASE))) {
      throw new MuroException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
    return values[0] instanceof Long oid && oid != CatalogAccess.DATABASE_OID
        ? null
        : getCluster(context).estimateDatabaseBytes();
  }

  private static ClusterAccess getCluster(EvaluationContext context) {
    return context.getAttachment(ClusterAccess.Source.class).getClusterAccess();
  }

  /**
   * Chooses the smallest unit in which {@code sizeBytes}, rounded half away from zero, is below
   * 10,240.
   */
  private static String formatSize(BigDecimal sizeBytes) {
    BigDecimal value = sizeBytes;
    int unitIndex = 0;
    while (value.abs().compareTo(BigDecimal.valueOf(10_240)) >= 0 && unitIndex < UNITS.size() - 1) {
      unitIndex++;
      value = sizeBytes.divide(getUnitBytes(unitIndex), 0, RoundingMode.HALF_UP);
    }
    return value.toPlainString() + " " + UNITS.get(unitIndex);
  }

  private static long parseSize(String text) {
    Matcher parts = SIZE_TEXT.matcher(text);
    String unit = parts.matches() ? parts.group(2).trim() : null;
    for (int unitIndex = 0; unit != null && unitIndex < UNITS.size(); unitIndex++) {
      if (unit.isEmpty() || unit.equalsIgnoreCase(UNITS.get(unitIndex))) {
        BigDecimal number =
            (BigDecimal) TextFormat.parse(parts.group(1), SqlType.NUMERIC, EvaluationContext.EMPTY);
        try {
          return number
              .multiply(getUnitBytes(unitIndex))
              .setScale(0, RoundingMode.HALF_UP)
              .longValueExact();
        } catch (ArithmeticException e) {
          throw new MuroException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range", e);
        }
      }
    }
    throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "invalid size: \"" + text + "\"");
  }

  private static BigDecimal getUnitBytes(int unitIndex) {
    return BigDecimal.valueOf(1L << (10 * unitIndex));
  }
}
