package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.Interval;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses transaction control and session settings, each after its first keyword. */
final class SessionParser {
  private final TokenStream tokens;

  SessionParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  Statement parseBegin() {
    tokens.acceptAny("work", "transaction");
    return new Statement.Begin(parseTransactionModes(), "BEGIN");
  }

  Statement parseStartTransaction() {
    tokens.expect("transaction");
    return new Statement.Begin(parseTransactionModes(), "START TRANSACTION");
  }

  /** Parses the optional words after COMMIT or ROLLBACK and returns {@code statement}. */
  Statement parseTransactionEnd(Statement statement) {
    tokens.acceptAny("work", "transaction");
    if (statement instanceof Statement.Rollback && tokens.accept("to")) {
      return new Statement.RollbackToSavepoint(parseSavepointName());
    }
    if (tokens.isAt("prepared")) {
      throw SqlErrors.createUnsupported("prepared transaction");
    }
    tokens.rejectUnsupported("and", "chain");
    tokens.accept("and", "no", "chain");
    return statement;
  }

  String parseSavepointName() {
    if (tokens.peek(1).isIdentifier()) {
      tokens.accept("savepoint");
    }
    return tokens.parseIdentifier();
  }

  private Statement.TransactionModes parseTransactionModes() {
    String isolationLevel = null;
    Boolean readOnly = null;
    Boolean isDeferrable = null;
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("isolation", "level")) {
        isolationLevel = parseIsolationLevel();
      } else if (tokens.accept("read", "only")) {
        readOnly = true;
      } else if (tokens.accept("read", "write")) {
        readOnly = false;
      } else {
        isDeferrable = !tokens.accept("not");
        tokens.expect("deferrable");
      }
      tokens.accept(",");
    }
    return new Statement.TransactionModes(isolationLevel, readOnly, isDeferrable);
  }

  private String parseIsolationLevel() {
    if (tokens.accept("repeatable", "read")) {
      return "repeatable read";
    }
    if (tokens.accept("read", "committed")) {
      return "read committed";
    }
    if (tokens.accept("read", "uncommitted")) {
      return "read uncommitted";
    }
    tokens.expect("serializable");
    return "serializable";
  }

  Statement parseSet() {
    if (tokens.accept("session", "characteristics", "as", "transaction")) {
      return new Statement.SetTransaction(parseTransactionModes(), true);
    }
    boolean local =
        (tokens.isAt("session", "authorization") || !tokens.accept("session"))
            && tokens.accept("local");
    if (tokens.accept("session", "authorization")) {
      return new Statement.SetVariable(SessionValues.USER, parseValues(), local);
    }
    if (tokens.accept("transaction", "snapshot")) {
      return new Statement.SetSnapshot(tokens.expectKind(Token.Kind.STRING));
    }
    if (tokens.isAt("constraints")) {
      throw SqlErrors.createUnsupported("SET CONSTRAINTS");
    }
    if (!tokens.peek(1).is(".") && tokens.accept("role")) {
      tokens.acceptAny("to", "=");
      return new Statement.SetVariable(SessionValues.ROLE, parseValues(), local);
    }
    if (tokens.accept("transaction")) {
      return new Statement.SetTransaction(parseTransactionModes(), false);
    }
    if (tokens.accept("time", "zone")) {
      return new Statement.SetVariable("timezone", parseTimeZone(), local);
    }
    if (tokens.accept("names")) {
      return new Statement.SetVariable("client_encoding", parseValues(), local);
    }
    if (tokens.accept("schema")) {
      return new Statement.SetVariable("search_path", parseSearchPath(), local);
    }
    String name = parseSettingName();
    if (!tokens.accept("to")) {
      tokens.expect("=");
    }
    return new Statement.SetVariable(
        name, name.equals("search_path") ? parseSearchPath() : parseValues(), local);
  }

  private @Nullable String parseTimeZone() {
    if (!tokens.accept("interval")) {
      return tokens.accept("local") ? null : parseValues();
    }
    String text = tokens.expectKind(Kind.STRING);
    boolean hasMinutes = tokens.accept("hour", "to", "minute");
    boolean hasOnlyHours = !hasMinutes && tokens.accept("hour");
    // A lone number has the unit of the last field.
    String unit =
        !text.matches("\\s*[-+]?[0-9.]+\\s*")
            ? ""
            : hasMinutes ? " minutes" : hasOnlyHours ? " hours" : "";
    if (!(TextFormat.parse(text + unit, SqlType.INTERVAL, EvaluationContext.EMPTY)
            instanceof Interval offset)
        || offset.months() != 0
        || offset.days() != 0) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the time zone interval \"" + text + "\" must have no months or days");
    }
    long minutes = TimeUnit.MICROSECONDS.toMinutes(offset.micros());
    return String.format(
        Locale.ROOT, "%.3f", (hasOnlyHours ? minutes - minutes % 60 : minutes) / 60.0);
  }

  private @Nullable String parseValues() {
    return tokens.accept("default") ? null : String.join(", ", tokens.parseList(this::parseValue));
  }

  @Nullable String parseSearchPath() {
    return tokens.accept("default")
        ? null
        : String.join(", ", tokens.parseList(this::parseSchemaName));
  }

  private String parseSchemaName() {
    return Identifiers.quoteIfNeeded(parseValue());
  }

  private String parseValue() {
    if (tokens.isAt("-") || tokens.isAt("+")) {
      return (tokens.next().is("-") ? "-" : "") + tokens.expectKind(Kind.NUMBER);
    }
    Kind kind = tokens.peek().kind();
    return kind == Kind.STRING || kind == Kind.NUMBER ? tokens.next().text() : tokens.parseLabel();
  }

  Statement parseReset() {
    return new Statement.Reset(tokens.accept("all") ? null : parseSettingName());
  }

  Statement parseShow() {
    return new Statement.Show(tokens.accept("all") ? null : parseSettingName());
  }

  private String parseSettingName() {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    if (tokens.accept("session", "authorization")) {
      return "session_authorization";
    }
    StringBuilder name = new StringBuilder(tokens.parseIdentifier());
    while (tokens.accept(".")) {
      name.append('.').append(tokens.parseIdentifier());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  Statement parsePrepare(Supplier<Statement> targetParser) {
    if (tokens.isAt("transaction") && tokens.peek(1).kind() == Kind.STRING) {
      throw SqlErrors.createUnsupported("prepared transaction");
    }
    String name = tokens.parseIdentifier();
    List<String> typeNames =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(() -> captureText(() -> TypeParser.parseType(tokens)))
            : List.of();
    tokens.expect("as");
    return new Statement.Prepare(name, typeNames, captureText(targetParser));
  }

  private String captureText(Supplier<?> parser) {
    int start = tokens.getPosition();
    var _ = parser.get();
    return tokens.getTextSince(start).sql();
  }

  Statement parseExecute(ExpressionParser expressions) {
    return new Statement.Execute(
        tokens.parseIdentifier(),
        tokens.isAt("(") ? tokens.parseParenthesizedList(expressions::parseExpression) : List.of());
  }

  Statement parseDeallocate() {
    tokens.accept("prepare");
    return new Statement.Deallocate(tokens.accept("all") ? null : tokens.parseIdentifier());
  }

  Statement parseDiscard() {
    String target = tokens.peek().text().toUpperCase(Locale.ROOT);
    if (!tokens.acceptAny("all", "plans", "sequences", "temp", "temporary")) {
      throw tokens.createSyntaxError();
    }
    return new Statement.Discard(target.equals("TEMPORARY") ? "TEMP" : target);
  }
}
