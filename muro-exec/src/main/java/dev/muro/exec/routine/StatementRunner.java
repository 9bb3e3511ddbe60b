package dev.muro.exec.routine;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.ResultCursor;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the SQL statements of one call: written or dynamic ones, and schema changes. */
record StatementRunner(
    CompiledRoutine routine, Frame frame, RoutineHost host, boolean isLoopQuery) {
  /**
   * A statement with its parameters.
   *
   * @param bound null for a schema change, which is bound when it runs
   * @param runner runs it, up to the given number of rows
   * @param opener starts it for a loop
   */
  record Invocation(
      @Nullable BoundStatement bound,
      IntFunction<RoutineHost.Result> runner,
      Supplier<ResultCursor> opener) {
    Invocation(@Nullable BoundStatement bound, IntFunction<RoutineHost.Result> runner) {
      this(
          bound,
          runner,
          () -> ResultCursor.ofRows(runner.apply(Integer.MAX_VALUE).rows(), 0, () -> {}));
    }

    boolean returnsRows() {
      return bound != null && bound.returnsRows();
    }

    List<ResultColumn> getColumns() {
      return bound == null ? List.of() : bound.resultColumns();
    }

    RoutineHost.Result run(int maxRowCount) {
      return runner.apply(maxRowCount);
    }
  }

  Invocation prepareStatement(RoutineBody.Sql sql) {
    return sql.statement() instanceof Statement.SchemaStatement change
        ? prepareChange(
            change,
            routine.slotTypes,
            routine.createScope(sql, frame, new HashMap<>(), false, () -> {}),
            frame.copyValues())
        : createInvocation(routine.bindStatement(sql, frame, isLoopQuery), frame.copyValues());
  }

  /**
   * Passes all statements of an EXECUTE but the last to {@code runner}, and returns that. {@code
   * arguments} of {@code type} has the text and then the parameters.
   */
  Invocation prepareDynamicStatement(
      SqlArray arguments, SqlType type, Consumer<Invocation> runner) {
    if (!(frame.convertValue(arguments.get(0), type.getFields().getFirst().type(), SqlType.TEXT)
        instanceof String text)) {
      throw new MuroException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
    }
    List<SqlType> types = type.getFields().stream().skip(1).map(RowType.Field::type).toList();
    @Nullable Object[] values = arguments.getElements().subList(1, arguments.size()).toArray();
    Invocation last = null;
    for (Statement parsed : SqlParser.parse(text)) {
      if (last != null) {
        runner.accept(last);
      }
      Statement statement =
          RoutineParser.adaptStatement(parsed, "EXECUTE of a session statement, COPY or EXPLAIN");
      last =
          statement instanceof Statement.SchemaStatement change
              ? prepareChange(change, types, null, values)
              : createInvocation(
                  routine.bindDynamicStatement(statement, types, frame, isLoopQuery), values);
    }
    return last == null ? new Invocation(null, _ -> new RoutineHost.Result(List.of(), 0)) : last;
  }

  private Invocation createInvocation(EmbeddedStatement statement, @Nullable Object[] values) {
    return new Invocation(
        statement.getBound(),
        maxRowCount -> host.runStatement(statement, values, maxRowCount),
        () -> host.openCursor(statement, values));
  }

  private Invocation prepareChange(
      Statement.SchemaStatement change,
      List<SqlType> types,
      @Nullable VariableScope variables,
      @Nullable Object[] values) {
    routine.checkMayWrite();
    BiFunction<Catalog, EvaluationContext, BoundStatement.SchemaChange> binder =
        (catalog, session) ->
            Binder.bindSchemaChange(
                change, routine.createResolver(catalog, frame), types, variables, session);
    return new Invocation(
        null, _ -> new RoutineHost.Result(List.of(), host.changeSchema(binder, values)));
  }
}
