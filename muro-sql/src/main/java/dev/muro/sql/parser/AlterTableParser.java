package dev.muro.sql.parser;

import dev.muro.catalog.ReplicaIdentity;
import dev.muro.common.MuroException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses ALTER TABLE after the table's name. */
record AlterTableParser(
    TokenStream tokens, ExpressionParser expressions, SchemaParser definitions) {

  Statement.SchemaStatement parseAlteration(QualifiedName table) {
    Statement.SchemaStatement partitioning =
        new PartitionParser(tokens, expressions).parseAlteration(table);
    if (partitioning != null) {
      return partitioning;
    }
    if (tokens.accept("set", "(")) {
      Map<String, String> parameters = new LinkedHashMap<>();
      do {
        String name = tokens.parseLabel();
        tokens.expect("=");
        parameters.put(name, tokens.next().text());
      } while (tokens.accept(","));
      tokens.expect(")");
      return new Statement.SetTableParameters(table, Collections.unmodifiableMap(parameters));
    }
    return new Statement.AlterTable(
        table,
        tokens.accept("rename") ? List.of(parseRename()) : tokens.parseList(this::parseAction));
  }

  private TableAction parseRename() {
    if (tokens.accept("to")) {
      return new TableAction.RenameTable(tokens.parseIdentifier());
    }
    boolean isConstraint = tokens.accept("constraint");
    tokens.accept("column");
    String name = tokens.parseIdentifier();
    tokens.expect("to");
    String newName = tokens.parseIdentifier();
    return isConstraint
        ? new TableAction.RenameConstraint(name, newName)
        : new TableAction.RenameColumn(name, newName);
  }

  private TableAction parseAction() {
    TableAction triggerChange = new TriggerParser(tokens, expressions).parseModeChange();
    if (triggerChange != null) {
      return triggerChange;
    }
    if (tokens.accept("replica", "identity")) {
      return parseReplicaIdentity();
    }
    if (tokens.accept("validate", "constraint")) {
      return new TableAction.ValidateConstraint(tokens.parseIdentifier());
    }
    if (tokens.accept("add")) {
      return parseAddition();
    }
    if (tokens.accept("drop")) {
      boolean isConstraint = tokens.accept("constraint");
      tokens.accept("column");
      boolean ifExists = tokens.accept("if", "exists");
      String name = tokens.parseIdentifier();
      boolean cascade = !tokens.accept("restrict") && tokens.accept("cascade");
      return isConstraint
          ? new TableAction.DropConstraint(name, ifExists, cascade)
          : new TableAction.DropColumn(name, ifExists, cascade);
    }
    if (tokens.isAt("alter", "constraint") || !tokens.accept("alter")) {
      throw createUnsupportedClauseError("ALTER TABLE");
    }
    tokens.accept("column");
    String column = tokens.parseIdentifier();
    if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
      TypeName type = TypeParser.parseType(tokens);
      tokens.rejectUnsupported("collate");
      return new TableAction.SetType(
          column,
          type,
          tokens.accept("using") ? expressions.parseExpression() : new Expr.Column(null, column));
    }
    if (tokens.accept("set", "default")) {
      return new TableAction.SetDefault(column, expressions.parseExpression());
    }
    if (tokens.accept("add", "generated")) {
      return new TableAction.AddIdentity(column, new SequenceParser(tokens).parseIdentity());
    }
    if (tokens.accept("drop", "identity")) {
      tokens.rejectUnsupported("if", "exists");
      return new TableAction.DropIdentity(column);
    }
    if (tokens.isAt("restart") || tokens.isAt("set", "cache")) {
      return new TableAction.AlterIdentity(
          column, new SequenceParser(tokens).parseIdentityAlteration());
    }
    if (tokens.accept("drop", "default")) {
      return new TableAction.SetDefault(column, null);
    }
    boolean notNull = tokens.accept("set", "not", "null");
    if (!notNull && !tokens.accept("drop", "not", "null")) {
      throw createUnsupportedClauseError("ALTER COLUMN");
    }
    return new TableAction.SetNotNull(column, notNull);
  }

  private TableAction parseReplicaIdentity() {
    if (tokens.accept("using", "index")) {
      return new TableAction.SetReplicaIdentity(
          ReplicaIdentity.Kind.INDEX, tokens.parseIdentifier());
    }
    ReplicaIdentity.Kind kind =
        tokens.isAt("index") ? null : tokens.acceptConstant(ReplicaIdentity.Kind.values());
    if (kind == null) {
      throw tokens.createSyntaxError();
    }
    return new TableAction.SetReplicaIdentity(kind, null);
  }

  private TableAction parseAddition() {
    tokens.rejectUnsupported("exclude", "using");
    if (!definitions.isAtTableConstraint()) {
      tokens.accept("column");
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      List<TableConstraint> constraints = new ArrayList<>();
      ColumnSpecification column = definitions.parseColumn(constraints);
      return new TableAction.AddColumn(column, List.copyOf(constraints), ifNotExists);
    }
    String name = definitions.parseConstraintName();
    tokens.rejectUnsupported("exclude");
    tokens.rejectUnsupported("unique", "using");
    tokens.rejectUnsupported("primary", "key", "using");
    TableConstraint constraint = definitions.parseConstraint(name, null);

    return new TableAction.AddConstraint(constraint);
  }

  private MuroException createUnsupportedClauseError(String prefix) {
    return SqlErrors.createUnsupported(prefix + " " + tokens.parseLabel().toUpperCase(Locale.ROOT));
  }
}
