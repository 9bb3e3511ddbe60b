package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.TEXT;
import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.AttemptAccess;
import dev.muro.types.CatalogAccess;
import dev.muro.types.ConstraintMode;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.PendingRowAccess;
import dev.muro.types.PrivilegeAccess;
import dev.muro.types.ReplacedRowAccess;
import dev.muro.types.RoutineAccess;
import dev.muro.types.RoutineSearchPath;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceAccess;
import dev.muro.types.SequenceValues;
import dev.muro.types.SessionAccess;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Functions that need the session, its sequences or its transaction, and so run only at the
 * gateway.
 */
public final class GatewayFunctions {
  /**
   * The functions whose first argument names a sequence in {@code public}. The binder has applied
   * the search path to it.
   */
  public static final Set<String> SEQUENCE_FUNCTION_NAMES =
      Set.of("nextval", "currval", "setval", "pg_sequence_last_value");

  private static final Set<String> OTHER_NAMES =
      Set.of(
          "lastval",
          "pg_get_serial_sequence",
          "set_config",
          "pg_cancel_backend",
          "pg_terminate_backend",
          "pg_trigger_depth",
          "to_regclass",
          "to_regtype",
          "format_type");
  private static final String STABLE_CALL = "routine_stable";
  private static final String VOLATILE_CALL = "routine_volatile";
  private static final String WRITING_CALL = "routine_writing";

  private static final String LOCAL_VALUE = "local_value";
  private static final String USER_RELATION = "user_relation";
  private static final String ROW_RECHECK = "is_row_current";

  private static final Set<String> SIDE_EFFECT_NAMES =
      Set.of(
          "nextval",
          "currval",
          "setval",
          "lastval",
          "set_config",
          "pg_cancel_backend",
          "pg_terminate_backend",
          PlanFunctions.PREFIX + ROW_RECHECK,
          PlanFunctions.PREFIX + VOLATILE_CALL,
          PlanFunctions.PREFIX + WRITING_CALL);

  private GatewayFunctions() {}

  static void register(FunctionList functions) {
    LockFunctions.register(functions);
    ReplicationFunctions.register(functions);
    functions.addVolatile("nextval", List.of(TEXT), INT8, GatewayFunctions::takeNextValue);
    functions.addVolatile("setval", List.of(TEXT, INT8), INT8, GatewayFunctions::setSequenceValue);
    functions.addVolatile(
        "setval", List.of(TEXT, INT8, BOOLEAN), INT8, GatewayFunctions::setSequenceValue);
    functions.addVolatile("currval", List.of(TEXT), INT8, GatewayFunctions::getCurrentValue);
    functions.addStable(
        "pg_sequence_last_value", List.of(TEXT), INT8, GatewayFunctions::readLastValue);
    functions.addVolatile("lastval", List.of(), INT8, (_, context) -> getLastValue(context));
    functions.addStable(
        PlanFunctions.PREFIX + USER_RELATION,
        List.of(TEXT),
        TEXT,
        (values, context) ->
            Identifiers.quoteIfNeeded(resolveUserRelation((String) values[0], context)));
    functions.addStable(
        "pg_get_serial_sequence",
        List.of(TEXT, TEXT),
        TEXT,
        (values, context) -> {
          String name =
              context
                  .getAttachment(SequenceAccess.class)
                  .findOwnedSequence(
                      resolveUserRelation((String) values[0], context), (String) values[1]);
          return name == null
              ? null
              : StoredNames.split(name, context.getAttachment(CatalogAccess.class)::containsSchema)
                  .toSql();
        });
    functions.add(
        new FunctionDefinition(
            "set_config",
            List.of(TEXT, TEXT, BOOLEAN),
            false,
            TEXT,
            Volatility.VOLATILE,
            (FunctionBody.NullAware) GatewayFunctions::setConfig));
    functions.addVolatile(
        "pg_cancel_backend",
        List.of(TypeKind.INT4),
        BOOLEAN,
        (values, context) -> signalSession((Long) values[0], false, context));
    functions.addVolatile(
        "pg_terminate_backend",
        List.of(TypeKind.INT4),
        BOOLEAN,
        (values, context) -> signalSession((Long) values[0], true, context));
    functions.add(
        new FunctionDefinition(
            PlanFunctions.PREFIX + ROW_RECHECK,
            List.of(ANY),
            true,
            BOOLEAN,
            Volatility.VOLATILE,
            (FunctionBody.NullAware) GatewayFunctions::isRowCurrent));
    functions.addStable(
        "pg_trigger_depth",
        List.of(),
        TypeKind.INT4,
        (_, context) -> {
          RoutineAccess routines = context.findAttachment(RoutineAccess.class);
          return routines == null ? 0L : (long) routines.getTriggerDepth();
        });
    functions.addVolatile(
        PlanFunctions.PREFIX + "set_constraints",
        List.of(TypeKind.TEXT_ARRAY, TEXT),
        TypeKind.VOID,
        (values, context) -> {
          context
              .getAttachment(RoutineAccess.class)
              .setConstraints(
                  ((SqlArray) values[0]).getElements().stream().map(String::valueOf).toList(),
                  ConstraintMode.valueOf((String) values[1]));
          return "";
        });
    functions.addStable(
        PlanFunctions.PREFIX + LOCAL_VALUE, List.of(ANY), ANY, (values, _) -> values[0]);
    for (String name : List.of(STABLE_CALL, VOLATILE_CALL, WRITING_CALL)) {
      boolean mayWrite = name.equals(WRITING_CALL);
      FunctionBody.NullAware callBody =
          (values, context) ->
              context
                  .getAttachment(RoutineAccess.class)
                  .callRoutine(
                      (String) requireNonNull(values[0]),
                      Arrays.copyOfRange(values, 1, values.length),
                      mayWrite,
                      context);
      functions.add(
          new FunctionDefinition(
              PlanFunctions.PREFIX + name,
              List.of(ANY),
              true,
              ANY,
              name.equals(STABLE_CALL) ? Volatility.STABLE : Volatility.VOLATILE,
              callBody));
    }
  }

  public static boolean isGatewayFunction(String name) {
    return SEQUENCE_FUNCTION_NAMES.contains(name)
        || OTHER_NAMES.contains(name)
        || name.equals(PlanFunctions.PREFIX + LOCAL_VALUE)
        || MonitoringFunctions.needsCluster(name)
        || LockFunctions.isLockFunction(name)
        || ReplicationFunctions.needsSession(name)
        || PrivilegeFunctions.NAMES.contains(name);
  }

  public static boolean callsGatewayFunction(Expression expression) {
    return Expressions.containsNode(
        expression,
        node -> node instanceof Expression.Call call && isGatewayFunction(call.getName()));
  }

  /** Returns the key of the routine that {@code node} itself calls, or null. */
  public static @Nullable String findRoutineKey(Expression node) {
    return node instanceof Expression.Call call
            && Stream.of(STABLE_CALL, VOLATILE_CALL, WRITING_CALL)
                .anyMatch(name -> call.getName().equals(PlanFunctions.PREFIX + name))
        ? (String) ((Expression.Constant) call.arguments().getFirst()).getValue()
        : null;
  }

  /** Returns the keys of all routines that {@code expression} calls. */
  public static List<String> listRoutineKeys(Expression expression) {
    List<String> keys = new ArrayList<>(0);
    Expressions.visit(
        expression, node -> Optional.ofNullable(findRoutineKey(node)).ifPresent(keys::add));
    return keys;
  }

  /** Returns a call of {@link RoutineAccess#callRoutine}. */
  public static Expression buildRoutineCall(
      String routineKey,
      List<Expression> arguments,
      SqlType type,
      Volatility volatility,
      boolean writesRows) {
    return PlanFunctions.call(
        writesRows ? WRITING_CALL : volatility == Volatility.VOLATILE ? VOLATILE_CALL : STABLE_CALL,
        Stream.concat(
                Stream.of(Expression.Constant.of(routineKey, SqlType.TEXT)), arguments.stream())
            .toList(),
        type);
  }

  /** Returns {@code value} in a form that no other node evaluates. */
  public static Expression pinToGateway(Expression value) {
    return PlanFunctions.call(LOCAL_VALUE, List.of(value), value.type());
  }

  /** Returns the negation of {@link ReplacedRowAccess#isReplaced}. */
  public static Expression buildRowRecheck(int tableId, List<? extends Expression> primaryKey) {
    return PlanFunctions.call(
        ROW_RECHECK,
        Stream.<Expression>concat(
                Stream.of(Expression.Constant.of((long) tableId, SqlType.INT4)),
                primaryKey.stream())
            .toList(),
        SqlType.BOOLEAN);
  }

  public static boolean isRowRecheck(Expression expression) {
    return hasCall(expression, PlanFunctions.PREFIX + ROW_RECHECK);
  }

  private static Object isRowCurrent(@Nullable Object[] values, EvaluationContext context) {
    return !context
        .getAttachment(ReplacedRowAccess.class)
        .isReplaced(
            IntegerFunctions.toInt(requireNonNull(values[0])),
            Arrays.copyOfRange(values, 1, values.length));
  }

  public static boolean callsRoutine(Expression expression) {
    return hasCall(expression, PlanFunctions.PREFIX + "routine_");
  }

  public static boolean callsWritingRoutine(Expression expression) {
    return hasCall(expression, PlanFunctions.PREFIX + WRITING_CALL);
  }

  /**
   * Returns whether the number and the order of the evaluations of {@code expression} are
   * observable.
   */
  public static boolean hasSideEffects(Expression expression) {
    return Expressions.containsNode(
        expression, node -> node instanceof Expression.Call call && hasSideEffects(call.getName()));
  }

  private static boolean hasSideEffects(String functionName) {
    return SIDE_EFFECT_NAMES.contains(functionName)
        || LockFunctions.isLockFunction(functionName)
        || ReplicationFunctions.needsSession(functionName);
  }

  /**
   * Returns whether {@code expression} may have an effect that a later {@code nextval} must follow.
   */
  static boolean preventsPrefetch(Expression expression) {
    return Expressions.containsNode(
        expression,
        node ->
            node instanceof Expression.Call call
                && hasSideEffects(call.getName())
                && !Set.of("nextval", "currval", "lastval").contains(call.getName()));
  }

  /** Calls {@link SequenceAccess#prefetchValues}, unless the session may not change sequences. */
  public static Runnable prefetchValues(Map<String, Long> counts, EvaluationContext context) {
    SessionAccess session = context.findAttachment(SessionAccess.class);
    if (session != null && session.isReadOnly()) {
      return () -> {};
    }
    SequenceAccess sequences = context.getAttachment(SequenceAccess.class);
    counts.keySet().forEach(name -> enforceLockOrder(sequences, name, context));
    return sequences.prefetchValues(counts);
  }

  /** Makes the writers of one row take the values of an ordered sequence in their commit order. */
  private static void enforceLockOrder(
      SequenceAccess sequences, String sequenceName, EvaluationContext context) {
    AttemptAccess attempt = context.findAttachment(AttemptAccess.class);
    if (attempt != null && sequences.isOrdered(sequenceName)) {
      PendingRowAccess pendingRows = context.findAttachment(PendingRowAccess.class);
      if (pendingRows != null) {
        pendingRows.requireLockedRows();
      }
      attempt.enforceLockOrder();
    }
  }

  /** Returns the call of {@code nextval} as the binder writes it for a constant name. */
  public static Expression buildNextValue(String sequenceName) {
    return new Expression.Call(
        "nextval(text)",
        List.of(Expression.Constant.of(Identifiers.quoteIfNeeded(sequenceName), SqlType.TEXT)),
        SqlType.INT8);
  }

  /** Returns the unqualified name in {@code text}, the first argument of a sequence function. */
  public static String parseRelationName(String text) {
    return NameString.parse(text).name();
  }

  /**
   * Returns {@code name} as the argument of a sequence function, by the path of each evaluation.
   */
  public static Expression buildSequenceLookup(Expression name) {
    return PlanFunctions.call(USER_RELATION, List.of(name), SqlType.TEXT);
  }

  /** Returns the stored name that {@code text} denotes, or fails with 42P01 or 42809. */
  private static String resolveUserRelation(String text, EvaluationContext context) {
    NameString name = NameString.parse(text);
    CatalogFunctions.checkSchemaExists(name, context);
    // Like a literal, the name must exist in the statement's catalog. The counters use a newer one.
    CatalogAccess catalog = context.findAttachment(CatalogAccess.class);
    SearchPath path =
        catalog == null
            ? SearchPath.of(context)
            : catalog.removeHiddenSchemas(SearchPath.of(context));
    for (String schema :
        name.schema() == null
            ? path.listSearchedSchemas()
            : List.of(path.resolveAlias(name.schema()))) {
      if (SystemRelations.containsName(schema, name.name())) {
        throw new MuroException(
            SqlState.WRONG_OBJECT_TYPE, "\"" + text + "\" is a system relation");
      }
      String storedName =
          catalog != null
              ? catalog.findUserRelation(schema, name.name())
              : schema.equals(SearchPath.USER_SCHEMA) ? name.name() : null;
      if (storedName != null) {
        return storedName;
      }
    }
    throw new MuroException(SqlState.UNDEFINED_TABLE, "relation \"" + text + "\" does not exist");
  }

  static boolean hasCall(Expression expression, String signaturePrefix) {
    return Expressions.containsNode(
        expression,
        node ->
            node instanceof Expression.Call call && call.signature().startsWith(signaturePrefix));
  }

  /** Returns the name of the sequence in {@code values}, or fails with 42501. */
  private static String authorizeSequence(
      String functionName, Object[] values, EvaluationContext context) {
    String name = parseRelationName((String) values[0]);
    authorizeSequence(
        functionName,
        () -> context.getAttachment(SequenceAccess.class).getSequenceId(name),
        context);
    return name;
  }

  private static void authorizeSequence(
      String functionName, LongSupplier sequenceId, EvaluationContext context) {
    int roleId = CurrentRole.getId(context);
    if (roleId != CurrentRole.BOOTSTRAP_ID) {
      context
          .getAttachment(PrivilegeAccess.class)
          .checkSequenceCall(roleId, functionName, sequenceId.getAsLong());
    }
  }

  private static Object getLastValue(EvaluationContext context) {
    SequenceValues values = getSequenceValues(context);
    Long value =
        requireDefined(
            values.findLastValue(context.getAttachment(SequenceAccess.class)), "lastval");
    authorizeSequence("lastval", () -> requireNonNull(values.getLastSequenceId()), context);
    return value;
  }

  private static Object getCurrentValue(Object[] values, EvaluationContext context) {
    long sequenceId =
        context
            .getAttachment(SequenceAccess.class)
            .getSequenceId(authorizeSequence("currval", values, context));
    return requireDefined(
        getSequenceValues(context).findCurrentValue(sequenceId),
        "currval of sequence " + values[0]);
  }

  /** Returns null before the first call of {@code nextval}. */
  private static @Nullable Object readLastValue(Object[] values, EvaluationContext context) {
    Map.Entry<Long, Boolean> position =
        context
            .getAttachment(SequenceAccess.class)
            .readPosition(authorizeSequence("currval", values, context));
    return position.getValue() ? position.getKey() : null;
  }

  private static Object takeNextValue(Object[] values, EvaluationContext context) {
    String name = authorizeSequence("nextval", values, context);
    SequenceAccess sequences = context.getAttachment(SequenceAccess.class);
    SequenceValues sessionValues = getWritableValues(name, context);
    AttemptAccess attempt = context.findAttachment(AttemptAccess.class);
    enforceLockOrder(sequences, name, context);
    long value = sequences.getNextValue(name, attempt);
    Runnable undoAction = sessionValues.recordNextValue(sequences.getSequenceId(name), value);
    if (attempt != null) {
      attempt.addReplayAction(undoAction);
    }
    return value;
  }

  private static Object setSequenceValue(Object[] values, EvaluationContext context) {
    String name = authorizeSequence("setval", values, context);
    boolean isCalled = values.length == 2 || (Boolean) values[2];
    SequenceAccess sequences = context.getAttachment(SequenceAccess.class);
    SequenceValues sessionValues = getWritableValues(name, context);
    prepareIrreversibleEffect(context);
    SessionAccess session = context.findAttachment(SessionAccess.class);
    sequences.setValue(
        name, (Long) values[1], isCalled, session == null ? Set.of() : session.listLockFenceKeys());
    if (isCalled) {
      sessionValues.setCurrentValue(sequences.getSequenceId(name), (Long) values[1]);
    }
    return values[1];
  }

  static void prepareIrreversibleEffect(EvaluationContext context) {
    PendingRowAccess.checkEarlierRows(context);
    // Schema changes, which evaluate defaults, have no attempt.
    AttemptAccess attempt = context.findAttachment(AttemptAccess.class);
    if (attempt != null) {
      attempt.prepareIrreversibleEffect();
    }
  }

  private static Object setConfig(@Nullable Object[] values, EvaluationContext context) {
    if (!(values[0] instanceof String name)) {
      throw new MuroException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    if ((name.equalsIgnoreCase(SessionValues.ROLE) || name.equalsIgnoreCase(SessionValues.USER))
        && context.findAttachment(CurrentRole.class) != null) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot set parameter \"" + name + "\" within security-definer function");
    }
    RoutineSearchPath routinePath = context.findAttachment(RoutineSearchPath.class);
    if (routinePath != null
        && name.equalsIgnoreCase(SearchPath.SETTING_NAME)
        && values[1] instanceof String path) {
      routinePath.setText(path);
      // A local change ends with the routine.
      if (Objects.equals(values[2], true)) {
        return path;
      }
    }
    return context
        .getAttachment(SessionAccess.class)
        .setVariable(
            name.toLowerCase(Locale.ROOT), (String) values[1], Objects.equals(values[2], true));
  }

  private static SequenceValues getSequenceValues(EvaluationContext context) {
    return context.getAttachment(SessionAccess.class).getSequenceValues();
  }

  private static SequenceValues getWritableValues(String sequenceName, EvaluationContext context) {
    SessionAccess session = context.findAttachment(SessionAccess.class);
    if (session == null) {
      return new SequenceValues();
    }
    String temporarySchema =
        session.isReadOnly() ? session.getSearchPath().temporarySchema() : null;
    if (session.isReadOnly()
        && (temporarySchema == null || !sequenceName.startsWith(temporarySchema + "."))) {
      throw new MuroException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot change a sequence in a read-only transaction");
    }
    return session.getSequenceValues();
  }

  private static <T> T requireDefined(@Nullable T value, String subject) {
    if (value == null) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          subject + " is not yet defined in this session");
    }
    return value;
  }

  private static boolean signalSession(
      long processId, boolean terminates, EvaluationContext context) {
    SessionAccess session = context.getAttachment(SessionAccess.class);
    int roleId = CurrentRole.getId(context);
    Integer userId =
        roleId == CurrentRole.BOOTSTRAP_ID
            ? Integer.valueOf(roleId)
            : session.findUserId((int) processId);
    if (userId != null
        && roleId != userId
        && !context.getAttachment(PrivilegeAccess.class).controlsSessionsOf(roleId, userId)) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to signal PID " + processId);
    }
    prepareIrreversibleEffect(context);
    boolean exists = userId != null && session.signalSession((int) processId, terminates);
    if (!exists) {
      session.sendNotice("WARNING", "01000", "PID " + processId + " is not a backend process");
    }
    return exists;
  }
}
