package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.RaisedException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.RoutineBody.NameConflict;
import dev.muro.sql.ast.RoutineBody.Sql;
import dev.muro.sql.ast.RoutineBody.Step;
import dev.muro.sql.ast.RoutineBody.Target;
import dev.muro.sql.ast.RoutineBody.Variable;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.NameString;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the body of a routine in SQL or PL/pgSQL, and gives each variable a slot. */
public final class RoutineParser {
  /** Among the words of a body that has EXECUTE. No identifier contains its first character. */
  public static final String DYNAMIC_MARKER = "\0execute";

  /** Among the words of a body that has a schema change. */
  public static final String SCHEMA_CHANGE_MARKER = "\0schema";

  private static final Set<String> SCHEMA_KEYWORDS =
      Set.of(
          "alter",
          "analyze",
          "comment",
          "create",
          "drop",
          "grant",
          "reindex",
          "revoke",
          "truncate");
  private static final List<String> STATEMENT_PREDECESSORS =
      List.of(";", "begin", "then", "else", "loop", "in", "query");
  private final RoutineDescriptor routine;
  private final TokenStream tokens;
  private final RoutineNames names;

  /** The enclosing blocks and loops, innermost first. */
  private final Deque<JumpTarget> jumpTargets = new ArrayDeque<>();

  private record JumpTarget(@Nullable String label, boolean isLoop) {}

  private RoutineParser(RoutineDescriptor routine, Catalog catalog) {
    this.routine = routine;
    this.tokens =
        new TokenStream(routine.body(), new LongNames(catalog, routine.truncatesByBytes()));
    NameConflict nameConflict =
        routine.language() == RoutineDescriptor.Language.SQL
            ? NameConflict.USE_COLUMN
            : tokens.accept("#", "variable_conflict")
                ? tokens.acceptConstant(NameConflict.values())
                : NameConflict.ERROR;
    if (nameConflict == null) {
      throw tokens.createSyntaxError();
    }
    this.names = new RoutineNames(tokens, nameConflict);
  }

  /** Parses the body of {@code routine}, or fails as {@link SqlParser#parse} does. */
  public static RoutineBody parseBody(RoutineDescriptor routine, Catalog catalog) {
    return new RoutineParser(routine, catalog).parseRoutine();
  }

  /** Parses as {@link #parseBody} does, and returns the offsets of the body's nodes. */
  public static SourceRanges parseRanges(RoutineDescriptor routine, Catalog catalog) {
    SourceRanges ranges = new SourceRanges();
    RoutineParser parser = new RoutineParser(routine, catalog);
    parser.tokens.setRanges(ranges);
    parser.parseRoutine();
    return ranges;
  }

  /** Returns the keywords and identifiers in the body of {@code routine}. */
  public static Set<String> collectWords(RoutineDescriptor routine, Catalog catalog) {
    List<Token> tokens =
        Lexer.tokenize(routine.body(), new LongNames(catalog, routine.truncatesByBytes()));
    Set<String> words = new HashSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.kind() == Kind.WORD || token.kind() == Kind.QUOTED_IDENTIFIER) {
        words.add(token.text());
      }
      if (token.kind() == Kind.WORD
          && (index == 0 || STATEMENT_PREDECESSORS.stream().anyMatch(tokens.get(index - 1)::is))) {
        // After THEN, "comment" can also be a column.
        boolean isColumn =
            token.is("comment") && (index + 1 == tokens.size() || !tokens.get(index + 1).is("on"));
        if (token.is("execute") || token.is("do")) {
          words.add(DYNAMIC_MARKER);
        } else if (SCHEMA_KEYWORDS.contains(token.text()) && !isColumn) {
          words.add(SCHEMA_CHANGE_MARKER);
        }
      }
    }
    return words;
  }

  /** Returns the names that precede an opening parenthesis in the body of {@code routine}. */
  public static Set<NameString> listCalledNames(RoutineDescriptor routine, Catalog catalog) {
    List<Token> tokens =
        Lexer.tokenize(routine.body(), new LongNames(catalog, routine.truncatesByBytes()));
    Set<NameString> names = new HashSet<>();
    for (int index = 0; index + 1 < tokens.size(); index++) {
      if (tokens.get(index + 1).is("(")) {
        boolean isQualified = index >= 2 && tokens.get(index - 1).is(".");
        names.add(
            new NameString(
                isQualified ? tokens.get(index - 2).text() : null, tokens.get(index).text()));
      }
    }
    return names;
  }

  /**
   * Returns the form of {@code statement} that a routine can run, or fails with 0A000 for {@code
   * description}.
   */
  public static Statement adaptStatement(Statement statement, String description) {
    return switch (statement) {
      case Statement.SetVariable(String name, String value, boolean local) ->
          new Statement.Perform(
              Expr.Call.of(
                  "set_config",
                  new Expr.StringLiteral(name),
                  value == null ? new Expr.NullLiteral() : new Expr.StringLiteral(value),
                  new Expr.BooleanLiteral(local)));
      case Statement.SessionStatement _,
          Statement.JobStatement _,
          Statement.CopyFrom _,
          Statement.CopyTo _,
          Statement.DeclareCursor _,
          Statement.Explain _ ->
          throw SqlErrors.createUnsupported(description + " in a function, procedure or DO block");
      default -> statement;
    };
  }

  private RoutineBody parseRoutine() {
    boolean isSql = routine.language() == RoutineDescriptor.Language.SQL;
    for (RoutineDescriptor.Parameter parameter : routine.parameters()) {
      if (parameter.isInput() || !isSql) {
        int slot =
            names.declareVariable(
                parameter.name(),
                parameter.type(),
                StoredNames.split(routine.name(), _ -> true).name());
        names.addName("$" + (slot + 1), slot);
      }
    }
    int foundSlot = names.declareVariable(isSql ? "" : "found", SqlType.BOOLEAN, null);
    List<Step> steps = isSql ? parseSqlStatements() : List.of(parseBlock(parseLabel()));
    tokens.accept(";");
    if (tokens.peek().kind() != Kind.END) {
      throw tokens.createSyntaxError();
    }
    return new RoutineBody(names.getVariables(), foundSlot, steps);
  }

  private List<Step> parseSqlStatements() {
    List<Step> steps = new ArrayList<>();
    Sql last = null;
    while (tokens.peek().kind() != Kind.END) {
      if (!tokens.accept(";")) {
        last = names.toStatement(names.takeTokens());
        steps.add(new RoutineBody.Execute(last, List.of(), false, true));
      }
    }
    if (!routine.returnsVoid()) {
      if (last == null) {
        throw new MuroException(
            SqlState.INVALID_FUNCTION_DEFINITION,
            "function " + routine.name() + " has no statement that returns its result");
      }
      steps.set(steps.size() - 1, new RoutineBody.EmitRows(last));
    }
    steps.add(new RoutineBody.Return());
    return steps;
  }

  private @Nullable String parseLabel() {
    if (!tokens.accept("<<")) {
      return null;
    }
    String label = tokens.parseLabel();
    tokens.expect(">>");
    return label;
  }

  private Step parseBlock(@Nullable String label) {
    return parseEnclosed(
        label,
        false,
        () -> {
          List<Step> declarations = new ArrayList<>();
          while (tokens.accept("declare")) {
            while (!tokens.isAt("begin") && !tokens.isAt("declare")) {
              parseDeclaration(label, declarations);
            }
          }
          tokens.expect("begin");
          List<Step> steps = parseSteps();
          List<RoutineBody.Handler> handlers = new ArrayList<>();
          if (tokens.accept("exception")) {
            int sqlStateSlot = names.declareVariable("sqlstate", SqlType.TEXT, null);
            names.declareVariable("sqlerrm", SqlType.TEXT, null);
            do {
              handlers.add(
                  new RoutineBody.Handler(parseHandledCodes(), sqlStateSlot, parseSteps()));
            } while (tokens.isAt("when"));
          }
          tokens.expect("end");
          return new RoutineBody.Block(label, declarations, steps, handlers);
        });
  }

  /** Parses a block or loop in a scope of its own, and the repetition of its label. */
  private Step parseEnclosed(@Nullable String label, boolean isLoop, Supplier<Step> parser) {
    jumpTargets.push(new JumpTarget(label, isLoop));
    Step step = names.parseInScope(parser);
    jumpTargets.pop();
    if (!tokens.isAtStatementEnd() && !tokens.parseLabel().equals(label)) {
      throw SqlErrors.createSyntaxError("end label differs from the label of its block");
    }
    return step;
  }

  private void parseDeclaration(@Nullable String label, List<Step> declarations) {
    String name = tokens.parseIdentifier();
    List.of("cursor", "scroll", "refcursor").forEach(tokens::rejectUnsupported);
    if (tokens.accept("alias", "for")) {
      names.addName(name, names.parseVariable().slot());
    } else {
      boolean constant = tokens.accept("constant");
      Variable variable =
          new Variable(name, names.parseType(), constant, tokens.accept("not", "null"));
      Sql value = tokens.accept("default") || acceptAssignment() ? names.parseExpression() : null;
      declarations.add(
          new RoutineBody.Assign(new Target(names.declareVariable(variable, label), null), value));
    }
    tokens.expect(";");
  }

  private boolean acceptAssignment() {
    return tokens.accept(":", "=") || tokens.accept("=");
  }

  private List<String> parseHandledCodes() {
    List<String> codes = new ArrayList<>();
    tokens.expect("when");
    do {
      codes.add(tokens.accept("others") ? "" : RaisedException.resolveCondition(parseCondition()));
    } while (tokens.accept("or"));
    tokens.expect("then");
    return codes;
  }

  /** Returns a valid SQLSTATE or condition name as written, which is RAISE's default message. */
  private String parseCondition() {
    String condition =
        tokens.accept("sqlstate") ? tokens.expectKind(Kind.STRING) : tokens.parseIdentifier();
    var _ = RaisedException.resolveCondition(condition);
    return condition;
  }

  private List<Step> parseSteps() {
    int previousDepth = tokens.increaseDepth();
    List<Step> steps = new ArrayList<>();
    while (Stream.of("end", "else", "elsif", "elseif", "when", "exception")
        .noneMatch(tokens.peek()::is)) {
      steps.addAll(parseStatement());
      tokens.expect(";");
    }
    tokens.restoreDepth(previousDepth);
    return steps;
  }

  private List<Step> parseStatement() {
    String label = parseLabel();
    if (tokens.isAt("declare") || tokens.isAt("begin")) {
      return List.of(parseBlock(label));
    }
    if (label != null || Stream.of("loop", "while", "for", "foreach").anyMatch(tokens.peek()::is)) {
      return List.of(parseEnclosed(label, true, () -> parseLoop(label)));
    }
    if (Stream.of(":", "=", ".", "[").anyMatch(tokens.peek(1)::is)) {
      return List.of(new RoutineBody.Assign(parseAssignmentTarget(), names.parseExpression()));
    }
    if (tokens.accept("null")) {
      return List.of();
    }
    if (tokens.accept("if")) {
      return List.of(parseIf());
    }
    if (tokens.accept("case")) {
      return names.parseInScope(this::parseCase);
    }
    if (tokens.isAt("exit") || tokens.isAt("continue")) {
      return List.of(parseJump());
    }
    if (tokens.accept("return")) {
      return parseReturn();
    }
    if (tokens.accept("raise")) {
      return List.of(tokens.isAt(";") ? new RoutineBody.Reraise() : parseRaise());
    }
    if (tokens.accept("assert")) {
      return List.of(parseAssert());
    }
    if (tokens.accept("get")) {
      return parseDiagnostics();
    }
    if (tokens.accept("perform")) {
      return List.of(new RoutineBody.Execute(names.parseExpression(), List.of(), false, true));
    }
    tokens.rejectUnsupported("open");
    List<Token> selected = names.takeTokens("into");
    boolean strict = tokens.accept("into", "strict");
    List<Target> targets =
        strict || tokens.accept("into") ? tokens.parseList(names::parseTarget) : List.of();
    selected.addAll(names.takeTokens());
    return List.of(new RoutineBody.Execute(names.toStatement(selected), targets, strict, false));
  }

  private Target parseAssignmentTarget() {
    Target target = names.parseTarget();
    if (!acceptAssignment()) {
      throw tokens.createSyntaxError();
    }
    return target;
  }

  private Step parseIf() {
    List<Sql> conditions = new ArrayList<>();
    List<List<Step>> branches = new ArrayList<>();
    do {
      conditions.add(names.parseExpression("then"));
      tokens.expect("then");
      branches.add(parseSteps());
    } while (tokens.acceptAny("elsif", "elseif"));
    branches.add(tokens.accept("else") ? parseSteps() : List.of());
    tokens.expect("end", "if");
    return new RoutineBody.If(conditions, branches);
  }

  /**
   * The operand of a simple CASE is evaluated once, into a record, which takes its type at run
   * time.
   */
  private List<Step> parseCase() {
    ExpressionParser expressions = new QueryParser(tokens).getExpressionParser();
    List<Step> steps = new ArrayList<>();
    Expr operand = null;
    if (!tokens.isAt("when")) {
      Sql value = names.createExpression(new Expr.Row(List.of(expressions.parseExpression())));
      int slot =
          names.declareVariable(
              new Variable(
                  "$case", new VariableType.Named(new TypeName("record", List.of())), false, false),
              null);
      steps.add(new RoutineBody.Assign(new Target(slot, null), value));
      operand = new Expr.Column("$case", "f1");
    }
    List<Sql> conditions = new ArrayList<>();
    List<List<Step>> branches = new ArrayList<>();
    while (tokens.accept("when")) {
      conditions.add(
          operand == null
              ? names.parseExpression("then")
              : names.createExpression(
                  new Expr.InList(operand, tokens.parseList(expressions::parseExpression))));
      tokens.expect("then");
      branches.add(parseSteps());
    }
    branches.add(
        tokens.accept("else")
            ? parseSteps()
            : List.of(
                new RoutineBody.Raise(
                    "EXCEPTION",
                    SqlState.CASE_NOT_FOUND.getCode(),
                    "case not found",
                    List.of(),
                    Map.of())));
    tokens.expect("end", "case");
    steps.add(new RoutineBody.If(conditions, branches));
    return steps;
  }

  private Step parseLoop(@Nullable String label) {
    if (tokens.accept("foreach")) {
      Target target = names.parseTarget();
      tokens.rejectUnsupported("slice");
      tokens.expect("in", "array");
      return new RoutineBody.RowLoop(
          label, List.of(target), names.parseExpression("loop"), true, parseLoopBody());
    }
    if (!tokens.accept("for")) {
      return new RoutineBody.Loop(
          label, tokens.accept("while") ? names.parseExpression("loop") : null, parseLoopBody());
    }
    if (!isAtRange()) {
      List<Target> targets = tokens.parseList(names::parseTarget);
      tokens.expect("in");
      return new RoutineBody.RowLoop(
          label, targets, names.toStatement(names.takeTokens("loop")), false, parseLoopBody());
    }
    String name = tokens.parseIdentifier();
    tokens.expect("in");
    boolean reverse = tokens.accept("reverse");
    Sql first = names.parseExpression("..");
    tokens.expect("..");
    Sql last = names.parseExpression("by", "loop");
    Sql increment = tokens.accept("by") ? names.parseExpression("loop") : null;
    return new RoutineBody.RangeLoop(
        label,
        names.declareVariable(name, SqlType.INT4, label),
        first,
        last,
        increment,
        reverse,
        parseLoopBody());
  }

  private boolean isAtRange() {
    int distance = 0;
    while (tokens.peek(distance).kind() != Kind.END
        && !tokens.peek(distance).is("loop")
        && !tokens.peek(distance).is("..")) {
      distance++;
    }
    return tokens.peek(distance).is("..");
  }

  private List<Step> parseLoopBody() {
    tokens.expect("loop");
    List<Step> steps = parseSteps();
    tokens.expect("end", "loop");
    return steps;
  }

  private Step parseJump() {
    boolean isExit = tokens.next().is("exit");
    String label = tokens.isAt("when") || tokens.isAt(";") ? null : tokens.parseLabel();
    JumpTarget target =
        jumpTargets.stream()
            .filter(
                enclosing -> label == null ? enclosing.isLoop() : label.equals(enclosing.label()))
            .findFirst()
            .orElse(null);
    if (target == null || !(isExit || target.isLoop())) {
      throw SqlErrors.createSyntaxError(
          (isExit ? "EXIT" : "CONTINUE") + " has no matching enclosing loop");
    }
    Step jump = new RoutineBody.Jump(isExit, label);
    return tokens.accept("when")
        ? new RoutineBody.If(List.of(names.parseExpression()), List.of(List.of(jump), List.of()))
        : jump;
  }

  private List<Step> parseReturn() {
    boolean addsRows = tokens.isAt("next") || tokens.isAt("query");
    if (addsRows && !routine.returnsSet()) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    }
    if (tokens.accept("query")) {
      return List.of(new RoutineBody.EmitRows(names.toStatement(names.takeTokens())));
    }
    tokens.accept("next");
    boolean hasValue =
        !routine.hasOutputParameters()
            && !routine.returnsVoid()
            && addsRows == routine.returnsSet();
    if (!hasValue && !tokens.isAt(";")) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "RETURN cannot have a value in a routine that returns void, a set or OUT parameters");
    }
    Step emit = new RoutineBody.EmitValue(hasValue ? names.parseExpression() : null);
    if (addsRows) {
      return List.of(emit);
    }
    return hasValue ? List.of(emit, new RoutineBody.Return()) : List.of(new RoutineBody.Return());
  }

  private Step parseRaise() {
    String word = tokens.peek().text();
    String severity =
        tokens.acceptAny("debug", "log", "info", "notice", "warning", "exception")
            ? word.toUpperCase(Locale.ROOT)
            : "EXCEPTION";
    String format = tokens.peek().kind() == Kind.STRING ? tokens.next().text() : null;
    String code = format != null || tokens.isAt("using") ? null : parseCondition();
    List<Sql> arguments =
        tokens.accept(",")
            ? tokens.parseList(() -> names.parseExpression(",", "using"))
            : List.of();
    long placeholderCount =
        format == null
            ? 0
            : format.replace("%%", "").chars().filter(character -> character == '%').count();
    if (placeholderCount != arguments.size()) {
      throw SqlErrors.createSyntaxError(
          "RAISE has %d placeholders but %d arguments"
              .formatted(placeholderCount, arguments.size()));
    }
    Map<String, Sql> options = new LinkedHashMap<>();
    if (tokens.accept("using")) {
      do {
        String name = tokens.parseLabel();
        if (!List.of("errcode", "message", "detail", "hint").contains(name)) {
          throw SqlErrors.createUnsupported("RAISE option " + name);
        }
        if (!acceptAssignment() || options.put(name, names.parseExpression(",")) != null) {
          throw tokens.createSyntaxError();
        }
      } while (tokens.accept(","));
    }
    return new RoutineBody.Raise(severity, code, format, arguments, options);
  }

  private Step parseAssert() {
    Sql condition = names.parseExpression(",");
    Map<String, Sql> options =
        tokens.accept(",") ? Map.of("message", names.parseExpression()) : Map.of();
    return new RoutineBody.If(
        List.of(condition),
        List.of(
            List.of(),
            List.of(
                new RoutineBody.Raise(
                    "EXCEPTION",
                    SqlState.ASSERT_FAILURE.getCode(),
                    "assertion failed",
                    List.of(),
                    options))));
  }

  private List<Step> parseDiagnostics() {
    tokens.acceptAny("current", "stacked");
    tokens.expect("diagnostics");
    return tokens.parseList(
        () -> {
          Target target = parseAssignmentTarget();
          RoutineBody.DiagnosticsItem item =
              tokens.acceptConstant(RoutineBody.DiagnosticsItem.values());
          if (item == null) {
            throw SqlErrors.createUnsupported("diagnostics item " + tokens.parseLabel());
          }
          return new RoutineBody.GetDiagnostics(target, item);
        });
  }
}
