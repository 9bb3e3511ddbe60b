package dev.muro.exec.routine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.RoutineBody;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.binder.routine.VariableTypeResolver;
import dev.muro.sql.parser.RoutineParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A parsed routine for one catalog version and one initial search path. As in PostgreSQL, each
 * statement is bound when it first runs. Thread-safe.
 */
public final class CompiledRoutine {
  final RoutineDescriptor descriptor;
  final RoutineBody body;
  final List<SqlType> slotTypes;

  /** The fields of the variables that have the row type of a table, by slot. */
  final Map<Integer, List<ResultColumn>> rowTypes = new HashMap<>();

  /** The slots of the input parameters, and in PL/pgSQL of the output parameters. */
  final List<Integer> inputSlots = new ArrayList<>();

  final List<Integer> outputSlots = new ArrayList<>();

  private final Catalog catalog;
  private final List<SystemView> systemViews;

  /** By {@link RoutineBody.Sql#index}. */
  private final Map<Integer, List<EmbeddedStatement>> statements = new ConcurrentHashMap<>();

  /**
   * {@code initialPath} is the path at the start of a call, which resolves the variables' types.
   */
  public CompiledRoutine(
      RoutineDescriptor descriptor,
      Catalog catalog,
      List<SystemView> systemViews,
      SearchPath initialPath) {
    this.descriptor = descriptor;
    this.catalog = catalog;
    this.systemViews = systemViews;
    this.body = RoutineParser.parseBody(descriptor, catalog);
    VariableTypeResolver types =
        new VariableTypeResolver(new NameResolver(catalog, systemViews, initialPath));
    this.slotTypes =
        body.variables().stream().map(variable -> types.resolveType(variable.type())).toList();
    for (int slot = 0; slot < slotTypes.size(); slot++) {
      List<ResultColumn> fields = types.findRowType(body.variables().get(slot).type());
      if (fields != null) {
        rowTypes.put(slot, fields);
      }
    }
    boolean isSql = descriptor.language() == RoutineDescriptor.Language.SQL;
    for (int index = 0; index < descriptor.parameters().size(); index++) {
      if (descriptor.parameters().get(index).isInput()) {
        inputSlots.add(isSql ? inputSlots.size() : index);
      }
      if (descriptor.parameters().get(index).isOutput() && !isSql) {
        outputSlots.add(index);
      }
    }
  }

  public boolean isVolatile() {
    return descriptor.volatility() == Volatility.VOLATILE;
  }

  /**
   * Fails with 55006 unless a running statement can call {@code replacement} in place of this
   * routine.
   */
  public void checkReplacement(CompiledRoutine replacement) {
    if (!replacement.isVolatile()
        || descriptor.returnsSet() != replacement.descriptor.returnsSet()
        || !descriptor.resultColumns().equals(replacement.descriptor.resultColumns())) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "the result type or volatility of function "
              + descriptor.name()
              + " changed while a cursor was using it");
    }
  }

  /** Runs the routine, and returns its result as {@code RoutineAccess.callRoutine} does. */
  public @Nullable Object call(@Nullable Object[] arguments, RoutineHost host) {
    return descriptor.strict() && Arrays.asList(arguments).contains(null)
        ? null
        : new Interpreter(this, new Frame(this, arguments, host), host).runRoutine();
  }

  EmbeddedStatement bindStatement(RoutineBody.Sql sql, Frame frame) {
    return bindStatement(sql, frame, false);
  }

  @SuppressWarnings("ReferenceEquality") // A private catalog has no version of its own.
  EmbeddedStatement bindStatement(RoutineBody.Sql sql, Frame frame, boolean isLoopQuery) {
    List<EmbeddedStatement> variants =
        frame.getCatalog() != catalog
            ? new ArrayList<>()
            : statements.computeIfAbsent(sql.index(), _ -> new CopyOnWriteArrayList<>());
    SearchPath path = frame.getSearchPath();
    for (EmbeddedStatement variant : variants) {
      if (variant.isValidFor(frame, path)) {
        return variant;
      }
    }
    Map<Integer, List<ResultColumn>> fieldsBySlot = new HashMap<>();
    boolean[] hasTimeLiteral = {false};
    BoundStatement bound =
        checkVolatility(
            Binder.bindInRoutine(
                sql.statement(),
                createResolver(frame.getCatalog(), frame),
                slotTypes,
                descriptor.boundBody(),
                createScope(
                    sql, frame, fieldsBySlot, isLoopQuery, () -> hasTimeLiteral[0] = true)));
    // PostgreSQL parses a SQL routine again for each query that calls it.
    boolean keepsLiterals =
        (hasTimeLiteral[0] || sql.isStringLiteral())
            && descriptor.language() != RoutineDescriptor.Language.SQL;
    EmbeddedStatement statement =
        new EmbeddedStatement(
            bound,
            path,
            fieldsBySlot,
            sql.setsRowCount(),
            keepsLiterals ? createLiteralKey(sql, bound, frame) : null);
    variants.add(statement);
    return statement;
  }

  /**
   * PostgreSQL parses a statement again after a change of its routine, relations or search path.
   */
  private EmbeddedStatement.LiteralKey createLiteralKey(
      RoutineBody.Sql sql, BoundStatement bound, Frame frame) {
    Catalog current = frame.getCatalog();
    List<Object> definitions = new ArrayList<>(List.of(descriptor.body(), frame.getSearchPath()));
    for (String name : bound.dependencies().streamRelationNames().sorted().toList()) {
      definitions.add(Optional.ofNullable(current.views().get(name)));
      definitions.add(current.findTable(name).map(TableDescriptor::columns));
    }
    return new EmbeddedStatement.LiteralKey(
        descriptor.name().isEmpty() ? "" : descriptor.getSignature(),
        sql.index(),
        definitions.hashCode());
  }

  /** Binds a statement of EXECUTE, which sees no variable. */
  EmbeddedStatement bindDynamicStatement(
      Statement statement, List<SqlType> parameterTypes, Frame frame, boolean isLoopQuery) {
    BoundStatement bound =
        Binder.bindForValues(
            statement, createResolver(frame.getCatalog(), frame), parameterTypes, isLoopQuery);
    if (bound.parameterTypes().size() > parameterTypes.size()) {
      throw new MuroException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + bound.parameterTypes().size());
    }
    return new EmbeddedStatement(
        checkVolatility(bound), frame.getSearchPath(), Map.of(), false, null);
  }

  NameResolver createResolver(Catalog current, Frame frame) {
    return new NameResolver(current, systemViews, frame.getSearchPath());
  }

  /**
   * Returns the variables of {@code sql}. It adds the fields of the records that are used to {@code
   * fieldsBySlot}.
   */
  VariableScope createScope(
      RoutineBody.Sql sql,
      Frame frame,
      Map<Integer, List<ResultColumn>> fieldsBySlot,
      boolean isLoopQuery,
      Runnable onTimeLiteral) {
    return new VariableScope() {
      @Override
      public boolean isLoopQuery() {
        return isLoopQuery;
      }

      @Override
      public void recordTimeLiteral() {
        onTimeLiteral.run();
      }

      @Override
      public @Nullable Expression findVariable(Expr.Column name) {
        Integer slot = sql.findSlot(name);
        if (slot != null && isRecord(slot)) {
          fieldsBySlot.put(slot, frame.getFields(slot));
          return Composites.nameFields(
              new Expression.Parameter(slot, SqlType.RECORD),
              ResultColumn.toRowType(getRowTypeName(slot), frame.getFields(slot)));
        }
        if (slot != null) {
          return new Expression.Parameter(slot, slotTypes.get(slot));
        }
        Integer recordSlot = name.table() == null ? null : sql.slots().get(name.table());
        if (recordSlot == null || !isRecord(recordSlot)) {
          return null;
        }
        int fieldIndex = frame.getFieldIndex(recordSlot, name.name());
        fieldsBySlot.put(recordSlot, frame.getFields(recordSlot));
        return PlanFunctions.getField(
            new Expression.Parameter(recordSlot, SqlType.RECORD),
            fieldIndex,
            frame.getFields(recordSlot).get(fieldIndex).type());
      }

      @Override
      public @Nullable SqlType findDeclaredType(Expr.Column name) {
        Integer slot = sql.findSlot(name);
        return slot == null || !rowTypes.containsKey(slot)
            ? null
            : new VariableTypeResolver(createResolver(frame.getCatalog(), frame))
                .resolveDeclaredType(body.variables().get(slot).type());
      }

      @Override
      public RoutineBody.NameConflict getNameConflict() {
        return sql.nameConflict();
      }
    };
  }

  /** The parameters of a RETURN body have their declared types, as when the body was created. */
  private String getRowTypeName(int slot) {
    return descriptor.boundBody() == null
        ? ""
        : descriptor.listCallParameters().stream()
            .filter(RoutineDescriptor.Parameter::isInput)
            .toList()
            .get(slot)
            .type()
            .getUserTypeName();
  }

  private BoundStatement checkVolatility(BoundStatement bound) {
    // The host checks each call of a writing routine.
    if (!(bound.action() instanceof BoundStatement.Query) || bound.effects().hasLockingClause()) {
      checkMayWrite();
    }
    return bound;
  }

  void checkMayWrite() {
    if (!isVolatile()) {
      throw SqlErrors.createUnsupported(
          "writing or locking rows in the non-volatile function " + descriptor.name());
    }
  }

  boolean isRecord(int slot) {
    return slotTypes.get(slot).kind() == TypeKind.RECORD;
  }
}
