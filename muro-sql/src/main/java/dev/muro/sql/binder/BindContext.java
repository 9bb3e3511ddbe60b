package dev.muro.sql.binder;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.LongNames;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.binder.ddl.ViewColumnUsage;
import dev.muro.sql.binder.ddl.ViewDefinition;
import dev.muro.sql.binder.expression.AddedFields;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.OuterAggregates;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.binder.expression.TimeLiterals;
import dev.muro.sql.binder.query.LockedRows;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.query.SubqueryJoins;
import dev.muro.sql.binder.routine.RoutineUsage;
import dev.muro.sql.binder.routine.VariableScope;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.NameString;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.expr.ExpressionBuilder;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The mutable state of binding one statement: column ids, parameter types and work limits. */
public final class BindContext {
  /** BETWEEN, CASE and NULLIF repeat an operand, so nesting them grows a tree exponentially. */
  private static final int MAX_EXPRESSION_NODE_COUNT = 1_000_000;

  /** Views that each read another twice grow a statement exponentially. */
  private static final int MAX_VIEW_REFERENCE_COUNT = 1000;

  /** Copies of relations that contain earlier copies grow a plan exponentially. */
  private static final int MAX_OPTIONAL_OPERATOR_COUNT = 100;

  /** An expression node or a column, with its counterparts in a plan. */
  private static final long NODE_HEAP_BYTES = 300;

  /** A constant is held encoded, decoded, and as a key. */
  private static final long CONSTANT_COPY_COUNT = 3;

  private static final long HEAP_CHECK_INTERVAL_BYTES = 64 << 10;

  /**
   * What GROUP BY needs to know about a column of a FROM item.
   *
   * @param primaryKey the key columns of the same table; empty if it has none
   */
  public record ColumnOrigin(String tableAlias, String name, List<ColumnReference> primaryKey) {}

  private final List<SqlType> parameterTypes;
  private final ExpressionBuilder builder;
  private final @Nullable TimeLiterals timeLiterals;
  private final Map<ColumnReference, DeferredValue> deferredValues = new HashMap<>();
  private final Map<ColumnReference, ColumnOrigin> origins = new HashMap<>();
  private final Set<String> namedRelations = new LinkedHashSet<>();
  private final Set<QualifiedName> absentRelations = new LinkedHashSet<>();
  private int viewReferenceCount;
  private int optionalOperatorCount;
  private int setCallCount;

  /** The innermost view whose text is being bound. */
  private @Nullable ViewDescriptor view;

  /** Resolves the names of the statement, or those of {@link #view}. */
  private NameResolver resolver;

  private @Nullable ViewColumnUsage columnUsage;
  private @Nullable ViewDefinition viewDefinition;
  private int nextColumnId;
  private int nestingDepth;
  private int expressionNodeCount;
  private long planHeapBytes;
  private long checkedHeapBytes;

  private boolean locksRows;
  private boolean isCursor;
  private final ColumnSources columnSources = new ColumnSources();
  private final OuterAggregates outerAggregates = new OuterAggregates();
  private final UnsupportedColumns unsupportedColumns = new UnsupportedColumns();
  private final WholeRows wholeRows = new WholeRows();
  private final SubqueryJoins subqueryJoins = new SubqueryJoins();
  private final LockedRows lockedRows;
  private final RoutineUsage routineUsage;
  private @Nullable VariableScope variables;

  /** Creates a context. {@code timeLiterals} is null unless the statement is a schema change. */
  public BindContext(
      NameResolver resolver, List<SqlType> declaredTypes, @Nullable TimeLiterals timeLiterals) {
    this.timeLiterals = timeLiterals;
    List<SqlType> types = new ArrayList<>(declaredTypes);
    this.resolver = resolver;
    this.routineUsage = new RoutineUsage(resolver);
    this.lockedRows = new LockedRows(routineUsage);
    this.parameterTypes = types;
    this.builder =
        new ExpressionBuilder(
            (index, type) -> {
              if (types.get(index).kind() == TypeKind.UNKNOWN) {
                types.set(index, type);
              }
            },
            this::resolveTimeLiteral,
            new AddedFields(this)::adaptRow,
            new LongNames(resolver.getCatalog())::resolveIdentifier);
  }

  private Expression resolveTimeLiteral(Expression.Cast cast) {
    if (view != null) {
      if (variables != null) {
        variables.recordStoredLiteral(cast);
      }
      return TimeLiterals.resolveStoredLiteral(cast, this);
    }
    if (variables != null) {
      variables.recordTimeLiteral();
    }
    return timeLiterals == null ? cast : timeLiterals.resolveLiteral(cast);
  }

  public Expression bindLiteral(Expr.StringLiteral literal) {
    addPlanHeapBytes(CONSTANT_COPY_COUNT * literal.value().length());
    Expression.Constant constant = Expression.Constant.of(literal.value(), SqlType.UNKNOWN);
    // The offsets of a literal in a referenced view belong to another text.
    if (timeLiterals != null && view == null) {
      timeLiterals.recordSource(constant, literal);
    }
    return recordRowSource(constant, literal);
  }

  /** Returns {@code value}, a literal or row constructor that is bound from {@code source}. */
  public Expression recordRowSource(Expression value, Expr source) {
    if (view != null) {
      wholeRows.recordSource(value, source);
    }
    return value;
  }

  public boolean isSchemaChange() {
    return timeLiterals != null;
  }

  public boolean isInViewText() {
    return view != null;
  }

  /** Returns whether the text is a RETURN body, at its creation or later. */
  public boolean isInReturnBody() {
    return variables != null && (view != null || variables.isReturnBody());
  }

  public TimeLiterals getTimeLiterals() {
    return requireNonNull(timeLiterals, "timeLiterals");
  }

  public SubqueryJoins getSubqueryJoins() {
    return subqueryJoins;
  }

  public NameResolver getNames() {
    return resolver;
  }

  public ExpressionBuilder getBuilder() {
    return builder;
  }

  public Expression createParameter(int index) {
    if (variables != null && index >= parameterTypes.size()) {
      throw new MuroException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + (index + 1));
    }
    while (parameterTypes.size() <= index) {
      parameterTypes.add(SqlType.UNKNOWN);
    }
    return new Expression.Parameter(index, parameterTypes.get(index));
  }

  /** Gives {@code parameter}, whose type is unknown, {@code type} with its modifiers. */
  public Expression inferParameterType(Expression.Parameter parameter, SqlType type) {
    if (parameterTypes.get(parameter.index()).kind() == TypeKind.UNKNOWN) {
      parameterTypes.set(parameter.index(), type);
    }
    return createParameter(parameter.index());
  }

  public List<SqlType> getParameterTypes() {
    return List.copyOf(parameterTypes);
  }

  public int getNextColumnId() {
    return nextColumnId;
  }

  public ColumnReference createColumn(SqlType type) {
    addPlanHeapBytes(NODE_HEAP_BYTES);
    return new ColumnReference(nextColumnId++, type);
  }

  /** Returns one new column for each of {@code values}, with that value's type. */
  public List<ColumnReference> createColumnsFor(List<? extends Expression> values) {
    return values.stream().map(value -> createColumn(value.type())).toList();
  }

  /** Returns {@code leaf}, an operator without inputs, with new column ids. */
  public Relation createRelation(LogicalPlan leaf) {
    return new Relation(leaf, leaf.outputTypes().stream().map(this::createColumn).toList(), 1);
  }

  public ColumnReference defer(DeferredValue value, SqlType type) {
    ColumnReference column = createColumn(type);
    deferredValues.put(column, value);
    setCallCount += value instanceof DeferredValue.Element ? 1 : 0;
    return column;
  }

  /** Returns how many calls of set-returning functions outside FROM were bound so far. */
  public int getSetCallCount() {
    return setCallCount;
  }

  public @Nullable DeferredValue findDeferredValue(Expression expression) {
    return expression instanceof ColumnReference column ? deferredValues.get(column) : null;
  }

  public boolean hasDeferredValue(Expression expression) {
    return collectColumns(List.of(expression)).stream().anyMatch(deferredValues::containsKey);
  }

  /** Returns the window functions and set elements of {@code expressions}, outside subqueries. */
  public List<ColumnReference> collectRowSetValues(List<Expression> expressions) {
    List<ColumnReference> found = new ArrayList<>();
    for (ColumnReference column : collectColumns(expressions)) {
      switch (deferredValues.get(column)) {
        case DeferredValue.Window _ -> found.add(column);
        case DeferredValue.Element(Expression array) -> {
          found.addAll(collectRowSetValues(List.of(array)));
          found.add(column);
        }
        case DeferredValue.In in -> found.addAll(collectRowSetValues(in.operands()));
        case DeferredValue.Computed(Expression value) ->
            found.addAll(collectRowSetValues(List.of(value)));
        case null, default -> {}
      }
    }
    return found;
  }

  /** Returns the columns that appear in {@code expressions}, without entering deferred values. */
  public static Set<ColumnReference> collectColumns(List<Expression> expressions) {
    Set<ColumnReference> columns = new LinkedHashSet<>();
    for (Expression expression : expressions) {
      Expressions.visit(
          expression,
          node -> {
            if (node instanceof ColumnReference column) {
              columns.add(column);
            }
          });
    }
    return columns;
  }

  /** Returns the columns that {@code expressions} depend on, through deferred values too. */
  public List<ColumnReference> collectInputColumns(List<Expression> expressions) {
    Set<ColumnReference> inputs = new LinkedHashSet<>();
    for (ColumnReference column : collectColumns(expressions)) {
      inputs.addAll(
          switch (deferredValues.get(column)) {
            case null -> List.of(column);
            case DeferredValue.Scalar(QueryBlock query) -> collectOuterColumns(query);
            case DeferredValue.Exists(QueryBlock query) -> collectOuterColumns(query);
            case DeferredValue.In(List<Expression> operands, QueryBlock query) ->
                Relation.concatenate(collectInputColumns(operands), collectOuterColumns(query));
            case DeferredValue.Computed(Expression value) -> collectInputColumns(List.of(value));
            case DeferredValue.Element(Expression array) -> collectInputColumns(List.of(array));
            case DeferredValue.Window window -> collectInputColumns(window.listExpressions());
          });
    }
    return List.copyOf(inputs);
  }

  /** Returns the columns of enclosing queries that {@code query} refers to. */
  public List<ColumnReference> collectOuterColumns(QueryBlock query) {
    List<Expression> expressions = new ArrayList<>(query.where());
    expressions.addAll(query.getExpressionsAfterWhere());
    expressions.addAll(OuterReferences.collectUnbound(query.from().plan()));
    return collectInputColumns(expressions).stream()
        .filter(column -> column.index() < query.firstColumnId())
        .toList();
  }

  public void setOrigin(ColumnReference column, ColumnOrigin origin) {
    origins.put(column, origin);
  }

  public @Nullable ColumnOrigin findOrigin(ColumnReference column) {
    return origins.get(column);
  }

  /**
   * Runs {@code binder} one level deeper. The parser's limit is not enough: it reads a left operand
   * before it knows how long the chain above it is.
   */
  public <T> T bindNested(Supplier<T> binder) {
    if (++nestingDepth > SqlParser.MAX_NESTING_DEPTH) {
      throw SqlErrors.createTooComplex(
          "statement is nested more than " + SqlParser.MAX_NESTING_DEPTH + " levels deep");
    }
    T result = binder.get();
    nestingDepth--;
    return result;
  }

  /** Runs {@code binder}, which binds the text of a referenced view. */
  public <T> T bindViewText(ViewDescriptor referenced, Supplier<T> binder) {
    VariableScope outerVariables = variables;
    variables = null;
    T result = bindRoutineBody(referenced, binder);
    variables = outerVariables;
    return result;
  }

  /** As {@link #bindViewText}, but the text sees the variables of the enclosing routine. */
  public <T> T bindRoutineBody(ViewDescriptor referenced, Supplier<T> binder) {
    ViewDescriptor outer = view;
    NameResolver outerResolver = resolver;
    view = referenced;
    resolver = resolver.enterView(referenced);
    T result = bindNested(binder);
    resolver = outerResolver;
    view = outer;
    return result;
  }

  /** Returns {@link TableDescriptor#listColumnNames} as the text being bound knows them. */
  public List<String> listColumnNames(TableDescriptor table) {
    return view == null ? table.listColumnNames() : view.listOriginalColumnNames(table);
  }

  public void setViewDefinition(ViewDefinition definition) {
    viewDefinition = definition;
  }

  /**
   * Passes the definition that is being formatted to {@code editor}, if its text is being bound.
   */
  public void editViewDefinition(Consumer<ViewDefinition> editor) {
    if (viewDefinition != null && viewDefinition.getView().equals(view)) {
      editor.accept(viewDefinition);
    }
  }

  /** Declares that {@code item} has the rows of {@code table}. */
  public void recordFromItem(FromItem item, FromItem.Alias alias, TableDescriptor table) {
    editViewDefinition(definition -> definition.recordItem(item, alias, table));
  }

  /** Fails with 42P01 if {@code name} has a schema that no relation in {@code scope} has. */
  public void checkQualifiedColumn(Expr.Column name, Scope scope) {
    if (name.schema() != null && name.table() != null) {
      editViewDefinition(definition -> definition.recordQualifiedColumn(name));
      // Earlier releases have stored views with any schema here.
      if (view == null) {
        scope.checkQualifiedName(name.schema(), name.table());
      }
    }
  }

  /** Returns the scope of an expression that the catalog stores for the table {@code tableName}. */
  public Scope createStoredRowScope(String tableName, List<NamedValue> columns) {
    wholeRows.recordStoredRow(columns, tableName);
    NameString name = Schemas.splitName(resolver.getCatalog(), tableName);
    return Scope.EMPTY
        .createChild(name.name(), columns)
        .addQualifiedName(requireNonNull(name.schema()), name.name());
  }

  public void setColumnUsage(@Nullable ViewColumnUsage usage) {
    columnUsage = usage;
  }

  /** Declares that {@code reference} stands for the column {@code index} of {@code table}. */
  public void recordColumnSource(Expression reference, TableDescriptor table, int index) {
    if (columnUsage != null) {
      columnUsage.recordSource(view, reference, table, index);
    }
  }

  public @Nullable ViewColumnUsage getColumnUsage() {
    return columnUsage;
  }

  long getPlanHeapBytes() {
    return planHeapBytes;
  }

  /** Counts an expression of the catalog, which each plan compiles for itself. */
  public void countStoredExpression(Expression expression) {
    Expressions.visit(
        expression,
        node ->
            addPlanHeapBytes(
                NODE_HEAP_BYTES
                    + (node instanceof Expression.Constant constant
                        ? constant.encodedValue().length()
                        : 0)));
  }

  void addPlanHeapBytes(long byteCount) {
    planHeapBytes += byteCount;
    if (planHeapBytes - checkedHeapBytes > HEAP_CHECK_INTERVAL_BYTES) {
      HeapGuard.PROCESS.checkRoomFor(planHeapBytes - checkedHeapBytes);
      checkedHeapBytes = planHeapBytes;
    }
  }

  public void countExpressionNode() {
    addPlanHeapBytes(NODE_HEAP_BYTES);
    if (++expressionNodeCount > MAX_EXPRESSION_NODE_COUNT) {
      throw SqlErrors.createTooComplex(
          "statement has more than " + MAX_EXPRESSION_NODE_COUNT + " expression nodes");
    }
  }

  /** Returns whether the statement has room for operators that it can do without. */
  public boolean tryAddOptionalOperators(int operatorCount) {
    boolean hasRoom = optionalOperatorCount + operatorCount <= MAX_OPTIONAL_OPERATOR_COUNT;
    optionalOperatorCount += hasRoom ? operatorCount : 0;
    return hasRoom;
  }

  public void countViewReference() {
    if (++viewReferenceCount > MAX_VIEW_REFERENCE_COUNT) {
      throw SqlErrors.createTooComplex(
          "statement reads views more than " + MAX_VIEW_REFERENCE_COUNT + " times");
    }
  }

  /**
   * Returns the mutable set of the relations and the routines' signatures that the statement names.
   */
  public Set<String> getNamedRelations() {
    return namedRelations;
  }

  /**
   * Fails with 42P01 for the absent relation {@code name} of a literal, unless a schema change may
   * yet create it.
   */
  public void requireCreatedRelation(String name) {
    if (!isInViewText()) {
      absentRelations.add(new QualifiedName(null, name));
    }
    if (!isSchemaChange()) {
      checkCreatedRelations(Set.of());
    }
  }

  /**
   * Fails with 42P01 unless {@code createdNames} has all arguments of {@link
   * #requireCreatedRelation}.
   */
  public void checkCreatedRelations(Set<String> createdNames) {
    for (QualifiedName name : absentRelations) {
      if (!createdNames.contains(name.name())) {
        throw NameResolver.createUndefinedRelationError(name);
      }
    }
  }

  /** Returns {@code relation} in a form that has the same rows wherever a plan repeats it. */
  public Relation makeRepeatable(Relation relation) {
    return relation.plan() instanceof LogicalPlan.Shared
            || LogicalPlans.isRepeatable(relation.plan())
        ? relation
        : shareRows(relation, false);
  }

  public Relation shareRows(Relation relation, boolean isMaterialized) {
    int parameterIndex = OuterReferences.toParameter(createColumn(SqlType.RECORD)).index();
    return relation.wrap(new LogicalPlan.Shared(relation.plan(), parameterIndex, isMaterialized));
  }

  /**
   * Returns whether {@code query} or a subquery of it has a volatile call or a correlated shared
   * result, which one evaluation cannot provide for several outer rows.
   */
  public boolean hasStatePerEvaluation(QueryBlock query) {
    LogicalPlan from = query.from().plan();
    return LogicalPlans.isVolatile(from)
        || LogicalPlans.streamOperators(from)
            .anyMatch(
                operator ->
                    operator instanceof LogicalPlan.Shared
                        && OuterReferences.collectUnbound(operator).stream()
                            .anyMatch(column -> column.index() < query.firstColumnId()))
        || hasStatePerEvaluation(
            Relation.concatenate(query.where(), query.getExpressionsAfterWhere()));
  }

  public boolean hasStatePerEvaluation(List<Expression> expressions) {
    return expressions.stream().anyMatch(Expressions::isVolatile)
        || collectColumns(expressions).stream()
            .anyMatch(
                column ->
                    switch (deferredValues.get(column)) {
                      case null -> false;
                      case DeferredValue.Computed _ -> true;
                      case DeferredValue.Scalar(QueryBlock query) -> hasStatePerEvaluation(query);
                      case DeferredValue.Exists(QueryBlock query) -> hasStatePerEvaluation(query);
                      case DeferredValue.In in ->
                          hasStatePerEvaluation(in.operands()) || hasStatePerEvaluation(in.query());
                      case DeferredValue.Element(Expression array) ->
                          hasStatePerEvaluation(List.of(array));
                      case DeferredValue.Window window ->
                          hasStatePerEvaluation(window.listExpressions());
                    });
  }

  public void recordRowLocking(boolean exclusive) {
    locksRows = true;
    routineUsage.recordLockingClause(exclusive);
  }

  public ColumnSources getColumnSources() {
    return columnSources;
  }

  public OuterAggregates getOuterAggregates() {
    return outerAggregates;
  }

  public UnsupportedColumns getUnsupportedColumns() {
    return unsupportedColumns;
  }

  public WholeRows getWholeRows() {
    return wholeRows;
  }

  public LockedRows getLockedRows() {
    return lockedRows;
  }

  /** Declares that other statements can run between the fetches of the statement's rows. */
  void setCursor(boolean newIsCursor) {
    isCursor = newIsCursor;
  }

  public boolean isCursor() {
    return isCursor;
  }

  public boolean locksRows() {
    // A routine's statement is bound for the search path under which it runs.
    return locksRows
        || (variables == null ? routineUsage.writesRows() : routineUsage.callsWritingRoutine());
  }

  public RoutineUsage getRoutineUsage() {
    return routineUsage;
  }

  public void setVariables(@Nullable VariableScope variables) {
    this.variables = variables;
  }

  /** Returns the variables of the enclosing routine, which the text of a view does not see. */
  public @Nullable VariableScope getVariables() {
    return variables;
  }
}
