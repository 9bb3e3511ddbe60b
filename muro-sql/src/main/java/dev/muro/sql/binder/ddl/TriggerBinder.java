package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ForeignKeySuspension;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.catalog.Triggers;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TriggerStatement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Binds the statements that create, alter and drop triggers. */
record TriggerBinder(BindContext context) {
  BoundStatement.SchemaChange bindChange(TriggerStatement statement) {
    return switch (statement) {
      case TriggerStatement.Create create -> bindCreation(create);
      case TriggerStatement.Drop drop ->
          ObjectBinder.createChange(
              "DROP TRIGGER", (catalog, notices) -> dropTrigger(catalog, drop, notices));
      case TriggerStatement.Rename rename ->
          ObjectBinder.createChange(
              "ALTER TRIGGER", (catalog, _) -> renameTrigger(catalog, rename));
    };
  }

  static CatalogEdit bindModeChange(String tableName, TableAction.SetTriggerMode change) {
    return (catalog, _) -> {
      List<TriggerDescriptor> targets =
          change.name() == null
              ? Triggers.listTriggers(catalog, tableName)
              : List.of(getTrigger(catalog, tableName, change.name()));
      return SchemaObjects.mapObjects(
          change.includesKeys()
              ? ForeignKeySuspension.setSuspended(
                  catalog, tableName, change.mode() == TriggerDescriptor.Mode.DISABLED)
              : catalog,
          object ->
              object instanceof TriggerDescriptor trigger && targets.contains(trigger)
                  ? trigger.withMode(change.mode())
                  : object);
    };
  }

  private BoundStatement.SchemaChange bindCreation(TriggerStatement.Create create) {
    TableDescriptor table = context.getNames().resolveUtilityTarget(create.table());
    if (create.isRowLevel() && create.events().contains(Event.TRUNCATE)) {
      throw SqlErrors.createUnsupported("a TRUNCATE trigger FOR EACH ROW");
    }
    if (create.replace() && create.deferral() != null) {
      throw SqlErrors.createUnsupported("CREATE OR REPLACE CONSTRAINT TRIGGER");
    }
    TriggerDescriptor trigger =
        new TriggerDescriptor(
            create.name(),
            table.name(),
            create.isBefore(),
            create.isRowLevel(),
            create.events(),
            create.updateColumns().stream().map(table::getColumnIndex).toList(),
            create.condition() == null ? null : bindCondition(create, create.condition(), table),
            resolveFunction(create.function()).name(),
            create.arguments(),
            create.deferral(),
            TriggerDescriptor.Mode.ORIGIN);
    return ObjectBinder.createChange(
        "CREATE TRIGGER",
        (catalog, _) -> {
          // A running rewrite may drop or rename what the trigger names.
          catalog.getIdleTable(table.name());
          TriggerDescriptor previous =
              Triggers.findTrigger(catalog, table.name(), trigger.name()).orElse(null);
          if (previous != null && (!create.replace() || previous.deferral() != null)) {
            throw createDuplicateError(previous);
          }
          return SchemaObjects.replaceObjects(
              catalog, object -> object.equals(previous), List.of(trigger));
        });
  }

  private RoutineDescriptor resolveFunction(QualifiedName name) {
    RoutineDescriptor function =
        new TargetResolver(context.getNames())
            .findRoutine(name, List.of())
            .orElseThrow(
                () ->
                    ObjectBinder.createUndefinedError(Statement.ObjectKind.FUNCTION, name + "()"));
    if (!function.returnsTrigger()) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION, "function " + name + " must return type trigger");
    }
    return function;
  }

  private Expression bindCondition(
      TriggerStatement.Create create, Expr condition, TableDescriptor table) {
    Map<Expression, Expression> conditionColumns = new HashMap<>();
    context.setVariables(
        new VariableScope() {
          @Override
          public @Nullable Expression findVariable(Expr.Column name) {
            String rowName = Objects.requireNonNullElse(name.table(), name.name());
            boolean isNew = rowName.equals("new");
            if (!isNew && !rowName.equals("old")) {
              return null;
            }
            if (!create.isRowLevel()
                || create.events().contains(isNew ? Event.DELETE : Event.INSERT)) {
              throw new MuroException(
                  SqlState.INVALID_OBJECT_DEFINITION,
                  "the WHEN condition of trigger %s cannot reference %s values"
                      .formatted(create.name(), rowName.toUpperCase(Locale.ROOT)));
            }
            int index =
                name.table() == null
                    ? TriggerDescriptor.WHOLE_ROW
                    : table.getColumnIndex(name.name());
            SqlType type =
                name.table() == null
                    ? RowTypes.describeRow(table).toSqlType()
                    : table.columns().get(index).type();
            Expression column = context.createColumn(type);
            conditionColumns.put(
                column,
                new Expression.ColumnReference(
                    TriggerDescriptor.getConditionColumn(index, isNew), type));
            return column;
          }

          @Override
          public RoutineBody.NameConflict getNameConflict() {
            return RoutineBody.NameConflict.USE_VARIABLE;
          }
        });
    Expression value =
        new ExpressionBinder(context, Scope.EMPTY, "trigger WHEN conditions")
            .bindWithoutSubquery(condition);
    return StoredRows.adaptCondition(
        Expressions.replaceColumns(
            context.getBuilder().coerceToBoolean(value, "WHEN"),
            column -> requireNonNull(conditionColumns.get(column))),
        table,
        table);
  }

  private Catalog dropTrigger(
      Catalog catalog, TriggerStatement.Drop drop, Consumer<BoundStatement.Notice> notices) {
    try {
      String tableName = context.getNames().resolveUtilityTarget(drop.table()).name();
      return SchemaObjects.replaceObjects(
          catalog, getTrigger(catalog, tableName, drop.name())::equals, List.of());
    } catch (MuroException e) {
      if (!drop.ifExists()
          || !Set.of(
                  SqlState.UNDEFINED_OBJECT, SqlState.UNDEFINED_TABLE, SqlState.INVALID_SCHEMA_NAME)
              .contains(e.getSqlState())) {
        throw e;
      }
      notices.accept(
          new BoundStatement.Notice(SqlState.SUCCESSFUL_COMPLETION, e.getMessage() + ", skipping"));
      return catalog;
    }
  }

  private Catalog renameTrigger(Catalog catalog, TriggerStatement.Rename rename) {
    String tableName = context.getNames().resolveUtilityTarget(rename.table()).name();
    TriggerDescriptor trigger = getTrigger(catalog, tableName, rename.name());
    TriggerDescriptor renamed = trigger.withNames(rename.newName(), tableName);
    if (Triggers.findTrigger(catalog, tableName, rename.newName()).isPresent()) {
      throw createDuplicateError(renamed);
    }
    ObjectComment oldTarget =
        new ObjectComment(ObjectComment.Kind.TRIGGER, tableName, rename.name(), "");
    return SchemaObjects.mapObjects(
        SchemaObjects.replaceObjects(catalog, trigger::equals, List.of(renamed)),
        object ->
            object instanceof ObjectComment comment && comment.hasSameTarget(oldTarget)
                ? new ObjectComment(comment.kind(), tableName, rename.newName(), comment.text())
                : object);
  }

  private static TriggerDescriptor getTrigger(Catalog catalog, String tableName, String name) {
    return Triggers.findTrigger(catalog, tableName, name)
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT,
                    "trigger \"%s\" for relation \"%s\" does not exist"
                        .formatted(name, tableName)));
  }

  private static MuroException createDuplicateError(TriggerDescriptor trigger) {
    return new MuroException(
        SqlState.DUPLICATE_OBJECT,
        "trigger \"%s\" for relation \"%s\" already exists"
            .formatted(trigger.name(), trigger.tableName()));
  }
}
