package dev.muro.engine.statement;

import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;

/**
 * What decides the bound form of a statement, apart from the catalog.
 *
 * @param declaredTypes the parameter types that the client gave
 */
public record UnboundStatement(
    SourceStatement source, List<SqlType> declaredTypes, SearchPath searchPath) {
  /** Returns whether it is a query, or a COPY or EXPLAIN of one. */
  public boolean isQuery() {
    return isQuery(source.syntax());
  }

  private static boolean isQuery(Statement syntax) {
    return switch (syntax) {
      case Statement.CopyTo copy -> isQuery(copy.source());
      case Statement.DeclareCursor _, Statement.EvaluateArguments _ -> true;
      case Statement.LockTables lock -> lock.strength() == Statement.TableLockStrength.NONE;
      case Statement.Explain explain -> isQuery(explain.statement());
      default -> syntax instanceof Statement.Select;
    };
  }
}
