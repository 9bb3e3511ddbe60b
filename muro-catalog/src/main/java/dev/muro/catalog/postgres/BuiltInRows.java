package dev.muro.catalog.postgres;

import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.FunctionDefinition;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.SystemRelations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rows of the system's own relations, scalar functions and operator classes. Immutable. */
public final class BuiltInRows {
  private static final long FIRST_FUNCTION_OID = 7000;
  private static final long FIRST_OPERATOR_CLASS_OID = 10_000;
  private static final long FIRST_RELATION_OID = 12_000;
  private static final long SUPERUSER_OID = 10;

  /** PostgreSQL has syntax for these, or no counterpart. */
  private static final Set<String> UNLISTED_FUNCTIONS =
      Set.of(
          "array_slice",
          "array_subscript",
          "current_catalog",
          "current_date",
          "current_role",
          "current_timestamp",
          "greatest",
          "least",
          "localtime",
          "localtimestamp",
          "user");

  /** By OID minus {@link #FIRST_FUNCTION_OID}. */
  private static final List<FunctionDefinition> FUNCTIONS =
      FunctionRegistry.listFunctions().stream()
          .filter(
              each -> each.name().matches("[a-z]\\w*") && !UNLISTED_FUNCTIONS.contains(each.name()))
          .toList();

  private static final List<String> RELATION_NAMES = SystemRelations.listQualifiedNames();

  private final Map<BaseTable, List<SqlArray>> rows = new EnumMap<>(BaseTable.class);

  /** Creates the rows for the columns of the system's relations, by qualified name. */
  public BuiltInRows(SortedMap<String, List<RowType.Field>> relations) {
    relations.forEach(this::addRelation);
    for (int index = 0; index < FUNCTIONS.size(); index++) {
      addFunction(FIRST_FUNCTION_OID + index, FUNCTIONS.get(index));
    }
    Map<Long, String> classNames = new HashMap<>();
    for (TypeKind kind : TypeKind.values()) {
      if (kind.isComparable() && (!kind.isPseudoType() || kind.hasRowType())) {
        classNames.put(getOperatorClassOid(kind), getOperatorClassName(kind));
      }
    }
    new TreeSet<>(classNames.keySet())
        .forEach(oid -> addRow(BaseTable.OPERATOR_CLASSES, oid, classNames.get(oid)));
  }

  List<SqlArray> getRows(BaseTable table) {
    return rows.getOrDefault(table, List.of());
  }

  /** Returns the OID of a system relation, which must be one of PostgreSQL's. */
  static long getRelationOid(String qualifiedName) {
    return CatalogRows.SYSTEM_RELATION_OIDS.getOrDefault(
        qualifiedName.replaceFirst("^pg_catalog\\.", ""),
        FIRST_RELATION_OID + RELATION_NAMES.indexOf(qualifiedName));
  }

  static boolean isRelationOid(long oid) {
    return CatalogRows.SYSTEM_RELATION_OIDS.containsValue(oid)
        || (oid >= FIRST_RELATION_OID && oid < FIRST_RELATION_OID + RELATION_NAMES.size());
  }

  /** Adds the relations or the functions to the {@code index} of regclass or regproc. */
  void addObjects(BaseTable table, ObjectIndex index) {
    for (SqlArray row : getRows(table)) {
      index.addObject(
          String.valueOf(row.get(row.size() - 1)),
          String.valueOf(row.get(1)),
          false,
          Long.parseLong(String.valueOf(row.get(0))));
    }
  }

  /** Returns the default B-tree class for keys of {@code kind}. */
  static long getOperatorClassOid(TypeKind kind) {
    String name = getOperatorClassName(kind);
    return FIRST_OPERATOR_CLASS_OID
        + Arrays.stream(TypeKind.values())
            .takeWhile(other -> !getOperatorClassName(other).equals(name))
            .count();
  }

  private static String getOperatorClassName(TypeKind kind) {
    if (kind.isArray()) {
      return "array_ops";
    }
    return switch (kind) {
          case VARCHAR -> "text";
          case CIDR -> "inet";
          case ENUM -> "enum";
          case COMPOSITE, RECORD -> "record";
          case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE -> "oid";
          default -> kind.getCatalogName();
        }
        + "_ops";
  }

  private void addRelation(String qualifiedName, List<RowType.Field> columns) {
    if (!RELATION_NAMES.contains(qualifiedName)) {
      return;
    }
    String schema = qualifiedName.substring(0, qualifiedName.indexOf('.'));
    String name = qualifiedName.substring(schema.length() + 1);
    long oid = getRelationOid(qualifiedName);
    long schemaOid = schema.equals(SearchPath.SYSTEM_SCHEMA) ? 11 : 13_000;
    String kind = SystemRelations.isView(schema, name) ? "v" : "r";
    addRow(
        BaseTable.RELATIONS,
        oid,
        name,
        kind,
        0,
        columns.size(),
        0,
        false,
        false,
        null,
        SUPERUSER_OID,
        null,
        schemaOid,
        schema);
    for (int index = 0; index < columns.size(); index++) {
      SqlType type = columns.get(index).type();
      addRow(
          BaseTable.COLUMNS,
          oid,
          index + 1,
          columns.get(index).name(),
          type.getOid(),
          type.getTypeModifier(),
          type.kind().getLengthBytes(),
          false,
          "",
          null,
          null,
          type.getOid(),
          type.getTypeModifier(),
          0);
    }
  }

  private void addFunction(long oid, FunctionDefinition function) {
    List<TypeKind> kinds = function.parameterKinds();
    String arguments = kinds.stream().map(TypeKind::getSqlName).collect(Collectors.joining(", "));
    addRow(
        BaseTable.ROUTINES,
        oid,
        function.name(),
        "f",
        "internal",
        function.resultKind().getOid(),
        false,
        function.volatility().name().substring(0, 1).toLowerCase(Locale.ROOT),
        function.isStrict(),
        false,
        SqlArray.of(kinds.stream().map(kind -> (long) kind.getOid()).toList()),
        null,
        null,
        null,
        function.name(),
        arguments,
        function.resultKind().getSqlName(),
        SUPERUSER_OID,
        null,
        11,
        SearchPath.SYSTEM_SCHEMA);
    addRow(BaseTable.ROUTINE_DETAILS, oid, arguments, null, null);
  }

  private void addRow(BaseTable table, @Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>(Arrays.asList(values));
    row.replaceAll(value -> value instanceof Integer number ? (Object) number.longValue() : value);
    rows.computeIfAbsent(table, _ -> new ArrayList<>()).add(SqlArray.of(row));
  }
}
