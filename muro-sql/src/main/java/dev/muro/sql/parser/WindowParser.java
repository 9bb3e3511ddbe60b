package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.WindowSpecification;
import dev.muro.types.window.WindowFrame;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses the window after OVER, and the WINDOW clause. */
final class WindowParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;

  WindowParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  WindowSpecification parseOver() {
    return tokens.isAt("(")
        ? parseSpecification()
        : new WindowSpecification(tokens.parseIdentifier(), true, List.of(), List.of(), null);
  }

  /** Parses a WINDOW clause if one is next. The map keeps the order of the definitions. */
  Map<String, WindowSpecification> parseDefinitions() {
    if (!tokens.accept("window")) {
      return Map.of();
    }
    Map<String, WindowSpecification> windows = new LinkedHashMap<>();
    do {
      String name = tokens.parseIdentifier();
      tokens.expect("as");
      if (windows.put(name, parseSpecification()) != null) {
        throw createError("window \"" + name + "\" is already defined");
      }
    } while (tokens.accept(","));
    return Collections.unmodifiableMap(windows);
  }

  private WindowSpecification parseSpecification() {
    tokens.expect("(");
    String baseName =
        (tokens.peek().isIdentifier() && !tokens.isAt("partition") && !isAtFrame())
            ? tokens.parseIdentifier()
            : null;
    List<Expr> partitionBy =
        tokens.accept("partition", "by")
            ? tokens.parseList(expressions::parseExpression)
            : List.of();
    List<Query.OrderItem> orderBy = expressions.parseOrderBy();
    WindowSpecification.Frame frame = isAtFrame() ? parseFrame() : null;
    tokens.expect(")");
    return new WindowSpecification(baseName, false, partitionBy, orderBy, frame);
  }

  private boolean isAtFrame() {
    return tokens.isAt("rows") || tokens.isAt("range") || tokens.isAt("groups");
  }

  private WindowSpecification.Frame parseFrame() {
    WindowFrame.Unit unit = WindowFrame.Unit.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    boolean hasEnd = tokens.accept("between");
    WindowSpecification.Bound start = parseBound();
    WindowSpecification.Bound end =
        new WindowSpecification.Bound(WindowFrame.BoundKind.CURRENT_ROW, null);
    if (hasEnd) {
      tokens.expect("and");
      end = parseBound();
    }
    if (start.kind().compareTo(end.kind()) > 0
        || start.kind() == WindowFrame.BoundKind.UNBOUNDED_FOLLOWING
        || end.kind() == WindowFrame.BoundKind.UNBOUNDED_PRECEDING) {
      throw createError(
          ("a frame cannot start with " + start.kind() + " and end with " + end.kind())
              .replace('_', ' '));
    }
    tokens.accept("exclude", "no", "others");
    tokens.rejectUnsupported("exclude");
    return new WindowSpecification.Frame(unit, start, end);
  }

  private WindowSpecification.Bound parseBound() {
    if (tokens.accept("current", "row")) {
      return new WindowSpecification.Bound(WindowFrame.BoundKind.CURRENT_ROW, null);
    }
    Expr offset = tokens.accept("unbounded") ? null : expressions.parseOperand();
    if (tokens.accept("preceding")) {
      return new WindowSpecification.Bound(
          offset == null
              ? WindowFrame.BoundKind.UNBOUNDED_PRECEDING
              : WindowFrame.BoundKind.PRECEDING,
          offset);
    }
    tokens.expect("following");
    return new WindowSpecification.Bound(
        offset == null
            ? WindowFrame.BoundKind.UNBOUNDED_FOLLOWING
            : WindowFrame.BoundKind.FOLLOWING,
        offset);
  }

  private static MuroException createError(String message) {
    return new MuroException(SqlState.WINDOWING_ERROR, message);
  }
}
