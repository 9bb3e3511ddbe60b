package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Parses scalar expressions by precedence climbing, with PostgreSQL's precedence table. */
final class ExpressionParser {
  private static final int MAX_PARAMETER_NUMBER = 65_535;
  private static final Set<String> PREDICATE_KEYWORDS =
      Set.of("between", "in", "like", "ilike", "similar");

  /** Operator classes from the loosest to the tightest binding. */
  private enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    PREDICATE,
    OTHER,
    ADDITIVE,
    MULTIPLICATIVE,
    EXPONENT,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    CAST
  }

  private final TokenStream tokens;
  private final QueryParser queries;
  private final CallParser calls;

  ExpressionParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.calls = new CallParser(tokens, this);
  }

  Expr parseExpression() {
    return parseAbove(Precedence.NONE);
  }

  /** Parses an ORDER BY clause if one is next. */
  List<Query.OrderItem> parseOrderBy() {
    return tokens.accept("order", "by") ? tokens.parseList(this::parseOrderItem) : List.of();
  }

  private Query.OrderItem parseOrderItem() {
    Expr expression = parseExpression();
    if (tokens.isAt("using")) {
      throw SqlErrors.createUnsupported("ORDER BY ... USING");
    }
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending);
    return new Query.OrderItem(expression, descending, nullsFirst);
  }

  /** Parses an expression that stops before comparisons, IN, IS, NOT, AND and OR. */
  Expr parseOperand() {
    return parseAbove(Precedence.PREDICATE);
  }

  /** Parses an expression whose operators all bind tighter than {@code bound}. */
  private Expr parseAbove(Precedence bound) {
    int previousDepth = tokens.increaseDepth();
    int start = tokens.peek().start();
    Expr left = parsePrefix();
    for (Precedence next = peekPrecedence(); next.compareTo(bound) > 0; next = peekPrecedence()) {
      tokens.increaseDepth();
      left = parseInfix(left, start, next);
    }
    tokens.restoreDepth(previousDepth);
    return left;
  }

  private Precedence peekPrecedence() {
    Token token = tokens.peek();
    if (token.kind() == Kind.OPERATOR) {
      return switch (token.text()) {
        case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
        case "+", "-" -> Precedence.ADDITIVE;
        case "*", "/", "%" -> Precedence.MULTIPLICATIVE;
        case "^" -> Precedence.EXPONENT;
        default -> Precedence.OTHER;
      };
    }
    if (token.kind() != Kind.WORD && token.kind() != Kind.PUNCTUATION) {
      return Precedence.NONE;
    }
    String keyword = token.is("not") ? tokens.peek(1).text() : token.text();
    if (PREDICATE_KEYWORDS.contains(keyword)) {
      return Precedence.PREDICATE;
    }
    return switch (token.text()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "at" -> tokens.isAt("at", "time") ? Precedence.AT_TIME_ZONE : Precedence.NONE;
      case "::", "[" -> Precedence.CAST;
      case "collate" -> Precedence.COLLATE;
      case "overlaps" -> throw SqlErrors.createUnsupported("OVERLAPS");
      default -> tokens.isAt("operator", "(") ? Precedence.OTHER : Precedence.NONE;
    };
  }

  private Expr parseInfix(Expr left, int start, Precedence precedence) {
    return switch (precedence) {
      case OR -> new Expr.Or(parseChain(left, "or", precedence));
      case AND -> new Expr.And(parseChain(left, "and", precedence));
      case IS -> parseIs(left);
      case COMPARISON -> parseComparison(left);
      case PREDICATE ->
          tokens.accept("not") ? negatePredicate(parsePredicate(left)) : parsePredicate(left);
      case AT_TIME_ZONE -> {
        tokens.expect("at", "time", "zone");
        yield Expr.Call.of("timezone", parseAbove(precedence), left);
      }
      case COLLATE -> {
        parseCollation();
        yield left;
      }
      case CAST ->
          tokens.accept("::") ? TypeParser.parseCast(tokens, left) : parseSubscript(left, start);
      default -> parseRightOperand(parseOperatorSymbol(), left, precedence);
    };
  }

  private List<Expr> parseChain(Expr first, String keyword, Precedence precedence) {
    List<Expr> operands = new ArrayList<>(List.of(first));
    while (tokens.accept(keyword)) {
      operands.add(parseAbove(precedence));
    }
    return List.copyOf(operands);
  }

  private void parseCollation() {
    tokens.expect("collate");
    String name = tokens.parseQualifiedName().name();
    if (!List.of("default", "C", "POSIX", "ucs_basic").contains(name)) {
      throw SqlErrors.createUnsupported("collation \"" + name + "\"");
    }
  }

  private String parseOperatorSymbol() {
    if (!tokens.accept("operator", "(")) {
      return tokens.next().text();
    }
    tokens.accept("pg_catalog", ".");
    String symbol = tokens.expectKind(Kind.OPERATOR);
    tokens.expect(")");
    return symbol;
  }

  private Expr parseSubscript(Expr array, int start) {
    tokens.expect("[");
    Expr index = tokens.isAt(":") ? new Expr.NumberLiteral("0") : parseExpression();
    Expr lastIndex = null;
    if (tokens.accept(":")) {
      lastIndex =
          tokens.isAt("]")
              ? new Expr.NumberLiteral(Integer.toString(Integer.MAX_VALUE))
              : parseExpression();
    }
    tokens.expect("]");
    if (lastIndex != null && tokens.isAt("[")) {
      throw SqlArray.createMultidimensionalError();
    }
    return parseFields(new Expr.Subscript(array, index, lastIndex), start);
  }

  private Expr parseArray() {
    if (tokens.isAt("(")) {
      return new Expr.ArraySubquery(queries.parseParenthesizedQuery());
    }
    tokens.expect("[");
    if (tokens.isAt("[")) {
      throw SqlArray.createMultidimensionalError();
    }
    List<Expr> elements = tokens.isAt("]") ? List.of() : tokens.parseList(this::parseExpression);
    tokens.expect("]");
    return new Expr.Array(elements);
  }

  private boolean isAtQuantifier() {
    return tokens.isAt("all") || tokens.isAt("any") || tokens.isAt("some");
  }

  private Expr parseRightOperand(String symbol, Expr left, Precedence precedence) {
    if (!isAtQuantifier()) {
      return createOperator(symbol, left, parseAbove(precedence));
    }
    boolean all = tokens.next().is("all");
    if (!tokens.isAtParenthesizedQuery()) {
      tokens.expect("(");
      Expr array = parseExpression();
      tokens.expect(")");
      return new Expr.Quantified(left, symbol, all, array);
    }
    Query query = queries.parseParenthesizedQuery();
    if (!symbol.equals(all ? "<>" : "=")) {
      return new Expr.Quantified(left, symbol, all, new Expr.QuantifiedSubquery(query));
    }
    Expr membership = new Expr.InSubquery(left, query);
    return all ? new Expr.Not(membership) : membership;
  }

  private Expr parseComparison(Expr left) {
    Expr comparison = parseRightOperand(tokens.next().text(), left, Precedence.COMPARISON);
    if (peekPrecedence() == Precedence.COMPARISON) {
      throw tokens.createSyntaxError();
    }
    return comparison;
  }

  private Expr parseIs(Expr operand) {
    if (tokens.accept("isnull")) {
      return new Expr.IsNull(operand, false);
    }
    if (tokens.accept("notnull")) {
      return new Expr.Not(new Expr.IsNull(operand, true));
    }
    tokens.expect("is");
    boolean negated = tokens.accept("not");
    Expr test;
    if (tokens.acceptAny("null", "unknown")) {
      test = new Expr.IsNull(operand, negated);
    } else if (tokens.accept("true")) {
      test = new Expr.IsTrue(operand);
    } else if (tokens.accept("false")) {
      test = new Expr.IsTrue(new Expr.Not(operand));
    } else {
      tokens.expect("distinct", "from");
      test = new Expr.IsDistinct(operand, parseAbove(Precedence.IS));
    }
    return negated ? new Expr.Not(test) : test;
  }

  /** The NOT of {@code NOT LIKE ANY} applies to each element. */
  private static Expr negatePredicate(Expr predicate) {
    return predicate
            instanceof Expr.Quantified(Expr operand, String symbol, boolean all, Expr values)
        ? new Expr.Quantified(operand, "!" + symbol, all, values)
        : new Expr.Not(predicate);
  }

  private static Expr createRangeTest(Expr operand, Expr lower, Expr upper) {
    return new Expr.And(
        List.of(createOperator(">=", operand, lower), createOperator("<=", operand, upper)));
  }

  private Expr parsePredicate(Expr operand) {
    if (tokens.isAt("similar") && !tokens.peek(1).is("to")) {
      throw SqlErrors.createUnsupported("SUBSTRING with SIMILAR");
    }
    if (tokens.accept("similar", "to")) {
      Expr pattern = parseOperand();
      return createOperator(
          "~",
          operand,
          Expr.Call.of(
              "similar_to_escape",
              pattern,
              tokens.accept("escape") ? parseOperand() : new Expr.StringLiteral("\\")));
    }
    if (tokens.accept("between")) {
      boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
      Expr first = parseOperand();
      tokens.expect("and");
      Expr second = parseOperand();
      Expr test = createRangeTest(operand, first, second);
      return symmetric ? new Expr.Or(List.of(test, createRangeTest(operand, second, first))) : test;
    }
    if (tokens.accept("in")) {
      return tokens.isAtParenthesizedQuery()
          ? new Expr.InSubquery(operand, queries.parseParenthesizedQuery())
          : new Expr.InList(operand, tokens.parseParenthesizedList(this::parseExpression));
    }
    String symbol = tokens.accept("ilike") ? "~~*" : "~~";
    if (symbol.equals("~~")) {
      tokens.expect("like");
    }
    if (isAtQuantifier()) {
      return parseRightOperand(symbol, operand, Precedence.PREDICATE);
    }
    Expr pattern = parseOperand();
    if (tokens.accept("escape")) {
      pattern = Expr.Call.of("like_escape", pattern, parseOperand());
    }
    return createOperator(symbol, operand, pattern);
  }

  private Expr parsePrefix() {
    if (tokens.accept("not")) {
      return new Expr.Not(parseAbove(Precedence.NOT));
    }
    if (tokens.peek().kind() != Kind.OPERATOR) {
      return parsePrimary();
    }
    boolean sign = tokens.isAt("-") || tokens.isAt("+");
    if (!sign && peekPrecedence() != Precedence.OTHER) {
      throw tokens.createSyntaxError();
    }
    String symbol = tokens.next().text();
    Expr operand = parseAbove(sign ? Precedence.SIGN : Precedence.OTHER);
    // The sign is part of a literal, so that -2147483648 is an integer.
    if (symbol.equals("-") && operand instanceof Expr.NumberLiteral(String text)) {
      return new Expr.NumberLiteral(text.startsWith("-") ? text.substring(1) : "-" + text);
    }
    return new Expr.Operator(symbol, List.of(operand));
  }

  private Expr parsePrimary() {
    return switch (tokens.peek().kind()) {
      case NUMBER -> new Expr.NumberLiteral(tokens.next().text());
      case STRING -> tokens.parseStringLiteral();
      case PARAMETER -> parseParameter();
      case PUNCTUATION -> parseParenthesized();
      case WORD, QUOTED_IDENTIFIER -> parseNamed();
      case OPERATOR, END -> throw tokens.createSyntaxError();
    };
  }

  private Expr parseParameter() {
    int start = tokens.peek().start();
    String digits = tokens.next().text();
    int number = digits.length() <= 9 ? Integer.parseInt(digits) : 0;
    if (number < 1 || number > MAX_PARAMETER_NUMBER) {
      throw new MuroException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits);
    }
    return parseFields(new Expr.Parameter(number), start);
  }

  private Expr parseParenthesized() {
    int start = tokens.peek().start();
    if (tokens.isAtParenthesizedQuery()) {
      return parseFields(new Expr.ScalarSubquery(queries.parseParenthesizedQuery()), start);
    }
    List<Expr> fields = tokens.parseParenthesizedList(this::parseField);
    return parseFields(
        fields.size() == 1
            ? fields.getFirst()
            : tokens.recordSelection(new Expr.Row(fields), start),
        start);
  }

  private Expr parseField() {
    return tokens.parseWithRange(this::parseExpression);
  }

  /** Parses the selections after {@code row}, whose text is at the offset {@code start}. */
  private Expr parseFields(Expr row, int start) {
    Expr value = row;
    while (tokens.accept(".")) {
      tokens.increaseDepth();
      value =
          tokens.recordSelection(
              new Expr.Field(value, tokens.accept("*") ? "*" : tokens.parseLabel()), start);
    }
    return value;
  }

  private Expr parseNamed() {
    if (tokens.accept("array")) {
      return parseArray();
    }
    if (tokens.accept("null")) {
      return new Expr.NullLiteral();
    }
    if (tokens.isAt("true") || tokens.isAt("false")) {
      return new Expr.BooleanLiteral(tokens.next().is("true"));
    }
    if (tokens.accept("default")) {
      return new Expr.Default();
    }
    if (tokens.accept("case")) {
      return parseCase();
    }
    if (tokens.accept("cast", "(")) {
      Expr operand = parseExpression();
      tokens.expect("as");
      Expr cast = TypeParser.parseCast(tokens, operand);
      tokens.expect(")");
      return cast;
    }
    if (tokens.isAt("exists", "(")) {
      tokens.next();
      return new Expr.Exists(queries.parseParenthesizedQuery());
    }
    if (tokens.isAt("row", "(")) {
      int start = tokens.next().start();
      return tokens.recordSelection(
          new Expr.Row(
              tokens.accept("(", ")")
                  ? List.of()
                  : tokens.parseParenthesizedList(this::parseField)),
          start);
    }
    if (TypeParser.isAtTypedLiteral(tokens)) {
      return parseTypedLiteral();
    }
    return calls.isAtCall() ? calls.parseCall() : parseColumn();
  }

  private Expr parseTypedLiteral() {
    TypeName type = TypeParser.parseType(tokens);
    Expr.StringLiteral literal = tokens.parseStringLiteral();
    if (type.name().equals("interval") && TypeParser.isAtIntervalField(tokens)) {
      return new Expr.Cast(literal, TypeParser.parseIntervalField(tokens));
    }
    return new Expr.Cast(literal, type);
  }

  private Expr parseColumn() {
    int start = tokens.peek().start();
    String first = tokens.parseIdentifier();
    if (!tokens.accept(".")) {
      return new Expr.Column(null, first);
    }
    if (tokens.accept("*")) {
      return tokens.recordSelection(new Expr.WholeRow(first), start);
    }
    String second = tokens.parseLabel();
    if (tokens.isAt(".") && tokens.peek(1).is("*")) {
      throw SqlErrors.createUnsupported("a schema before " + second + ".*");
    }
    return tokens.accept(".")
        ? tokens.recordSelection(new Expr.Column(first, second, tokens.parseLabel()), start)
        : tokens.recordSelection(new Expr.Column(first, second), start);
  }

  private Expr parseCase() {
    Expr operand = tokens.isAt("when") ? null : parseExpression();
    List<Expr.When> branches = new ArrayList<>();
    do {
      tokens.expect("when");
      Expr condition = parseExpression();
      tokens.expect("then");
      branches.add(new Expr.When(condition, parseExpression()));
    } while (tokens.isAt("when"));
    Expr otherwise = tokens.accept("else") ? parseExpression() : null;
    tokens.expect("end");
    return new Expr.Case(operand, List.copyOf(branches), otherwise);
  }

  private static Expr createOperator(String symbol, Expr left, Expr right) {
    return new Expr.Operator(symbol, List.of(left, right));
  }
}
