package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.FromItem.JoinKind;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Query.SetOperator;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.types.LockWaitPolicy;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses queries: WITH, SELECT, VALUES, set operations, FROM clauses and the trailing clauses. */
final class QueryParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;

  QueryParser(TokenStream tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  Query parseParenthesizedQuery() {
    int previousDepth = tokens.increaseDepth();
    tokens.expect("(");
    List<Query.CommonTable> with = parseWith();

    Query query = parseQuery(with);
    tokens.expect(")");
    tokens.restoreDepth(previousDepth);
    return query;
  }

  /** Parses a WITH clause if one is next. */
  List<Query.CommonTable> parseWith() {
    if (!tokens.accept("with")) {
      return List.of();
    }
    boolean recursive = tokens.accept("recursive");
    return tokens.parseList(() -> parseCommonTable(recursive));
  }

  private Query.CommonTable parseCommonTable(boolean recursive) {
    String name = tokens.parseIdentifier();
    List<String> columns = tokens.parseOptionalColumnList();
    tokens.expect("as");
    boolean materialized = tokens.accept("materialized");
    if (!materialized) {
      tokens.accept("not", "materialized");
    }
    int previousDepth = tokens.increaseDepth();
    tokens.expect("(");
    Statement statement = new ModificationParser(tokens, this).parseQueryOrModification();
    tokens.expect(")");
    tokens.restoreDepth(previousDepth);
    tokens.rejectUnsupported("search");
    tokens.rejectUnsupported("cycle");
    return new Query.CommonTable(name, columns, statement, recursive, materialized);
  }

  /** Parses the query that follows the WITH clause {@code with}. */
  Query parseQuery(List<Query.CommonTable> with) {
    int previousDepth = tokens.increaseDepth();
    Query.Body body = parseUnion();
    List<Query.OrderItem> orderBy = expressions.parseOrderBy();
    Expr limit = null;
    Expr offset = null;
    Query.Locking locking = null;
    while (true) {
      if (limit == null && tokens.accept("limit")) {
        limit = tokens.accept("all") ? new Expr.NullLiteral() : expressions.parseExpression();
      } else if (limit == null && tokens.accept("fetch")) {
        limit = parseFetchCount();
      } else if (offset == null && tokens.accept("offset")) {
        offset = expressions.parseExpression();
        tokens.acceptAny("row", "rows");
      } else if (locking == null && tokens.accept("for")) {
        locking = parseLocking();
      } else {
        break;
      }
    }
    tokens.restoreDepth(previousDepth);
    Query query = new Query(with, body, orderBy, limit, offset, locking);
    return body instanceof Query.Nested(Query inner) ? mergeClauses(inner, query) : query;
  }

  /** The clauses around a parenthesized query belong to it, unless it has one of them already. */
  private static Query mergeClauses(Query inner, Query outer) {
    if ((!inner.with().isEmpty() && !outer.with().isEmpty())
        || (!inner.orderBy().isEmpty() && !outer.orderBy().isEmpty())
        || (inner.limit() != null && outer.limit() != null)
        || (inner.offset() != null && outer.offset() != null)
        || (inner.locking() != null && outer.locking() != null)) {
      return outer;
    }
    return new Query(
        inner.with().isEmpty() ? outer.with() : inner.with(),
        inner.body(),
        inner.orderBy().isEmpty() ? outer.orderBy() : inner.orderBy(),
        inner.limit() == null ? outer.limit() : inner.limit(),
        inner.offset() == null ? outer.offset() : inner.offset(),
        inner.locking() == null ? outer.locking() : inner.locking());
  }

  private Expr parseFetchCount() {
    if (!tokens.accept("first")) {
      tokens.expect("next");
    }
    Expr count =
        tokens.isAt("row") || tokens.isAt("rows")
            ? new Expr.NumberLiteral("1")
            : expressions.parseOperand();
    if (!tokens.accept("row")) {
      tokens.expect("rows");
    }
    tokens.rejectUnsupported("with", "ties");
    tokens.expect("only");
    return count;
  }

  private Query.Locking parseLocking() {
    boolean locksKey = tokens.accept("update");
    boolean exclusive = locksKey || tokens.accept("no", "key", "update");
    boolean sharesKey = !exclusive && tokens.accept("key");
    if (!exclusive) {
      tokens.expect("share");
    }
    List<String> tables =
        tokens.accept("of") ? tokens.parseList(tokens::parseIdentifier) : List.of();
    LockWaitPolicy waitPolicy = LockWaitPolicy.WAIT;
    if (tokens.accept("nowait")) {
      waitPolicy = LockWaitPolicy.NOWAIT;
    } else if (tokens.accept("skip", "locked")) {
      waitPolicy = LockWaitPolicy.SKIP_LOCKED;
    }
    return new Query.Locking(exclusive, locksKey, sharesKey, tables, waitPolicy, null);
  }

  private Query.Body parseUnion() {
    Query.Body left = parseIntersection();
    while (tokens.isAt("union") || tokens.isAt("except")) {
      tokens.increaseDepth();
      SetOperator operator = tokens.next().is("union") ? SetOperator.UNION : SetOperator.EXCEPT;
      boolean all = parseSetQuantifier();
      left = new Query.SetOperation(operator, all, toQuery(left), toQuery(parseIntersection()));
    }
    return left;
  }

  private Query.Body parseIntersection() {
    Query.Body left = parseSimpleQuery();
    while (tokens.accept("intersect")) {
      tokens.increaseDepth();
      boolean all = parseSetQuantifier();
      Query right = toQuery(parseSimpleQuery());
      left = new Query.SetOperation(SetOperator.INTERSECT, all, toQuery(left), right);
    }
    return left;
  }

  private boolean parseSetQuantifier() {
    return !tokens.accept("distinct") && tokens.accept("all");
  }

  private static Query toQuery(Query.Body body) {
    return body instanceof Query.Nested(Query query) ? query : Query.of(body);
  }

  private Query.Body parseSimpleQuery() {
    if (tokens.isAt("(")) {
      return new Query.Nested(parseParenthesizedQuery());
    }
    if (tokens.accept("values")) {
      return new Query.Values(
          tokens.parseList(
              () ->
                  tokens.parseParenthesizedList(
                      () -> tokens.recordValuesEntry(expressions.parseExpression()))));
    }
    int start = tokens.peek().start();
    if (tokens.accept("table")) {
      QualifiedName name = tokens.parseQualifiedName();
      int end = tokens.getEndOffset();
      FromItem table =
          new FromItem.Table(name, null, new FromItem.Position(start, end, end, true), false);
      return new Query.SelectBlock(
          false,
          List.of(),
          List.of(new SelectItem.Star(null)),
          List.of(table),
          null,
          List.of(),
          false,
          null,
          Map.of());
    }
    tokens.expect("select");
    List<Expr> distinctOn =
        tokens.accept("distinct", "on")
            ? tokens.parseParenthesizedList(expressions::parseExpression)
            : List.of();
    boolean distinct = distinctOn.isEmpty() && !tokens.accept("all") && tokens.accept("distinct");
    boolean hasNoItems =
        tokens.isAtStatementEnd() || Stream.of("from", "where", ")").anyMatch(tokens.peek()::is);
    List<SelectItem> items = hasNoItems && !distinct ? List.of() : parseSelectItems();
    if (tokens.isAt("into")) {
      throw SqlErrors.createUnsupported("SELECT INTO");
    }
    List<FromItem> from = tokens.accept("from") ? parseFromList() : List.of();
    Expr where = parseWhere();
    boolean hasDistinctSets = tokens.isAt("group", "by", "distinct");
    List<List<Expr>> groupingSets =
        tokens.parseWithRange(new GroupByParser(tokens, expressions)::parseGroupingSets);
    Expr having = tokens.accept("having") ? expressions.parseExpression() : null;
    return new Query.SelectBlock(
        distinct,
        distinctOn,
        items,
        from,
        where,
        groupingSets,
        hasDistinctSets,
        having,
        new WindowParser(tokens, expressions).parseDefinitions());
  }

  @Nullable Expr parseWhere() {
    tokens.rejectUnsupported("where", "current", "of");
    return tokens.accept("where") ? expressions.parseExpression() : null;
  }

  List<SelectItem> parseSelectItems() {
    return tokens.parseList(() -> tokens.parseWithRange(this::parseSelectItem));
  }

  private SelectItem parseSelectItem() {
    int start = tokens.peek().start();
    if (tokens.accept("*")) {
      return tokens.recordSelection(new SelectItem.Star(null), start);
    }
    if (tokens.peek(1).is(".")
        && tokens.peek(2).is("*")
        && Stream.of("::", "is", "=", "<>").noneMatch(tokens.peek(3)::is)) {
      String table = tokens.parseIdentifier();
      tokens.expect(".", "*");
      return tokens.recordSelection(new SelectItem.Star(table), start);
    }
    Expr expression = expressions.parseExpression();
    boolean hasAlias = tokens.accept("as") || tokens.peek().isIdentifier();
    return new SelectItem.Value(expression, hasAlias ? tokens.parseLabel() : null);
  }

  List<FromItem> parseFromList() {
    return tokens.parseList(this::parseJoins);
  }

  private FromItem parseJoins() {
    int previousDepth = tokens.increaseDepth();
    FromItem left = parseFromPrimary();
    while (isAtJoin()) {
      tokens.increaseDepth();
      left = parseJoin(left);
    }
    tokens.restoreDepth(previousDepth);
    return left;
  }

  private boolean isAtJoin() {
    return Stream.of("join", "inner", "left", "right", "full", "cross", "natural")
        .anyMatch(tokens.peek()::is);
  }

  private FromItem parseJoin(FromItem left) {
    if (tokens.accept("cross", "join")) {
      return new FromItem.Join(JoinKind.INNER, left, parseFromPrimary(), null, List.of(), false);
    }
    boolean natural = tokens.accept("natural");
    JoinKind kind = parseJoinKind();
    if (natural) {
      return new FromItem.Join(kind, left, parseFromPrimary(), null, List.of(), true);
    }
    FromItem right = parseJoins();
    if (tokens.accept("using")) {
      List<String> using = tokens.parseParenthesizedList(tokens::parseIdentifier);
      if (tokens.isAt("as")) {
        throw SqlErrors.createUnsupported("alias for the columns of USING");
      }
      return new FromItem.Join(kind, left, right, null, using, false);
    }
    tokens.expect("on");
    return new FromItem.Join(kind, left, right, expressions.parseExpression(), List.of(), false);
  }

  private JoinKind parseJoinKind() {
    JoinKind kind = JoinKind.INNER;
    if (tokens.accept("left")) {
      kind = JoinKind.LEFT;
    } else if (tokens.accept("right")) {
      kind = JoinKind.RIGHT;
    } else if (tokens.accept("full")) {
      kind = JoinKind.FULL;
    }
    tokens.accept(kind == JoinKind.INNER ? "inner" : "outer");
    tokens.expect("join");
    return kind;
  }

  private FromItem parseFromPrimary() {
    int start = tokens.peek().start();
    boolean lateral = tokens.accept("lateral");
    if (tokens.isAtParenthesizedQuery()) {
      return new FromItem.Subquery(parseParenthesizedQuery(), lateral, parseAlias());
    }
    if (tokens.accept("(")) {
      FromItem joins = parseJoins();
      tokens.expect(")");
      if (parseAlias() != null) {
        throw SqlErrors.createUnsupported("alias for a parenthesized join");
      }
      return joins;
    }
    tokens.rejectUnsupported("rows", "from");
    CallParser calls = new CallParser(tokens, expressions);
    if (calls.isAtCall()) {
      Expr.Call call = calls.parseCall();
      boolean withOrdinality = tokens.accept("with", "ordinality");
      return parseAliasedItem(
          start, (alias, position) -> new FromItem.Function(call, withOrdinality, alias, position));
    }
    boolean isOnly = tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    FromItem table =
        parseAliasedItem(
            start, (alias, position) -> new FromItem.Table(name, alias, position, isOnly));
    tokens.rejectUnsupported("tablesample");
    return table;
  }

  private FromItem parseAliasedItem(
      int start, BiFunction<FromItem.@Nullable Alias, FromItem.Position, FromItem> factory) {
    int aliasStart = tokens.getEndOffset();
    FromItem.Alias alias = parseAlias();
    return factory.apply(
        alias, new FromItem.Position(start, aliasStart, tokens.getEndOffset(), false));
  }

  private FromItem.@Nullable Alias parseAlias() {
    if (!tokens.accept("as") && !tokens.peek().isIdentifier()) {
      return null;
    }
    String name = tokens.parseIdentifier();
    if (tokens.isAt("(") && tokens.peek(1).isIdentifier() && tokens.peek(2).isIdentifier()) {
      throw SqlErrors.createUnsupported("column definition list");
    }
    return new FromItem.Alias(name, tokens.parseOptionalColumnList());
  }
}
