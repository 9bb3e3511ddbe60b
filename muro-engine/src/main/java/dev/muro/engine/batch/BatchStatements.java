package dev.muro.engine.batch;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.SqlEngine;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.settings.Settings;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.SqlType;
import java.util.List;

/** Binds the two SQL texts of a batch, and rejects the kinds of statements that it cannot run. */
final class BatchStatements {
  private BatchStatements() {}

  static CompiledStatement prepareQuery(EngineServices services, String sql, Settings settings) {
    CompiledStatement query = prepareText(services, "query", sql, List.of(), settings);
    if (!query.isQuery() || !query.isReadOnly() || !query.getParameterTypes().isEmpty()) {
      throw createInvalidArgument("query must be a SELECT without parameters, locks and writes");
    }
    return query;
  }

  static CompiledStatement prepareStatement(
      EngineServices services, String sql, List<SqlType> parameterTypes, Settings settings) {
    CompiledStatement statement = prepareText(services, "statement", sql, parameterTypes, settings);
    if (statement.getParameterTypes().size() > parameterTypes.size()) {
      throw createInvalidArgument(
          "statement has %d parameters, but query has %d columns"
              .formatted(statement.getParameterTypes().size(), parameterTypes.size()));
    }
    return statement;
  }

  private static CompiledStatement prepareText(
      EngineServices services,
      String argumentName,
      String sql,
      List<SqlType> parameterTypes,
      Settings settings) {
    List<SourceStatement> sources = SqlParser.parseWithText(sql);
    if (sources.size() == 1 && isDataStatement(sources.getFirst().syntax())) {
      return (CompiledStatement)
          new SqlEngine(services)
              .prepare(sources.getFirst(), parameterTypes, settings.getSearchPath());
    }
    throw createInvalidArgument(
        argumentName + " must be one SELECT, INSERT, UPDATE, DELETE or CALL of a user's procedure");
  }

  private static boolean isDataStatement(Statement syntax) {
    return switch (syntax) {
      case Statement.Call call -> !"muro".equals(call.name().schema());
      case Statement.SessionStatement _,
          Statement.SchemaStatement _,
          Statement.JobStatement _,
          Statement.CopyFrom _,
          Statement.CopyTo _ ->
          false;
      default -> true;
    };
  }

  private static MuroException createInvalidArgument(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, "argument " + message);
  }
}
