package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.DomainStatement;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import java.util.ArrayList;
import java.util.List;

/** Parses CREATE DOMAIN and ALTER DOMAIN, each after those keywords. */
record DomainParser(TokenStream tokens, ExpressionParser expressions) {
  Statement parseCreate() {
    QualifiedName name = tokens.parseQualifiedName();
    tokens.accept("as");
    List<TableConstraint> constraints = new ArrayList<>();
    ColumnSpecification definition =
        new SchemaParser(tokens, expressions).parseColumnDefinition(name.name(), constraints);
    if (definition.identity() != null
        || definition.generation() != null
        || !constraints.stream().allMatch(TableConstraint.Check.class::isInstance)) {
      throw SqlErrors.createSyntaxError(
          "domain " + name + " can have only NOT NULL and CHECK constraints");
    }
    return new DomainStatement.Create(name, definition, List.copyOf(constraints));
  }

  Statement parseAlter() {
    return new DomainStatement.Alter(tokens.parseQualifiedName(), parseAction());
  }

  private TableAction parseAction() {
    boolean isSet = tokens.isAt("set");
    if (tokens.accept("set", "default") || tokens.accept("drop", "default")) {
      return new TableAction.SetDefault("", isSet ? expressions.parseExpression() : null);
    }
    if (tokens.accept("set", "not", "null") || tokens.accept("drop", "not", "null")) {
      return new TableAction.SetNotNull("", isSet);
    }
    if (tokens.accept("drop", "constraint")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new TableAction.DropConstraint(
          tokens.parseIdentifier(),
          ifExists,
          !tokens.accept("restrict") && tokens.accept("cascade"));
    }
    if (tokens.accept("validate", "constraint")) {
      return new TableAction.ValidateConstraint(tokens.parseIdentifier());
    }
    if (tokens.accept("rename", "constraint")) {
      String name = tokens.parseIdentifier();
      tokens.expect("to");
      return new TableAction.RenameConstraint(name, tokens.parseIdentifier());
    }
    tokens.rejectUnsupported("rename");
    tokens.rejectUnsupported("set", "schema");
    tokens.expect("add");
    SchemaParser constraints = new SchemaParser(tokens, expressions);
    String name = constraints.parseConstraintName();
    if (!tokens.isAt("check")) {
      throw tokens.createSyntaxError();
    }
    return new TableAction.AddConstraint(constraints.parseConstraint(name, null));
  }
}
