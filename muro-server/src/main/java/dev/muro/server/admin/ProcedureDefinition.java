package dev.muro.server.admin;

import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemProcedure;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A procedure in the schema {@code muro}. */
final class ProcedureDefinition {
  /** The evaluated arguments of one call. */
  record Arguments(Map<String, @Nullable Object> values, StatementContext context) {
    /** Returns the argument {@code name}, or fails with 22004 if it is NULL. */
    <T> T getValue(String name, Class<T> type) {
      return findValue(name, type)
          .orElseThrow(
              () ->
                  new MuroException(
                      SqlState.NULL_VALUE_NOT_ALLOWED, "argument " + name + " must not be NULL"));
    }

    <T> Optional<T> findValue(String name, Class<T> type) {
      return Optional.ofNullable(type.cast(values.get(name)));
    }

    /** Returns the comma-separated elements of the text argument {@code name}; none for NULL. */
    List<String> getList(String name) {
      return findValue(name, String.class).stream()
          .filter(text -> !text.isBlank())
          .flatMap(text -> Arrays.stream(text.split(",", -1)))
          .map(String::strip)
          .toList();
    }

    /** Waits for {@code future} until the client cancels the statement. */
    <T extends @Nullable Object> T await(CompletableFuture<T> future) {
      try {
        return Futures.await(future);
      } finally {
        future.cancel(false);
      }
    }

    /**
     * Waits for {@code change}, which takes effect even if the client cancels the statement. It
     * then fails with 40003 unless the outcome arrives soon.
     */
    <T extends @Nullable Object> T awaitChange(CompletableFuture<T> change) {
      CompletableFuture<Boolean> hasEnded = change.handle((_, _) -> true);
      try {
        Futures.await(hasEnded);
      } catch (MuroException cancellation) {
        if (!hasEnded.completeOnTimeout(false, OUTCOME_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
          change.cancel(false);
          throw new MuroException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              cancellation.getMessage() + "; its change may still take effect");
        }
      }
      return Futures.await(change);
    }
  }

  /** How long a cancelled call waits for the outcome of a request that it has sent. */
  private static final int OUTCOME_TIMEOUT_SECONDS = 3;

  private final String name;
  private final List<SystemProcedure.Parameter> parameters = new ArrayList<>();
  private final List<ResultColumn> columns = new ArrayList<>();
  private final Function<Arguments, List<@Nullable Object[]>> body;
  private int requiredCount;

  /** Replaces {@link #body} unless it is null. */
  private @Nullable Function<Arguments, CatalogEdit> editFactory;

  ProcedureDefinition(String name, Function<Arguments, List<@Nullable Object[]>> body) {
    this.name = name;
    this.body = body;
  }

  /** Returns a procedure without a result. */
  static ProcedureDefinition ofCommand(String name, Consumer<Arguments> body) {
    return new ProcedureDefinition(
        name,
        arguments -> {
          body.accept(arguments);
          return List.of();
        });
  }

  /** Returns a procedure that edits the catalog within the caller's transaction. */
  static ProcedureDefinition ofSchemaChange(
      String name, Function<Arguments, CatalogEdit> editFactory) {
    ProcedureDefinition definition = new ProcedureDefinition(name, _ -> List.of());
    definition.editFactory = editFactory;
    return definition;
  }

  ProcedureDefinition addParameter(String parameterName, SqlType type) {
    requiredCount++;
    return addOptionalParameter(parameterName, type);
  }

  ProcedureDefinition addOptionalParameter(String parameterName, SqlType type) {
    parameters.add(new SystemProcedure.Parameter(parameterName, type));
    return this;
  }

  ProcedureDefinition addColumn(String columnName, SqlType type) {
    columns.add(new ResultColumn(columnName, type));
    return this;
  }

  SystemProcedure toSystemProcedure() {
    return new SystemProcedure(
        "muro", name, List.copyOf(parameters), requiredCount, List.copyOf(columns));
  }

  Optional<BoundStatement.SchemaChange> findSchemaChange(
      List<Expression> arguments, StatementContext context) {
    return Optional.ofNullable(editFactory)
        .map(factory -> factory.apply(evaluateArguments(arguments, context)))
        .map(edit -> new BoundStatement.ObjectChange("CALL", List.of(edit)));
  }

  List<@Nullable Object[]> runBody(List<Expression> arguments, StatementContext context) {
    return body.apply(evaluateArguments(arguments, context));
  }

  private Arguments evaluateArguments(List<Expression> arguments, StatementContext context) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (int i = 0; i < arguments.size(); i++) {
      values.put(
          parameters.get(i).name(),
          Expressions.evaluate(arguments.get(i), context.getEvaluationContext()));
    }
    return new Arguments(values, context);
  }
}
