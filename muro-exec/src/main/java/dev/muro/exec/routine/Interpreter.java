package dev.muro.exec.routine;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.sql.RaisedException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.RoutineBody.Sql;
import dev.muro.sql.ast.RoutineBody.Step;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.DomainViolationException;
import dev.muro.types.EvaluationContext;
import dev.muro.types.PendingRowAccess;
import dev.muro.types.RowType;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.UnsupportedUnitException;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.format.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of one call. A step's outcome is null, or the {@code Jump} or {@code Return} that
 * leaves it.
 */
final class Interpreter {
  /** Conflicts and failures of the cluster end the transaction, so no handler catches them. */
  private static final Set<String> UNCATCHABLE_CLASSES = Set.of("08", "40", "53", "57", "58", "XX");

  /** The exceptions to those classes. {@code OTHERS} leaves them to the client, which can retry. */
  private static final Set<SqlState> INTERRUPTIONS =
      Set.of(SqlState.QUERY_CANCELED, SqlState.OUT_OF_MEMORY);

  private static final Pattern PLACEHOLDER = Pattern.compile("%%?");
  private static final int ALL_ROWS = Integer.MAX_VALUE;

  private final CompiledRoutine routine;
  private final Frame frame;
  private final RoutineHost host;
  private final List<@Nullable Object> results = new ArrayList<>();

  /** Converts the value of RETURN once its blocks have ended, so no handler catches that error. */
  private Runnable pendingReturn = () -> {};

  private long lastRowCount;
  private boolean isDeclaring;
  private @Nullable MuroException handledError;

  Interpreter(CompiledRoutine routine, Frame frame, RoutineHost host) {
    this.routine = routine;
    this.frame = frame;
    this.host = host;
  }

  @Nullable Object runRoutine() {
    RoutineDescriptor descriptor = routine.descriptor;
    try {
      Step outcome = runSteps(routine.body.steps());
      pendingReturn.run();
      if (descriptor.returnsSet()) {
        return SqlArray.of(results);
      }
      if (descriptor.returnsVoid()) {
        return descriptor.language() == RoutineDescriptor.Language.SQL ? null : "";
      }
      if (!routine.outputSlots.isEmpty()) {
        emitValue(null);
      } else if (outcome == null) {
        throw new MuroException(
            SqlState.FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
            "control reached end of function " + descriptor.name() + " without RETURN");
      }
      return results.isEmpty() ? null : results.getFirst();
    } finally {
      frame.releaseMemory();
    }
  }

  private @Nullable Step runSteps(List<Step> steps) {
    host.checkCancellation();
    for (Step step : steps) {
      Step outcome = null;
      switch (step) {
        case RoutineBody.Block block -> outcome = runBlock(block);
        case RoutineBody.If choice -> outcome = runSteps(chooseBranch(choice));
        case RoutineBody.Loop(var label, var condition, var body) ->
            outcome = runLoop(label, body, () -> condition == null || isTrue(condition));
        case RoutineBody.RangeLoop loop -> outcome = runRangeLoop(loop);
        case RoutineBody.RowLoop loop -> outcome = runRowLoop(loop);
        case RoutineBody.Jump _, RoutineBody.Return _ -> outcome = step;
        case RoutineBody.Assign(var target, var value) -> assignVariable(target, value);
        case RoutineBody.Execute execute -> executeStatement(execute);
        case RoutineBody.EmitValue(var value) -> emitValue(value);
        case RoutineBody.EmitRows(var query) -> emitRows(query);
        case RoutineBody.Raise raise -> raiseCondition(raise);
        case RoutineBody.Reraise _ -> throw getHandledError();
        case RoutineBody.GetDiagnostics(var target, var item) ->
            frame.assignValue(
                target, Objects.requireNonNullElse(readDiagnostics(item), ""), SqlType.TEXT);
      }
      if (outcome != null) {
        return outcome;
      }
    }
    return null;
  }

  private @Nullable Step runBlock(RoutineBody.Block block) {
    isDeclaring = true;
    try {
      runSteps(block.declarations());
    } finally {
      isDeclaring = false;
    }
    Step outcome = block.handlers().isEmpty() ? runSteps(block.steps()) : runWithHandlers(block);
    return outcome instanceof RoutineBody.Jump(var _, String label)
            && label != null
            && label.equals(block.label())
        ? null
        : outcome;
  }

  private @Nullable Step runWithHandlers(RoutineBody.Block block) {
    @Nullable Step[] outcome = new Step[1];
    MuroException error =
        host.runAtomically(
            () -> outcome[0] = runSteps(block.steps()),
            failure -> findHandler(block, failure).isPresent());
    if (error == null) {
      return outcome[0];
    }
    RoutineBody.Handler handler = findHandler(block, error).orElseThrow();
    frame.setValue(handler.sqlStateSlot(), error.getCode());
    frame.setValue(handler.sqlStateSlot() + 1, error.getMessage());
    MuroException outerError = handledError;
    handledError = error;
    try {
      return runSteps(handler.steps());
    } finally {
      handledError = outerError;
    }
  }

  private static Optional<RoutineBody.Handler> findHandler(
      RoutineBody.Block block, MuroException error) {
    boolean isInterruption = INTERRUPTIONS.contains(error.getSqlState());
    if (!isInterruption
        && UNCATCHABLE_CLASSES.contains(error.getSqlState().getCode().substring(0, 2))) {
      return Optional.empty();
    }
    // PostgreSQL would complete the block, so OTHERS would turn the error into a wrong result.
    boolean isMissingFeature =
        error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
            && !(error instanceof UnsupportedUnitException);
    String code = error.getCode();
    return block.handlers().stream()
        .filter(
            handler ->
                handler.codes().contains(code)
                    || handler.codes().contains(code.substring(0, 2) + "000")
                    || (handler.codes().contains("")
                        && !isInterruption
                        && !isMissingFeature
                        && !code.equals(SqlState.QUERY_CANCELED.getCode())
                        && !code.equals(SqlState.ASSERT_FAILURE.getCode())))
        .findFirst();
  }

  private List<Step> chooseBranch(RoutineBody.If choice) {
    int index = 0;
    while (index < choice.conditions().size() && !isTrue(choice.conditions().get(index))) {
      index++;
    }
    return choice.branches().get(index);
  }

  private @Nullable Step runLoop(
      @Nullable String label, List<Step> steps, BooleanSupplier iterationStarter) {
    while (iterationStarter.getAsBoolean()) {
      Step outcome = runSteps(steps);
      if (outcome instanceof RoutineBody.Jump jump
          && (jump.label() == null || jump.label().equals(label))) {
        if (jump.isExit()) {
          break;
        }
      } else if (outcome != null) {
        return outcome;
      }
    }
    return null;
  }

  private <T extends @Nullable Object> @Nullable Step iterateOver(
      Iterator<T> elements, Consumer<T> assigner, @Nullable String label, List<Step> steps) {
    boolean hasElements = elements.hasNext();
    Step outcome =
        runLoop(
            label,
            steps,
            () -> {
              boolean hasNext = elements.hasNext();
              if (hasNext) {
                assigner.accept(elements.next());
              }
              return hasNext;
            });
    frame.setValue(routine.body.foundSlot(), hasElements);
    return outcome;
  }

  private @Nullable Step runRangeLoop(RoutineBody.RangeLoop loop) {
    long first = evaluateBound(loop.first());
    long last = evaluateBound(loop.last());
    long increment = loop.increment() == null ? 1 : evaluateBound(loop.increment());
    if (increment <= 0) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
    }
    int sign = loop.reverse() ? -1 : 1;
    return iterateOver(
        LongStream.iterate(
                first, value -> sign * value <= sign * last, value -> value + sign * increment)
            .iterator(),
        value -> frame.setValue(loop.slot(), value),
        loop.label(),
        loop.steps());
  }

  private long evaluateBound(Sql bound) {
    return (Long) requireValue(evaluate(bound, SqlType.INT4), "a bound of a FOR loop");
  }

  private @Nullable Step runRowLoop(RoutineBody.RowLoop loop) {
    StatementRunner.Invocation source =
        prepareStatement(
            loop.source(),
            !loop.isArray(),
            _ -> {
              throw new RaisedException(
                  "42P11", "cannot open multi-query plan as cursor", null, null);
            });
    List<ResultColumn> columns = source.getColumns();
    if (loop.isArray()) {
      SqlType type = columns.getFirst().type();
      if (!type.kind().isArray()) {
        throw new MuroException(
            SqlState.DATATYPE_MISMATCH, "FOREACH expression must yield an array, not type " + type);
      }
      SqlArray array =
          (SqlArray) requireValue(evaluate(loop.source(), type), "the array of FOREACH");
      return iterateOver(
          IntStream.range(0, array.size()).iterator(),
          index ->
              frame.assignValue(loop.targets().getFirst(), array.get(index), type.getElementType()),
          loop.label(),
          loop.steps());
    }
    try (LoopRows rows = new LoopRows(source.opener().get(), frame, host.isAtomic())) {
      if (!rows.hasNext()) {
        frame.assignRow(loop.targets(), Rows.EMPTY, columns);
      }
      return iterateOver(
          rows, row -> frame.assignRow(loop.targets(), row, columns), loop.label(), loop.steps());
    }
  }

  private void assignVariable(RoutineBody.Target target, @Nullable Sql value) {
    if (value == null) {
      frame.setValue(
          target.slot(),
          frame.convertValue(null, SqlType.UNKNOWN, routine.slotTypes.get(target.slot())));
      return;
    }
    EmbeddedStatement statement = routine.bindStatement(value, frame);
    Object result = evaluate(statement);
    if (result != null && value.isStringLiteral() && !isDeclaring) {
      frame.assignLiteral(
          target, result, statement.applyLiterals(host.createEvaluation(Rows.EMPTY)));
    } else {
      frame.assignValue(target, result, statement.getBound().resultColumns().getFirst().type());
    }
  }

  private StatementRunner.Invocation prepareStatement(
      Sql sql, boolean isLoopQuery, Consumer<StatementRunner.Invocation> earlierRunner) {
    StatementRunner runner = new StatementRunner(routine, frame, host, isLoopQuery);
    if (!sql.isDynamic()) {
      return runner.prepareStatement(sql);
    }
    EmbeddedStatement arguments = routine.bindStatement(sql, frame);
    return runner.prepareDynamicStatement(
        (SqlArray) requireNonNull(evaluate(arguments)),
        arguments.getBound().resultColumns().getFirst().type(),
        earlierRunner);
  }

  private void executeStatement(RoutineBody.Execute execute) {
    StatementRunner.Invocation statement =
        prepareStatement(execute.sql(), false, earlier -> earlier.run(ALL_ROWS));
    BoundStatement.Action action =
        statement.bound() == null ? null : statement.bound().getMainAction();
    boolean isDynamic = execute.sql().isDynamic();
    boolean hasTargets = !execute.targets().isEmpty();
    if (action instanceof BoundStatement.RoutineCall) {
      if (statement.returnsRows()) {
        throw SqlErrors.createUnsupported(
            "CALL of a procedure with output parameters from a routine");
      }
      var _ = statement.run(ALL_ROWS);
      return;
    }
    if (!execute.discardsRows()
        && statement.returnsRows() != hasTargets
        && (hasTargets || !isDynamic)) {
      throw SqlErrors.createSyntaxError(
          hasTargets
              ? "INTO used with a command that cannot return data"
              : "query has no destination for result data");
    }
    boolean needsSingleRow =
        execute.strict() || (!isDynamic && action instanceof BoundStatement.Modification);
    List<@Nullable Object[]> rows =
        runAndCountRows(
            statement,
            !hasTargets || isDynamic ? ALL_ROWS : needsSingleRow ? 2 : 1,
            !isDynamic && action != null);
    if (execute.strict() && rows.isEmpty()) {
      throw new MuroException(SqlState.NO_DATA_FOUND, "query returned no rows");
    }
    if (hasTargets && rows.size() > 1 && needsSingleRow) {
      throw new MuroException(SqlState.TOO_MANY_ROWS, "query returned more than one row");
    }
    if (hasTargets) {
      frame.assignRow(
          execute.targets(), rows.isEmpty() ? Rows.EMPTY : rows.getFirst(), statement.getColumns());
    }
  }

  private List<@Nullable Object[]> runAndCountRows(
      StatementRunner.Invocation statement, int maxRowCount, boolean setsFound) {
    RoutineHost.Result result = statement.run(maxRowCount);
    lastRowCount = result.rowCount();
    if (setsFound) {
      frame.setValue(routine.body.foundSlot(), lastRowCount > 0);
    }
    return result.rows();
  }

  private void emitValue(@Nullable Sql value) {
    if (value == null) {
      addResult(routine.outputSlots.stream().map(frame::getValue).toArray());
      return;
    }
    EmbeddedStatement statement = routine.bindStatement(value, frame);
    Object result = evaluate(statement);
    SqlType type = statement.getBound().resultColumns().getFirst().type();
    boolean lacksRow =
        routine.descriptor.getResultType().kind() == TypeKind.COMPOSITE
            && type.kind() != TypeKind.COMPOSITE;
    if (routine.descriptor.returnsSet() || (lacksRow && result != null)) {
      addConverted(result, type);
    } else {
      pendingReturn = () -> addConverted(result, type);
    }
  }

  private void addConverted(@Nullable Object result, SqlType type) {
    SqlType expected = routine.descriptor.getResultType();
    if (result != null
        && expected.kind() == TypeKind.COMPOSITE
        && (type.kind() != TypeKind.COMPOSITE
            || type.getFields().size() != expected.getFields().size())) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "function %s must return a row of type %s, not a value of type %s"
              .formatted(routine.descriptor.name(), expected, type));
    }
    addValue(frame.convertValue(result, type, expected));
  }

  /** Returns whether a query's only column, of {@code type}, has all the fields of the result. */
  private boolean isWholeResult(SqlType type) {
    RoutineDescriptor descriptor = routine.descriptor;
    if (type.kind() != TypeKind.COMPOSITE || !descriptor.returnsFields()) {
      return false;
    }
    return descriptor.resultColumns().size() != 1
        || descriptor.resultColumns().getFirst().type().kind() != TypeKind.COMPOSITE
        || type.getUserTypeName().equals(descriptor.resultTableName());
  }

  /** FOUND and ROW_COUNT cover all statements of a dynamic {@code query}. */
  private void emitRows(Sql query) {
    AtomicLong rowCount = new AtomicLong();
    Consumer<StatementRunner.Invocation> emitter =
        statement -> {
          emitRowsOf(statement);
          rowCount.addAndGet(lastRowCount);
        };
    emitter.accept(prepareStatement(query, false, emitter));
    lastRowCount = rowCount.get();
    frame.setValue(routine.body.foundSlot(), lastRowCount > 0);
  }

  private void emitRowsOf(StatementRunner.Invocation statement) {
    List<ResultColumn> columns = statement.getColumns();
    int maxRowCount = routine.descriptor.returnsSet() ? ALL_ROWS : 1;
    if (columns.size() == 1 && isWholeResult(columns.getFirst().type())) {
      SqlType type = columns.getFirst().type();
      var _ = matchResultTypes(ResultColumn.listFields(type));
      runAndCountRows(statement, maxRowCount, true)
          .forEach(
              row ->
                  addValue(frame.convertValue(row[0], type, routine.descriptor.getResultType())));
      return;
    }
    List<SqlType> types = matchResultTypes(columns);
    boolean isExpanded =
        routine.descriptor.expandsResult(columns.stream().map(ResultColumn::type).toList());
    for (@Nullable Object[] row : runAndCountRows(statement, maxRowCount, true)) {
      @Nullable Object[] values = frame.convertRow(row, columns, types);
      if (isExpanded) {
        RowType rowType = requireNonNull(routine.descriptor.getResultType().rowType());
        addValue(SqlArray.of(rowType.listFieldNames(), Arrays.asList(values)));
      } else {
        addResult(values);
      }
    }
  }

  private List<SqlType> matchResultTypes(List<ResultColumn> columns) {
    return routine.descriptor.matchResultTypes(columns.stream().map(ResultColumn::type).toList());
  }

  private void addResult(@Nullable Object[] row) {
    addValue(routine.descriptor.returnsFields() ? SqlArray.of(Arrays.asList(row)) : row[0]);
  }

  private void addValue(@Nullable Object value) {
    frame.changeHeapBytes(MemoryAccount.estimateRowBytes(new @Nullable Object[] {value}));
    results.add(value);
  }

  private void raiseCondition(RoutineBody.Raise raise) {
    Iterator<Sql> arguments = raise.arguments().iterator();
    Map<String, String> options = new HashMap<>();
    if (raise.format() != null) {
      options.put(
          "message",
          PLACEHOLDER
              .matcher(raise.format())
              .replaceAll(
                  match ->
                      match.group().length() == 2
                          ? "%"
                          : Matcher.quoteReplacement(
                              Objects.requireNonNullElse(
                                  formatValue(arguments.next()), "<NULL>"))));
    }
    raise
        .options()
        .forEach(
            (name, value) ->
                options.put(name, requireValue(formatValue(value), "RAISE option " + name)));
    boolean isError = raise.severity().equals("EXCEPTION");
    SqlState defaultState =
        isError
            ? SqlState.RAISE_EXCEPTION
            : raise.severity().equals("WARNING")
                ? SqlState.WARNING
                : SqlState.SUCCESSFUL_COMPLETION;
    String condition =
        options.getOrDefault(
            "errcode", Objects.requireNonNullElse(raise.code(), defaultState.getCode()));
    String code = RaisedException.resolveCondition(condition);
    String message = options.getOrDefault("message", condition);
    if (isError) {
      throw new RaisedException(code, message, options.get("detail"), options.get("hint"));
    }
    EvaluationContext evaluation = host.createEvaluation(Rows.EMPTY);
    SessionAccess session = evaluation.getAttachment(SessionAccess.class);
    if (session.admitsSeverity(raise.severity())) {
      PendingRowAccess.checkEarlierRows(evaluation);
    }
    session.sendNotice(raise.severity(), code, message);
  }

  private @Nullable String readDiagnostics(RoutineBody.DiagnosticsItem item) {
    return switch (item) {
      case ROW_COUNT -> Long.toString(lastRowCount);
      case RETURNED_SQLSTATE -> getHandledError().getCode();
      case MESSAGE_TEXT -> getHandledError().getMessage();
      case CONSTRAINT_NAME ->
          switch (getHandledError()) {
            case ConstraintViolationException violation -> violation.getConstraintName();
            case DomainViolationException violation -> violation.getConstraintName();
            default -> null;
          };
      case PG_EXCEPTION_HINT ->
          getHandledError() instanceof RaisedException raised ? raised.getHint() : null;
      case PG_EXCEPTION_DETAIL ->
          switch (getHandledError()) {
            case RaisedException raised -> raised.getDetail();
            case ConstraintViolationException violation -> violation.getDetail();
            default -> null;
          };
    };
  }

  private MuroException getHandledError() {
    if (handledError == null) {
      throw new MuroException(
          SqlState.STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
          "RAISE without arguments and GET STACKED DIAGNOSTICS need an exception handler");
    }
    return handledError;
  }

  private @Nullable String formatValue(Sql expression) {
    Object value = evaluate(routine.bindStatement(expression, frame));
    return value == null
        ? null
        : TextFormat.format(value, host.createEvaluation(Rows.EMPTY).getTimeZone());
  }

  private boolean isTrue(Sql condition) {
    return Objects.equals(evaluate(condition, SqlType.BOOLEAN), true);
  }

  private @Nullable Object evaluate(Sql expression, SqlType type) {
    EmbeddedStatement statement = routine.bindStatement(expression, frame);
    return frame.convertValue(
        evaluate(statement), statement.getBound().resultColumns().getFirst().type(), type);
  }

  private @Nullable Object evaluate(EmbeddedStatement statement) {
    Evaluator evaluator = statement.getEvaluator();
    if (evaluator != null) {
      EvaluationContext context =
          statement.applyLiterals(host.createEvaluation(frame.copyValues()));
      statement.checkPrivileges(context);
      Object value = evaluator.evaluate(Rows.EMPTY, context);
      if (statement.setsRowCount()) {
        lastRowCount = 1;
      }
      return value;
    }
    int columnCount = statement.getBound().resultColumns().size();
    if (columnCount != 1) {
      throw SqlErrors.createSyntaxError("query returned " + columnCount + " columns");
    }
    List<@Nullable Object[]> rows = host.runStatement(statement, frame.copyValues(), 2).rows();
    if (rows.size() > 1) {
      throw new MuroException(SqlState.CARDINALITY_VIOLATION, "query returned more than one row");
    }
    if (statement.setsRowCount()) {
      lastRowCount = rows.size();
    }
    return rows.isEmpty() ? null : rows.getFirst()[0];
  }

  private static <T> T requireValue(@Nullable T value, String subject) {
    if (value == null) {
      throw new MuroException(SqlState.NULL_VALUE_NOT_ALLOWED, subject + " cannot be null");
    }
    return value;
  }
}
