package dev.muro.sql.binder;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Notice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Binds the clauses of one ALTER TABLE: first those that drop, then the others in order. */
final class AlterTableBinder {
  private final SchemaBinder definitions;
  private final TableDescriptor table;
  private final List<ColumnDescriptor> columns;
  private final Set<String> constraintNames = new LinkedHashSet<>();
  private final List<String> droppedConstraints = new ArrayList<>();
  private final List<TableConstraint> addedConstraints = new ArrayList<>();
  private final List<Notice> notices = new ArrayList<>();
  private String tableName;
  private boolean cascade;

  AlterTableBinder(SchemaBinder definitions, TableDescriptor table) {
    this.definitions = definitions;
    this.table = table;
    this.columns = new ArrayList<>(table.columns());
    this.tableName = table.name();
    table.foreignKeys().forEach(key -> constraintNames.add(key.name()));
    table.checks().forEach(check -> constraintNames.add(check.name()));
  }

  BoundStatement.AlterTable bindActions(List<TableAction> actions) {
    actions.stream()
        .sorted(Comparator.comparing(action -> !isDrop(action)))
        .forEach(this::bindAction);
    TableDefinition result =
        definitions.bindAdditions(tableName, columns, constraintNames, addedConstraints);
    if (result.primaryKey() != null && !table.hasGeneratedKey()) {
      throw SchemaBinder.createSecondPrimaryKeyError(table.name());
    }
    return new BoundStatement.AlterTable(
        new TableAlteration(table.name(), result, List.copyOf(droppedConstraints), cascade),
        List.copyOf(notices));
  }

  private static boolean isDrop(TableAction action) {
    return action instanceof TableAction.DropColumn || action instanceof TableAction.DropConstraint;
  }

  private void bindAction(TableAction action) {
    switch (action) {
      case TableAction.AddColumn add -> addColumn(add);
      case TableAction.DropColumn drop -> dropColumn(drop);
      case TableAction.RenameTable(String newName) -> {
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
        ColumnDescriptor column = columns.get(index);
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
        if (!notNull && table.primaryKey().contains(index)) {
          throw new MuroException(
              SqlState.INVALID_TABLE_DEFINITION, "column \"" + name + "\" is in a primary key");
        }
        columns.set(index, columns.get(index).withNotNull(notNull));
      }
      case TableAction.AddConstraint(TableConstraint constraint) ->
          addedConstraints.add(constraint);
      case TableAction.DropConstraint drop -> dropConstraint(drop);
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
    columns.add(definitions.bindColumn(add.column(), false));
    addedConstraints.addAll(add.constraints());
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
    // Transactions that still see the column need its default in new rows.
    ColumnDescriptor column = columns.get(index);
    columns.set(
        index,
        new ColumnDescriptor(column.name(), column.type(), false, column.defaultValue(), true));
  }

  private void dropConstraint(TableAction.DropConstraint drop) {
    boolean isKey =
        table.indexes().stream()
            .anyMatch(index -> index.constraint() && index.name().equals(drop.name()));
    if (constraintNames.remove(drop.name()) || isKey) {
      cascade |= drop.cascade();
      droppedConstraints.add(drop.name());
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
