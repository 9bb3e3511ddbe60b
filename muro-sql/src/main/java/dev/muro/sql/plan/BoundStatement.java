package dev.muro.sql.plan;

import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.List;

/**
 * A statement with names and types resolved against one catalog version.
 *
 * @param parameterTypes the declared or inferred type of each parameter; never unknown
 * @param resultColumns the columns of the result set
 * @param relationNames the tables and views that its own FROM clauses name
 */
public record BoundStatement(
    Action action,
    List<SqlType> parameterTypes,
    List<ResultColumn> resultColumns,
    List<String> relationNames) {

  /** Creates a statement without {@code relationNames}. */
  public BoundStatement(
      Action action, List<SqlType> parameterTypes, List<ResultColumn> resultColumns) {
    this(action, parameterTypes, resultColumns, List.of());
  }

  /** Returns whether the statement has a result set, which may have no columns. */
  public boolean returnsRows() {
    return action instanceof Query || !resultColumns.isEmpty();
  }

  /** What the statement does. */
  public sealed interface Action {}

  /** A schema change. The binder checks names and types; existence is checked at execution. */
  public sealed interface SchemaChange extends Action {
    default String getCommandTag() {
      return switch (this) {
        case CreateTable _ -> "CREATE TABLE";
        case CreateIndex _ -> "CREATE INDEX";
        case AlterTable _, SetLayout _ -> "ALTER TABLE";
        case Truncate _ -> "TRUNCATE TABLE";
        case DropTable _ -> "DROP TABLE";
        case CreateView _ -> "CREATE VIEW";
        case DropView _ -> "DROP VIEW";
        case DropIndex _ -> "DROP INDEX";
        case Maintenance maintenance -> maintenance.commandTag();
      };
    }
  }

  /**
   * A query.
   *
   * @param locksRows whether it has FOR UPDATE or FOR SHARE, and so needs a read-write transaction
   */
  public record Query(LogicalPlan plan, boolean locksRows) implements Action {}

  /**
   * INSERT.
   *
   * @param source outputs every column of {@code table}, hidden ones too, in table order, with
   *     defaults filled in and cast to the column's type; a column without a default is NULL
   * @param returning expressions over the inserted row; empty without RETURNING
   */
  public record Insert(TableDescriptor table, LogicalPlan source, List<Expression> returning)
      implements Action {}

  /**
   * UPDATE.
   *
   * @param source outputs the old row as a {@link LogicalPlan.Scan} does (columns, then storage
   *     key), followed by the columns of the FROM clause and of subqueries, if any
   * @param assignments the new values, as expressions over the source row
   * @param returning expressions over the source row with the new values in place of the old
   * @param mayRepeatRows whether a join may output a row twice; only the first occurrence counts
   */
  public record Update(
      TableDescriptor table,
      LogicalPlan source,
      List<Assignment> assignments,
      List<Expression> returning,
      boolean mayRepeatRows)
      implements Action {}

  /** The new value of the column at {@code columnIndex}, cast to that column's type. */
  public record Assignment(int columnIndex, Expression value) {}

  /** DELETE. The components are those of {@link Update}. */
  public record Delete(
      TableDescriptor table, LogicalPlan source, List<Expression> returning, boolean mayRepeatRows)
      implements Action {}

  /**
   * COPY FROM STDIN.
   *
   * @param columnIndexes the table column of each input field
   * @param defaults the values of the other columns that have a default; the rest are NULL
   */
  public record CopyFrom(
      TableDescriptor table,
      List<Integer> columnIndexes,
      List<Assignment> defaults,
      CopyOptions options)
      implements Action {}

  /** EXPLAIN of a {@link Query}, {@link Insert}, {@link Update} or {@link Delete}. */
  public record Explain(Action target, boolean analyze) implements Action {}

  /** CALL. {@code arguments} has a value of each parameter's type; omitted ones are NULL. */
  public record Call(SystemProcedure procedure, List<Expression> arguments) implements Action {}

  /** CREATE TABLE. */
  public record CreateTable(TableDefinition definition, boolean ifNotExists)
      implements SchemaChange {}

  /** CREATE [OR REPLACE] VIEW. */
  public record CreateView(ViewDescriptor view, boolean replace) implements SchemaChange {}

  /** DROP VIEW. */
  public record DropView(List<String> viewNames, boolean ifExists, boolean cascade)
      implements SchemaChange {}

  /** DROP TABLE. */
  public record DropTable(List<String> tableNames, boolean ifExists, boolean cascade)
      implements SchemaChange {}

  /** A schema change that may have to check or copy the rows of existing tables. */
  public sealed interface TableRewrite extends SchemaChange {}

  /** A message for the client, such as that of IF EXISTS. */
  public record Notice(SqlState sqlState, String message) {}

  /** ALTER TABLE. */
  public record AlterTable(TableAlteration alteration, List<Notice> notices)
      implements TableRewrite {}

  /** ALTER TABLE with the parameters of a layout. */
  public record SetLayout(LayoutChange change) implements TableRewrite {}

  /** TRUNCATE. */
  public record Truncate(List<String> tableNames, boolean cascade) implements SchemaChange {}

  /** VACUUM or ANALYZE, which collect the statistics of {@code tableNames} at once. */
  public record Maintenance(String commandTag, List<String> tableNames) implements SchemaChange {}

  /** CREATE INDEX. */
  public record CreateIndex(IndexDefinition definition, boolean ifNotExists)
      implements TableRewrite {}

  /** DROP INDEX. */
  public record DropIndex(List<String> indexNames, boolean ifExists) implements TableRewrite {}
}
