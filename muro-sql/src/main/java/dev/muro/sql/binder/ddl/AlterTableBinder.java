package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.GeneratedNames;
import dev.muro.catalog.Publication;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.catalog.Views;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Notice;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Binds the clauses of one ALTER TABLE: in PostgreSQL's passes, and in order within each. */
final class AlterTableBinder {
  private final SchemaBinder definitions;
  private final BindContext context;
  private final NameResolver resolver;
  private final Catalog catalog;
  private final TableDescriptor table;
  private final List<ColumnDescriptor> columns;
  private final Set<String> constraintNames = new LinkedHashSet<>();
  private final List<String> droppedConstraints = new ArrayList<>();
  private final List<TableConstraint> addedConstraints = new ArrayList<>();
  private final Map<Integer, Expression> fillValues = new TreeMap<>();
  private final List<Notice> notices = new ArrayList<>();
  private String tableName;
  private boolean cascade;

  /** The writers of an online rewrite would compute a generated column in only one form. */
  private boolean changesGeneration;

  AlterTableBinder(SchemaBinder definitions, BindContext context, TableDescriptor table) {
    this.context = context;
    this.resolver = context.getNames();
    this.catalog = resolver.getCatalog();
    this.definitions = definitions;
    this.table = table;
    this.columns = new ArrayList<>(table.columns());
    this.tableName = table.name();
    constraintNames.addAll(table.listConstraintNames());
  }

  BoundStatement.AlterTable bindActions(List<TableAction> actions) {
    actions.stream()
        .sorted(Comparator.comparingInt(AlterTableBinder::getPassIndex))
        .forEach(this::bindAction);
    if (dropsPrimaryKey()) {
      fillValues.put(
          columns.size(), new Expression.Call("gen_random_uuid()", List.of(), SqlType.UUID));
      columns.add(ColumnDescriptor.GENERATED_KEY);
    }
    TableDefinition result =
        definitions.bindAdditions(tableName, columns, constraintNames, addedConstraints);
    if (result.primaryKey() != null && !table.hasGeneratedKey()) {
      throw SchemaBinder.createSecondPrimaryKeyError(table.name());
    }
    List<CatalogEdit> sequenceEdits = definitions.getSequenceEdits();
    // A failed online rewrite keeps the fill value, so no domain may reject that.
    boolean fillNeedsSession =
        fillValues.values().stream()
            .anyMatch(
                value ->
                    GatewayFunctions.callsGatewayFunction(value)
                        || value instanceof Expression.DomainCheck);
    return new BoundStatement.AlterTable(
        new TableAlteration(table.name(), result, List.copyOf(droppedConstraints), cascade),
        fillValues,
        List.copyOf(notices),
        sequenceEdits,
        // The old form could not store the duplicates that the new one admits.
        fillNeedsSession || !sequenceEdits.isEmpty() || dropsPrimaryKey() || changesGeneration);
  }

  private boolean dropsPrimaryKey() {
    return TableAlteration.dropsPrimaryKey(table, columns, droppedConstraints);
  }

  /** Drops come first, then added columns, then NOT NULL, then everything else. */
  static int getPassIndex(TableAction action) {
    return switch (action) {
      case TableAction.DropColumn _, TableAction.DropConstraint _, TableAction.DropIdentity _ -> 0;
      case TableAction.SetDefault set when set.value() == null -> 0;
      case TableAction.AddColumn _ -> 1;
      case TableAction.SetNotNull set -> set.notNull() ? 2 : 0;
      case TableAction.AlterIdentity _ -> 4;
      default -> 3;
    };
  }

  private void bindAction(TableAction action) {
    switch (action) {
      case TableAction.SetType _,
          TableAction.SetTriggerMode _,
          TableAction.SetReplicaIdentity _,
          TableAction.ValidateConstraint _,
          TableAction.RenameConstraint _ ->
          throw new IllegalArgumentException("action needs a step of its own: " + action);
      case TableAction.AddColumn add -> addColumn(add);
      case TableAction.DropColumn drop -> dropColumn(drop);
      case TableAction.RenameTable(String unqualifiedName) -> {
        String newName = Schemas.toSiblingName(resolver.getCatalog(), tableName, unqualifiedName);
        // The grants on a routine belong to its signature, which contains the name.
        if (catalog.listObjects(RoutineDescriptor.class).stream()
            .anyMatch(routine -> RowTypes.hasParameterOf(routine, table.name()))) {
          throw SqlErrors.createUnsupported(
              "renaming a table whose row type is that of a routine's parameter");
        }
        if (newName.equals(tableName)) {
          throw new MuroException(
              SqlState.DUPLICATE_TABLE, "relation \"" + newName + "\" already exists");
        }
        tableName = newName;
      }
      case TableAction.RenameColumn(String name, String newName) -> {
        int index = resolveColumn(name);
        if (findColumn(newName) >= 0) {
          throw new MuroException(
              SqlState.DUPLICATE_COLUMN, describeColumn(newName) + " already exists");
        }
        ColumnDescriptor column = columns.get(index);
        columns.set(
            index,
            new ColumnDescriptor(
                newName, column.type(), column.notNull(), column.defaultValue(), false));
      }
      case TableAction.SetDefault set -> {
        int index = resolveColumn(set.column());
        checkNotIdentity(index);
        ColumnDescriptor column = columns.get(index);
        if (column.isGenerated()) {
          throw SqlErrors.createSyntaxError(
              describeColumn(column.name()) + " is a generated column");
        }
        columns.set(
            index,
            new ColumnDescriptor(
                column.name(),
                column.type(),
                column.notNull(),
                definitions.bindDefault(set.value(), column.type(), column.name()),
                false));
      }
      case TableAction.SetNotNull(String name, boolean notNull) -> {
        int index = resolveColumn(name);
        if (!notNull) {
          checkNotIdentity(index);
        }
        if (!notNull && table.primaryKey().contains(index) && !dropsPrimaryKey()) {
          throw new MuroException(
              SqlState.INVALID_TABLE_DEFINITION, "column \"" + name + "\" is in a primary key");
        }
        columns.set(index, columns.get(index).withNotNull(notNull));
      }
      case TableAction.AddConstraint(TableConstraint constraint) ->
          addedConstraints.add(constraint);
      case TableAction.DropConstraint drop -> dropConstraint(drop);

      case TableAction.AddIdentity(String name, var identity) -> {
        int index = resolveColumn(name);
        ColumnDescriptor column = columns.get(index);
        if (!column.notNull() || column.defaultValue() != null) {
          throw new MuroException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              describeColumn(name)
                  + " must be NOT NULL and have no default before identity can be added");
        }
        columns.set(
            index, definitions.addOwnedSequence(tableName, index, name, column.type(), identity));
      }
      case TableAction.AlterIdentity(String name, var options) ->
          definitions
              .getSequenceEdits()
              .add(SequenceBinder.bindAlteration(getIdentitySequence(name).name(), options));
      case TableAction.DropIdentity(String name) -> {
        SequenceDescriptor sequence = getIdentitySequence(name);
        int index = resolveColumn(name);
        columns.set(
            index, new ColumnDescriptor(name, columns.get(index).type(), true, null, false));
        definitions
            .getSequenceEdits()
            .add((current, _) -> SchemaObjects.dropSequence(current, sequence, false));
      }
    }
  }

  private SequenceDescriptor getIdentitySequence(String columnName) {
    return catalog
        .findOwnedSequence(table.name(), resolveColumn(columnName))
        .filter(sequence -> sequence.getIdentity() != SequenceDescriptor.Identity.NONE)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describeColumn(columnName) + " is not an identity column"));
  }

  private void checkNotIdentity(int columnIndex) {
    if (catalog.getIdentity(table.name(), columnIndex) != SequenceDescriptor.Identity.NONE) {
      throw SqlErrors.createSyntaxError(
          describeColumn(columns.get(columnIndex).name()) + " is an identity column");
    }
  }

  private void addColumn(TableAction.AddColumn add) {
    if (findColumn(add.column().name()) >= 0) {
      skipOrFail(
          add.ifNotExists(),
          SqlState.DUPLICATE_COLUMN,
          describeColumn(add.column().name()) + " already exists");
      return;
    }
    SchemaBinder.checkColumnCount(columns.size() + 1);
    ColumnDescriptor column =
        definitions.bindColumn(tableName, columns.size(), add.column(), false);
    Expression fillValue = removeSatisfiedCheck(column.buildOmittedValue());
    if (column.defaultValue() != null
        || !fillValue.equals(Expression.Constant.of(null, fillValue.type()))) {
      if (GatewayFunctions.callsRoutine(fillValue)) {
        throw SqlErrors.createUnsupported(
            "adding a column whose default calls a user-defined function");
      }
      fillValues.put(columns.size(), fillValue);
    }
    columns.add(column);
    if (add.column().generation() != null) {
      new GenerationBinder(context, definitions, tableName, columns)
          .bindColumns(List.of(add.column()));
      fillValues.put(columns.size() - 1, requireNonNull(columns.getLast().defaultValue()));
      changesGeneration = true;
    }
    addedConstraints.addAll(add.constraints());
  }

  /** Returns {@code value} without its domain's check, if that cannot fail. */
  private static Expression removeSatisfiedCheck(Expression value) {
    return value instanceof Expression.DomainCheck check
            && (!DomainChecker.hasConstraints(check.type())
                || (Expressions.getVolatility(check) == Volatility.IMMUTABLE
                    && Expressions.foldConstants(check, EvaluationContext.EMPTY)
                        instanceof Expression.Constant))
        ? check.operand()
        : value;
  }

  private void dropColumn(TableAction.DropColumn drop) {
    int index = findColumn(drop.name());
    if (index < 0) {
      skipOrFail(
          drop.ifExists(),
          SqlState.UNDEFINED_COLUMN,
          describeColumn(drop.name()) + " does not exist");
      return;
    }
    cascade |= drop.cascade();
    String description = describeColumn(drop.name());
    dropViews(
        description, drop.cascade(), ViewColumnUsage.listReadingViews(resolver, table, index));
    for (TriggerDescriptor trigger : Triggers.listTriggers(catalog, table.name())) {
      if (StoredRows.usesColumn(trigger, table, index)) {
        dropDependent(
            description,
            drop.cascade(),
            "trigger " + trigger.name(),
            (current, _) -> SchemaObjects.replaceObjects(current, trigger::equals, List.of()));
      }
    }
    List<String> leafNames = Publication.listLeafNames(table);
    for (Publication publication : catalog.listObjects(Publication.class)) {
      publication
          .members()
          .columnsByRelation()
          .forEach(
              (name, listed) -> {
                if (listed.contains(index)
                    && (name.equals(table.name()) || leafNames.contains(name))) {
                  dropDependent(
                      description,
                      drop.cascade(),
                      "publication " + publication.name(),
                      (current, _) ->
                          Publication.find(current, publication.name())
                              .orElseThrow()
                              .removeRelation(name)
                              .replaceIn(current, publication.name()));
                  reportCascade("table " + name + " in publication " + publication.name());
                }
              });
    }
    for (ColumnDescriptor reader : GeneratedColumns.listReaders(columns, index)) {
      dropDependent(
          description, drop.cascade(), describeColumn(reader.name()), (current, _) -> current);
      reportCascade(describeColumn(reader.name()));
      dropColumn(new TableAction.DropColumn(reader.name(), false, true));
    }
    changesGeneration |= columns.get(index).isGenerated();
    columns.set(index, columns.get(index).toDroppedForm());
  }

  private void reportCascade(String description) {
    notices.add(new Notice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + description));
  }

  private void dropViews(String description, boolean isCascade, List<String> names) {
    if (!names.isEmpty()) {
      dropDependent(
          description,
          isCascade,
          names.getFirst(),
          (current, _) -> Views.dropDefinitions(current, names, true));
    }
  }

  /** Applies {@code removal} if {@code isCascade}, and otherwise fails with 2BP01. */
  private void dropDependent(
      String description, boolean isCascade, String dependentName, CatalogEdit removal) {
    if (!isCascade) {
      throw new MuroException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop %s because %s depends on it".formatted(description, dependentName));
    }
    definitions.getSequenceEdits().add(removal);
  }

  private void dropConstraint(TableAction.DropConstraint drop) {
    String name =
        constraintNames.contains(drop.name())
            ? drop.name()
            : constraintNames.stream()
                .filter(stored -> GeneratedNames.matchesIdentifier(stored, drop.name()))
                .findFirst()
                .orElse(Schemas.toConstraintName(resolver.getCatalog(), table, drop.name()));
    if (constraintNames.remove(name)) {
      cascade |= drop.cascade();
      droppedConstraints.add(name);
      if (TableAlteration.dropsPrimaryKey(table, table.columns(), List.of(name))) {
        List<String> views = ViewColumnUsage.listGroupingViews(resolver, table);
        dropViews("constraint " + name, drop.cascade(), views);
        views.forEach(
            view ->
                notices.add(
                    new Notice(SqlState.SUCCESSFUL_COMPLETION, "drop cascades to view " + view)));
      }
    } else {
      skipOrFail(
          drop.ifExists(),
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" of relation \"%s\" does not exist"
              .formatted(drop.name(), table.name()));
    }
  }

  private void skipOrFail(boolean maySkip, SqlState error, String message) {
    if (!maySkip) {
      throw new MuroException(error, message);
    }
    notices.add(
        new Notice(
            error == SqlState.DUPLICATE_COLUMN ? error : SqlState.SUCCESSFUL_COMPLETION,
            message + ", skipping"));
  }

  private int resolveColumn(String name) {
    int index = findColumn(name);
    if (index < 0) {
      throw new MuroException(SqlState.UNDEFINED_COLUMN, describeColumn(name) + " does not exist");
    }
    return index;
  }

  private int findColumn(String name) {
    return SchemaBinder.listVisibleNames(columns).indexOf(name);
  }

  private String describeColumn(String name) {
    return "column \"%s\" of relation \"%s\"".formatted(name, table.name());
  }
}
