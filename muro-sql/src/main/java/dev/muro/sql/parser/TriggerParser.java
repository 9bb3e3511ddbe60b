package dev.muro.sql.parser;

import dev.muro.catalog.Deferral;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TriggerStatement;
import dev.muro.types.ConstraintMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements about triggers. */
record TriggerParser(TokenStream tokens, ExpressionParser expressions) {
  /** Returns null, and consumes nothing, if the next statement is of another kind. */
  @Nullable Statement parseIfPresent() {
    int kindDistance = tokens.isAt("create", "or", "replace") ? 3 : 1;
    if (tokens.isAt("create")
        && Stream.of("trigger", "constraint").anyMatch(tokens.peek(kindDistance)::is)) {
      tokens.next();
      return parseCreate();
    }
    if (tokens.accept("drop", "trigger")) {
      boolean ifExists = tokens.accept("if", "exists");
      Statement drop = new TriggerStatement.Drop(tokens.parseIdentifier(), parseTable(), ifExists);
      tokens.acceptAny("restrict", "cascade");
      return drop;
    }
    if (tokens.accept("alter", "trigger")) {
      String name = tokens.parseIdentifier();
      QualifiedName table = parseTable();
      tokens.expect("rename", "to");
      return new TriggerStatement.Rename(name, table, tokens.parseIdentifier());
    }
    if (tokens.accept("set", "constraints")) {
      return new Statement.SetConstraints(
          tokens.accept("all") ? List.of() : tokens.parseList(tokens::parseQualifiedName),
          parseIsDeferred() ? ConstraintMode.DEFERRED : ConstraintMode.IMMEDIATE);
    }
    return null;
  }

  /**
   * Parses the clause ENABLE or DISABLE TRIGGER of ALTER TABLE, or returns null for another one.
   */
  @Nullable TableAction parseModeChange() {
    TriggerDescriptor.Mode mode;
    if (tokens.accept("disable", "trigger")) {
      mode = TriggerDescriptor.Mode.DISABLED;
    } else if (tokens.accept("enable", "trigger")) {
      mode = TriggerDescriptor.Mode.ORIGIN;
    } else if (tokens.accept("enable", "always", "trigger")) {
      mode = TriggerDescriptor.Mode.ALWAYS;
    } else if (tokens.accept("enable", "replica", "trigger")) {
      mode = TriggerDescriptor.Mode.REPLICA;
    } else {
      return null;
    }
    boolean needsName =
        mode == TriggerDescriptor.Mode.ALWAYS || mode == TriggerDescriptor.Mode.REPLICA;
    boolean isAll = !needsName && tokens.accept("all");
    return new TableAction.SetTriggerMode(
        isAll || (!needsName && tokens.accept("user")) ? null : tokens.parseIdentifier(),
        isAll,
        mode);
  }

  /** Parses the optional clauses [NOT] DEFERRABLE and INITIALLY, in either order. */
  Deferral parseDeferral() {
    boolean isDeferrable = false;
    boolean isNotDeferrable = false;
    boolean isDeferred = false;
    while (true) {
      if (tokens.accept("deferrable")) {
        isDeferrable = true;
      } else if (tokens.accept("not", "deferrable")) {
        isNotDeferrable = true;
      } else if (tokens.accept("initially")) {
        isDeferred = parseIsDeferred();
      } else {
        break;
      }
    }
    if (isNotDeferrable && (isDeferred || isDeferrable)) {
      throw SqlErrors.createSyntaxError(
          "NOT DEFERRABLE conflicts with DEFERRABLE and INITIALLY DEFERRED");
    }
    return isDeferred
        ? Deferral.INITIALLY_DEFERRED
        : isDeferrable ? Deferral.INITIALLY_IMMEDIATE : Deferral.NOT_DEFERRABLE;
  }

  private boolean parseIsDeferred() {
    if (tokens.accept("deferred")) {
      return true;
    }
    tokens.expect("immediate");
    return false;
  }

  private QualifiedName parseTable() {
    tokens.expect("on");
    return tokens.parseQualifiedName();
  }

  private Statement parseCreate() {
    boolean replace = tokens.accept("or", "replace");
    boolean isConstraint = tokens.accept("constraint");
    tokens.expect("trigger");
    String name = tokens.parseIdentifier();
    tokens.rejectUnsupported("instead", "of");
    boolean isBefore = !isConstraint && tokens.accept("before");
    if (!isBefore) {
      tokens.expect("after");
    }
    List<String> updateColumns = new ArrayList<>();
    List<Event> events = parseEvents(updateColumns);
    QualifiedName table = parseTable();
    List.of("referencing", "from").forEach(tokens::rejectUnsupported);
    Deferral deferral = isConstraint ? parseDeferral() : null;
    boolean isRowLevel = tokens.accept("for", "each", "row") || tokens.accept("for", "row");
    if (isConstraint && !isRowLevel) {
      throw tokens.createSyntaxError();
    }
    if (!isRowLevel && !tokens.accept("for", "each", "statement")) {
      tokens.accept("for", "statement");
    }
    Expr condition = null;
    if (tokens.accept("when", "(")) {
      condition = expressions.parseExpression();
      tokens.expect(")");
    }
    if (!tokens.accept("execute", "procedure")) {
      tokens.expect("execute", "function");
    }
    return new TriggerStatement.Create(
        name,
        table,
        replace,
        isBefore,
        isRowLevel,
        events,
        List.copyOf(updateColumns),
        condition,
        tokens.parseQualifiedName(),
        tokens.accept("(", ")")
            ? List.of()
            : tokens.parseParenthesizedList(() -> tokens.next().text()),
        deferral);
  }

  private List<Event> parseEvents(List<String> updateColumns) {
    Set<Event> events = EnumSet.noneOf(Event.class);
    do {
      Event event = tokens.acceptConstant(Event.values());
      if (event == null || !events.add(event)) {
        throw tokens.createSyntaxError();
      }
      if (event == Event.UPDATE && tokens.accept("of")) {
        updateColumns.addAll(tokens.parseList(tokens::parseIdentifier));
      }
    } while (tokens.accept("or"));
    return List.copyOf(events);
  }
}
