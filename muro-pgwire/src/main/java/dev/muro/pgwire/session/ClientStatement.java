package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.ResultColumn;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.protocol.FormatCodes;
import dev.muro.pgwire.protocol.ResultTypeChangedException;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.sql.BindException;
import dev.muro.sql.SqlSyntaxException;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.LiteralContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement as one client prepared it. Its result types never change.
 *
 * <p>Unlike PostgreSQL's, a Parse does not wait for a running schema change, so it may infer
 * parameter types from columns that are about to be replaced. The types are therefore final only
 * once an execution has committed.
 */
final class ClientStatement {
  private static final Pattern STRING_START = Pattern.compile("'|\\$\\D");

  /** Null for an empty query. */
  private final @Nullable ParsedStatement parsed;

  /** The text as the client has sent it, if {@link #parsed} is that of a template. */
  private @Nullable String literalText;

  /** The values of the template's parameters, which the client does not see. */
  private @Nullable Object @Nullable [] literalValues;

  private final TransactionController transactions;

  /** The checkpoint from which a replay parses this statement again. */
  private final long checkpointNumber;

  private final List<SqlType> declaredTypes;
  private List<SqlType> parameterTypes;
  private Optional<List<ResultColumn>> resultColumns;

  /** Null for an empty query or a session statement, and after {@link #compact}. */
  private @Nullable PreparedStatement prepared;

  /** The search path of {@link #prepared}. */
  private SearchPath preparedPath;

  private final List<Integer> declaredOids;
  private boolean hasRun;

  /** Null if the statement has no string literal, or runs directly after it is parsed. */
  private @Nullable LiteralContext literalContext;

  /** Whether the client encodes its values for the inferred types. */
  private boolean areTypesExposed;

  /** The attempt of the last execution, or of the first one that committed. */
  private @Nullable AttemptOutcome attempt;

  /** The parameter types that PREPARE names. Unlike their OIDs, they include domains. */
  private List<SqlType> writtenTypes = List.of();

  ClientStatement(
      @Nullable ParsedStatement parsed,
      List<Integer> declaredOids,
      TransactionController transactions) {
    this(parsed, declaredOids, ParameterCodec.resolveTypes(declaredOids), transactions);
  }

  private ClientStatement(
      @Nullable ParsedStatement parsed,
      List<Integer> declaredOids,
      List<SqlType> declaredTypes,
      TransactionController transactions) {
    this.transactions = transactions;
    this.parsed = parsed;

    checkpointNumber = transactions.getCheckpointNumber();
    preparedPath = getSessionPath();
    this.declaredOids = declaredOids;
    this.declaredTypes = declaredTypes;
    if (parsed == null || parsed.getSyntax() instanceof Statement.SessionStatement) {
      parameterTypes = declaredTypes;
      resultColumns =
          parsed != null && parsed.getSyntax() instanceof Statement.Show show
              ? Optional.of(SessionCommands.describeShow(show))
              : Optional.empty();
    } else {
      prepared =
          transactions
              .prepareForOwnSchema(parsed, declaredTypes, preparedPath)
              .orElseGet(() -> parsed.prepare(declaredTypes, preparedPath));
      parameterTypes = prepared.getParameterTypes();
      resultColumns = prepared.getResultColumns();
    }
  }

  /**
   * Prepares {@code parsed}, which has no declared parameters and is not kept under a name. It uses
   * the template of {@code parsed} unless that fails, so all errors are those of the literals.
   */
  static ClientStatement prepareUnnamed(
      ParsedStatement parsed,
      TransactionController transactions,
      Supplier<EvaluationContext> contexts) {
    QueryTemplate.Arguments arguments = parsed.findArguments();
    ClientStatement template =
        arguments == null ? null : tryPrepareTemplate(arguments, transactions);
    if (arguments != null && template != null) {
      template.literalValues =
          ParameterCodec.tryParseLiterals(
              arguments.values(), template.parameterTypes, contexts.get());
      if (template.literalValues != null) {
        template.literalText = parsed.getText();
        // The values have been converted to these types.
        template.areTypesExposed = true;
        return template;
      }
    }
    ClientStatement statement = new ClientStatement(parsed, List.of(), transactions);
    if (arguments != null && template == null) {
      arguments.member().isRejected = true;
    }
    return statement;
  }

  private static @Nullable ClientStatement tryPrepareTemplate(
      QueryTemplate.Arguments arguments, TransactionController transactions) {
    QueryTemplate.Member member = arguments.member();
    try {
      ClientStatement template =
          new ClientStatement(member.parsed, List.of(), member.declaredTypes, transactions);
      // The engine recognizes some queries of the catalog by their literals.
      PreparedStatement prepared = Objects.requireNonNull(template.prepared);
      return (prepared.needsAdmission() || prepared.usesRelationsOrRoutines())
              && ParameterCodec.areSelfContained(template.parameterTypes)
          ? template
          : null;
    } catch (BindException | SqlSyntaxException _) {
      return null;
    }
  }

  /** Returns the values of all parameters if they stand for literals, or else null. */
  @Nullable Object @Nullable [] findLiteralValues() {
    return literalValues;
  }

  /** Makes the time literals keep the values that they have in the supplied context. */
  void captureLiteralContext(Supplier<EvaluationContext> contexts) {
    if (STRING_START.matcher(getText()).find()) {
      literalContext = LiteralContext.of(contexts.get());
    }
  }

  EvaluationContext applyLiteralContext(EvaluationContext context) {
    return literalContext == null ? context : context.withLiteralContext(literalContext);
  }

  /** Returns the syntax tree, or null for an empty query. */
  @Nullable Statement getSyntax() {
    return parsed == null ? null : parsed.getSyntax();
  }

  /**
   * Reduces a large statement that has run to its text, since drivers leave their last statement
   * prepared. Returns the estimated heap that no other session shares.
   */
  long compact(SessionMemory memory) {
    if (parsed == null || !parsed.isLarge()) {
      return 0;
    }
    if (hasRun) {
      parsed.discardTree(memory);
      prepared = null;
    }
    return parsed.estimateHeapBytes();
  }

  @Nullable ParsedStatement getParsed() {
    return parsed;
  }

  /** Returns the types of {@link #findLiteralValues}. */
  List<SqlType> getLiteralTypes() {
    return parameterTypes;
  }

  List<SqlType> getParameterTypes() {
    for (SqlType type : parameterTypes) {
      if (type.enumType() != null || type.rowType() != null) {
        // The type may have other labels or fields.
        return getCurrentPrepared(getSessionPath()).getParameterTypes();
      }
    }
    return hasProvisionalTypes() && prepared != null && !prepared.isCurrent()
        ? getCurrentPrepared(getSessionPath()).getParameterTypes()
        : parameterTypes;
  }

  /** Returns the parameters' OIDs for a Describe message. A declared domain keeps its own. */
  List<Integer> describeParameters() {
    List<SqlType> types = literalValues == null ? getParameterTypes() : List.of();
    areTypesExposed = true;
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                index < declaredOids.size()
                        && declaredOids.get(index) != 0
                        && types.get(index).domain() != null
                    ? declaredOids.get(index)
                    : types.get(index).getOid())
        .toList();
  }

  /** Returns the types of the values that a Bind message supplies in {@code formats}. */
  List<SqlType> getBindTypes(FormatCodes formats) {
    if (literalValues != null) {
      formats.checkCount(0, "parameters");
      return List.of();
    }
    formats.checkCount(parameterTypes.size(), "parameters");
    for (int index = 0; index < parameterTypes.size() && !areTypesExposed; index++) {
      areTypesExposed =
          formats.isBinary(index)
              && (index >= declaredTypes.size()
                  || declaredTypes.get(index).equals(SqlType.UNKNOWN));
    }
    return getParameterTypes();
  }

  void recordExecution(AttemptOutcome currentAttempt) {
    hasRun = true;
    if (attempt == null || !attempt.isCommitted()) {
      attempt = currentAttempt;
    }
  }

  private boolean hasProvisionalTypes() {
    return (attempt == null || !attempt.isCommitted()) && !parameterTypes.equals(declaredTypes);
  }

  Optional<List<ResultColumn>> getResultColumns() {
    Statement syntax = getSyntax();
    if (syntax instanceof Statement.Execute || syntax instanceof Statement.Fetch) {
      return transactions.getObjects().describeTarget(syntax);
    }
    return syntax instanceof Statement.CopyTo || syntax instanceof Statement.DeclareCursor
        ? Optional.empty()
        : resultColumns;
  }

  /** Returns the columns of the engine's statement, which for DECLARE are those of the cursor. */
  Optional<List<ResultColumn>> getQueryColumns() {
    return resultColumns;
  }

  SearchPath getSessionPath() {
    return transactions.getObjects().getSearchPath(transactions.getState());
  }

  /** Returns the engine's statement outside a transaction, or null if it must be prepared again. */
  @Nullable PreparedStatement findCurrentPrepared() {
    return prepared != null && prepared.isCurrent() && getSessionPath().equals(preparedPath)
        ? prepared
        : null;
  }

  /** Returns the engine's statement, prepared again if the schema or {@code path} has changed. */
  PreparedStatement getCurrentPrepared(SearchPath path) {
    ParsedStatement statement = Objects.requireNonNull(parsed);
    PreparedStatement previous = prepared;
    hasRun = true;
    PreparedStatement current =
        transactions.prepareForOwnSchema(statement, parameterTypes, path).orElse(null);
    if (current == null) {
      if (previous == null || !previous.isCurrent()) {
        reviseInferredTypes(statement, path);
      } else if (path.equals(preparedPath)) {
        return previous;
      }
      current = statement.prepare(parameterTypes, path);
    }
    if (!hasResultTypesOf(current)) {
      throw new ResultTypeChangedException("result");
    }
    prepared = current;
    preparedPath = path;
    resultColumns = current.getResultColumns();
    return current;
  }

  /** Compares what Parse has inferred with what it would infer from the current schema. */
  private void reviseInferredTypes(ParsedStatement statement, SearchPath path) {
    if (transactions.canReplayFrom(checkpointNumber)) {
      PreparedStatement inferred = statement.prepare(declaredTypes, path);
      if (!inferred.getParameterTypes().equals(parameterTypes) || !hasResultTypesOf(inferred)) {
        throw new RetryTransactionException("the schema changed after the statement was parsed");
      }
    } else if (hasProvisionalTypes()) {
      List<SqlType> inferredTypes = statement.prepare(declaredTypes, path).getParameterTypes();
      if (!areTypesExposed) {
        parameterTypes = inferredTypes;
      } else if (IntStream.range(0, inferredTypes.size())
          .anyMatch(index -> mayAlterValue(parameterTypes.get(index), inferredTypes.get(index)))) {
        throw new ResultTypeChangedException("parameter");
      }
    }
  }

  /**
   * Returns whether a value for {@code newType} may be rounded or cut when sent as {@code oldType}.
   */
  private static boolean mayAlterValue(SqlType oldType, SqlType newType) {
    return oldType.kind() != newType.kind()
        && !oldType.kind().isInteger()
        && oldType.kind() != TypeKind.NUMERIC
        && oldType.kind() != TypeKind.TEXT
        && oldType.kind() != TypeKind.VARCHAR;
  }

  private boolean hasResultTypesOf(PreparedStatement other) {
    return other
        .getResultColumns()
        .map(ClientStatement::describeColumns)
        .equals(resultColumns.map(ClientStatement::describeColumns));
  }

  String getText() {
    return literalText != null ? literalText : parsed == null ? "" : parsed.getText();
  }

  /** Returns what the client knows of {@code columns}, which excludes the labels of enums. */
  private static List<List<Object>> describeColumns(List<ResultColumn> columns) {
    return columns.stream()
        .map(
            column ->
                List.<Object>of(
                    column.name(), column.type().getOid(), column.type().getTypeModifier()))
        .toList();
  }

  void setWrittenTypes(List<SqlType> types) {
    writtenTypes = types;
  }

  /** Returns the types to which EXECUTE converts its arguments. */
  List<SqlType> listArgumentTypes() {
    List<SqlType> types = new ArrayList<>(getParameterTypes());
    for (int index = 0; index < writtenTypes.size(); index++) {
      if (writtenTypes.get(index).domain() != null) {
        types.set(index, writtenTypes.get(index));
      }
    }
    return types;
  }
}
