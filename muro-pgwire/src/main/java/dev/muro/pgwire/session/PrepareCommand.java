package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.StatementResult;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Binds the statement of PREPARE, and the arguments of EXECUTE. */
record PrepareCommand(SessionServices services, TransactionController transactions) {
  StatementResult prepareStatement(
      Statement.Prepare prepare, Supplier<EvaluationContext> contexts) {
    transactions.getObjects().checkRoomForStatement(prepare.name(), prepare.sql());
    List<SqlType> types = resolveTypes(prepare.typeNames());
    ClientStatement statement =
        bindText(prepare.sql(), types.stream().map(SqlType::getOid).toList());
    statement.setWrittenTypes(types);
    statement.captureLiteralContext(contexts);
    transactions.getObjects().addStatement(prepare.name(), statement);
    return StatementResult.ofTag("PREPARE");
  }

  /**
   * Returns a query whose row has the arguments of {@code execute}, the syntax of {@code
   * statement}.
   */
  ClientStatement bindArguments(
      ClientStatement statement, Statement.Execute execute, List<SqlType> types) {
    if (execute.arguments().size() != types.size()) {
      throw SqlErrors.createSyntaxError(
          "wrong number of parameters for prepared statement \"%s\": expected %d but got %d"
              .formatted(execute.name(), types.size(), execute.arguments().size()));
    }
    SourceStatement source =
        new SourceStatement(
            new Statement.EvaluateArguments(execute.arguments(), types),
            Objects.requireNonNull(statement.getParsed()).getSource().text(),
            List.of());
    return new ClientStatement(
        new ParsedStatement(source, services.engine(), _ -> {}), List.of(), transactions);
  }

  private List<SqlType> resolveTypes(List<String> typeNames) {
    if (typeNames.isEmpty()) {
      return List.of();
    }
    String query =
        typeNames.stream()
            .map(name -> "NULL::" + name)
            .collect(Collectors.joining(", ", "SELECT ", ""));
    return bindText(query, List.of()).getResultColumns().orElseThrow().stream()
        .map(column -> column.type())
        .toList();
  }

  private ClientStatement bindText(String sql, List<Integer> parameterOids) {
    return new ClientStatement(
        services.statementCache().parse(sql).getFirst(), parameterOids, transactions);
  }
}
