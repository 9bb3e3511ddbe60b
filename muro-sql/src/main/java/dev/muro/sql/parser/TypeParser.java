package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.Identifiers;
import dev.muro.types.IntervalField;
import dev.muro.types.SearchPath;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses type names. */
final class TypeParser {
  static final Set<String> INTERVAL_FIELDS =
      Set.of("year", "month", "day", "hour", "minute", "second");

  private TypeParser() {}

  /** Parses the target type of a cast of {@code operand}. */
  static Expr parseCast(TokenStream tokens, Expr operand) {
    return new Expr.Cast(operand, parseType(tokens));
  }

  /** Parses the field to which an interval is restricted, and returns that type. */
  static TypeName parseIntervalField(TokenStream tokens) {
    IntervalField field = IntervalField.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    if (tokens.isAt("to") || tokens.isAt("(")) {
      throw SqlErrors.createUnsupported("an interval with a range of fields or a precision");
    }
    return new TypeName("interval", field.listModifiers());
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
      return parseIntervalField(tokens);
    }

    return new TypeName(schema, name, modifiers);
  }

  static boolean isAtIntervalField(TokenStream tokens) {
    Token token = tokens.peek();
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
