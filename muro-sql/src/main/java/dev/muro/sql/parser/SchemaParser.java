package dev.muro.sql.parser;

import dev.muro.catalog.ReferentialAction;
import dev.muro.common.MuroException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.PartitionStatement;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses CREATE, ALTER, TRUNCATE and DROP, each after its first keyword. */
final class SchemaParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;

  SchemaParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  Statement parseCreate() {
    if (tokens.accept("table")) {
      return parseCreateTable();
    }
    boolean unique = tokens.accept("unique", "index");
    if (unique || tokens.accept("index")) {
      return parseCreateIndex(unique);
    }
    throw createUnknownObjectError(tokens.accept("or", "replace") ? "CREATE OR REPLACE" : "CREATE");
  }

  Statement parseDrop() {
    boolean table = tokens.accept("table");
    boolean view = !table && tokens.accept("view");
    if (!table && !view && !tokens.accept("index", "concurrently") && !tokens.accept("index")) {
      throw createUnknownObjectError("DROP");
    }
    boolean ifExists = tokens.accept("if", "exists");
    List<QualifiedName> names = tokens.parseList(tokens::parseQualifiedName);
    boolean cascade = !tokens.accept("restrict") && tokens.accept("cascade");
    if (view) {
      return new Statement.DropView(names, ifExists, cascade);
    }
    return table
        ? new Statement.DropTable(names, ifExists, cascade)
        : new Statement.DropIndex(names, ifExists, cascade);
  }

  Statement parseTruncate() {
    tokens.accept("table");
    List<FromItem.Table> tables =
        tokens.parseList(
            () -> {
              boolean isOnly = tokens.isAt("only");
              return new FromItem.Table(parseTableName(), null, null, isOnly);
            });
    boolean restartsIdentity = tokens.isAt("restart");
    if (tokens.acceptAny("restart", "continue")) {
      tokens.expect("identity");
    }
    return new Statement.Truncate(
        tables, !tokens.accept("restrict") && tokens.accept("cascade"), restartsIdentity);
  }

  Statement parseReindex() {
    boolean isTable = tokens.accept("table");
    if (!isTable && !tokens.accept("index")) {
      throw SqlErrors.createUnsupported("REINDEX with options, or of more than one table,");
    }
    tokens.accept("concurrently");
    return new Statement.Reindex(tokens.parseQualifiedName(), isTable);
  }

  private Statement parseAlterIndex() {
    boolean ifExists = tokens.accept("if", "exists");
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.accept("attach", "partition")) {
      var _ = tokens.parseQualifiedName();
      return new PartitionStatement.AttachIndex(name);
    }
    if (!tokens.accept("rename", "to")) {
      throw SqlErrors.createUnsupported("ALTER INDEX other than RENAME");
    }
    Statement.SchemaStatement rename = new Statement.RenameIndex(name, tokens.parseIdentifier());
    return ifExists ? new Statement.IfTableExists(name, rename) : rename;
  }

  Statement parseAlter() {
    if (tokens.accept("index")) {
      return parseAlterIndex();
    }
    if (!tokens.accept("table")) {
      throw SqlErrors.createUnsupported("ALTER " + tokens.parseLabel().toUpperCase(Locale.ROOT));
    }
    boolean ifExists = tokens.accept("if", "exists");
    QualifiedName table = parseTableName();
    Statement.SchemaStatement alteration =
        new AlterTableParser(tokens, expressions, this).parseAlteration(table);
    return ifExists ? new Statement.IfTableExists(table, alteration) : alteration;
  }

  boolean isAtTableConstraint() {
    return Stream.of("constraint", "primary", "unique", "check", "foreign")
        .anyMatch(tokens.peek()::is);
  }

  private QualifiedName parseTableName() {
    tokens.accept("only");
    return tokens.parseQualifiedName();
  }

  private MuroException createUnknownObjectError(String verb) {
    String object = tokens.peek().text();
    return Keywords.isUnsupportedObject(object)
        ? SqlErrors.createUnsupported(verb + " " + object.toUpperCase(Locale.ROOT))
        : tokens.createSyntaxError();
  }

  private Statement parseCreateTable() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.isAt("as")
        || tokens.isAt("on", "commit")
        || (tokens.isAt("(") && (tokens.peek(2).is(",") || tokens.peek(2).is(")")))) {
      return parseTableQuery(new Statement.CreateTable(name, ifNotExists, List.of(), List.of()));
    }
    PartitionParser partitions = new PartitionParser(tokens, expressions);
    if (tokens.accept("partition", "of")) {
      return partitions.parseCreation(name, ifNotExists);
    }
    List<ColumnSpecification> columns = new ArrayList<>();
    List<TableConstraint> constraints = new ArrayList<>();
    tokens.expect("(");
    if (!tokens.isAt(")")) {
      do {
        tokens.rejectUnsupported("like");
        tokens.rejectUnsupported("exclude", "using");
        tokens.rejectUnsupported("exclude", "(");
        if (isAtTableConstraint()) {
          constraints.add(parseConstraint(parseConstraintName(), null));
        } else {
          columns.add(parseColumn(constraints));
        }
      } while (tokens.accept(","));
    }
    tokens.expect(")");
    tokens.rejectUnsupported("inherits");
    tokens.rejectUnsupported("without", "oids");
    String partitionKey = tokens.accept("partition", "by") ? partitions.parseKey() : null;
    skipStorageHints();
    Statement.CreateTable creation =
        new Statement.CreateTable(
            name, ifNotExists, List.copyOf(columns), List.copyOf(constraints));
    if (partitionKey != null) {
      return new PartitionStatement.CreateParent(creation, partitionKey);
    }
    return tokens.isAt("on", "commit")
        ? new Statement.CreateTemporary(creation, parseOnCommit())
        : creation;
  }

  /** Returns whether the clause is ON COMMIT DROP. */
  private boolean parseOnCommit() {
    tokens.rejectUnsupported("on", "commit", "delete", "rows");
    tokens.expect("on", "commit");
    boolean isDropped = tokens.accept("drop");
    if (!isDropped) {
      tokens.expect("preserve", "rows");
    }
    return isDropped;
  }

  private Statement parseTableQuery(Statement.CreateTable table) {
    List<String> columnNames = tokens.parseOptionalColumnList();
    tokens.rejectUnsupported("on", "commit");
    tokens.expect("as");
    tokens.rejectUnsupported("execute");
    QueryParser queries = new QueryParser(tokens);
    Query query = queries.parseQuery(queries.parseWith());
    return new Statement.CreateTableAs(
        table,
        columnNames,
        query,
        tokens.accept("with", "data") || !tokens.accept("with", "no", "data"));
  }

  /** Parses a column definition and appends its constraints to {@code constraints}. */
  ColumnSpecification parseColumn(List<TableConstraint> constraints) {
    return parseColumnDefinition(tokens.parseIdentifier(), constraints);
  }

  /** Parses what follows the {@code name} of a column or a domain. */
  ColumnSpecification parseColumnDefinition(String name, List<TableConstraint> constraints) {
    TypeName type = TypeParser.parseType(tokens);
    boolean notNull = false;
    boolean nullable = false;
    Expr defaultValue = null;
    ColumnSpecification.Identity identity = null;
    Expr generation = null;
    while (!tokens.isAt(",") && !tokens.isAt(")") && !tokens.isAtStatementEnd()) {
      String constraintName = parseConstraintName();

      tokens.rejectUnsupported("collate");
      if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (tokens.accept("null")) {
        nullable = true;
      } else if (generation == null && tokens.accept("generated", "always", "as", "(")) {
        generation = expressions.parseExpression();
        tokens.expect(")", "stored");
      } else if (identity == null && tokens.accept("generated")) {
        identity = new SequenceParser(tokens).parseIdentity();
        notNull = true;
      } else if (defaultValue == null && tokens.accept("default")) {
        defaultValue = expressions.parseOperand();
      } else {
        constraints.add(parseConstraint(constraintName, name));
      }
    }
    if (notNull && nullable) {
      throw SqlErrors.createSyntaxError(
          "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
    }
    if (generation != null && (defaultValue != null || identity != null)) {
      throw SqlErrors.createSyntaxError(
          "generated column \"" + name + "\" cannot have a default or be an identity column");
    }
    return new ColumnSpecification(name, type, notNull, defaultValue, identity, generation);
  }

  @Nullable String parseConstraintName() {
    return tokens.accept("constraint") ? tokens.parseIdentifier() : null;
  }

  /** Parses a constraint on {@code column}, or a table constraint if {@code column} is null. */
  TableConstraint parseConstraint(@Nullable String name, @Nullable String column) {
    TableConstraint constraint;
    if (tokens.accept("primary", "key")) {
      constraint = new TableConstraint.PrimaryKey(name, parseConstraintColumns(column));
    } else if (tokens.accept("unique")) {
      tokens.rejectUnsupported("nulls", "not", "distinct");
      constraint = new TableConstraint.Unique(name, parseConstraintColumns(column));
    } else if (tokens.accept("check", "(")) {
      constraint = new TableConstraint.Check(name, expressions.parseExpression());
      tokens.expect(")");
      tokens.rejectUnsupported("no", "inherit");
    } else {
      tokens.rejectUnsupported("exclude");
      if (column == null) {
        tokens.expect("foreign", "key");
      }
      constraint = parseReferences(name, parseConstraintColumns(column));
    }
    tokens.rejectUnsupported("include");
    skipStorageHints();
    tokens.accept("not", "deferrable");
    tokens.rejectUnsupported("deferrable");
    tokens.rejectUnsupported("initially", "deferred");
    tokens.accept("initially", "immediate");
    if (constraint instanceof TableConstraint.PrimaryKey
        || constraint instanceof TableConstraint.Unique) {
      tokens.rejectUnsupported("not", "valid");
    }
    return tokens.accept("not", "valid") ? new TableConstraint.NotValid(constraint) : constraint;
  }

  private List<String> parseConstraintColumns(@Nullable String column) {
    return column == null
        ? tokens.parseParenthesizedList(tokens::parseIdentifier)
        : List.of(column);
  }

  private TableConstraint parseReferences(@Nullable String name, List<String> columns) {
    tokens.expect("references");
    QualifiedName table = tokens.parseQualifiedName();
    List<String> referencedColumns = tokens.parseOptionalColumnList();
    tokens.rejectUnsupported("match", "full");
    tokens.rejectUnsupported("match", "partial");
    tokens.accept("match", "simple");
    Map<String, ReferentialAction> actions = new HashMap<>();
    List<String> deleteColumns = List.of();
    while (tokens.isAt("on", "delete") || tokens.isAt("on", "update")) {
      String event = tokens.peek(1).text();
      tokens.expect("on", event);
      boolean setsColumns = tokens.isAt("set");
      if (actions.put(event, parseReferentialAction()) != null) {
        throw tokens.createSyntaxError();
      }
      if (setsColumns && tokens.isAt("(")) {
        if (event.equals("update")) {
          throw SqlErrors.createUnsupported("a column list in ON UPDATE");
        }
        deleteColumns = tokens.parseOptionalColumnList();
      }
    }
    return new TableConstraint.ForeignKey(
        name,
        columns,
        table,
        referencedColumns,
        actions.getOrDefault("update", ReferentialAction.NO_ACTION),
        actions.getOrDefault("delete", ReferentialAction.NO_ACTION),
        deleteColumns);
  }

  private ReferentialAction parseReferentialAction() {
    for (ReferentialAction action : ReferentialAction.values()) {
      if (tokens.accept(action.name().toLowerCase(Locale.ROOT).split("_", -1))) {
        return action;
      }
    }
    throw tokens.createSyntaxError();
  }

  private Statement parseCreateIndex(boolean unique) {
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.isAt("on") && !ifNotExists ? null : tokens.parseIdentifier();
    tokens.expect("on");
    tokens.accept("only");
    QualifiedName table = tokens.parseQualifiedName();
    String method = tokens.accept("using") ? tokens.parseIdentifier() : "btree";
    List<Statement.IndexColumn> columns = tokens.parseParenthesizedList(this::parseIndexColumn);
    List<String> includedColumns =
        tokens.accept("include")
            ? tokens.parseParenthesizedList(tokens::parseIdentifier)
            : List.of();
    tokens.accept("nulls", "distinct");
    tokens.rejectUnsupported("nulls", "not", "distinct");
    skipStorageHints();
    return new Statement.CreateIndex(
        name,
        ifNotExists,
        unique,
        table,
        method,
        columns,
        includedColumns,
        tokens.accept("where") ? expressions.parseExpression() : null);
  }

  private Statement.IndexColumn parseIndexColumn() {
    Expr value = expressions.parseOperand();
    String operatorClass =
        tokens.peek().isIdentifier() && !tokens.isAt("nulls")
            ? tokens.parseQualifiedName().name()
            : null;
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new Statement.IndexColumn(value, operatorClass, descending, nullsFirst);
  }

  /** Skips {@code WITH (fillfactor = 100, ...)}, which has no meaning for Muro's storage. */
  private void skipStorageHints() {
    tokens.rejectUnsupported("tablespace");
    if (tokens.accept("with", "(")) {
      while (!tokens.isAt(")") && !tokens.isAtStatementEnd()) {
        for (String name :
            List.of("column_groups", "slice_column", "slice_bounds", "clustering_path")) {
          if (tokens.isAt(name, "=")) {
            throw SqlErrors.createUnsupported(
                "the parameter " + name + " outside ALTER TABLE ... SET");
          }
        }
        tokens.next();
      }
      tokens.expect(")");
    }
  }
}
