package dev.muro.sql.parser;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.WindowSpecification;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Parses function calls, including those with a syntax of their own such as EXTRACT. */
final class CallParser {
  private static final Set<String> FUNCTIONS_WITHOUT_PARENTHESES =
      Set.of(
          "current_catalog",
          "current_date",
          "current_role",
          "current_schema",
          "current_time",
          "current_timestamp",
          "current_user",
          "localtime",
          "localtimestamp",
          "session_user",
          "user");

  /** Constructs of the grammar that look like calls. No routine can replace them. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of("coalesce", "greatest", "grouping", "least", "nullif");

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  CallParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  boolean isAtCall() {
    Token first = tokens.peek();
    if (first.kind() == Kind.WORD && FUNCTIONS_WITHOUT_PARENTHESES.contains(first.text())) {
      return true;
    }
    if (tokens.peek(1).is(".")) {
      return first.isIdentifier() && tokens.peek(3).is("(");
    }
    return tokens.peek(1).is("(")
        && (first.isIdentifier() || first.is("left") || first.is("right"));
  }

  Expr.Call parseCall() {
    return tokens.parseWithRange(this::parseCallParts);
  }

  private Expr.Call parseCallParts() {
    boolean isBuiltIn =
        tokens.peek().kind() == Kind.WORD && KEYWORD_FUNCTIONS.contains(tokens.peek().text());
    boolean hasOwnSyntax = tokens.peek().kind() != Kind.QUOTED_IDENTIFIER;
    String name = tokens.parseLabel();
    if (tokens.accept(".")) {
      hasOwnSyntax = false;
      isBuiltIn = name.equals(SearchPath.SYSTEM_SCHEMA);
      name = (isBuiltIn ? "" : name + ".") + tokens.parseLabel();
    } else if (name.contains(".")) {
      // The part before the first dot would count as a schema.
      name = SearchPath.USER_SCHEMA + "." + name;
    }
    if (!tokens.accept("(")) {
      return Expr.Call.of(name);
    }
    int start = tokens.getPosition();
    Expr.Call call =
        switch (hasOwnSyntax ? name : "") {
          case "extract" -> parseExtract();
          case "position" -> parsePosition();
          case "substring" -> parseSubstring();
          case "trim" -> parseTrim();
          case "overlay" -> parseOverlay();
          default -> parseArguments(name);
        };
    // With commas in place of keywords, these are ordinary calls.
    boolean isPlainList =
        (name.equals("substring") || name.equals("overlay"))
            && IntStream.range(start - tokens.getPosition(), 0)
                .mapToObj(tokens::peek)
                .noneMatch(token -> token.is("from") || token.is("for") || token.is("similar"));
    tokens.expect(")");
    List<Query.OrderItem> orderBy = call.orderBy();
    boolean withinGroup = orderBy.isEmpty() && tokens.accept("within", "group", "(");
    if (withinGroup) {
      orderBy = expressions.parseOrderBy();
      tokens.expect(")");
    }
    Expr filter = null;
    if (tokens.accept("filter", "(")) {
      tokens.expect("where");
      filter = expressions.parseExpression();
      tokens.expect(")");
    }
    WindowSpecification window =
        tokens.accept("over") ? new WindowParser(tokens, expressions).parseOver() : null;
    return new Expr.Call(
        call.name(),
        call.arguments(),
        call.distinct(),
        call.star(),
        filter,
        orderBy,
        withinGroup,
        window,
        isBuiltIn || (call.isBuiltIn() && !isPlainList));
  }

  private Expr.Call parseArguments(String name) {
    boolean star = tokens.accept("*");
    if (star || tokens.isAt(")")) {
      return new Expr.Call(name, List.of(), false, star, null, List.of(), false, null, false);
    }
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<Expr> arguments = new ArrayList<>();
    do {
      if (tokens.isAt("variadic")
          && name.matches("jsonb?_extract_path(_text)?")
          && tokens.accept("variadic", "array", "[")) {
        // pg_dump writes the path in this form.
        arguments.addAll(tokens.parseList(this::parseArgument));
        tokens.expect("]");
        break;
      }
      arguments.add(parseArgument());
    } while (tokens.accept(","));
    return new Expr.Call(
        name,
        List.copyOf(arguments),
        distinct,
        false,
        null,
        expressions.parseOrderBy(),
        false,
        null,
        false);
  }

  Expr parseArgument() {
    if (tokens.accept("variadic")) {
      return new Expr.NamedArgument(Expr.NamedArgument.VARIADIC, expressions.parseExpression());
    }
    if (!tokens.peek(1).is("=>") && !(tokens.peek(1).is(":") && tokens.peek(2).is("="))) {
      return tokens.parseWithRange(expressions::parseExpression);
    }
    String name = tokens.parseIdentifier();
    if (!tokens.accept("=>")) {
      tokens.expect(":", "=");
    }
    return new Expr.NamedArgument(name, tokens.parseWithRange(expressions::parseExpression));
  }

  private Expr.Call parseExtract() {
    String field = tokens.peek().kind() == Kind.STRING ? tokens.next().text() : tokens.parseLabel();
    tokens.expect("from");
    return Expr.Call.of("extract", new Expr.StringLiteral(field), expressions.parseExpression());
  }

  private Expr.Call parsePosition() {
    Expr substring = expressions.parseOperand();
    tokens.expect("in");
    return Expr.Call.of("position", expressions.parseOperand(), substring);
  }

  private Expr.Call parseSubstring() {
    List<Expr> arguments = new ArrayList<>(tokens.parseList(expressions::parseExpression));
    if (arguments.size() == 1 && (tokens.isAt("from") || tokens.isAt("for"))) {
      arguments.add(
          tokens.accept("from") ? expressions.parseExpression() : new Expr.NumberLiteral("1"));
      if (tokens.accept("for")) {
        arguments.add(expressions.parseExpression());
      }
    }

    return Expr.Call.of("substring", arguments.toArray(Expr[]::new));
  }

  private Expr.Call parseTrim() {
    String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
    tokens.acceptAny("leading", "trailing", "both");
    tokens.accept("from");
    List<Expr> arguments = new ArrayList<>(tokens.parseList(expressions::parseExpression));
    if (tokens.accept("from")) {
      arguments.addFirst(expressions.parseExpression());
    }
    return Expr.Call.of(name, arguments.toArray(Expr[]::new));
  }

  private Expr.Call parseOverlay() {
    List<Expr> arguments = new ArrayList<>(tokens.parseList(expressions::parseExpression));
    for (String keyword : List.of("placing", "from", "for")) {
      if (tokens.accept(keyword)) {
        arguments.add(expressions.parseExpression());
      }
    }
    return Expr.Call.of("overlay", arguments.toArray(Expr[]::new));
  }
}
