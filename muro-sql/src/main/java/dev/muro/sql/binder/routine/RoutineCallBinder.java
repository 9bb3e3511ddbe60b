package dev.muro.sql.binder.routine;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Deferral;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggerFunctions;
import dev.muro.catalog.Triggers;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.ddl.ObjectBinder;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.query.RowSetPlanner;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.ConstraintMode;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves calls of user-defined functions and procedures. */
public record RoutineCallBinder(BindContext context) {

  /**
   * A call of {@code routine}.
   *
   * @param value as {@code RoutineAccess.callRoutine} returns it
   */
  public record BoundCall(RoutineDescriptor routine, Expression value) {}

  /** An overload that accepts the arguments, with these in the order of its parameters. */
  private record Match(
      RoutineDescriptor routine,
      List<Expression> arguments,
      List<SqlType> writtenTypes,
      int score,
      boolean isPacked) {
    static final Comparator<Match> ORDER =
        Comparator.comparingInt(Match::score).thenComparingInt(Match::scoreDomains);

    /**
     * Of two overloads with the same types for the written arguments, that of the earlier schema
     * wins, and then that which needs no variadic array.
     */
    boolean isHiddenBy(Match other, boolean isOtherEarlier) {
      return writtenTypes.equals(other.writtenTypes)
          && (routine.name().equals(other.routine.name())
              ? isPacked && !other.isPacked
              : isOtherEarlier);
    }

    /** An argument's own domain fits best, and its base type next. */
    int scoreDomains() {
      List<RoutineDescriptor.Parameter> parameters = routine.listCallParameters();
      return IntStream.range(0, parameters.size() - (isPacked ? 1 : 0))
          .filter(index -> parameters.get(index).type().domain() != null)
          .map(index -> parameters.get(index).type().equals(arguments.get(index).type()) ? 1 : -1)
          .sum();
    }
  }

  /**
   * Returns null if no user-defined routine fits {@code call}, or a built-in function fits better,
   * or as well from earlier in the search path.
   */
  public @Nullable BoundCall bindCall(
      Expr.Call call, ExpressionBinder binder, boolean isProcedure) {
    QualifiedName name = call.getQualifiedName();
    List<RoutineDescriptor> overloads = context.getNames().listRoutines(name);
    int qualifierLength = call.name().indexOf('.');
    if (overloads.isEmpty() && qualifierLength > 0) {
      context.getNames().checkSchemaExists(call.name().substring(0, qualifierLength));
    }
    if (overloads.isEmpty() || call.withinGroup()) {
      return null;
    }
    List<NamedValue> arguments = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      arguments.add(
          argument instanceof Expr.NamedArgument named
              ? new NamedValue(named.name(), binder.bind(named.value()))
              : new NamedValue("", binder.bind(argument)));
    }
    // JDBC passes a parameter of type void for each output of a function.
    arguments.removeIf(
        argument ->
            !isProcedure
                && argument.value() instanceof Expression.Parameter(var _, SqlType type)
                && type.kind() == TypeKind.VOID);
    List<Match> candidates =
        overloads.stream()
            .flatMap(routine -> Stream.ofNullable(matchArguments(routine, arguments)))
            .toList();
    List<Match> matches =
        IntStream.range(0, candidates.size())
            .filter(
                index ->
                    IntStream.range(0, candidates.size())
                        .noneMatch(
                            other ->
                                candidates
                                    .get(index)
                                    .isHiddenBy(candidates.get(other), other < index)))
            .mapToObj(candidates::get)
            .sorted(Match.ORDER.reversed())
            .toList();
    List<TypeKind> kinds =
        arguments.stream().map(argument -> argument.value().type().kind()).toList();
    int builtInScore =
        name.schema() == null
                && !isProcedure
                && !(context.getNames().isInEarlierDefinition()
                    && BuiltInFunctions.wasHiddenByRoutines(name.name()))
                && arguments.stream().allMatch(argument -> argument.name().isEmpty())
            ? BuiltInFunctions.scoreCall(name.name(), kinds)
            : -1;
    if (matches.isEmpty()
        || builtInScore > matches.getFirst().score()
        || (builtInScore == matches.getFirst().score()
            && context.getNames().prefersBuiltInFunctions())) {
      return null;
    }
    if (matches.size() > 1 && Match.ORDER.compare(matches.get(1), matches.getFirst()) == 0) {
      throw new MuroException(
          SqlState.AMBIGUOUS_FUNCTION, "the call of " + name + " matches several routines");
    }
    RoutineDescriptor routine = matches.getFirst().routine();
    if (routine.isProcedure() != isProcedure) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          routine.getSignature() + (isProcedure ? " is not a procedure" : " is a procedure"));
    }
    if (routine.returnsTrigger()) {
      throw SqlErrors.createUnsupported(
          "calling the trigger function " + routine.name() + " directly");
    }
    if (call.star() || call.hasAggregateClause() || call.window() != null) {
      throw new MuroException(
          SqlState.WRONG_OBJECT_TYPE,
          routine.getSignature() + " is not an aggregate or window function");
    }
    List<RoutineDescriptor.Parameter> parameters = routine.listCallParameters();
    List<Expression> values = matches.getFirst().arguments();
    List<Expression> inputs = new ArrayList<>();
    for (int index = 0; index < parameters.size(); index++) {
      Expression argument =
          matches.getFirst().isPacked() && index == parameters.size() - 1
              ? context
                  .getBuilder()
                  .buildArray(
                      values.subList(index, values.size()),
                      parameters.getLast().type().getElementType())
              : values.get(index);
      if (argument.type().kind() != TypeKind.VOID) {
        Expression value =
            context
                .getBuilder()
                .coerce(argument, parameters.get(index).type(), CastContext.IMPLICIT);
        if (parameters.get(index).isInput()) {
          inputs.add(value);
        }
      }
    }
    context.getNamedRelations().add(routine.getSignature());
    context
        .getNames()
        .requirePrivilege(SecuredObject.of(routine), Privilege.EXECUTE, Requirement.ANY_COLUMN);
    context.editViewDefinition(definition -> definition.recordRoutineCall(call, routine));
    return createCall(routine, inputs);
  }

  /** Returns the value of {@code call} outside FROM. */
  public Expression toValue(BoundCall call, boolean allowsSets) {
    RoutineDescriptor routine = call.routine();
    if (routine.returnsSet() && !allowsSets) {
      throw SqlErrors.createUnsupported("a call of " + routine.name() + " outside FROM");
    }
    Expression value =
        routine.returnsSet()
            ? context.defer(new DeferredValue.Element(call.value()), getRowType(routine))
            : call.value();
    return routine.returnsFields()
        ? Composites.nameFields(value, requireNonNull(routine.getResultType().rowType()))
        : value;
  }

  /** Returns the type in which a call delivers one row of {@code routine}. */
  private static SqlType getRowType(RoutineDescriptor routine) {
    return routine.returnsFields() ? SqlType.RECORD : routine.getResultType();
  }

  /** Returns the result columns of {@code call}, followed by the position of each row. */
  public Relation planRows(BoundCall call) {
    List<RoutineDescriptor.Column> columns = call.routine().resultColumns();
    ColumnReference row = context.createColumn(getRowType(call.routine()));
    ColumnReference position = context.createColumn(SqlType.INT8);
    Expression rows =
        call.routine().returnsSet()
            ? call.value()
            : PlanFunctions.construct(List.of(call.value()), SqlType.RECORD);
    List<Expression> outputs = new ArrayList<>();
    for (RoutineDescriptor.Column column : columns) {
      outputs.add(
          call.routine().returnsFields()
              ? PlanFunctions.getField(row, outputs.size(), column.type())
              : row);
    }
    outputs.add(position);
    return new RowSetPlanner(context)
        .expandSets(Relation.SINGLE_ROW, List.of(rows), List.of(row), position)
        .project(outputs, context.createColumnsFor(outputs));
  }

  public BoundStatement bindCallStatement(Statement.Call statement) {
    BoundCall call =
        bindCall(
            new Expr.Call(
                statement.name().toString(),
                statement.arguments(),
                false,
                false,
                null,
                List.of(),
                false,
                null,
                false),
            new ExpressionBinder(context, Scope.EMPTY, "CALL arguments"),
            true);
    if (call == null) {
      throw new MuroException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure " + statement.name() + " does not exist for these arguments");
    }
    return createStatement("CALL", call);
  }

  public BoundStatement bindBlock(Statement.Do statement) {
    return createStatement(
        "DO", createCall(RoutineDescriptor.ofBlock(statement.body()), List.of()));
  }

  /** Binds SET CONSTRAINTS, which may fire any deferrable trigger. */
  public BoundStatement bindSetConstraints(Statement.SetConstraints statement) {
    Catalog catalog = context.getNames().getCatalog();
    List<TriggerDescriptor> triggers =
        catalog.listObjects(TriggerDescriptor.class).stream()
            .filter(trigger -> trigger.deferral() != null)
            .toList();
    SearchPath path = context.getNames().getSearchPath();
    List<String> names = new ArrayList<>();
    for (QualifiedName name : statement.names()) {
      context.getNames().checkSchemaExists(name.schema());
      Map<String, List<Deferral>> deferrals =
          (name.schema() == null
                  ? path.listSearchedSchemas()
                  : List.of(path.resolveAlias(name.schema())))
              .stream()
                  .map(schema -> Triggers.collectDeferrals(catalog, schema, name.name()))
                  .filter(found -> !found.isEmpty())
                  .findFirst()
                  .orElseThrow(
                      () ->
                          ObjectBinder.createUndefinedError(
                              Statement.ObjectKind.CONSTRAINT, name.name()));
      names.addAll(deferrals.keySet());
      if (statement.mode() == ConstraintMode.DEFERRED
          && deferrals.values().stream()
              .anyMatch(found -> found.contains(Deferral.NOT_DEFERRABLE))) {
        throw new MuroException(
            SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name + "\" is not deferrable");
      }
    }
    context.getRoutineUsage().recordTriggerCalls(triggers);
    return createCallSequence(
        "SET CONSTRAINTS",
        List.of(
            PlanFunctions.call(
                "set_constraints",
                List.of(
                    Expression.Constant.of(SqlArray.of(names), SqlType.TEXT.getArrayType()),
                    Expression.Constant.of(statement.mode().name(), SqlType.TEXT)),
                SqlType.of(TypeKind.VOID))));
  }

  /** Binds the calls of {@code triggers} for a TRUNCATE. */
  public BoundStatement bindTruncateTriggers(List<TriggerDescriptor> triggers) {
    context.getRoutineUsage().recordTriggerCalls(triggers);
    List<Expression> calls = new ArrayList<>();
    for (TriggerDescriptor trigger : triggers) {
      List<Expression> arguments = new ArrayList<>();
      for (Object value :
          TriggerFunctions.createArguments(
              context.getNames().getCatalog(), trigger, TriggerDescriptor.Event.TRUNCATE)) {
        arguments.add(Expression.Constant.of(value, SqlType.of(TypeKind.ANY)));
      }
      calls.add(
          GatewayFunctions.buildRoutineCall(
              TriggerFunctions.formatRoutineKey(trigger),
              arguments,
              SqlType.RECORD,
              Volatility.VOLATILE,
              true));
    }
    return createCallSequence("TRUNCATE TABLE", calls);
  }

  /** Returns the statement that evaluates {@code calls} in order, and has no result set. */
  public BoundStatement createCallSequence(String commandTag, List<Expression> calls) {
    return new BoundStatement(
        new BoundStatement.RoutineCall(
            commandTag,
            Relation.SINGLE_ROW.project(calls, context.createColumnsFor(calls)).plan(),
            true),
        context.getParameterTypes(),
        List.of());
  }

  private BoundStatement createStatement(String commandTag, BoundCall call) {
    List<ResultColumn> columns =
        call.routine().returnsVoid()
            ? List.of()
            : call.routine().resultColumns().stream()
                .map(column -> new ResultColumn(column.name(), column.type()))
                .toList();
    Relation rows = planRows(call);
    List<ColumnReference> outputs =
        rows.columns().subList(0, call.routine().resultColumns().size());
    return new BoundStatement(
        new BoundStatement.RoutineCall(
            commandTag, rows.project(outputs, outputs).plan(), context.locksRows()),
        context.getParameterTypes(),
        columns);
  }

  private BoundCall createCall(RoutineDescriptor routine, List<Expression> inputs) {
    SqlType type = routine.returnsSet() ? SqlType.RECORD : getRowType(routine);
    return new BoundCall(
        routine,
        GatewayFunctions.buildRoutineCall(
            routine.getKey(),
            inputs,
            type,
            routine.volatility(),
            context.getRoutineUsage().recordRoutineCall(routine, false)));
  }

  /**
   * Adds the effects and privileges of the routines that {@code stored}, an expression of the
   * catalog, calls.
   */
  public void recordStoredCalls(Expression stored) {
    for (String key : GatewayFunctions.listRoutineKeys(stored)) {
      RoutineDescriptor routine =
          RoutineDescriptor.resolveKey(context.getNames().getCatalog(), key);
      context
          .getNames()
          .requireOnlyPrivilege(
              SecuredObject.of(routine), Privilege.EXECUTE, Requirement.ANY_COLUMN);
      var _ = context.getRoutineUsage().recordRoutineCall(routine, false);
    }
  }

  /**
   * Fails with 0A000 if a routine in {@code condition}, a check of {@code tableName}, writes, is
   * temporary, or may read that table. Rows are checked and stored in groups, so it would see other
   * rows than in PostgreSQL.
   */
  public void validateCheck(Expression condition, String tableName) {
    Catalog catalog = context.getNames().getCatalog();
    RoutineUsage usage = context.getRoutineUsage();
    for (String key : GatewayFunctions.listRoutineKeys(condition)) {
      RoutineDescriptor routine = RoutineDescriptor.resolveKey(catalog, key);
      String description = "in a check constraint, the function " + routine.getSignature();
      if (usage.recordRoutineCall(routine, false) || Schemas.isTemporary(catalog, routine.name())) {
        throw SqlErrors.createUnsupported(description + ", which writes or is temporary,");
      }
      Set<String> words = usage.collectWords(routine);
      if (routine.volatility() != Volatility.IMMUTABLE
          && words.contains(context.getNames().removeSchema(tableName))) {
        throw SqlErrors.createUnsupported(description + ", which names table " + tableName + ",");
      }
      if (routine.volatility() == Volatility.STABLE
          && words.stream().anyMatch(catalog::containsName)) {
        usage.recordStableReadInCheck();
      }
    }
  }

  /** Returns whether {@code argument} converts implicitly to {@code expected}. */
  private static boolean acceptsArgument(SqlType expected, SqlType argument) {
    boolean hasOtherRowType =
        expected.rowType() != null
            && argument.rowType() != null
            && !argument.rowType().isAnonymous()
            && !argument.rowType().name().equals(expected.rowType().name());
    return Casts.canCast(argument.kind(), expected.kind(), CastContext.IMPLICIT)
        && !expected.hasOtherEnumThan(argument)
        && !hasOtherRowType;
  }

  /** With {@link Match#isPacked}, the last arguments of the result are the variadic elements. */
  private static @Nullable Match matchArguments(
      RoutineDescriptor routine, List<NamedValue> written) {
    List<RoutineDescriptor.Parameter> parameters = new ArrayList<>(routine.listCallParameters());
    List<NamedValue> arguments = new ArrayList<>(written);
    boolean isPacked =
        !parameters.isEmpty()
            && parameters.getLast().isVariadic()
            && written.size() >= parameters.size();
    if (isPacked
        && written.size() == parameters.size()
        && written.getLast().name().equals(Expr.NamedArgument.VARIADIC)) {
      arguments.set(arguments.size() - 1, new NamedValue("", written.getLast().value()));
      isPacked = false;
    } else if (isPacked) {
      SqlType elementType = parameters.removeLast().type().getElementType();
      parameters.addAll(
          Collections.nCopies(
              written.size() - parameters.size(),
              new RoutineDescriptor.Parameter("", elementType, true, false, null, false)));
    }
    List<String> names = parameters.stream().map(RoutineDescriptor.Parameter::name).toList();
    Map<Integer, Expression> values = new HashMap<>();
    List<SqlType> writtenTypes = new ArrayList<>();
    int score = 0;
    for (NamedValue argument : arguments) {
      int index = argument.name().isEmpty() ? values.size() : names.indexOf(argument.name());
      if (index < 0 || index >= parameters.size() || values.put(index, argument.value()) != null) {
        return null;
      }
      TypeKind kind = argument.value().type().kind();
      TypeKind expected = parameters.get(index).type().kind();
      if (!acceptsArgument(parameters.get(index).type(), argument.value().type())
          && (kind != TypeKind.VOID || parameters.get(index).isInput())) {
        return null;
      }
      writtenTypes.add(parameters.get(index).type());
      score += BuiltInFunctions.scoreArgument(kind, expected);
    }
    List<Expression> ordered = new ArrayList<>();
    for (RoutineDescriptor.Parameter parameter : parameters) {
      Expression value =
          values.containsKey(ordered.size())
              ? values.get(ordered.size())
              : parameter.defaultValue();
      if (value == null) {
        return null;
      }
      ordered.add(value);
    }
    return new Match(routine, ordered, writtenTypes, score, isPacked);
  }
}
