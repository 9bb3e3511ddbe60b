package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.PlanFunctions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the names in the string body of a new SQL routine, as {@code check_function_bodies} asks.
 */
final class StringBodyValidator {
  /** Other errors can depend on the arguments, or on a feature that only some calls need. */
  private static final Set<SqlState> NAME_ERRORS =
      Set.of(
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN,
          SqlState.UNDEFINED_FUNCTION,
          SqlState.UNDEFINED_OBJECT,
          SqlState.UNDEFINED_PARAMETER,
          SqlState.AMBIGUOUS_COLUMN,
          SqlState.INVALID_SCHEMA_NAME,
          SqlState.GROUPING_ERROR,
          SqlState.INVALID_FUNCTION_DEFINITION,
          SqlState.DATATYPE_MISMATCH);

  private StringBodyValidator() {}

  /**
   * Does nothing unless {@code context} binds the creation of {@code routine} for its execution.
   */
  static void validateBody(RoutineDescriptor routine, BindContext context) {
    EvaluationContext session = context.getTimeLiterals().getSession();
    List<SqlType> types = ReturnBodyBinder.listInputTypes(routine);
    if (routine.language() != RoutineDescriptor.Language.SQL
        || routine.boundBody() != null
        || session.findAttachment(SessionAccess.class) == null
        || "off"
            .equals(
                session
                    .getAttachment(SessionAccess.class)
                    .refreshSettings(session)
                    .getSettings()
                    .get("check_function_bodies"))
        || types.stream().anyMatch(type -> type.kind().isPseudoType() && type.rowType() == null)) {
      return;
    }

    NameResolver outer = context.getNames();
    // The body can call its own routine.
    Catalog catalog =
        SchemaObjects.replaceObjects(
            outer.getCatalog(),
            object ->
                object instanceof RoutineDescriptor other
                    && other.getSignature().equals(routine.getSignature()),
            List.of(routine));
    SearchPath path =
        routine.searchPath() == null
            ? outer.getSearchPath()
            : SearchPath.parse(routine.searchPath(), session.getSettings())
                .withTemporarySchema(outer.getSearchPath().temporarySchema());
    for (RoutineBody.Step step : RoutineParser.parseBody(routine, catalog).steps()) {
      RoutineBody.Sql sql =
          step instanceof RoutineBody.EmitRows(var query)
              ? query
              : step instanceof RoutineBody.Execute execute ? execute.sql() : null;
      if (sql != null && isDataStatement(sql.statement())) {
        try {
          List<SqlType> resultTypes =
              Binder.bindInRoutine(
                      sql.statement(),
                      new NameResolver(catalog, outer.getSystemViews(), path),
                      types,
                      null,
                      createScope(sql, types))
                  .resultColumns()
                  .stream()
                  .map(ResultColumn::type)
                  .toList();
          // A row can stand for all fields of the result.
          if (step instanceof RoutineBody.EmitRows
              && resultTypes.stream().allMatch(type -> type.rowType() == null)) {
            var _ = routine.matchResultTypes(resultTypes);
          }
        } catch (MuroException error) {
          if (NAME_ERRORS.contains(error.getSqlState())) {
            throw error;
          }
        }
      }
    }
  }

  private static boolean isDataStatement(Statement statement) {
    return statement instanceof Statement.Select
        || statement instanceof Statement.Insert
        || statement instanceof Statement.Update
        || statement instanceof Statement.Delete
        || statement instanceof Statement.Merge;
  }

  private static VariableScope createScope(RoutineBody.Sql sql, List<SqlType> types) {
    return new VariableScope() {
      @Override
      public @Nullable Expression findVariable(Expr.Column name) {
        Integer slot = sql.findSlot(name);
        if (slot != null) {
          return new Expression.Parameter(slot, types.get(slot));
        }
        Integer rowSlot = name.table() == null ? null : sql.slots().get(name.table());
        RowType rowType = rowSlot == null ? null : types.get(rowSlot).rowType();
        int index = rowType == null ? -1 : rowType.listFieldNames().indexOf(name.name());
        return rowSlot == null || rowType == null || index < 0
            ? null
            : PlanFunctions.getField(
                new Expression.Parameter(rowSlot, types.get(rowSlot)),
                index,
                rowType.fields().get(index).type());
      }

      @Override
      public RoutineBody.NameConflict getNameConflict() {
        return sql.nameConflict();
      }
    };
  }
}
