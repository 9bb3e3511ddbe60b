package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.Statement.FetchDirection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Parses DECLARE, FETCH and MOVE, each after its first keyword. */
record CursorParser(TokenStream tokens, QueryParser queries) {
  private record Movement(FetchDirection direction, long count) {}

  Statement parseDeclare() {
    String name = tokens.parseIdentifier();
    Set<String> options = new HashSet<>();
    while (!tokens.accept("cursor")) {
      options.add(tokens.peek().text());
      if (!tokens.acceptAny("binary", "insensitive", "asensitive", "scroll")) {
        tokens.expect("no", "scroll");
      }
    }
    if (options.containsAll(List.of("no", "scroll"))
        || options.containsAll(List.of("insensitive", "asensitive"))) {
      throw new MuroException(
          SqlState.INVALID_CURSOR_DEFINITION, "cursor \"" + name + "\" has conflicting options");
    }
    boolean isHoldable = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    Query query = queries.parseQuery(queries.parseWith());
    if (query.with().stream().anyMatch(table -> !(table.statement() instanceof Statement.Select))) {
      throw SqlErrors.createUnsupported("a data-modifying WITH in DECLARE CURSOR");
    }
    if (query.locking() != null && (isHoldable || options.contains("scroll"))) {
      throw SqlErrors.createUnsupported("a locking clause in a SCROLL or WITH HOLD cursor");
    }
    return new Statement.DeclareCursor(
        name,
        options.contains("binary"),
        options.contains("scroll"),
        isHoldable,
        new Statement.Select(query));
  }

  Statement parseFetch(boolean returnsRows) {
    boolean hasOnlyName = tokens.peek(1).is(";") || tokens.peek(1).kind() == Token.Kind.END;
    Movement movement = hasOnlyName ? new Movement(FetchDirection.FORWARD, 1) : parseMovement();
    tokens.acceptAny("from", "in");
    return new Statement.Fetch(
        tokens.parseIdentifier(), movement.direction(), movement.count(), returnsRows);
  }

  private Movement parseMovement() {
    if (tokens.isAt("next") || tokens.isAt("prior")) {
      return new Movement(FetchDirection.FORWARD, tokens.next().is("next") ? 1 : -1);
    }
    if (tokens.isAt("first") || tokens.isAt("last")) {
      return new Movement(FetchDirection.ABSOLUTE, tokens.next().is("first") ? 1 : -1);
    }
    if (tokens.accept("backward")) {
      return new Movement(FetchDirection.FORWARD, -parseCount());
    }
    FetchDirection direction = tokens.acceptConstant(FetchDirection.values());
    return direction == null || direction == FetchDirection.FORWARD
        ? new Movement(FetchDirection.FORWARD, parseCount())
        : new Movement(direction, parseSignedInteger());
  }

  private long parseCount() {
    if (tokens.accept("all")) {
      return Long.MAX_VALUE;
    }
    return tokens.isAt("-") || tokens.isAt("+") || tokens.peek().kind() == Token.Kind.NUMBER
        ? parseSignedInteger()
        : 1;
  }

  private int parseSignedInteger() {
    tokens.accept("+");
    return tokens.parseInteger();
  }
}
