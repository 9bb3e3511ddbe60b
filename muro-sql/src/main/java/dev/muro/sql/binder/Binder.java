package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.postgres.TypeOids;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.BindException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.SqlSyntaxException;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.SubscriptionStatement;
import dev.muro.sql.binder.access.AccessContext;
import dev.muro.sql.binder.access.SchemaPrivileges;
import dev.muro.sql.binder.ddl.GenerationBinder;
import dev.muro.sql.binder.ddl.SchemaBinder;
import dev.muro.sql.binder.dml.DataStatementBinder;
import dev.muro.sql.binder.dml.ModificationBinder;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.expression.TimeLiterals;
import dev.muro.sql.binder.query.SubqueryJoins;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemProcedure;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlType;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The binder's entry point. Binding reads only its arguments and is thread-safe. */
public final class Binder {
  private Binder() {}

  /**
   * Binds a statement that is not a {@link Statement.SessionStatement}, with the default search
   * path.
   *
   * @param declaredTypes the parameter types that the client gave; unknown or missing ones are
   *     inferred
   * @throws BindException with PostgreSQL's SQLSTATE for a name or type error
   */
  public static BoundStatement bind(
      Statement statement,
      Catalog catalog,
      List<SystemView> systemViews,
      List<SqlType> declaredTypes) {
    return bind(
        statement,
        new NameResolver(catalog, systemViews, SearchPath.DEFAULT),
        declaredTypes,
        false);
  }

  /**
   * As above, with the catalog and search path of the new {@code resolver}. With {@code isCursor},
   * other statements can run between the fetches of the statement's rows.
   */
  public static BoundStatement bind(
      Statement statement, NameResolver resolver, List<SqlType> declaredTypes, boolean isCursor) {
    return bindForTypes(
        statement,
        resolver,
        () ->
            declaredTypes.stream()
                .map(
                    type ->
                        resolver.refreshType(
                            TypeOids.resolvePlaceholder(resolver.getCatalog(), type)))
                .toList(),
        isCursor);
  }

  /** As {@link #bind}, for parameters whose values exist already, and so keep their fields. */
  public static BoundStatement bindForValues(
      Statement statement, NameResolver resolver, List<SqlType> types, boolean isCursor) {
    return bindForTypes(
        statement,
        resolver,
        () ->
            types.stream()
                .map(type -> type.rowType() == null ? resolver.refreshType(type) : type)
                .toList(),
        isCursor);
  }

  private static BoundStatement bindForTypes(
      Statement statement, NameResolver resolver, Supplier<List<SqlType>> types, boolean isCursor) {
    try {
      return bindWithParameters(statement, resolver, types.get(), isCursor);
    } catch (SqlSyntaxException e) {
      // No catalog makes a routine's body valid, and the client needs the error's position.
      throw e;
    } catch (MuroException e) {
      throw new BindException(e, resolver.getCatalog(), resolver.getDependencies());
    }
  }

  private static BoundStatement bindWithParameters(
      Statement statement, NameResolver resolver, List<SqlType> declaredTypes, boolean isCursor) {
    BindContext context = new BindContext(resolver, declaredTypes, null);
    context.setCursor(isCursor);
    BoundStatement bound = bindStatement(statement, context);
    List<SqlType> types = bound.parameterTypes();
    if (types.contains(SqlType.UNKNOWN)) {
      throw new MuroException(
          SqlState.INDETERMINATE_DATATYPE,
          "could not determine data type of parameter $" + (types.indexOf(SqlType.UNKNOWN) + 1));
    }
    // A parameter may have been used before its type was inferred, as in "$1 IS NULL OR a = $1".
    if (!types.equals(declaredTypes)) {
      BindContext typedContext = new BindContext(resolver, types, null);
      typedContext.setCursor(isCursor);
      bound = bindStatement(statement, typedContext);
    }
    Function<BindContext, BoundStatement> binder = target -> bindStatement(statement, target);
    BoundStatement writingForm = bindWritingForm(bound, context, binder);
    if (writingForm != null) {
      return writingForm;
    }
    BoundStatement.Action fallback = bindFallback(bound, context, binder);
    BoundStatement.Action nested = bindNestedForm(bound, context, binder);
    return new BoundStatement(
        bound.action(),
        bound.parameterTypes(),
        bound.resultColumns(),
        List.copyOf(context.getNamedRelations()),
        resolver.getDependencies(),
        context.getRoutineUsage().getEffects(),
        context.getPlanHeapBytes(),
        fallback,
        nested);
  }

  /** Returns the statement that calls {@code triggers} for a TRUNCATE. */
  public static BoundStatement bindTruncateTriggers(
      List<TriggerDescriptor> triggers, NameResolver resolver) {
    BindContext context = new BindContext(resolver, List.of(), null);
    return addEffects(
        new RoutineCallBinder(context).bindTruncateTriggers(triggers),
        List.of(),
        context,
        null,
        null);
  }

  /** Binds a statement of a routine, whose parameters are the slots of its {@code variables}. */
  public static BoundStatement bindInRoutine(
      Statement statement,
      NameResolver resolver,
      List<SqlType> slotTypes,
      @Nullable ViewDescriptor boundBody,
      VariableScope variables) {
    String temporarySchema =
        boundBody == null ? null : Schemas.findTemporarySchema(resolver.getCatalog(), boundBody);
    if (temporarySchema != null
        && !temporarySchema.equals(resolver.getSearchPath().temporarySchema())) {
      throw SqlErrors.createUnsupported("access to the temporary objects of another session");
    }
    BindContext context = new BindContext(resolver, slotTypes, null);
    context.setVariables(variables);
    context.setCursor(variables.isLoopQuery());
    Function<BindContext, BoundStatement> binder =
        target ->
            boundBody == null
                ? bindStatement(statement, target)
                : target.bindRoutineBody(boundBody, () -> bindStatement(statement, target));
    BoundStatement bound = binder.apply(context);
    BoundStatement writingForm = bindWritingForm(bound, context, binder);
    return writingForm != null
        ? writingForm
        : addEffects(
            bound,
            slotTypes,
            context,
            bindFallback(bound, context, binder),
            bindNestedForm(bound, context, binder));
  }

  /**
   * Binds the statement again if one of its non-volatile routines may call a writing one. Returns
   * null where no writing function can be called. The statement then fails only if it reaches such
   * a call.
   */
  private static @Nullable BoundStatement bindWritingForm(
      BoundStatement bound, BindContext first, Function<BindContext, BoundStatement> binder) {
    if (!first.getRoutineUsage().hasIndirectWrite()) {
      return null;
    }
    BindContext context = new BindContext(first.getNames(), bound.parameterTypes(), null);
    context.setVariables(first.getVariables());
    context.setCursor(first.isCursor());
    context.getRoutineUsage().allowIndirectWrites();
    try {
      BoundStatement writing = binder.apply(context);
      return new BoundStatement(
          writing.action(),
          bound.parameterTypes(),
          writing.resultColumns(),
          List.copyOf(context.getNamedRelations()),
          context.getNames().getDependencies(),
          context.getRoutineUsage().getEffects(),
          context.getPlanHeapBytes());
    } catch (MuroException error) {
      if (error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED) {
        return null;
      }
      throw error;
    }
  }

  /** Returns the {@link BoundStatement#fallbackAction} of {@code bound}. */
  private static BoundStatement.@Nullable Action bindFallback(
      BoundStatement bound, BindContext context, Function<BindContext, BoundStatement> binder) {
    LogicalPlan source =
        switch (bound.action()) {
          case BoundStatement.Query query -> query.plan();
          case BoundStatement.Modification modification -> modification.source();
          default -> null;
        };
    if (source == null || !context.getSubqueryJoins().mayFail() || hasEffectBeforeOutput(source)) {
      return null;
    }
    return bindOtherForm(SubqueryJoins.Form.PER_ROW, bound, context, binder);
  }

  /** Returns the {@link BoundStatement#nestedAction} of {@code bound}. */
  private static BoundStatement.@Nullable Action bindNestedForm(
      BoundStatement bound, BindContext context, Function<BindContext, BoundStatement> binder) {
    return context.getSubqueryJoins().hasNestedForm()
            && !(bound.action() instanceof BoundStatement.SchemaChange)
        ? bindOtherForm(SubqueryJoins.Form.NESTED, bound, context, binder)
        : null;
  }

  private static BoundStatement.@Nullable Action bindOtherForm(
      SubqueryJoins.Form form,
      BoundStatement bound,
      BindContext first,
      Function<BindContext, BoundStatement> binder) {
    BindContext context = new BindContext(first.getNames(), bound.parameterTypes(), null);
    context.setVariables(first.getVariables());
    context.setCursor(form == SubqueryJoins.Form.NESTED && first.isCursor());
    context.getSubqueryJoins().setForm(form);
    try {
      BoundStatement.Action action = binder.apply(context).action();
      first.addPlanHeapBytes(context.getPlanHeapBytes());
      return action;
    } catch (MuroException error) {
      // Only this form of the statement exceeds a limit or is not supported.
      if (error.getSqlState().getCode().matches("54.*|0A000")) {
        return null;
      }
      throw error;
    }
  }

  /** Returns whether a run of {@code plan} that fails before its first row can leave an effect. */
  private static boolean hasEffectBeforeOutput(LogicalPlan plan) {
    return (plan instanceof LogicalPlan.Project(var input, var expressions)
            && expressions.stream().noneMatch(GatewayFunctions::callsRoutine))
        ? hasEffectBeforeOutput(input)
        : LogicalPlans.streamOperators(plan)
            .flatMap(LogicalPlans::streamExpressions)
            .anyMatch(GatewayFunctions::hasSideEffects);
  }

  private static BoundStatement addEffects(
      BoundStatement bound,
      List<SqlType> parameterTypes,
      BindContext context,
      BoundStatement.@Nullable Action fallback,
      BoundStatement.@Nullable Action nested) {
    return new BoundStatement(
        bound.action(),
        parameterTypes,
        bound.resultColumns(),
        List.of(),
        context.getNames().getDependencies(),
        context.getRoutineUsage().getEffects(),
        context.getPlanHeapBytes(),
        fallback,
        nested);
  }

  /**
   * Binds a schema change for its execution in {@code session}, which decides the values of its
   * time literals. The result of {@link #bind} only describes it.
   */
  public static BoundStatement.SchemaChange bindSchemaChange(
      Statement.SchemaStatement statement, NameResolver resolver, EvaluationContext session) {
    return bindSchemaChange(statement, resolver, List.of(), null, session);
  }

  /** As above, inside a routine. Only a query sees {@code parameterTypes} and {@code variables}. */
  public static BoundStatement.SchemaChange bindSchemaChange(
      Statement.SchemaStatement statement,
      NameResolver resolver,
      List<SqlType> parameterTypes,
      @Nullable VariableScope variables,
      EvaluationContext session) {
    resolver.setSession(session.findAttachment(SessionAccess.class));
    boolean hasQuery = statement instanceof Statement.CreateTableAs;
    BoundStatement.SchemaChange change =
        bindChange(
            statement,
            resolver,
            hasQuery ? parameterTypes : List.of(),
            hasQuery ? variables : null,
            session);
    BindContext context = new BindContext(resolver, List.of(), new TimeLiterals(session));
    new SchemaPrivileges(new AccessContext(context, session, _ -> {}))
        .checkStatement(statement, change);
    return change;
  }

  private static BoundStatement.SchemaChange bindChange(
      Statement.SchemaStatement statement,
      NameResolver resolver,
      List<SqlType> declaredTypes,
      @Nullable VariableScope variables,
      EvaluationContext session) {
    BindContext context = new BindContext(resolver, declaredTypes, new TimeLiterals(session));
    context.setVariables(variables);
    return new SchemaBinder(context).bindChange(statement);
  }

  /** Describes {@code statement}, whose literals may need any field order of DateStyle. */
  private static BoundStatement.SchemaChange bindWithoutSession(
      Statement.SchemaStatement statement, BindContext context) {
    Function<EvaluationContext, BoundStatement.SchemaChange> binder =
        session ->
            bindChange(statement, context.getNames(), context.getParameterTypes(), null, session);
    for (String style : List.of("ISO, MDY", "ISO, DMY")) {
      try {
        return binder.apply(EvaluationContext.EMPTY.withOnlyDateStyle(style));
      } catch (MuroException e) {
        if (e.getSqlState() != SqlState.DATETIME_FIELD_OVERFLOW
            && e.getSqlState() != SqlState.INVALID_DATETIME_FORMAT) {
          throw e;
        }
      }
    }
    return binder.apply(EvaluationContext.EMPTY.withOnlyDateStyle("ISO, YMD"));
  }

  /** Binds the query of CREATE TABLE AS, with the names and parameters of {@code outer}. */
  public static BoundStatement bindTableQuery(Query query, BindContext outer) {
    BindContext context = new BindContext(outer.getNames(), outer.getParameterTypes(), null);
    context.setVariables(outer.getVariables());
    BoundStatement bound = bindStatement(new Statement.Select(query), context);
    if (!(bound.action() instanceof BoundStatement.Query)
        || !context.getParameterTypes().equals(outer.getParameterTypes())) {
      throw SqlErrors.createUnsupported("CREATE TABLE AS with parameters or a data-modifying WITH");
    }
    return addEffects(bound, outer.getParameterTypes(), context, null, null);
  }

  private static BoundStatement bindStatement(Statement statement, BindContext context) {
    return switch (statement) {
      case Statement.Select _,
          Statement.Insert _,
          Statement.Update _,
          Statement.Delete _,
          Statement.Merge _ ->
          new DataStatementBinder(context).bindStatement(statement);
      case Statement.CopyFrom copy -> new ModificationBinder(context).bindCopy(copy);
      case Statement.CopyTo copy -> {
        BoundStatement source =
            bindStatement(GenerationBinder.omitGeneratedColumns(context, copy), context);
        if (!source.returnsRows()) {
          throw SqlErrors.createUnsupported("COPY of a statement without RETURNING");
        }
        yield source;
      }
      case Statement.Explain explain -> {
        BoundStatement target = bindStatement(explain.statement(), context);
        yield new BoundStatement(
            new BoundStatement.Explain(target.action(), explain.analyze()),
            target.parameterTypes(),
            List.of(new ResultColumn("QUERY PLAN", SqlType.TEXT)));
      }
      case Statement.SchemaStatement change ->
          new BoundStatement(
              bindWithoutSession(change, context), context.getParameterTypes(), List.of());
      case Statement.Call call -> new RoutineCallBinder(context).bindCallStatement(call);
      // As for a system procedure, only a superuser may run it.
      case SubscriptionStatement change ->
          new BoundStatement(
              new BoundStatement.Call(
                  new SystemProcedure("muro", "subscriptions", List.of(), 0, List.of()), List.of()),
              context.getParameterTypes(),
              List.of());
      case Statement.DeclareCursor cursor -> bindStatement(cursor.query(), context);
      case Statement.EvaluateArguments arguments ->
          new UtilityBinder(context).bindArguments(arguments);
      case Statement.LockTables lock -> new UtilityBinder(context).bindLock(lock);
      case Statement.SetConstraints set -> new RoutineCallBinder(context).bindSetConstraints(set);
      case Statement.Perform(Expr.Call call) ->
          new RoutineCallBinder(context)
              .createCallSequence(
                  "SET", List.of(new ExpressionBinder(context, Scope.EMPTY, "SET").bind(call)));
      case Statement.Do block -> new RoutineCallBinder(context).bindBlock(block);
      case Statement.SessionStatement _ ->
          throw new IllegalArgumentException("statement needs no binding: " + statement);
    };
  }
}
