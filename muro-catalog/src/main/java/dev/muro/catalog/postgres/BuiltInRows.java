package dev.muro.catalog.postgres;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.SystemRelations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the system's own relations with their row types, functions and operator classes.
 * Immutable.
 */
public final class BuiltInRows {
  private static final long FIRST_FUNCTION_OID = 7000;
  private static final long FIRST_CONSTRAINT_OID = 10_800;
  private static final long FIRST_ROW_TYPE_OID = 11_000;
  private static final long FIRST_RELATION_OID = 12_000;
  static final long SUPERUSER_OID = 10;
  private static final int INPUT_TYPES_INDEX =
      BaseTable.ROUTINES.listColumns().stream()
          .map(ColumnDescriptor::name)
          .toList()
          .indexOf("input_types");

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

  /** Each is one function in PostgreSQL, whose defaults or casts are overloads here. */
  private static final Set<String> SINGLE_FUNCTIONS =
      Set.of(
          "jsonb_set",
          "make_interval",
          "pg_indexes_size",
          "pg_table_size",
          "pg_total_relation_size");

  private static final List<String> RELATION_NAMES = SystemRelations.listQualifiedNames();

  /** {@code kindCode} is the {@code contype} of its constraint, or n if it is not unique. */
  private record Index(
      long oid, String name, String kindCode, String tableName, List<String> columnNames) {}

  private static final List<Index> INDEXES =
      readLines("system-indexes.txt").stream()
          .map(line -> List.of(line.split(" ", -1)))
          .map(
              words ->
                  new Index(
                      Long.parseLong(words.get(0)),
                      words.get(1),
                      words.get(2),
                      words.get(3),
                      words.subList(4, words.size())))
          .toList();

  private final Map<BaseTable, List<SqlArray>> rows = new EnumMap<>(BaseTable.class);

  /**
   * One of the system's relations.
   *
   * @param query null if the node computes the rows
   */
  public record Relation(List<RowType.Field> columns, @Nullable String query) {}

  /** Creates the rows for the system's relations, by qualified name. */
  public BuiltInRows(SortedMap<String, Relation> relations) {
    relations.forEach(this::addRelation);
    INDEXES.forEach(
        index ->
            addIndex(
                index,
                requireNonNull(relations.get(SearchPath.SYSTEM_SCHEMA + "." + index.tableName()))));
    List<BuiltInFunction> functions =
        Stream.concat(
                FunctionRegistry.listFunctions().stream()
                    .filter(
                        each ->
                            each.name().matches("[a-z]\\w*")
                                && !UNLISTED_FUNCTIONS.contains(each.name()))
                    .map(each -> BuiltInFunction.of(each.name(), each)),
                BuiltInFunction.readUnregistered().stream())
            .toList();
    for (int index = 0; index < functions.size(); index++) {
      functions
          .get(index)
          .addRows(
              FIRST_FUNCTION_OID + index,
              (table, values) -> addSchemaRow(SearchPath.SYSTEM_SCHEMA, table, values));
    }
    BuiltInFunction.SIGNATURE_TYPES.forEach(
        type -> addType(SearchPath.SYSTEM_SCHEMA, type.oid(), type.sqlName(), "P", 0, 0, 0));
    OperatorClass.ALL.stream()
        .filter(each -> !each.usesTrigrams())
        .forEach(each -> addRow(BaseTable.OPERATOR_CLASSES, each.createRow()));
  }

  public List<SqlArray> getRows(BaseTable table) {
    return rows.getOrDefault(table, List.of());
  }

  /** Returns the OID of a system relation, which must be one of PostgreSQL's. */
  static long getRelationOid(String qualifiedName) {
    return CatalogRows.SYSTEM_RELATION_OIDS.getOrDefault(
        qualifiedName.replaceFirst("^pg_catalog\\.", ""),
        FIRST_RELATION_OID + RELATION_NAMES.indexOf(qualifiedName));
  }

  public static boolean isIndexName(String name) {
    return INDEXES.stream().anyMatch(index -> index.name().equals(name));
  }

  static boolean isRelationOid(long oid) {
    return CatalogRows.SYSTEM_RELATION_OIDS.containsValue(oid)
        || INDEXES.stream().anyMatch(index -> index.oid() == oid)
        || (oid >= FIRST_RELATION_OID && oid < FIRST_RELATION_OID + RELATION_NAMES.size());
  }

  /**
   * Adds {@code objects}, which are rows of {@code table}, to the {@code index} of regclass,
   * regproc or regtype.
   */
  static void addObjects(BaseTable table, List<SqlArray> objects, ObjectIndex index) {
    for (SqlArray row : objects) {
      String name = String.valueOf(row.get(1));
      boolean isArray = table == BaseTable.TYPES && name.startsWith("_");
      String schema = String.valueOf(row.get(row.size() - 1));
      if (table == BaseTable.ROUTINES && row.get(INPUT_TYPES_INDEX) instanceof SqlArray types) {
        boolean isSingle =
            schema.equals(SearchPath.SYSTEM_SCHEMA) && SINGLE_FUNCTIONS.contains(name);
        index.addSignature(schema, name, isSingle ? name : types.getElements().toString());
      }
      index.addObject(
          schema,
          isArray ? name.substring(1) : name,
          isArray,
          Long.parseLong(String.valueOf(row.get(0))));
    }
  }

  private void addRelation(String qualifiedName, Relation relation) {
    List<RowType.Field> columns = relation.columns();
    if (!RELATION_NAMES.contains(qualifiedName)) {
      return;
    }
    String schema = qualifiedName.substring(0, qualifiedName.indexOf('.'));
    String name = qualifiedName.substring(schema.length() + 1);
    long oid = getRelationOid(qualifiedName);
    long typeOid = FIRST_ROW_TYPE_OID + 2L * RELATION_NAMES.indexOf(qualifiedName);
    boolean isView = SystemRelations.isView(schema, name);
    addSchemaRow(
        schema,
        BaseTable.RELATIONS,
        oid,
        name,
        isView ? "v" : "r",
        typeOid,
        columns.size(),
        0,
        INDEXES.stream().anyMatch(index -> index.tableName().equals(name)),
        false,
        isView && relation.query() != null ? " " + relation.query() + ";" : null,
        SUPERUSER_OID,
        null,
        isView ? 0 : CatalogRows.HEAP_METHOD_OID);
    addType(schema, typeOid, name, "C", 0, typeOid + 1, oid);
    addType(schema, typeOid + 1, "_" + name, "A", typeOid, 0, 0);
    addColumns(oid, columns);
  }

  private void addIndex(Index index, Relation table) {
    List<String> names = table.columns().stream().map(RowType.Field::name).toList();
    List<RowType.Field> keys =
        index.columnNames().stream().map(name -> table.columns().get(names.indexOf(name))).toList();
    SqlArray numbers = CatalogRows.toArray(index.columnNames(), name -> names.indexOf(name) + 1L);
    long tableOid = getRelationOid(SearchPath.SYSTEM_SCHEMA + "." + index.tableName());
    boolean isUnique = !index.kindCode().equals("n");
    boolean isPrimary = index.kindCode().equals("p");
    String keyList = "(" + String.join(", ", index.columnNames()) + ")";
    addSchemaRow(
        SearchPath.SYSTEM_SCHEMA,
        BaseTable.RELATIONS,
        index.oid(),
        index.name(),
        "i",
        0,
        keys.size(),
        0,
        false,
        false,
        "CREATE %sINDEX %s ON pg_catalog.%s USING btree %s"
            .formatted(isUnique ? "UNIQUE " : "", index.name(), index.tableName(), keyList),
        SUPERUSER_OID,
        null,
        OperatorClass.getMethodOid("btree"));
    addColumns(index.oid(), keys);
    addRow(
        BaseTable.INDEXES,
        index.oid(),
        tableOid,
        isUnique,
        isPrimary,
        numbers,
        CatalogRows.toArray(keys, _ -> 0L),
        null,
        null,
        true,
        CatalogRows.toArray(
            keys, key -> OperatorClass.ofKey("btree", key.type().kind(), "").getOid()),
        SqlArray.of(index.columnNames()));
    if (isUnique) {
      addRow(
          BaseTable.CONSTRAINTS,
          FIRST_CONSTRAINT_OID + INDEXES.indexOf(index),
          index.name(),
          index.kindCode(),
          tableOid,
          numbers,
          (isPrimary ? "PRIMARY KEY " : "UNIQUE ") + keyList,
          index.oid(),
          0,
          null,
          " ",
          " ",
          null,
          false,
          false,
          true,
          0);
    }
  }

  private void addColumns(long oid, List<RowType.Field> columns) {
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
          0,
          "");
    }
  }

  private void addType(
      String schema,
      long oid,
      String name,
      String category,
      long elementOid,
      long arrayOid,
      long relationOid) {
    addSchemaRow(
        schema,
        BaseTable.TYPES,
        oid,
        name,
        category.equals("P") ? 4 : -1,
        elementOid,
        arrayOid,
        category,
        !schema.equals(SearchPath.SYSTEM_SCHEMA),
        SUPERUSER_OID,
        0,
        -1,
        false,
        null,
        relationOid);
  }

  /** Adds a row, with the columns of {@code schema} if {@code table} has them. */
  private void addSchemaRow(String schema, BaseTable table, @Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>(Arrays.asList(values));
    if (table.hasSchemaColumns()) {
      row.add(schema.equals(SearchPath.SYSTEM_SCHEMA) ? 11 : 13_000);
      row.add(schema);
    }
    addRow(table, row.toArray());
  }

  private void addRow(BaseTable table, @Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>(Arrays.asList(values));
    row.replaceAll(value -> value instanceof Integer number ? (Object) number.longValue() : value);
    rows.computeIfAbsent(table, _ -> new ArrayList<>()).add(SqlArray.of(row));
  }

  /** Returns the lines of the resource {@code name}, without comments and empty ones. */
  static List<String> readLines(String name) {
    try (InputStream input = requireNonNull(BuiltInRows.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
