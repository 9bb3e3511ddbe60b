package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.MergeClause;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Parses INSERT, UPDATE, DELETE and MERGE. */
final class ModificationParser {
  private final TokenStream tokens;
  private final QueryParser queries;

  ModificationParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  Statement parseQueryOrModification() {
    List<Query.CommonTable> with = queries.parseWith();
    if (tokens.accept("merge")) {
      return parseMerge(with);
    }
    if (tokens.accept("insert")) {
      return parseInsert(with);
    }
    if (tokens.accept("update")) {
      return parseUpdate(with);
    }
    return tokens.accept("delete")
        ? parseDelete(with)
        : new Statement.Select(queries.parseQuery(with));
  }

  private Statement parseInsert(List<Query.CommonTable> with) {
    tokens.expect("into");
    FromItem.Table table = parseTarget(false);
    List<String> columns =
        tokens.isAtParenthesizedQuery() ? List.of() : tokens.parseOptionalColumnList();
    tokens.rejectUnsupported("overriding", "user", "value");
    boolean overridesSystemValue = tokens.accept("overriding", "system", "value");
    Query source =
        columns.isEmpty() && tokens.accept("default", "values")
            ? null
            : tokens.recordInsertSource(queries.parseQuery(queries.parseWith()));
    Statement.OnConflict onConflict = tokens.accept("on", "conflict") ? parseOnConflict() : null;
    return new Statement.Insert(
        with, table, columns, overridesSystemValue, source, onConflict, parseReturning());
  }

  private Statement.OnConflict parseOnConflict() {
    List<Expr> keys =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(queries.getExpressionParser()::parseExpression)
            : List.of();
    Expr keyPredicate = keys.isEmpty() ? null : queries.parseWhere();
    String constraintName =
        keys.isEmpty() && tokens.accept("on", "constraint") ? tokens.parseIdentifier() : null;
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new Statement.OnConflict(keys, keyPredicate, constraintName, List.of(), null);
    }
    tokens.expect("update");
    if (keys.isEmpty() && constraintName == null) {
      throw SqlErrors.createSyntaxError(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    return new Statement.OnConflict(
        keys, keyPredicate, constraintName, parseSetClause(), queries.parseWhere());
  }

  private List<Statement.Assignment> parseSetClause() {
    tokens.expect("set");
    return tokens.parseList(this::parseAssignments).stream().flatMap(List::stream).toList();
  }

  private Statement parseUpdate(List<Query.CommonTable> with) {
    FromItem.Table table = parseTarget(true);
    List<Statement.Assignment> assignments = parseSetClause();
    List<FromItem> from = tokens.accept("from") ? queries.parseFromList() : List.of();
    Expr where = queries.parseWhere();
    return new Statement.Update(with, table, assignments, from, where, parseReturning());
  }

  private Statement parseDelete(List<Query.CommonTable> with) {
    tokens.expect("from");
    FromItem.Table table = parseTarget(true);
    List<FromItem> using = tokens.accept("using") ? queries.parseFromList() : List.of();
    Expr where = queries.parseWhere();
    return new Statement.Delete(with, table, using, where, parseReturning());
  }

  private Statement parseMerge(List<Query.CommonTable> with) {
    tokens.expect("into");
    FromItem.Table table = parseTarget(true);
    tokens.expect("using");
    List<FromItem> sources = queries.parseFromList();
    if (sources.size() > 1) {
      throw SqlErrors.createSyntaxError("MERGE must have one source, not " + sources.size());
    }
    tokens.expect("on");
    Expr joinCondition = queries.getExpressionParser().parseExpression();
    List<MergeClause> clauses = new ArrayList<>();
    do {
      MergeClause clause = parseMergeClause();
      if (clauses.stream()
          .anyMatch(
              earlier ->
                  earlier.isMatched() == clause.isMatched() && earlier.condition() == null)) {
        throw SqlErrors.createSyntaxError(
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      clauses.add(clause);
    } while (tokens.isAt("when"));
    if (tokens.isAt("returning")) {
      throw SqlErrors.createUnsupported("RETURNING in MERGE");
    }
    return new Statement.Merge(
        with, table, sources.getFirst(), joinCondition, List.copyOf(clauses));
  }

  private MergeClause parseMergeClause() {
    tokens.expect("when");
    tokens.rejectUnsupported("not", "matched", "by");
    boolean isMatched = !tokens.accept("not");
    tokens.expect("matched");
    Expr condition = tokens.accept("and") ? queries.getExpressionParser().parseExpression() : null;
    tokens.expect("then");
    return new MergeClause(
        isMatched, condition, tokens.accept("do", "nothing") ? null : parseMergeAction(isMatched));
  }

  private MergeClause.Action parseMergeAction(boolean isMatched) {
    if (isMatched) {
      if (tokens.accept("delete")) {
        return new MergeClause.Delete();
      }
      tokens.expect("update");
      return new MergeClause.Update(parseSetClause());
    }
    tokens.expect("insert");
    if (tokens.accept("default", "values")) {
      return new MergeClause.Insert(List.of(), false, List.of());
    }
    List<String> columns = tokens.parseOptionalColumnList();
    tokens.rejectUnsupported("overriding", "user", "value");
    boolean overridesSystemValue = tokens.accept("overriding", "system", "value");
    tokens.expect("values");
    return new MergeClause.Insert(
        columns,
        overridesSystemValue,
        tokens.parseParenthesizedList(queries.getExpressionParser()::parseExpression));
  }

  /** Parses {@code a = value} or {@code (a, b) = (value, value)}. */
  private List<Statement.Assignment> parseAssignments() {
    if (!tokens.isAt("(")) {
      String column = tokens.parseIdentifier();
      if (tokens.isAt("[")) {
        throw SqlErrors.createUnsupported("assignment to a subscript");
      }
      if (tokens.isAt(".")) {
        throw SqlErrors.createUnsupported("assignment to a field");
      }
      tokens.expect("=");
      return List.of(
          new Statement.Assignment(column, queries.getExpressionParser().parseExpression()));
    }
    List<String> columns = tokens.parseOptionalColumnList();
    tokens.expect("=");
    if (!(queries.getExpressionParser().parseExpression() instanceof Expr.Row row)) {
      throw SqlErrors.createUnsupported("multiple-column UPDATE from anything but a row of values");
    }
    List<Expr> values = row.fields();
    if (row.hasStar()) {
      return IntStream.range(0, columns.size())
          .mapToObj(i -> new Statement.Assignment(columns.get(i), row, i, columns.size()))
          .toList();
    }
    if (values.size() != columns.size()) {
      throw SqlErrors.createSyntaxError("number of columns does not match number of values");
    }
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Statement.Assignment(columns.get(i), values.get(i)))
        .toList();
  }

  private FromItem.Table parseTarget(boolean allowsBareAlias) {
    boolean isOnly = tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    boolean hasAlias =
        tokens.accept("as")
            || (allowsBareAlias && tokens.peek().isIdentifier() && !tokens.isAt("set"));
    return new FromItem.Table(
        name,
        hasAlias ? new FromItem.Alias(tokens.parseIdentifier(), List.of()) : null,
        null,
        isOnly);
  }

  private List<SelectItem> parseReturning() {
    return tokens.accept("returning") ? queries.parseSelectItems() : List.of();
  }
}
