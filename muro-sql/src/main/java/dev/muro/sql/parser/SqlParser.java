package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The parser's entry point: splits a query string into statements and dispatches on keywords. */
public final class SqlParser {
  /**
   * The deepest nesting of expressions, subqueries, joins and set operations. Every later stage
   * recurses over the tree, so this bounds their stack use too.
   */
  public static final int MAX_NESTING_DEPTH = 200;

  private final TokenStream tokens;
  private final QueryParser queries;

  SqlParser(TokenStream tokens) {
    this.tokens = tokens;
    this.queries = new QueryParser(tokens);
  }

  /**
   * Parses the semicolon-separated statements of {@code sql}; empty statements are skipped.
   *
   * @throws dev.muro.common.MuroException with 42601 for a syntax error, 0A000 for PostgreSQL
   *     syntax that Muro does not implement, and 54001 when a limit of size or nesting is reached
   */
  public static List<Statement> parse(String sql) {
    return parseWithText(sql).stream().map(SourceStatement::syntax).toList();
  }

  /** Parses one statement, without truncating a catalog's {@code longNames}. */
  public static Statement parseForCatalog(String sql, LongNames longNames) {
    return new SqlParser(new TokenStream(sql, longNames)).parseStatement();
  }

  /** Parses as {@link #parseForCatalog} does, and fills {@code ranges}. */
  public static Statement parseWithRanges(String sql, LongNames longNames, SourceRanges ranges) {
    TokenStream tokens = new TokenStream(sql, longNames);
    tokens.setRanges(ranges);
    return new SqlParser(tokens).parseStatement();
  }

  /** Parses as {@link #parse} does, and keeps the text of each statement. */
  public static List<SourceStatement> parseWithText(String sql) {
    return new SqlParser(new TokenStream(sql, new LongNames(Catalog.EMPTY))).parseStatements();
  }

  /** Parses the expression that {@code sql} begins with. */
  public static Expr parseExpression(String sql) {
    return new QueryParser(new TokenStream(sql, new LongNames(Catalog.EMPTY)))
        .getExpressionParser()
        .parseExpression();
  }

  private List<SourceStatement> parseStatements() {
    List<SourceStatement> statements = new ArrayList<>();
    while (tokens.peek().kind() != Kind.END) {
      if (!tokens.accept(";")) {
        int start = tokens.getPosition();
        statements.add(
            new SourceStatement(
                parseStatement(), tokens.getTextSince(start), tokens.listTruncatedSince(start)));
        if (!tokens.isAtStatementEnd()) {
          throw tokens.createSyntaxError();
        }
      }
    }
    return List.copyOf(statements);
  }

  Statement parseStatement() {
    if (tokens.peek().kind() != Kind.WORD
        || tokens.isQueryKeyword(0)
        || tokens.isAt("insert")
        || tokens.isAt("update")
        || tokens.isAt("delete")
        || tokens.isAt("merge")) {
      return parseExplainable();
    }
    Statement objectStatement =
        new ObjectParser(tokens, queries.getExpressionParser()).parseIfPresent();
    if (objectStatement != null) {
      return objectStatement;
    }
    SessionParser session = new SessionParser(tokens);
    Token first = tokens.next();
    return switch (first.text()) {
      case "create" -> parseCreate();
      case "drop" -> new SchemaParser(tokens, queries.getExpressionParser()).parseDrop();
      case "alter" -> new SchemaParser(tokens, queries.getExpressionParser()).parseAlter();
      case "truncate" -> new SchemaParser(tokens, queries.getExpressionParser()).parseTruncate();
      case "reindex" -> new SchemaParser(tokens, queries.getExpressionParser()).parseReindex();
      case "vacuum" -> new UtilityParser(tokens).parseMaintenance("VACUUM");
      case "analyze", "analyse" -> new UtilityParser(tokens).parseMaintenance("ANALYZE");
      case "copy" -> new UtilityParser(tokens).parseCopy(this::parseExplainable);
      case "explain" -> new UtilityParser(tokens).parseExplain(this::parseExplainable);
      case "call" -> parseCall();
      case "begin" -> session.parseBegin();
      case "start" -> session.parseStartTransaction();
      case "commit", "end" -> session.parseTransactionEnd(new Statement.Commit());
      case "rollback", "abort" -> session.parseTransactionEnd(new Statement.Rollback());
      case "savepoint" -> new Statement.Savepoint(tokens.parseIdentifier());
      case "release" -> new Statement.ReleaseSavepoint(session.parseSavepointName());
      case "set" -> session.parseSet();
      case "reset" -> session.parseReset();
      case "show" -> session.parseShow();
      case "deallocate" -> session.parseDeallocate();
      case "discard" -> session.parseDiscard();
      case "close" -> new Statement.Close(tokens.accept("all") ? null : tokens.parseIdentifier());
      case "declare" -> new CursorParser(tokens, queries).parseDeclare();
      case "fetch", "move" -> new CursorParser(tokens, queries).parseFetch(first.is("fetch"));
      case "prepare" -> session.parsePrepare(this::parseExplainable);
      case "execute" -> session.parseExecute(queries.getExpressionParser());
      case "lock" -> new LockParser(tokens).parseLock();
      case String word when word.equals("unlisten") && tokens.accept("*") ->
          new Statement.UnlistenAll();
      default ->
          throw Keywords.isUnsupportedStatement(first.text())
              ? SqlErrors.createUnsupported(first.text().toUpperCase(Locale.ROOT))
              : tokens.createSyntaxError(first);
    };
  }

  private Statement parseCall() {
    QualifiedName name = tokens.parseQualifiedName();
    tokens.expect("(");
    List<Expr> arguments =
        tokens.isAt(")")
            ? List.of()
            : tokens.parseList(
                new CallParser(tokens, queries.getExpressionParser())::parseArgument);
    tokens.expect(")");
    return new Statement.Call(name, arguments);
  }

  private Statement parseCreate() {
    boolean replace =
        Stream.of("view", "temp", "temporary").anyMatch(tokens.peek(2)::is)
            && tokens.accept("or", "replace");
    tokens.acceptTemporary();
    if (replace || tokens.isAt("view")) {
      return parseCreateView(replace);
    }
    if (tokens.peek(-1).text().startsWith("temp") && !tokens.isAt("table")) {
      throw tokens.isAt("sequence")
          ? SqlErrors.createUnsupported("CREATE TEMPORARY SEQUENCE")
          : tokens.createSyntaxError();
    }
    return new SchemaParser(tokens, queries.getExpressionParser()).parseCreate();
  }

  private Statement parseCreateView(boolean replace) {
    tokens.expect("view");
    QualifiedName name = tokens.parseQualifiedName();
    List<String> columns = tokens.parseOptionalColumnList();
    rejectViewOptions();
    tokens.expect("as");
    int start = tokens.getPosition();
    queries.parseQuery(queries.parseWith());
    String sql = tokens.getTextSince(start).sql();
    rejectViewOptions();
    return new Statement.CreateView(name, replace, columns, sql);
  }

  private void rejectViewOptions() {
    if (tokens.isAt("with")) {
      throw SqlErrors.createUnsupported("CREATE VIEW with options");
    }
  }

  private Statement parseExplainable() {
    return new ModificationParser(tokens, queries).parseQueryOrModification();
  }
}
