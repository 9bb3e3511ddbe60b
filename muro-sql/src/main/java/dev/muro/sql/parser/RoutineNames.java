package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.RoutineBody.Sql;
import dev.muro.sql.ast.RoutineBody.Target;
import dev.muro.sql.ast.RoutineBody.Variable;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The variables of a routine's body during its parsing, and the parser of the SQL that refers to
 * them.
 */
final class RoutineNames {
  private static final int MAX_VARIABLE_COUNT = 1000;

  private final TokenStream tokens;
  private final List<Variable> variables = new ArrayList<>();
  private final RoutineBody.NameConflict nameConflict;

  /** Never modified, so that statements and enclosing blocks can keep a reference. */
  private Map<String, Integer> visibleSlots = Map.of();

  private int statementCount;

  RoutineNames(TokenStream tokens, RoutineBody.NameConflict nameConflict) {
    this.tokens = tokens;
    this.nameConflict = nameConflict;
  }

  List<Variable> getVariables() {
    return List.copyOf(variables);
  }

  /** Runs {@code parser}, whose declarations are invisible afterwards. */
  <T> T parseInScope(Supplier<T> parser) {
    Map<String, Integer> outerSlots = visibleSlots;
    T result = parser.get();
    visibleSlots = outerSlots;
    return result;
  }

  int declareVariable(String name, SqlType type, @Nullable String label) {
    return declareVariable(
        new Variable(name, new VariableType.Resolved(type), false, false), label);
  }

  /** Returns the slot of the new {@code variable}, which {@code label} can qualify. */
  int declareVariable(Variable variable, @Nullable String label) {
    if (variables.size() == MAX_VARIABLE_COUNT) {
      throw SqlErrors.createTooComplex(
          "routine has more than " + MAX_VARIABLE_COUNT + " variables");
    }
    int slot = variables.size();
    variables.add(variable);
    addName(variable.name(), slot);
    if (label != null) {
      addName(label + "." + variable.name(), slot);
    }
    return slot;
  }

  void addName(String name, int slot) {
    visibleSlots = new HashMap<>(visibleSlots);
    visibleSlots.put(name, slot);
  }

  VariableType parseType() {
    if (tokens.peek(1).is("%") && tokens.peek(2).is("type")) {
      VariableType type = variables.get(parseVariable().slot()).type();
      tokens.expect("%", "type");
      return type;
    }
    return ObjectParser.parseVariableType(tokens);
  }

  Target parseVariable() {
    String name =
        tokens.peek().kind() == Kind.PARAMETER
            ? "$" + tokens.next().text()
            : tokens.parseIdentifier();
    String field = tokens.accept(".") ? tokens.parseLabel() : null;
    Integer qualifiedSlot = field == null ? null : visibleSlots.get(name + "." + field);
    Integer slot = qualifiedSlot == null ? visibleSlots.get(name) : qualifiedSlot;
    if (slot == null) {
      throw SqlErrors.createSyntaxError("\"" + name + "\" is not a known variable");
    }
    return new Target(slot, qualifiedSlot == null ? field : null);
  }

  Target parseTarget() {
    Target target = parseVariable();
    if (variables.get(target.slot()).constant()) {
      throw new MuroException(
          SqlState.ERROR_IN_ASSIGNMENT,
          "variable \"" + variables.get(target.slot()).name() + "\" is declared CONSTANT");
    }
    if (tokens.isAt("[")) {
      throw SqlErrors.createUnsupported("assignment to a subscript");
    }
    return target;
  }

  /**
   * Parses an expression that ends before one of {@code terminators} or a semicolon. It may have a
   * FROM clause.
   */
  Sql parseExpression(String... terminators) {
    List<Token> selected = takeTokens(terminators);
    if (selected.isEmpty()) {
      throw tokens.createSyntaxError();
    }
    return toExpression(selected);
  }

  Sql toExpression(List<Token> selected) {
    selected.addFirst(
        new Token(Kind.WORD, "select", selected.getFirst().start(), selected.getFirst().start()));
    return toStatement(selected);
  }

  Sql toStatement(List<Token> selected) {
    if (!selected.isEmpty() && selected.getFirst().is("execute")) {
      return toDynamicStatement(tokens.createSubstream(selected));
    }
    TokenStream substream = tokens.createSubstream(selected);
    Statement statement = new SqlParser(substream).parseStatement();
    if (!substream.isAtStatementEnd()) {
      throw substream.createSyntaxError();
    }
    return createSql(
        RoutineParser.adaptStatement(
            statement, selected.getFirst().text().toUpperCase(Locale.ROOT)),
        hasSubquery(selected));
  }

  private Sql toDynamicStatement(TokenStream substream) {
    ExpressionParser expressions = new QueryParser(substream).getExpressionParser();
    substream.expect("execute");
    List<Expr> values = new ArrayList<>(List.of(expressions.parseExpression()));
    if (substream.accept("using")) {
      values.addAll(substream.parseList(expressions::parseExpression));
    }
    if (!substream.isAtStatementEnd()) {
      throw substream.createSyntaxError();
    }
    return new Sql(
        statementCount++,
        createExpression(new Expr.Row(values)).statement(),
        visibleSlots,
        nameConflict,
        false,
        true);
  }

  Sql createExpression(Expr expression) {
    return createSql(
        new Statement.Select(Query.of(new Query.Values(List.of(List.of(expression))))), false);
  }

  /**
   * Consumes the tokens before a semicolon, or before one of {@code terminators} outside brackets
   * and CASE.
   */
  List<Token> takeTokens(String... terminators) {
    List<Token> selected = new ArrayList<>();
    int depth = 0;
    while (!tokens.isAtStatementEnd()
        && (depth > 0 || Arrays.stream(terminators).noneMatch(tokens.peek()::is))) {
      Token token = tokens.next();
      selected.add(token);
      if (token.is("(") || token.is("[") || token.is("case")) {
        depth++;
      } else if (token.is(")") || token.is("]") || token.is("end")) {
        depth--;
      } else if (((token.is("insert") || token.is("merge")) && tokens.isAt("into"))
          || (token.is(".") && !tokens.isAtStatementEnd())) {
        selected.add(tokens.next());
      }
    }
    return selected;
  }

  private static boolean hasSubquery(List<Token> selected) {
    return IntStream.range(1, selected.size())
        .anyMatch(
            index ->
                selected.get(index - 1).is("(")
                    && Stream.of("select", "table", "values", "with")
                        .anyMatch(selected.get(index)::is));
  }

  private Sql createSql(Statement statement, boolean hasSubquery) {
    return new Sql(statementCount++, statement, visibleSlots, nameConflict, hasSubquery, false);
  }
}
