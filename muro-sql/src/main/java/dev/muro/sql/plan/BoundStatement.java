package dev.muro.sql.plan;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor.Event;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.TypeChange;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.types.DomainType;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A statement with names and types resolved against one catalog version.
 *
 * @param parameterTypes the declared or inferred type of each parameter; never unknown
 * @param resultColumns the columns of the result set
 * @param relationNames the tables and views that its own FROM clauses name
 * @param planHeapBytes the estimated heap of the bound form and its plan, with views expanded
 * @param fallbackAction runs each subquery per outer row. Present if {@code action} can fail for an
 *     outer row that its caller or a limit does not need
 * @param nestedAction the same statement in a form that suits few outer rows, if it has one
 */
public record BoundStatement(
    Action action,
    List<SqlType> parameterTypes,
    List<ResultColumn> resultColumns,
    List<String> relationNames,
    Dependencies dependencies,
    FunctionEffects effects,
    long planHeapBytes,
    @Nullable Action fallbackAction,
    @Nullable Action nestedAction) {

  /** Creates a statement without {@code fallbackAction} and {@code nestedAction}. */
  public BoundStatement(
      Action action,
      List<SqlType> parameterTypes,
      List<ResultColumn> resultColumns,
      List<String> relationNames,
      Dependencies dependencies,
      FunctionEffects effects,
      long planHeapBytes) {
    this(
        action,
        parameterTypes,
        resultColumns,
        relationNames,
        dependencies,
        effects,
        planHeapBytes,
        null,
        null);
  }

  /**
   * Creates a statement without {@code relationNames}, {@code dependencies} and {@code effects}.
   */
  public BoundStatement(
      Action action, List<SqlType> parameterTypes, List<ResultColumn> resultColumns) {
    this(
        action,
        parameterTypes,
        resultColumns,
        List.of(),
        Dependencies.NONE,
        FunctionEffects.NONE,
        0);
  }

  /** Returns whether the statement has a result set, which may have no columns. */
  public boolean returnsRows() {
    return getMainAction() instanceof Query || !resultColumns.isEmpty();
  }

  /** Returns the action without the data-modifying items of its WITH clause. */
  public Action getMainAction() {
    return action instanceof ModifyingWith with ? with.getMainAction() : action;
  }

  /** What the statement does. */
  public sealed interface Action {}

  /** A schema change. The binder checks names and types; existence is checked at execution. */
  public sealed interface SchemaChange extends Action {
    default String getCommandTag() {
      return switch (this) {
        case CreateTable _ -> "CREATE TABLE";
        case CreateTableAs _ -> "CREATE TABLE AS";
        case CreateIndex _ -> "CREATE INDEX";
        case AlterTable _, SetLayout _, AlterTypes _, AlterInSteps _ -> "ALTER TABLE";
        case AlterDomain _ -> "ALTER DOMAIN";
        case EditAndRewrite change -> change.commandTag();
        case AddPartition addition -> addition.replacesTable() ? "ALTER TABLE" : "CREATE TABLE";
        case Truncate _ -> "TRUNCATE TABLE";
        case DropTable _ -> "DROP TABLE";
        case CreateView _ -> "CREATE VIEW";
        case DropSchemas _ -> "DROP SCHEMA";
        case DropView _ -> "DROP VIEW";
        case DropIndex _ -> "DROP INDEX";
        case ObjectChange change -> change.commandTag();
        case Maintenance maintenance -> maintenance.commandTag();
      };
    }
  }

  /**
   * A query.
   *
   * @param locksRows whether it has FOR UPDATE, FOR SHARE or a function that writes, and so needs a
   *     read-write transaction
   */
  public record Query(LogicalPlan plan, boolean locksRows) implements Action {}

  /**
   * INSERT.
   *
   * @param source outputs every column of {@code table}, hidden ones too, in table order, with
   *     defaults filled in and cast to the column's type; a column without a default is NULL
   * @param returning expressions over the inserted row; empty without RETURNING
   */
  public record Insert(
      TableDescriptor table,
      LogicalPlan source,
      @Nullable OnConflict onConflict,
      List<Expression> returning)
      implements Modification {
    @Override
    public List<Assignment> assignments() {
      return onConflict == null ? List.of() : onConflict.assignments();
    }

    @Override
    public boolean mayRepeatRows() {
      return onConflict != null;
    }
  }

  /** INSERT, UPDATE, DELETE or MERGE. */
  public sealed interface Modification extends Action {
    TableDescriptor table();

    LogicalPlan source();

    /** Returns the new values of a stored row. */
    List<Assignment> assignments();

    List<Expression> returning();

    /** Returns whether two rows of the source may name one stored row. */
    boolean mayRepeatRows();

    /**
     * Returns what it sets off, for each event that sets off anything. An insertion comes first.
     */
    default List<TriggeredActions> listTriggeredActions(Catalog catalog) {
      return listActionsOfEvents(catalog).stream().filter(actions -> !actions.isEmpty()).toList();
    }

    /** As above, with those that have neither triggers nor referential actions. */
    default List<TriggeredActions> listActionsOfEvents(Catalog catalog) {
      List<Event> events =
          switch (this) {
            case Insert _ ->
                assignments().isEmpty()
                    ? List.of(Event.INSERT)
                    : List.of(Event.INSERT, Event.UPDATE);
            case Update _ -> List.of(Event.UPDATE);
            case Delete _ -> List.of(Event.DELETE);
            case Merge merge -> merge.events();
          };
      List<Integer> columns = assignments().stream().map(Assignment::columnIndex).toList();
      return events.stream()
          .map(event -> TriggeredActions.find(catalog, table(), event, columns))
          .toList();
    }
  }

  /**
   * ON CONFLICT. The expressions read the stored row and then the proposed one, each followed by
   * its storage key.
   *
   * @param arbiters the unique indexes whose conflicts it handles
   * @param assignments empty for DO NOTHING
   */
  public record OnConflict(Arbiters arbiters, List<Assignment> assignments, Expression condition) {}

  /**
   * A statement with data-modifying WITH items. No step reads the writes of another.
   *
   * @param steps in order of evaluation
   * @param writeOrder the indexes of {@code steps}, in an order that satisfies the foreign keys
   *     between their tables
   */
  public record ModifyingWith(List<Step> steps, List<Integer> writeOrder) implements Action {
    public Action getMainAction() {
      return steps.stream().filter(Step::isMain).findFirst().orElseThrow().action();
    }
  }

  /**
   * A {@link Modification}, or the main {@link Query}, of a {@link ModifyingWith}.
   *
   * @param parameterIndex that of the {@link LogicalPlan.ReturnedRows} which read it; 0 for the
   *     main statement
   */
  public record Step(Action action, int parameterIndex) {
    public boolean isMain() {
      return parameterIndex == 0;
    }
  }

  /**
   * An UPDATE as one update by primary key per row of {@code arguments}. That is equivalent if the
   * keys are distinct and no update changes a key.
   *
   * @param parameterIndexes the parameter for each column of {@code arguments}
   * @param primaryKey the key of the updated row, over the parameters
   * @param update has no FROM, subquery or RETURNING
   * @param returning over the parameters
   */
  public record PointUpdates(
      LogicalPlan arguments,
      List<Integer> parameterIndexes,
      List<Expression> primaryKey,
      Update update,
      List<Expression> returning) {}

  /**
   * UPDATE.
   *
   * @param source outputs the old row as a {@link LogicalPlan.Scan} does (columns, then storage
   *     key), followed by the columns of the FROM clause and of subqueries, if any
   * @param assignments the new values, as expressions over the source row
   * @param returning expressions over the source row with the new values in place of the old
   * @param mayRepeatRows whether a join may output a row twice; only the first occurrence counts
   * @param points an equivalent form that may need no read of {@code table}, if there is one
   */
  public record Update(
      TableDescriptor table,
      LogicalPlan source,
      List<Assignment> assignments,
      List<Expression> returning,
      boolean mayRepeatRows,
      @Nullable PointUpdates points)
      implements Modification {}

  /** The new value of the column at {@code columnIndex}, cast to that column's type. */
  public record Assignment(int columnIndex, Expression value) {}

  /** DELETE. The components are those of {@link Update}. */
  public record Delete(
      TableDescriptor table, LogicalPlan source, List<Expression> returning, boolean mayRepeatRows)
      implements Modification {
    @Override
    public List<Assignment> assignments() {
      return List.of();
    }
  }

  /**
   * MERGE. The expressions read the source row.
   *
   * @param source as that of {@link Update}. The old row is NULL where the join has found none
   * @param events those of its clauses, in their natural order
   * @param eventIndex the index in {@code events} of what happens to the row; NULL for nothing
   * @param assignments for the targets of all UPDATE clauses
   * @param insertedValues as the source of {@link Insert} outputs them
   */
  public record Merge(
      TableDescriptor table,
      LogicalPlan source,
      List<Event> events,
      Expression eventIndex,
      List<Assignment> assignments,
      List<Expression> insertedValues)
      implements Modification {
    @Override
    public List<Expression> returning() {
      return List.of();
    }

    @Override
    public boolean mayRepeatRows() {
      return true;
    }
  }

  /**
   * COPY FROM STDIN.
   *
   * @param columnIndexes the table column of each input field
   * @param defaults the values of the other columns that have a default; the rest are NULL
   * @param insertion present if the rows need the whole write pipeline: an INSERT of the input,
   *     which the parameter of that step supplies
   */
  public record CopyFrom(
      TableDescriptor table,
      List<Integer> columnIndexes,
      List<Assignment> defaults,
      CopyOptions options,
      @Nullable Step insertion)
      implements Action {}

  /** EXPLAIN of a {@link Query}, {@link Insert}, {@link Update} or {@link Delete}. */
  public record Explain(Action target, boolean analyze) implements Action {}

  /** CALL. {@code arguments} has a value of each parameter's type; omitted ones are NULL. */
  public record Call(SystemProcedure procedure, List<Expression> arguments) implements Action {}

  /** CALL of a user's procedure, or DO. {@code plan} makes the call and outputs one row. */
  public record RoutineCall(String commandTag, LogicalPlan plan, boolean writesRows)
      implements Action {}

  /** A change of sequences, routines, types or comments. */
  public record ObjectChange(String commandTag, List<CatalogEdit> edits) implements SchemaChange {}

  /** CREATE TABLE, with the sequences of its serial and identity columns. */
  public record CreateTable(
      TableDefinition definition, boolean ifNotExists, List<CatalogEdit> sequenceEdits)
      implements SchemaChange {}

  /**
   * CREATE TABLE AS. {@code query} is bound to the catalog without the table, and null for WITH NO
   * DATA.
   */
  public record CreateTableAs(CreateTable creation, @Nullable BoundStatement query)
      implements SchemaChange {
    /** Returns the statement that fills the new {@code table}. */
    public BoundStatement createInsertion(TableDescriptor table) {
      LogicalPlan rows = ((Query) requireNonNull(query).action()).plan();
      List<Expression> values = new ArrayList<>();
      for (ColumnDescriptor column : table.columns()) {
        values.add(
            column.hidden()
                ? Expression.Constant.of(null, column.type())
                : new Expression.ColumnReference(values.size(), column.type()));
      }
      return new BoundStatement(
          new Insert(table, new LogicalPlan.Project(rows, values), null, List.of()),
          query.parameterTypes,
          List.of(),
          List.of(),
          query.dependencies,
          query.effects,
          query.planHeapBytes);
    }
  }

  /** CREATE [OR REPLACE] VIEW. */
  public record CreateView(ViewDescriptor view, boolean replace) implements SchemaChange {}

  /** DROP SCHEMA of the existing {@code names}. IF EXISTS has skipped {@code absentNames}. */
  public record DropSchemas(List<String> names, List<String> absentNames, boolean cascade)
      implements SchemaChange {}

  /** DROP VIEW. The names are as in {@link DropTable}. */
  public record DropView(List<QualifiedName> viewNames, boolean ifExists, boolean cascade)
      implements SchemaChange {}

  /** DROP TABLE. A name without a schema is not on the search path, and so denotes nothing. */
  public record DropTable(List<QualifiedName> tableNames, boolean ifExists, boolean cascade)
      implements SchemaChange {}

  /** A schema change that may have to check or copy the rows of existing tables. */
  public sealed interface TableRewrite extends SchemaChange {}

  /** A message for the client, such as that of IF EXISTS. */
  public record Notice(SqlState sqlState, String message) {
    /** Sends it to the client of {@code session}, if any. Class 01 has the warnings. */
    public void sendTo(EvaluationContext session) {
      SessionAccess client = session.findAttachment(SessionAccess.class);
      if (client != null) {
        String code = sqlState.getCode();
        client.sendNotice(code.startsWith("01") ? "WARNING" : "NOTICE", code, message);
      }
    }
  }

  /**
   * ALTER TABLE.
   *
   * @param fillValues as in {@code RewriteTarget}; a later clause may give the column another
   *     default
   * @param needsSession whether it changes a sequence or a view, or fills a column from a sequence,
   *     which an online rewrite cannot do or undo
   */
  public record AlterTable(
      TableAlteration alteration,
      Map<Integer, Expression> fillValues,
      List<Notice> notices,
      List<CatalogEdit> sequenceEdits,
      boolean needsSession)
      implements TableRewrite {}

  /**
   * ALTER TABLE with the parameters of a layout.
   *
   * @param isComplete whether the statement gives all parameters of {@code change}
   */
  public record SetLayout(LayoutChange change, boolean isComplete) implements TableRewrite {}

  /** ALTER COLUMN TYPE, with the changes of the columns' sequences. */
  public record AlterTypes(TypeChange change, List<CatalogEdit> sequenceEdits)
      implements SchemaChange {}

  /**
   * ALTER TABLE with clauses that need separate changes. Each step is bound to the result of the
   * previous one.
   */
  public record AlterInSteps(List<Function<Catalog, SchemaChange>> steps) implements SchemaChange {}

  /**
   * ALTER DOMAIN.
   *
   * @param validated {@code domain} with only those constraints that stored values must be checked
   *     against
   */
  public record AlterDomain(DomainType domain, DomainType validated) implements SchemaChange {}

  /** REINDEX or VALIDATE CONSTRAINT: a rewrite to the result of {@code edit}. */
  public record EditAndRewrite(String commandTag, CatalogEdit edit) implements TableRewrite {}

  /** CREATE TABLE ... PARTITION OF, or with {@code replacesTable} ATTACH PARTITION. */
  public record AddPartition(
      String parentName, Partitioning.Partition partition, boolean replacesTable)
      implements SchemaChange {
    public Catalog applyTo(Catalog catalog) {
      return Partitions.addPartition(catalog, parentName, partition, replacesTable);
    }
  }

  /** TRUNCATE. */
  public record Truncate(List<String> tableNames, boolean cascade, boolean restartsIdentity)
      implements SchemaChange {}

  /** VACUUM or ANALYZE, which collect the statistics of {@code tableNames} at once. */
  public record Maintenance(String commandTag, List<String> tableNames) implements SchemaChange {}

  /** CREATE INDEX. */
  public record CreateIndex(IndexDefinition definition, boolean ifNotExists)
      implements TableRewrite {}

  /** DROP INDEX. The names are as in {@link DropTable}. */
  public record DropIndex(List<QualifiedName> indexNames, boolean ifExists, boolean cascade)
      implements TableRewrite {}
}
