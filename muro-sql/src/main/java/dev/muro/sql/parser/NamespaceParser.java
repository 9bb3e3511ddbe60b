package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.Statement;

/** Parses CREATE, ALTER and DROP SCHEMA. */
record NamespaceParser(TokenStream tokens, AccessParser access) {
  Statement parseStatement() {
    if (tokens.accept("drop", "schema")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Statement.DropSchemas(
          tokens.parseList(tokens::parseIdentifier),
          ifExists,
          !tokens.accept("restrict") && tokens.accept("cascade"));
    }
    if (tokens.accept("alter", "schema")) {
      String name = tokens.parseIdentifier();
      tokens.expect("rename", "to");
      return new Statement.ChangeAccess(
          "ALTER SCHEMA", new AccessChange.RenameSchema(name, tokens.parseIdentifier()));
    }
    tokens.expect("create", "schema");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.isAt("authorization") ? null : tokens.parseIdentifier();
    AccessChange.RoleName owner =
        tokens.accept("authorization")
            ? access.parseRole()
            : new AccessChange.RoleName("current_user", true);
    if (tokens.isAt("create") || tokens.isAt("grant")) {
      throw SqlErrors.createUnsupported("a statement inside CREATE SCHEMA");
    }
    return new Statement.ChangeAccess(
        "CREATE SCHEMA", new AccessChange.CreateSchema(name, owner, ifNotExists));
  }
}
