package dev.muro.sql.binder.dml;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.OuterReferences;
import dev.muro.sql.binder.query.BlockPlanner;
import dev.muro.sql.binder.query.CommonTable;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.binder.routine.WritingCallValidator;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds a top-level SELECT, INSERT, UPDATE, DELETE or MERGE with the data-modifying items of its
 * WITH clause.
 */
public final class DataStatementBinder {
  private final BindContext context;
  private final List<BoundStatement.Step> items = new ArrayList<>();

  public DataStatementBinder(BindContext context) {
    this.context = context;
  }

  public BoundStatement bindStatement(Statement statement) {
    Scope scope =
        new QueryBinder(context).bindWith(getWith(statement), Scope.EMPTY, this::bindItem);
    BoundStatement main = bindBody(statement, scope, !items.isEmpty());
    // The statement would write rows that it had read before the function changed them.
    boolean replacesRows =
        main.action() instanceof BoundStatement.Modification modification
            && (!(modification instanceof BoundStatement.Insert) || modification.mayRepeatRows());
    if (context.getRoutineUsage().callsWritingRoutine() && (replacesRows || !items.isEmpty())) {
      throw SqlErrors.createUnsupported(
          "a function that writes rows inside UPDATE, DELETE, MERGE, ON CONFLICT or a data-modifying WITH");
    }
    if (context.getRoutineUsage().callsWritingRoutine()) {
      WritingCallValidator.validateAction(main.action());
    }
    Stream.concat(Stream.of(main.action()), items.stream().map(BoundStatement.Step::action))
        .forEach(new ModificationBinder(context)::recordTriggeredActions);
    // Checks run without the statement's snapshot.
    if (context.getRoutineUsage().hasStableReadInCheck()
        && (!items.isEmpty() || context.getRoutineUsage().callsWritingRoutine())) {
      throw SqlErrors.createUnsupported(
          "a check whose STABLE function reads a table, beside a data-modifying WITH or a function that writes,");
    }
    return items.isEmpty()
        ? main
        : new BoundStatement(
            new StepScheduler(items).scheduleSteps(main.action()),
            main.parameterTypes(),
            main.resultColumns());
  }

  private CommonTable bindItem(Query.CommonTable item, Scope outer) {
    Statement statement = item.statement();
    BoundStatement bound =
        bindBody(statement, new QueryBinder(context).bindWith(getWith(statement), outer), true);
    int parameterIndex = OuterReferences.toParameter(context.createColumn(SqlType.RECORD)).index();
    items.add(new BoundStatement.Step(bound.action(), parameterIndex));
    List<ResultColumn> columns = bound.resultColumns();
    return new CommonTable(
        context.createRelation(
            new LogicalPlan.ReturnedRows(
                parameterIndex, columns.stream().map(ResultColumn::type).toList())),
        FromBinder.applyColumnAliases(
            item.name(), columns.stream().map(ResultColumn::name).toList(), item.columns()));
  }

  private static List<Query.CommonTable> getWith(Statement statement) {
    return switch (statement) {
      case Statement.Insert insert -> insert.with();
      case Statement.Update update -> update.with();
      case Statement.Delete delete -> delete.with();
      case Statement.Merge merge -> merge.with();
      default -> ((Statement.Select) statement).query().with();
    };
  }

  /** Binds {@code statement} without its WITH clause, which {@code scope} contains. */
  private BoundStatement bindBody(Statement statement, Scope scope, boolean hasOtherSteps) {
    return switch (statement) {
      case Statement.Insert insert -> new ModificationBinder(context).bindInsert(insert, scope);
      case Statement.Update update ->
          new ModificationBinder(context).bindUpdate(update, scope, hasOtherSteps);
      case Statement.Delete delete -> new ModificationBinder(context).bindDelete(delete, scope);
      case Statement.Merge _ when hasOtherSteps ->
          throw SqlErrors.createUnsupported("MERGE in or beside a data-modifying WITH");
      case Statement.Merge merge -> new MergeBinder(context, merge).bindMerge(scope);
      default -> bindSelect(((Statement.Select) statement).query(), scope);
    };
  }

  private BoundStatement bindSelect(Query query, Scope scope) {
    QueryBlock block =
        new QueryBinder(context)
            .bindQuery(
                new Query(
                    List.of(),
                    query.body(),
                    query.orderBy(),
                    query.limit(),
                    query.offset(),
                    query.locking()),
                scope);
    // As in PostgreSQL, a row that the transaction replaces before its fetch is not returned.
    List<Expression> rechecks =
        (items.isEmpty() && (context.isCursor() || context.getRoutineUsage().writesRows()))
            ? context.getLockedRows().buildRechecks(block.from())
            : List.of();

    Relation relation = new BlockPlanner(context).planBlock(block, rechecks);
    List<ResultColumn> columns =
        IntStream.range(0, block.outputs().size())
            .mapToObj(
                i ->
                    context
                        .getColumnSources()
                        .describeColumn(block.outputs().get(i).name(), relation.columns().get(i)))
            .toList();
    return new BoundStatement(
        new BoundStatement.Query(relation.plan(), context.locksRows()),
        context.getParameterTypes(),
        columns);
  }
}
