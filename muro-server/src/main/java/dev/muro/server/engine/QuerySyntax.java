package dev.muro.server.engine;

import dev.muro.sql.ast.Statement;

/** Recognizes queries before they are bound. */
final class QuerySyntax {
  private QuerySyntax() {}

  static boolean isQuery(Statement syntax) {
    return switch (syntax) {
      case Statement.CopyTo copy -> isQuery(copy.source());
      case Statement.Explain explain -> isQuery(explain.statement());
      default -> syntax instanceof Statement.Select;
    };
  }
}
