package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.ForeignKeyRules;
import dev.muro.catalog.GeneratedNames;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDefinition.ForeignKeyDefinition;
import dev.muro.catalog.TableDefinition.KeyDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.DomainStatement;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.PartitionStatement;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.ast.TriggerStatement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.PartitionTargets;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.access.AccessContext;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one schema change. It checks what the statement alone decides; whatever involves another
 * table is checked when the change is applied, against the catalog of that moment.
 */
public final class SchemaBinder {
  private static final int MAX_COLUMN_COUNT = 1600;

  private final BindContext context;
  private final TargetResolver targets;
  private final List<CatalogEdit> sequenceEdits = new ArrayList<>();
  private final List<String> columnNames = new ArrayList<>();
  private final Set<String> constraintNames = new HashSet<>();

  /** The table and the sequences that the statement creates, which its literals may name. */
  private final Set<String> createdNames = new HashSet<>();

  public SchemaBinder(BindContext context) {
    this.context = context;
    this.targets = new TargetResolver(context.getNames());
  }

  public BoundStatement.SchemaChange bindChange(Statement.SchemaStatement statement) {
    BoundStatement.SchemaChange change = bindStatement(statement);
    context.checkCreatedRelations(createdNames);
    return change;
  }

  private BoundStatement.SchemaChange bindStatement(Statement.SchemaStatement statement) {
    return switch (statement) {
      case Statement.CreateTable create ->
          new BoundStatement.CreateTable(bindTable(create), create.ifNotExists(), sequenceEdits);
      case Statement.CreateTableAs create -> bindTableQuery(create);
      case Statement.CreateTemporary create -> bindTemporaryTable(create);
      case Statement.DropSchemas drop -> targets.resolveSchemas(drop);
      case Statement.CreateSequence create -> new ObjectBinder(context).bindCreateSequence(create);
      case Statement.AlterSequence alter -> new ObjectBinder(context).bindAlterSequence(alter);
      case Statement.CreateRoutine create -> new ObjectBinder(context).bindCreateRoutine(create);
      case Statement.CreateExtension create -> new ExtensionBinder(context).bindCreation(create);
      case Statement.DropExtensions drop -> new ExtensionBinder(context).bindDrop(drop);
      case Statement.CommentOnExtension comment ->
          new ExtensionBinder(context).bindComment(comment);
      case TriggerStatement change -> new TriggerBinder(context).bindChange(change);
      case DomainStatement change -> new DomainBinder(context, this).bindChange(change);
      case Statement.CreateComposite(Statement.CreateTable attributes) -> {
        TableDefinition definition = bindTable(attributes);
        CompositeDescriptor type =
            new CompositeDescriptor(
                new RowType(
                    definition.name(),
                    definition.columns().stream()
                        .map(column -> new RowType.Field(column.name(), column.type()))
                        .toList()));
        yield new ObjectBinder(context).createType("CREATE TYPE", type);
      }
      case Statement.CreateEnum create -> new ObjectBinder(context).bindCreateEnum(create);
      case Statement.AddEnumLabel add -> new ObjectBinder(context).bindAddLabel(add);
      case Statement.DropObjects drop -> new ObjectBinder(context).bindDrop(drop);
      case Statement.ChangeAccess change -> AccessContext.bindChange(change, context);
      case Statement.Comment comment -> new ObjectBinder(context).bindComment(comment);
      case PartitionStatement change -> new PartitionBinder(context, this).bindChange(change);
      case Statement.CreateIndex create -> new PartitionBinder(context, this).bindIndex(create);
      case Statement.AlterTable alter -> new AlterStepBinder(context, this).bindStatement(alter);
      case Statement.Reindex reindex ->
          IndexBinder.bindReindex(targets.requireRelation(reindex.name()), reindex.isTable());
      case Statement.RenameIndex rename ->
          ObjectBinder.createChange(
              "ALTER INDEX",
              (catalog, _) ->
                  Constraints.renameIndex(
                      catalog,
                      IndexBinder.getIndex(catalog, targets.requireRelation(rename.name())),
                      Schemas.toSiblingName(
                          catalog, targets.requireRelation(rename.name()), rename.newName())));
      case Statement.IfTableExists(var table, var alteration) ->
          NameResolver.isUserObject(targets.resolveRelation(table))
                  && context
                      .getNames()
                      .getCatalog()
                      .containsName(targets.resolveRelation(table).name())
              ? bindChange(alteration)
              : AlterStepBinder.skipAlteration(table);
      case Statement.SetTableParameters set ->
          new LayoutBinder(context.getNames().resolveUtilityTarget(set.table()), set.parameters())
              .bindStatement();
      case Statement.Truncate truncate ->
          new BoundStatement.Truncate(
              truncate.tables().stream()
                  .map(
                      table ->
                          targets.requireRelation(PartitionTargets.requireName(context, table)))
                  .distinct()
                  .toList(),
              truncate.cascade(),
              truncate.restartsIdentity());
      case Statement.Maintenance maintenance -> {
        NameResolver resolver = context.getNames();
        Stream<TableDescriptor> tables =
            maintenance.names().isEmpty()
                ? resolver.getCatalog().tables().values().stream()
                : maintenance.names().stream()
                    .map(name -> PartitionTargets.resolveUtilityTarget(context, name));
        yield new BoundStatement.Maintenance(
            maintenance.commandTag(), tables.map(TableDescriptor::name).toList());
      }
      case Statement.DropTable drop ->
          new BoundStatement.DropTable(
              resolveNames(drop.names(), drop.ifExists()), drop.ifExists(), drop.cascade());
      case Statement.CreateView create -> new ViewBinder(context).bindCreation(create);
      case Statement.DropView drop ->
          new BoundStatement.DropView(
              resolveNames(drop.names(), drop.ifExists()), drop.ifExists(), drop.cascade());
      case Statement.DropIndex drop ->
          new BoundStatement.DropIndex(
              resolveNames(drop.names(), drop.ifExists()), drop.ifExists(), drop.cascade());
    };
  }

  private BoundStatement.SchemaChange bindTemporaryTable(Statement.CreateTemporary create) {
    String name = context.getNames().resolveNewName(create.creation().name());
    if (!Schemas.isTemporary(context.getNames().getCatalog(), name)) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    if (create.isDroppedAtCommit()) {
      sequenceEdits.add(
          (catalog, _) ->
              SchemaObjects.replaceObjects(
                  catalog, _ -> false, List.of(new SchemaObject.DroppedAtCommit(name))));
    }
    return bindStatement(create.creation());
  }

  private String resolveReferencedTable(String table, QualifiedName referenced) {
    Catalog catalog = context.getNames().getCatalog();
    String schema = Schemas.getSchema(catalog, table);
    // The table itself may not exist yet.
    boolean isOwnName =
        referenced.schema() == null
            && StoredNames.join(schema, referenced.name()).equals(table)
            && context.getNames().getSearchPath().listSearchedSchemas().contains(schema);
    String name =
        isOwnName
                && (SearchPath.isTemporarySchema(schema)
                    || table.equals(context.getNames().resolveNewName(referenced)))
            ? table
            : targets.requireRelation(referenced);
    if (Schemas.isTemporary(catalog, name) != Schemas.isTemporary(catalog, table)
        && catalog.containsName(name)) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION,
          "a foreign key cannot join a temporary and a permanent table");
    }
    return name;
  }

  private List<QualifiedName> resolveNames(List<QualifiedName> names, boolean ifExists) {
    if (!ifExists) {
      names.forEach(name -> context.getNames().checkSchemaExists(name.schema()));
    }
    return names.stream().map(targets::resolveRelation).distinct().toList();
  }

  private BoundStatement.SchemaChange bindTableQuery(Statement.CreateTableAs create) {
    BoundStatement query = Binder.bindTableQuery(create.query(), context);
    if (create.columnNames().size() > query.resultColumns().size()) {
      throw SqlErrors.createSyntaxError("too many column names were specified");
    }
    String table = context.getNames().resolveNewName(create.table().name());
    checkColumnCount(query.resultColumns().size());
    List<ColumnDescriptor> columns = new ArrayList<>();
    for (ResultColumn result : query.resultColumns()) {
      String name =
          columns.size() < create.columnNames().size()
              ? create.columnNames().get(columns.size())
              : result.name();
      if (listVisibleNames(columns).contains(name)) {
        throw SqlErrors.createDuplicateColumn(name);
      }
      checkColumnType(result.type());
      columns.add(new ColumnDescriptor(name, result.type(), false, null, false));
    }
    return new BoundStatement.CreateTableAs(
        new BoundStatement.CreateTable(
            new TableDefinition(table, List.copyOf(columns), null, List.of(), List.of(), List.of()),
            create.table().ifNotExists(),
            sequenceEdits),
        create.withData() ? query : null);
  }

  void checkColumnType(SqlType type) {
    if (type.rowType() != null && type.rowType().isAnonymous()) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION, "a column cannot have the pseudo-type " + type);
    }
    if (type.kind().isNamedOid()
        || type.kind().isVector()
        || type.kind() == TypeKind.VOID
        || type.kind().isPseudoType()
        || (type.rowType() != null
            && context.getNames().getCatalog().containsName(type.rowType().name()))) {
      throw SqlErrors.createUnsupported("a column of type " + type);
    }
  }

  private TableDefinition bindTable(Statement.CreateTable create) {
    String table = context.getNames().resolveNewName(create.name());
    createdNames.add(table);
    List<TableConstraint> constraints = TableConstraint.mergeEqualKeys(create.constraints());
    collectNames(create.columns(), constraints);
    KeyDefinition primaryKey = bindPrimaryKey(table, constraints);
    List<ColumnDescriptor> columns = new ArrayList<>();
    for (ColumnSpecification column : create.columns()) {
      boolean isKey = primaryKey != null && primaryKey.columns().contains(columns.size());
      columns.add(bindColumn(table, columns.size(), column, isKey));
    }
    new GenerationBinder(context, this, table, columns).bindColumns(create.columns());
    // A new table has no rows to validate.
    return bindConstraints(
        table,
        columns,
        primaryKey,
        constraints.stream()
            .map(each -> each instanceof TableConstraint.NotValid(var inner) ? inner : each)
            .toList());
  }

  /**
   * Binds {@code constraints} that are added to a table with {@code columns} and constraints of
   * {@code usedNames}.
   */
  TableDefinition bindAdditions(
      String table,
      List<ColumnDescriptor> columns,
      Set<String> usedNames,
      List<TableConstraint> constraints) {
    columnNames.addAll(listVisibleNames(columns));
    constraintNames.addAll(usedNames);
    collectConstraintNames(constraints);
    KeyDefinition primaryKey = bindPrimaryKey(table, constraints);
    List<ColumnDescriptor> keyedColumns = new ArrayList<>(columns);
    if (primaryKey != null) {
      primaryKey
          .columns()
          .forEach(index -> keyedColumns.set(index, columns.get(index).withNotNull(true)));
    }
    return bindConstraints(table, keyedColumns, primaryKey, constraints);
  }

  /**
   * Returns a name for each of {@code columns}; that of a hidden one is empty, which no identifier
   * is.
   */
  static List<String> listVisibleNames(List<ColumnDescriptor> columns) {
    return columns.stream().map(column -> column.hidden() ? "" : column.name()).toList();
  }

  static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw new MuroException(
          SqlState.TOO_MANY_COLUMNS, "tables can have at most " + MAX_COLUMN_COUNT + " columns");
    }
  }

  private TableDefinition bindConstraints(
      String table,
      List<ColumnDescriptor> columns,
      @Nullable KeyDefinition primaryKey,
      List<TableConstraint> constraints) {
    List<KeyDefinition> uniqueKeys = new ArrayList<>();
    List<ForeignKeyDefinition> foreignKeys = new ArrayList<>();
    List<CheckConstraint> checks = new ArrayList<>();
    for (TableConstraint constraint : constraints) {
      boolean isNotValid = constraint instanceof TableConstraint.NotValid;
      switch (constraint instanceof TableConstraint.NotValid(var inner) ? inner : constraint) {
        case TableConstraint.PrimaryKey _, TableConstraint.NotValid _ -> {}
        case TableConstraint.Unique unique ->
            uniqueKeys.add(
                new KeyDefinition(
                    toSiblingName(table, chooseName(unique, table, unique.columns(), "key")),
                    resolveKeyColumns(unique.columns())));
        case TableConstraint.ForeignKey key ->
            foreignKeys.add(
                new ForeignKeyDefinition(
                    chooseName(key, table, key.columns(), "fkey"),
                    resolveKeyColumns(key.columns()),
                    resolveReferencedTable(table, key.referencedTable()),
                    key.referencedColumns(),
                    bindRules(key, isNotValid)));
        case TableConstraint.Check check ->
            checks.add(bindCheck(check, table, columns, isNotValid));
      }
    }

    Stream.concat(uniqueKeys.stream(), Stream.ofNullable(primaryKey))
        .flatMap(key -> key.columns().stream())
        .forEach(column -> IndexBinder.checkKeyType(columns.get(column).type()));
    if (!context.getParameterTypes().isEmpty()) {
      throw new MuroException(
          SqlState.UNDEFINED_PARAMETER, "a table definition cannot have parameters");
    }
    return new TableDefinition(
        table,
        List.copyOf(columns),
        primaryKey,
        List.copyOf(uniqueKeys),
        List.copyOf(foreignKeys),
        List.copyOf(checks));
  }

  private ForeignKeyRules bindRules(TableConstraint.ForeignKey key, boolean isNotValid) {
    List<Integer> deleteColumns =
        resolveKeyColumns(key.deleteColumns().stream().distinct().toList());
    if (!key.columns().containsAll(key.deleteColumns())) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "columns " + key.deleteColumns() + " of ON DELETE SET must be part of the foreign key");
    }
    return new ForeignKeyRules(key.onUpdate(), key.onDelete(), deleteColumns, isNotValid);
  }

  private void collectNames(List<ColumnSpecification> columns, List<TableConstraint> constraints) {
    checkColumnCount(columns.size());
    for (ColumnSpecification column : columns) {
      if (columnNames.contains(column.name())) {
        throw SqlErrors.createDuplicateColumn(column.name());
      }
      columnNames.add(column.name());
    }
    collectConstraintNames(constraints);
  }

  private void collectConstraintNames(List<TableConstraint> constraints) {
    for (TableConstraint constraint : constraints) {
      if (constraint.name() != null && !constraintNames.add(constraint.name())) {
        // The index of a key is a relation.
        boolean isRelation =
            (constraint instanceof TableConstraint.PrimaryKey
                    || constraint instanceof TableConstraint.Unique)
                && context.getNames().getCatalog().containsName(constraint.name());
        throw new MuroException(
            isRelation ? SqlState.DUPLICATE_TABLE : SqlState.DUPLICATE_OBJECT,
            "constraint \"" + constraint.name() + "\" already exists");
      }
    }
  }

  private @Nullable KeyDefinition bindPrimaryKey(String table, List<TableConstraint> constraints) {
    KeyDefinition primaryKey = null;
    for (TableConstraint constraint : constraints) {
      if (constraint instanceof TableConstraint.PrimaryKey key) {
        if (primaryKey != null) {
          throw createSecondPrimaryKeyError(table);
        }
        primaryKey =
            new KeyDefinition(
                toSiblingName(table, chooseName(key, table, List.of(), "pkey")),
                resolveKeyColumns(key.columns()));
      }
    }
    return primaryKey;
  }

  static MuroException createSecondPrimaryKeyError(String table) {
    return new MuroException(
        SqlState.INVALID_TABLE_DEFINITION,
        "multiple primary keys for table \"" + table + "\" are not allowed");
  }

  /** Returns the mutable list of the changes to the sequences of the statement's columns. */
  List<CatalogEdit> getSequenceEdits() {
    return sequenceEdits;
  }

  /**
   * Creates the sequence of a serial column, or of an {@code identity} column, and returns the
   * column.
   */
  ColumnDescriptor addOwnedSequence(
      String table,
      int columnIndex,
      String columnName,
      SqlType type,
      ColumnSpecification.@Nullable Identity identity) {
    Catalog catalog = context.getNames().getCatalog();
    SequenceOptions options = identity == null ? SequenceOptions.NONE : identity.options();
    QualifiedName declaredName = options.sequenceName();
    // An unqualified sequence is in the schema of its table.
    String name =
        declaredName == null
            ? toSiblingName(table, generateName(table, List.of(columnName), "seq"))
            : declaredName.schema() == null
                ? toSiblingName(table, declaredName.name())
                : context.getNames().resolveNewName(declaredName);
    SequenceBinder.checkSameLifetime(catalog, name, table, SqlState.INVALID_TABLE_DEFINITION);
    SequenceDescriptor.Identity kind =
        identity == null
            ? SequenceDescriptor.Identity.NONE
            : identity.always()
                ? SequenceDescriptor.Identity.ALWAYS
                : SequenceDescriptor.Identity.BY_DEFAULT;
    SequenceDescriptor sequence =
        SequenceBinder.createSequence(catalog, name, type, options)
            .withOwner(new SequenceDescriptor.Owner(table, columnIndex, kind));
    createdNames.add(name);
    sequenceEdits.add((current, _) -> SchemaObjects.createSequence(current, sequence));
    return new ColumnDescriptor(
        columnName,
        type,
        true,
        context
            .getBuilder()
            .coerceForAssignment(GatewayFunctions.buildNextValue(name), type, columnName),
        false);
  }

  ColumnDescriptor bindColumn(
      String table, int columnIndex, ColumnSpecification column, boolean isPrimaryKey) {
    SqlType serialType = SequenceBinder.findSerialType(column.type());
    SqlType type = serialType == null ? context.getNames().resolveType(column.type()) : serialType;
    checkColumnType(type);
    if (column.identity() != null && type.domain() != null) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column \"" + column.name() + "\" cannot have the domain " + type);
    }
    if (serialType != null || column.identity() != null) {
      if (column.defaultValue() != null || (serialType != null && column.identity() != null)) {
        throw SqlErrors.createSyntaxError(
            "multiple default values specified for column \"" + column.name() + "\"");
      }
      return addOwnedSequence(table, columnIndex, column.name(), type, column.identity());
    }
    return new ColumnDescriptor(
        column.name(),
        type,
        column.notNull() || isPrimaryKey,
        bindDefault(column.defaultValue(), type, column.name()),
        false);
  }

  @Nullable Expression bindDefault(@Nullable Expr defaultValue, SqlType type, String columnName) {
    if (defaultValue == null) {
      return null;
    }
    List<NamedValue> columns =
        columnNames.stream().map(name -> new NamedValue(name, context.createColumn(type))).toList();
    Expression value =
        new ExpressionBinder(context, Scope.EMPTY.createChild(columns), "DEFAULT expressions")
            .bindWithRoutines(defaultValue);
    if (!BindContext.collectColumns(List.of(value)).isEmpty()) {
      throw SqlErrors.createUnsupported("column reference in a DEFAULT expression");
    }
    return TypeChangeBinder.coerceDefault(context, value, type, columnName);
  }

  /** Binds {@code expr} over a row of {@code table}, which has {@code columns}. */
  Expression bindOverColumns(
      Expr expr, String table, List<ColumnDescriptor> columns, String clauseName) {
    return ExpressionBinder.rejectRoutines(
        bindWithRoutines(expr, table, columns, clauseName), clauseName);
  }

  private Expression bindWithRoutines(
      Expr expr, String table, List<ColumnDescriptor> columns, String clauseName) {
    List<String> names = listVisibleNames(columns);
    List<ColumnReference> ids =
        columns.stream().map(column -> context.createColumn(column.type())).toList();
    List<NamedValue> values =
        IntStream.range(0, ids.size())
            .filter(i -> !names.get(i).isEmpty())
            .mapToObj(i -> new NamedValue(names.get(i), ids.get(i)))
            .toList();

    Expression value =
        new ExpressionBinder(context, context.createStoredRowScope(table, values), clauseName)
            .bindWithRoutines(expr);
    return Relation.resolve(value, ids);
  }

  private CheckConstraint bindCheck(
      TableConstraint.Check check,
      String table,
      List<ColumnDescriptor> columns,
      boolean isNotValid) {
    Expression condition =
        context
            .getBuilder()
            .coerceToBoolean(
                bindWithRoutines(check.condition(), table, columns, "check constraints"), "CHECK");
    new RoutineCallBinder(context).validateCheck(condition, table);
    BitSet referenced = Expressions.getReferencedColumns(condition);
    List<String> namedColumns =
        referenced.cardinality() == 1
            ? List.of(columnNames.get(referenced.nextSetBit(0)))
            : List.of();
    return new CheckConstraint(
        chooseName(check, table, namedColumns, "check"), condition, isNotValid);
  }

  private List<Integer> resolveKeyColumns(List<String> names) {
    List<Integer> indexes = new ArrayList<>();
    for (String name : names) {
      int index = columnNames.indexOf(name);
      if (index < 0) {
        throw new MuroException(
            SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" named in key does not exist");
      }
      if (indexes.contains(index)) {
        throw SqlErrors.createDuplicateColumn(name);
      }
      indexes.add(index);
    }
    return List.copyOf(indexes);
  }

  /** Returns the constraint's own name, or PostgreSQL's default, such as accounts_iban_key. */
  private String chooseName(
      TableConstraint constraint, String table, List<String> columns, String suffix) {
    if (constraint.name() != null) {
      return constraint.name();
    }
    return generateName(table, columns, suffix);
  }

  private String generateName(String table, List<String> columns, String suffix) {
    return GeneratedNames.chooseName(
        context.getNames().removeSchema(table),
        columns,
        suffix,
        name ->
            context.getNames().getCatalog().containsName(toSiblingName(table, name))
                || !constraintNames.add(name));
  }

  private String toSiblingName(String table, String name) {
    return Schemas.toSiblingName(context.getNames().getCatalog(), table, name);
  }
}
