package dev.muro.engine.statement;

import dev.muro.sql.ast.Statement;

/** Recognizes queries before they are bound. */
public final class QuerySyntax {
  private QuerySyntax() {}

  public static boolean isQuery(Statement syntax) {
    return switch (syntax) {
      case Statement.CopyTo copy -> isQuery(copy.source());
      case Statement.Explain explain -> isQuery(explain.statement());
      default -> syntax instanceof Statement.Select;
    };
  }
}
