package dev.muro.sql.parser;

import dev.muro.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/** Parses the statements about extensions. */
record ExtensionParser(TokenStream tokens) {
  /** Returns null, and consumes nothing, if the next statement is of another kind. */
  @Nullable Statement parseIfPresent() {
    if (tokens.accept("drop", "extension")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.DropExtensions(
          tokens.parseList(tokens::parseIdentifier),
          ifExists,
          !tokens.accept("restrict") && tokens.accept("cascade"));
    }
    if (tokens.accept("comment", "on", "extension")) {
      String name = tokens.parseIdentifier();
      tokens.expect("is");
      return new Statement.CommentOnExtension(
          name, tokens.accept("null") ? "" : tokens.expectKind(Token.Kind.STRING));
    }
    return tokens.accept("create", "extension") ? parseCreation() : null;
  }

  private Statement parseCreation() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.parseIdentifier();
    String schema = null;
    String version = null;
    tokens.accept("with");
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("schema")) {
        schema = tokens.parseIdentifier();
      } else if (tokens.accept("version")) {
        version = tokens.next().text();
      } else {
        tokens.expect("cascade");
      }
    }
    return new Statement.CreateExtension(name, ifNotExists, schema, version);
  }
}
