package dev.muro.sql.parser;

import static java.util.Objects.requireNonNull;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.Identifiers;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Parses type names. */
final class TypeParser {
  static final Set<String> INTERVAL_FIELDS =
      Set.of("year", "month", "day", "hour", "minute", "second");

  private static final String YEARS = "([+-]?\\d+ years? ?)?";
  private static final String MONTHS = YEARS + "([+-]?\\d+ mons? ?)?";
  private static final String DAYS = MONTHS + "([+-]?\\d+ days? ?)?";

  /** By field, PostgreSQL's output for the intervals that a restriction to it does not change. */
  private static final Map<String, String> RESTRICTED_INTERVAL_PATTERNS =
      Map.of(
          "year",
          YEARS + "|00:00:00",
          "month",
          MONTHS + "|00:00:00",
          "day",
          DAYS + "|00:00:00",
          "hour",
          DAYS + "([+-]?\\d+:00:00)?",
          "minute",
          DAYS + "([+-]?\\d+:\\d+:00)?",
          "second",
          DAYS + "([+-]?\\d+:\\d+:[\\d.]+)?");

  private TypeParser() {}

  /** Parses the target type of a cast of {@code operand}. */
  static Expr parseCast(TokenStream tokens, Expr operand) {
    if (operand instanceof Expr.StringLiteral literal
        && tokens.isAt("interval")
        && isIntervalField(tokens.peek(1))) {
      tokens.next();
      return parseIntervalField(tokens, literal);
    }
    return new Expr.Cast(operand, parseType(tokens));
  }

  /** Parses the field to which the interval constant {@code literal} is restricted. */
  static Expr parseIntervalField(TokenStream tokens, Expr.StringLiteral literal) {
    String field = tokens.next().text();
    String value = literal.value().strip();
    boolean isNumber = value.matches("[+-]?[0-9]+");
    if (tokens.isAt("to")
        || !(isNumber || value.matches(requireNonNull(RESTRICTED_INTERVAL_PATTERNS.get(field))))) {
      throw SqlErrors.createUnsupported("interval constant with a field restriction");
    }
    return new Expr.Cast(
        new Expr.StringLiteral(isNumber ? value + " " + field : value),
        new TypeName("interval", List.of()));
  }

  /** Parses a type. The name of an array type ends with {@code []}. */
  static TypeName parseType(TokenStream tokens) {
    TypeName type = tokens.parseWithRange(() -> parseElementType(tokens));
    boolean isArray = tokens.accept("array");
    // As in PostgreSQL, declared sizes and dimensions are not part of the type.
    while (tokens.accept("[")) {
      if (!tokens.isAt("]")) {
        tokens.parseInteger();
      }
      tokens.expect("]");
      isArray = true;
    }
    return isArray ? new TypeName(type.schema(), type.name() + "[]", type.modifiers()) : type;
  }

  private static TypeName parseElementType(TokenStream tokens) {
    boolean isQualified = tokens.peek(1).is(".");
    String schema = isQualified ? tokens.parseIdentifier() : null;
    if (isQualified) {
      tokens.expect(".");
    } else if (tokens.isAt("double", "precision")
        || (tokens.peek().kind() == Kind.WORD
            && Identifiers.isColumnKeyword(tokens.peek().text()))) {
      schema = SearchPath.SYSTEM_SCHEMA;
    }
    boolean isQuoted = tokens.peek().kind() == Kind.QUOTED_IDENTIFIER;
    String name;
    if (tokens.accept("double", "precision")) {
      name = "float8";
    } else if (tokens.accept("character", "varying") || tokens.accept("char", "varying")) {
      name = "varchar";
    } else if (tokens.accept("bit", "varying")) {
      name = "varbit";
    } else {
      name = tokens.parseIdentifier();
    }
    List<Integer> modifiers =
        tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::parseInteger) : List.of();
    if (!isQuoted && !isQualified && (name.equals("char") || name.equals("character"))) {
      // The default length is 1, except in a constant such as char 'abc'.
      boolean hasDefaultLength = modifiers.isEmpty() && tokens.peek().kind() != Kind.STRING;
      return new TypeName("bpchar", hasDefaultLength ? List.of(1) : modifiers);
    }
    if (name.equals("timestamp") || name.equals("time")) {
      if (tokens.accept("with", "time", "zone")) {
        name += "tz";
      } else {
        tokens.accept("without", "time", "zone");
      }
    }
    if (name.equals("interval") && isAtIntervalField(tokens)) {
      throw SqlErrors.createUnsupported("interval type with a field restriction");
    }

    return new TypeName(schema, name, modifiers);
  }

  static boolean isAtIntervalField(TokenStream tokens) {
    return isIntervalField(tokens.peek());
  }

  private static boolean isIntervalField(Token token) {
    return token.kind() == Kind.WORD && INTERVAL_FIELDS.contains(token.text());
  }

  /** Returns whether a constant such as {@code date '2027-01-31'} is next. */
  static boolean isAtTypedLiteral(TokenStream tokens) {
    return (tokens.peek().isIdentifier() && tokens.peek(1).kind() == Kind.STRING)
        || (tokens.peek().isIdentifier()
            && tokens.peek(1).is("(")
            && tokens.peek(2).kind() == Kind.NUMBER
            && tokens.peek(3).is(")")
            && tokens.peek(4).kind() == Kind.STRING)
        || (tokens.peek().isIdentifier()
            && tokens.peek(1).is(".")
            && tokens.peek(3).kind() == Kind.STRING)
        || tokens.isAt("double", "precision")
        || tokens.isAt("character", "varying")
        || tokens.isAt("time", "with", "time")
        || tokens.isAt("timestamp", "with", "time")
        || tokens.isAt("time", "without", "time")
        || tokens.isAt("timestamp", "without", "time");
  }
}
