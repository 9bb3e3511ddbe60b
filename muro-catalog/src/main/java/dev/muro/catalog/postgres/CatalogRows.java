package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.Deferral;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.ObjectKeys;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.CancellationScope;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.Identifiers;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the {@link BaseTable}s that describe one catalog, and the identifiers of its objects.
 * Sessions share an instance, so it must not change after its construction, nor use a setting that
 * {@link PostgresCatalog} does not name to {@link SharedCatalogRows}.
 */
final class CatalogRows {
  static final Map<String, Long> SYSTEM_RELATION_OIDS =
      Map.ofEntries(
          Map.entry("pg_default_acl", 826L),
          Map.entry("pg_type", 1247L),
          Map.entry("pg_attribute", 1249L),
          Map.entry("pg_proc", 1255L),
          Map.entry("pg_class", 1259L),
          Map.entry("pg_database", 1262L),
          Map.entry("pg_am", 2601L),
          Map.entry("pg_amop", 2602L),
          Map.entry("pg_amproc", 2603L),
          Map.entry("pg_attrdef", 2604L),
          Map.entry("pg_constraint", 2606L),
          Map.entry("pg_language", 2612L),
          Map.entry("pg_namespace", 2615L),
          Map.entry("pg_opclass", 2616L),
          Map.entry("pg_rewrite", 2618L),
          Map.entry("pg_trigger", 2620L),
          Map.entry("pg_opfamily", 2753L),
          Map.entry("pg_extension", 3079L),
          Map.entry("pg_subscription", 6100L),
          Map.entry("pg_publication", 6104L),
          Map.entry("pg_publication_rel", 6106L),
          Map.entry("pg_publication_namespace", 6237L));
  static final long PUBLIC_SCHEMA_OID = 2200;
  static final long HEAP_METHOD_OID = 2;
  private static final long CHECK_INTERVAL_BYTES = 128 * 1024;

  private final Catalog catalog;
  private final Function<ViewDescriptor, String> viewFormatter;
  private final Map<BaseTable, List<SqlArray>> rows = new EnumMap<>(BaseTable.class);
  private final ObjectIdentifiers oids;
  private final AccessRows access;
  private final TypeOids typeOids;
  private final Definitions definitions;
  private final Map<String, Long> schemaOids =
      new HashMap<>(
          Map.of(
              SearchPath.SYSTEM_SCHEMA,
              11L,
              SearchPath.USER_SCHEMA,
              PUBLIC_SCHEMA_OID,
              SearchPath.INFORMATION_SCHEMA,
              13_000L));
  private final Map<String, Long> routineOids = new HashMap<>();

  /** By table name and constraint name. */
  private final Map<List<String>, Long> constraintOids = new HashMap<>();

  private final Map<List<String>, Long> triggerOids = new HashMap<>();

  private long uncheckedBytes;

  CatalogRows(
      Catalog catalog,
      Map<String, String> settings,
      SearchPath path,
      Function<ViewDescriptor, String> viewFormatter) {
    this.definitions = new Definitions(catalog, path);
    this.viewFormatter = viewFormatter;
    this.catalog = catalog;
    this.oids = new ObjectIdentifiers(catalog);
    this.typeOids = new TypeOids(catalog);
    this.access = new AccessRows(catalog, settings);
    access.addRows(this::addRow);
    Set<Integer> referencedTableIds =
        catalog.tables().values().stream()
            .flatMap(table -> table.foreignKeys().stream())
            .map(ForeignKey::referencedTableId)
            .collect(Collectors.toSet());
    catalog
        .tables()
        .values()
        .forEach(table -> addTable(table, referencedTableIds.contains(table.id())));
    catalog.views().values().stream()
        .filter(view -> TablePartition.find(catalog, view.name()).isEmpty())
        .forEach(this::addView);
    catalog.listObjects(SequenceDescriptor.class).forEach(this::addSequence);
    catalog.listObjects(RoutineDescriptor.class).forEach(this::addRoutine);
    ExtensionRows.addRows(catalog, this::addRow);
    new TypeRows(catalog, this, access, oids).addRows();
    catalog.listObjects(CompositeDescriptor.class).forEach(this::addAttributes);

    catalog.listObjects(TriggerDescriptor.class).forEach(this::addTrigger);
    catalog.listObjects(ObjectComment.class).forEach(this::addComment);
    new PublicationRows(catalog, this, access, oids).addRows();
    new DumpRows(catalog, this, access, oids, viewFormatter).addRows();

    Identifiers.listKeywords().forEach(word -> addRow(BaseTable.KEYWORDS, word));
  }

  List<SqlArray> getRows(BaseTable table) {
    return rows.getOrDefault(table, List.of());
  }

  Map<String, Long> getRelationOids() {
    return oids.getRelationOids();
  }

  long getRoutineOid(String signature) {
    return routineOids.computeIfAbsent(
        signature, _ -> oids.assignOid(ObjectKeys.ofRoutine(signature), signature));
  }

  long getConstraintOid(TableDescriptor table, String name) {
    return constraintOids.computeIfAbsent(
        List.of(table.name(), name),
        _ ->
            oids.assignOid(
                ObjectKeys.ofConstraint(table.name(), name),
                getRelationOid(table.name()) + " " + name));
  }

  int getTypeOid(SqlType type) {
    return typeOids.getOid(type);
  }

  Definitions getDefinitions() {
    return definitions;
  }

  long getSchemaOid(String name) {
    return schemaOids.computeIfAbsent(
        name, _ -> oids.assignOid(ObjectKeys.ofSchema(name), "schema " + name));
  }

  /** Returns the OIDs of all schemas by name. */
  Map<String, Long> getSchemaOids() {
    return new TreeMap<>(schemaOids);
  }

  long getRelationOid(String name) {
    return oids.getRelationOid(name);
  }

  private void addTable(TableDescriptor table, boolean isReferenced) {
    // psql looks for foreign keys only in a table with triggers.
    addRelation(
        table,
        PartitionRows.formatKey(table),
        table.indexes().stream().filter(index -> Definitions.isVisible(table, index)).toList(),
        isReferenced
            || !table.foreignKeys().isEmpty()
            || !Triggers.listTriggers(catalog, table.name()).isEmpty());
    addForeignKeys(table);
    new PartitionRows(catalog, this).addRows(table);
  }

  /** Adds {@code table}. Its {@code definition} is its partition key or partition bound. */
  void addRelation(
      TableDescriptor table,
      @Nullable String definition,
      List<IndexDescriptor> indexes,
      boolean hasTriggers) {
    long oid = getRelationOid(table.name());
    boolean isPartitioned = table.layout().partitioning() != null;
    addRow(
        BaseTable.RELATIONS,
        oid,
        table.name(),
        isPartitioned ? "p" : "r",
        typeOids.getRowTypeOid(table.name()),
        table.computeColumnNumber(table.columns().size() - 1),
        table.checks().size(),
        !indexes.isEmpty(),
        hasTriggers,
        definition,
        access.getOwnerId(SecuredObject.ofTable(table.name())),
        access.formatAcl(SecuredObject.ofTable(table.name()), Grant.WHOLE_OBJECT),
        isPartitioned ? 0 : HEAP_METHOD_OID);
    for (int index = 0; index < table.columns().size(); index++) {
      ColumnDescriptor column = table.columns().get(index);
      if (!column.hidden()) {
        addColumn(
            oid,
            table.computeColumnNumber(index),
            column,
            definitions.formatDefault(table, column),
            column.defaultValue() == null
                ? SequenceDescriptor.Identity.NONE
                : catalog.getIdentity(table.name(), index),
            access.formatAcl(SecuredObject.ofTable(table.name()), index));
      } else if (column.hasColumnNumber()) {
        addDroppedColumn(oid, table.computeColumnNumber(index));
      }
    }
    indexes.forEach(index -> addIndex(table, index));
    for (CheckConstraint check : table.checks()) {
      addConstraint(
          table,
          check.name(),
          "c",
          check.listColumns(),
          "CHECK ("
              + definitions.formatExpression(table, check.condition())
              + (check.isNotValid() ? ") NOT VALID" : ")"),
          0,
          null);
    }
  }

  private void addForeignKeys(TableDescriptor table) {
    for (ForeignKey key : table.foreignKeys()) {
      TableDescriptor target = catalog.getTable(key.referencedTableId());
      addConstraint(
          table,
          key.name(),
          "f",
          key.listDeclaredColumns(),
          "FOREIGN KEY %s REFERENCES %s%s%s"
              .formatted(
                  Definitions.formatColumns(table, key.listDeclaredColumns()),
                  definitions.formatRelationName(target.name()),
                  Definitions.formatColumns(target, key.listDeclaredTargets()),
                  Definitions.formatRules(table, key.getRules())),
          getRelationOid(target.findUniqueIndex(key.referencedColumns()).orElseThrow().name()),
          key);
    }
  }

  private void addColumn(
      long relationOid,
      int columnNumber,
      ColumnDescriptor column,
      @Nullable String defaultText,
      SequenceDescriptor.Identity identity,
      @Nullable SqlArray acl) {
    String identityCode =
        switch (identity) {
          case NONE -> "";
          case BY_DEFAULT -> "d";
          case ALWAYS -> "a";
        };
    SqlType type = column.type();
    addRow(
        BaseTable.COLUMNS,
        relationOid,
        columnNumber,
        column.name(),
        getTypeOid(type),
        TypeRows.getModifier(type),
        type.kind().getLengthBytes(),
        column.notNull(),
        identityCode,
        identityCode.isEmpty() ? defaultText : null,
        acl,
        getTypeOid(type.isDomain() ? type.toBaseType() : type),
        type.getTypeModifier(),
        type.isDomain() ? getTypeOid(type) : 0,
        column.isGenerated() ? "s" : "");
  }

  /** A dropped column has the type 0. pg_dump fails on a gap in the column numbers. */
  private void addDroppedColumn(long relationOid, int columnNumber) {
    String name = "........pg.dropped." + columnNumber + "........";
    addRow(
        BaseTable.COLUMNS,
        relationOid,
        columnNumber,
        name,
        0,
        -1,
        -1,
        false,
        "",
        null,
        null,
        0,
        -1,
        0,
        "");
  }

  void addPlainColumn(
      long relationOid, int index, String name, SqlType type, @Nullable SqlArray acl) {
    addColumn(
        relationOid,
        index + 1,
        new ColumnDescriptor(name, type, false, null, false),
        null,
        SequenceDescriptor.Identity.NONE,
        acl);
  }

  private void addIndex(TableDescriptor table, IndexDescriptor index) {
    long oid = getRelationOid(index.name());
    List<Integer> keys = Definitions.listDeclaredKeys(table, index);
    boolean isPrimaryKey = Definitions.isPrimaryKey(table, index);
    new IndexRows(this, table, index)
        .addRows(
            oid,
            getRelationOid(table.name()),
            access.getOwnerId(SecuredObject.ofTable(table.name())));
    if (index.constraint()) {
      addConstraint(
          table,
          index.name(),
          isPrimaryKey ? "p" : "u",
          keys,
          (isPrimaryKey ? "PRIMARY KEY " : "UNIQUE ") + Definitions.formatColumns(table, keys),
          oid,
          null);
    }
  }

  private void addConstraint(
      TableDescriptor table,
      String name,
      String type,
      List<Integer> columns,
      String definition,
      long indexOid,
      @Nullable ForeignKey key) {
    Deferral deferral =
        Triggers.findTrigger(catalog, table.name(), name)
            .map(TriggerDescriptor::deferral)
            .orElse(Deferral.NOT_DEFERRABLE);
    List<Integer> deleteColumns = key == null ? List.of() : key.getRules().deleteColumns();
    addRow(
        BaseTable.CONSTRAINTS,
        getConstraintOid(table, name),
        List.of("p", "u").contains(type) ? Schemas.splitName(catalog, name).name() : name,
        type,
        getRelationOid(table.name()),
        toColumnNumbers(table, columns),
        definition,
        indexOid,
        key == null ? 0 : getRelationOid(catalog.getTable(key.referencedTableId()).name()),
        key == null
            ? null
            : toColumnNumbers(catalog.getTable(key.referencedTableId()), key.listDeclaredTargets()),
        key == null ? " " : key.getRules().onUpdate().getCatalogCode(),
        key == null ? " " : key.getRules().onDelete().getCatalogCode(),
        deleteColumns.isEmpty() ? null : toColumnNumbers(table, deleteColumns),
        deferral.isDeferrable(),
        deferral == Deferral.INITIALLY_DEFERRED,
        !definition.endsWith(" NOT VALID"),
        0);
  }

  private void addTrigger(TriggerDescriptor trigger) {
    TableDescriptor table = catalog.getTable(trigger.tableName());
    if (trigger.deferral() != null) {
      addConstraint(
          table,
          trigger.name(),
          "t",
          List.of(),
          "TRIGGER" + trigger.deferral().formatClause(),
          0,
          null);
    }
    List<String> names = List.of(table.name(), trigger.name());
    long oid =
        oids.assignOid(
            ObjectKeys.ofTrigger(table.name(), trigger.name()),
            getRelationOid(table.name()) + " trigger " + trigger.name());
    triggerOids.put(names, oid);
    addRow(
        BaseTable.TRIGGERS,
        new TriggerRow(definitions, table, trigger)
            .createValues(
                oid,
                getRelationOid(table.name()),
                getRoutineOid(trigger.getFunctionSignature()),
                trigger.deferral() == null ? 0 : constraintOids.getOrDefault(names, 0L)));
  }

  private void addView(ViewDescriptor view) {
    long oid = getRelationOid(view.name());
    addRow(
        BaseTable.RELATIONS,
        oid,
        view.name(),
        "v",
        typeOids.getRowTypeOid(view.name()),
        view.columnNames().size(),
        0,
        false,
        false,
        " " + viewFormatter.apply(view) + ";",
        access.getOwnerId(SecuredObject.ofTable(view.name())),
        access.formatAcl(SecuredObject.ofTable(view.name()), Grant.WHOLE_OBJECT),
        0);
    for (int index = 0; index < view.columnNames().size(); index++) {
      addPlainColumn(
          oid,
          index,
          view.columnNames().get(index),
          view.columnTypes().get(index),
          access.formatAcl(SecuredObject.ofTable(view.name()), index));
    }
  }

  private void addSequence(SequenceDescriptor sequence) {
    long oid = getRelationOid(sequence.name());
    SequenceDescriptor.Owner owner = sequence.owner();
    addRow(
        BaseTable.RELATIONS,
        oid,
        sequence.name(),
        "S",
        0,
        0,
        0,
        false,
        false,
        null,
        access.getOwnerId(SecuredObject.of(sequence)),
        access.formatAcl(SecuredObject.of(sequence), Grant.WHOLE_OBJECT),
        0);
    addRow(
        BaseTable.SEQUENCES,
        oid,
        sequence.type().getOid(),
        sequence.startValue(),
        sequence.increment(),
        sequence.maxValue(),
        sequence.minValue(),
        sequence.cacheSize(),
        sequence.cycles(),
        owner == null ? null : getRelationOid(owner.tableName()),
        owner == null ? null : catalog.computeColumnNumber(owner.tableName(), owner.columnIndex()),
        sequence.getIdentity() != SequenceDescriptor.Identity.NONE);
  }

  private void addRoutine(RoutineDescriptor routine) {
    List<RoutineDescriptor.Parameter> parameters = routine.parameters();
    Function<RoutineDescriptor.Parameter, Object> toTypeOid =
        parameter -> (long) getTypeOid(parameter.type());
    String outputMode = Definitions.returnsTable(routine) ? "t" : "o";
    boolean hasModes =
        parameters.stream().anyMatch(parameter -> parameter.isOutput() || parameter.isVariadic());
    addRow(
        BaseTable.ROUTINES,
        getRoutineOid(routine.getSignature()),
        routine.name(),
        routine.isProcedure() ? "p" : "f",
        routine.language().name().toLowerCase(Locale.ROOT),
        getTypeOid(Definitions.getResultType(routine)),
        routine.returnsSet(),
        routine.volatility().name().substring(0, 1).toLowerCase(Locale.ROOT),
        routine.strict(),
        routine.isSecurityDefiner(),
        toArray(
            parameters.stream().filter(RoutineDescriptor.Parameter::isInput).toList(), toTypeOid),
        hasModes ? toArray(parameters, toTypeOid) : null,
        hasModes
            ? toArray(
                parameters,
                parameter ->
                    parameter.isVariadic()
                        ? "v"
                        : !parameter.isOutput() ? "i" : parameter.isInput() ? "b" : outputMode)
            : null,
        parameters.stream().allMatch(parameter -> parameter.name().isEmpty())
            ? null
            : toArray(parameters, RoutineDescriptor.Parameter::name),
        routine.body(),
        definitions.formatArguments(routine, true),
        routine.isProcedure() ? null : definitions.formatResult(routine),
        access.getOwnerId(SecuredObject.of(routine)),
        access.formatAcl(SecuredObject.of(routine), Grant.WHOLE_OBJECT));
  }

  /** The relation of a composite type has the type's OID. */
  private void addAttributes(CompositeDescriptor type) {
    int oid = getTypeOid(type.toSqlType());
    List<RowType.Field> fields = type.rowType().fields();
    addRow(
        BaseTable.RELATIONS,
        oid,
        type.name(),
        "c",
        oid,
        fields.size(),
        0,
        false,
        false,
        null,
        access.getOwnerId(new SecuredObject(SecuredObject.Kind.TYPE, type.name())),
        null,
        0);
    for (int index = 0; index < fields.size(); index++) {
      addPlainColumn(oid, index, fields.get(index).name(), fields.get(index).type(), null);
    }
  }

  private void addComment(ObjectComment comment) {
    String name = comment.objectName();
    Map.Entry<String, Object> target =
        switch (comment.kind()) {
          case RELATION, COLUMN -> Map.entry("pg_class", getRelationOid(name));
          case CONSTRAINT ->
              Map.entry(
                  "pg_constraint",
                  constraintOids.getOrDefault(List.of(name, comment.member()), 0L));
          case TRIGGER ->
              Map.entry(
                  "pg_trigger", triggerOids.getOrDefault(List.of(name, comment.member()), 0L));
          case ROUTINE -> Map.entry("pg_proc", getRoutineOid(name));
          case TYPE ->
              Map.entry(
                  "pg_type",
                  getTypeOid(UserType.findType(catalog, name).orElseThrow().toSqlType()));
          case SCHEMA -> Map.entry("pg_namespace", getSchemaOid(name));
        };
    addRow(
        BaseTable.COMMENTS,
        target.getValue(),
        SYSTEM_RELATION_OIDS.get(target.getKey()),
        comment.kind() == ObjectComment.Kind.COLUMN
            ? catalog.computeColumnNumber(name, Integer.parseInt(comment.member()))
            : 0,
        comment.text());
  }

  /** An expression has the number 0. */
  static SqlArray toColumnNumbers(TableDescriptor table, List<Integer> columns) {
    return toArray(columns, column -> column < 0 ? 0L : table.computeColumnNumber(column));
  }

  static <T> SqlArray toArray(List<T> elements, Function<T, Object> mapper) {
    return SqlArray.of(elements.stream().map(mapper).toList());
  }

  void addRow(BaseTable table, @Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>(Arrays.asList(values));
    if (table.hasSchemaColumns() && values[1] instanceof String storedName) {
      String schema = Schemas.getSchema(catalog, storedName);
      row.set(1, Schemas.splitName(catalog, storedName).name());
      row.addAll(List.of(getSchemaOid(schema), schema));
    }
    row.replaceAll(value -> value instanceof Integer number ? (Object) number.longValue() : value);
    SqlArray array = SqlArray.of(row);
    rows.computeIfAbsent(table, _ -> new ArrayList<>()).add(array);
    uncheckedBytes += Values.estimateHeapBytes(array);
    if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
      CancellationScope.checkCancellation();
      HeapGuard.PROCESS.checkRoomFor(uncheckedBytes);
      uncheckedBytes = 0;
    }
  }
}
