package dev.muro.sql.ast;

import dev.muro.catalog.access.Privilege;
import dev.muro.types.ConstraintMode;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One parsed SQL statement. Instances are immutable, so sessions may share them. */
public sealed interface Statement {

  /** A statement that the session executes itself, without the binder. */
  sealed interface SessionStatement extends Statement {}

  /** A statement that changes the schema. */
  sealed interface SchemaStatement extends Statement {}

  /** The schema statements about one kind of object, which have a file of their own. */
  sealed interface ObjectStatement extends SchemaStatement
      permits TriggerStatement, DomainStatement, PartitionStatement {}

  /** A statement that controls a job, and so cannot be rolled back. */
  sealed interface JobStatement extends Statement permits SubscriptionStatement {}

  /** SELECT, VALUES or TABLE. */
  record Select(Query query) implements Statement {}

  /**
   * INSERT.
   *
   * @param columns the target columns; empty means all columns in table order
   * @param source null for DEFAULT VALUES
   */
  record Insert(
      List<Query.CommonTable> with,
      FromItem.Table table,
      List<String> columns,
      boolean overridesSystemValue,
      @Nullable Query source,
      @Nullable OnConflict onConflict,
      List<SelectItem> returning)
      implements Statement {}

  /**
   * ON CONFLICT.
   *
   * @param keys the columns and expressions of the conflict target; empty if it has none
   * @param keyPredicate the conflict target's WHERE, which selects partial indexes
   * @param assignments empty for DO NOTHING
   */
  record OnConflict(
      List<Expr> keys,
      @Nullable Expr keyPredicate,
      @Nullable String constraintName,
      List<Assignment> assignments,
      @Nullable Expr where) {}

  /** UPDATE. */
  record Update(
      List<Query.CommonTable> with,
      FromItem.Table table,
      List<Assignment> assignments,
      List<FromItem> from,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements Statement {}

  /**
   * {@code column = value} in the SET clause of UPDATE. Unless {@code fieldCount} is 0, {@code
   * value} is a row with a star that must have so many fields, and the column gets that at {@code
   * fieldIndex}.
   */
  record Assignment(String column, Expr value, int fieldIndex, int fieldCount) {
    /** Assigns {@code value} itself. */
    public Assignment(String column, Expr value) {
      this(column, value, 0, 0);
    }
  }

  /** DELETE. */
  record Delete(
      List<Query.CommonTable> with,
      FromItem.Table table,
      List<FromItem> using,
      @Nullable Expr where,
      List<SelectItem> returning)
      implements Statement {}

  /** MERGE. */
  record Merge(
      List<Query.CommonTable> with,
      FromItem.Table table,
      FromItem source,
      Expr joinCondition,
      List<MergeClause> clauses)
      implements Statement {}

  /**
   * COPY FROM STDIN.
   *
   * @param columns the target columns; empty means all columns in table order
   */
  record CopyFrom(QualifiedName table, List<String> columns, CopyOptions options)
      implements Statement {}

  /** COPY TO STDOUT of the rows of {@code source}. */
  record CopyTo(Statement source, CopyOptions options, @Nullable QualifiedName wholeTable)
      implements Statement {
    /** Returns the query of {@code columns} of {@code table}, or of all if that list is empty. */
    public static Select selectColumns(QualifiedName table, List<String> columns) {
      List<SelectItem> items =
          columns.isEmpty()
              ? List.of(new SelectItem.Star(null))
              : columns.stream()
                  .<SelectItem>map(name -> new SelectItem.Value(new Expr.Column(null, name), null))
                  .toList();
      Query query =
          Query.of(
              new Query.SelectBlock(
                  false,
                  List.of(),
                  items,
                  List.of(new FromItem.Table(table, null)),
                  null,
                  List.of(),
                  false,
                  null,
                  Map.of()));
      return new Select(query);
    }
  }

  /** EXPLAIN of a SELECT, INSERT, UPDATE or DELETE. */
  record Explain(boolean analyze, Statement statement) implements Statement {}

  /** DECLARE of a cursor. It is bound as {@code query}. */
  record DeclareCursor(
      String name, boolean isBinary, boolean isScrollable, boolean isHoldable, Select query)
      implements Statement {}

  /** The arguments of an {@link Execute}, as one row of {@code types}. */
  record EvaluateArguments(List<Expr> arguments, List<SqlType> types) implements Statement {}

  /** What a mode of LOCK excludes: nothing, writers, or writers and locking readers. */
  enum TableLockStrength {
    NONE,
    SHARED,
    EXCLUSIVE
  }

  /**
   * LOCK.
   *
   * @param privilege what the mode requires
   */
  record LockTables(
      List<QualifiedName> names, TableLockStrength strength, Privilege privilege, boolean mayWait)
      implements Statement {}

  /** DO with a {@code body} in PL/pgSQL. */
  record Do(String body) implements Statement {}

  /** SET CONSTRAINTS. Empty {@code names} stand for ALL. */
  record SetConstraints(List<QualifiedName> names, ConstraintMode mode) implements Statement {}

  /** Evaluates {@code call} for its effect. A routine's SET takes this form. */
  record Perform(Expr.Call call) implements Statement {}

  /**
   * CREATE TABLE AS. {@code table} has no columns, and {@code columnNames} rename the first of
   * {@code query}.
   */
  record CreateTableAs(CreateTable table, List<String> columnNames, Query query, boolean withData)
      implements SchemaStatement {}

  /** CREATE TYPE ... AS (...). {@code attributes} has its name, and columns without constraints. */
  record CreateComposite(CreateTable attributes) implements SchemaStatement {}

  /** CREATE SEQUENCE. */
  record CreateSequence(QualifiedName name, boolean ifNotExists, SequenceOptions options)
      implements SchemaStatement {}

  /** CREATE EXTENSION. */
  record CreateExtension(
      String name, boolean ifNotExists, @Nullable String schema, @Nullable String version)
      implements SchemaStatement {}

  /** DROP EXTENSION. */
  record DropExtensions(List<String> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /** COMMENT ON EXTENSION. */
  record CommentOnExtension(String name, String text) implements SchemaStatement {}

  /** CREATE TYPE ... AS ENUM. */
  record CreateEnum(QualifiedName name, List<String> labels) implements SchemaStatement {}

  /** ALTER TYPE ... ADD VALUE. Without a {@code neighbor}, the label is the last. */
  record AddEnumLabel(
      QualifiedName name,
      boolean ifNotExists,
      String label,
      boolean isBefore,
      @Nullable String neighbor)
      implements SchemaStatement {}

  /** ALTER SEQUENCE. */
  record AlterSequence(QualifiedName name, SequenceOptions options) implements SchemaStatement {}

  /** CREATE [OR REPLACE] FUNCTION or PROCEDURE. */
  record CreateRoutine(RoutineSpecification routine, boolean replace) implements SchemaStatement {}

  /** The kinds of objects that COMMENT and {@link DropObjects} name. */
  enum ObjectKind {
    DOMAIN,
    TABLE,
    VIEW,
    INDEX,
    SEQUENCE,
    COLUMN,
    CONSTRAINT,
    TRIGGER,
    FUNCTION,
    PROCEDURE,
    TYPE,
    SCHEMA
  }

  /** The name of an object; a routine's may have {@code parameters}. */
  record ObjectName(
      QualifiedName name, @Nullable List<RoutineSpecification.Parameter> parameters) {}

  /** DROP SEQUENCE, FUNCTION, PROCEDURE or TYPE. */
  record DropObjects(ObjectKind kind, List<ObjectName> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /**
   * COMMENT ON.
   *
   * @param member the column or constraint of the table {@code name}; otherwise empty
   * @param text empty to remove the comment
   */
  record Comment(ObjectKind kind, ObjectName name, String member, String text)
      implements SchemaStatement {}

  /** A change of roles, owners or grants. */
  record ChangeAccess(String commandTag, AccessChange change) implements SchemaStatement {}

  /** CALL. */
  record Call(QualifiedName name, List<Expr> arguments) implements Statement {}

  /** CREATE TABLE. The parser moves column constraints into {@code constraints}. */
  record CreateTable(
      QualifiedName name,
      boolean ifNotExists,
      List<ColumnSpecification> columns,
      List<TableConstraint> constraints)
      implements SchemaStatement {}

  /** CREATE [OR REPLACE] VIEW. {@code sql} is the text of {@code query}. */
  record CreateView(QualifiedName name, boolean replace, List<String> columns, String sql)
      implements SchemaStatement {}

  /** DROP SCHEMA. */
  record DropSchemas(List<String> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /** The {@code creation} of a temporary table with ON COMMIT. */
  record CreateTemporary(CreateTable creation, boolean isDroppedAtCommit)
      implements SchemaStatement {}

  /** DROP VIEW. */
  record DropView(List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /** DROP TABLE. */
  record DropTable(List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /** ALTER TABLE. */
  record AlterTable(QualifiedName table, List<TableAction> actions) implements SchemaStatement {}

  /** ALTER TABLE IF EXISTS. */
  record IfTableExists(QualifiedName table, SchemaStatement alteration)
      implements SchemaStatement {}

  /** {@code ALTER TABLE ... SET (name = value, ...)}. */
  record SetTableParameters(QualifiedName table, Map<String, String> parameters)
      implements SchemaStatement {}

  /** TRUNCATE. */
  record Truncate(List<FromItem.Table> tables, boolean cascade, boolean restartsIdentity)
      implements SchemaStatement {}

  /**
   * VACUUM or ANALYZE.
   *
   * @param names empty for all tables
   */
  record Maintenance(String commandTag, List<QualifiedName> names) implements SchemaStatement {}

  /**
   * CREATE INDEX.
   *
   * @param name null when the name is to be generated
   */
  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      boolean unique,
      QualifiedName table,
      String method,
      List<IndexColumn> columns,
      List<String> includedColumns,
      @Nullable Expr predicate)
      implements SchemaStatement {}

  /** One key column of CREATE INDEX. */
  record IndexColumn(
      Expr value, @Nullable String operatorClass, boolean descending, boolean nullsFirst) {}

  /** REINDEX of an index or of a table. */
  record Reindex(QualifiedName name, boolean isTable) implements SchemaStatement {}

  /** ALTER INDEX ... RENAME TO. */
  record RenameIndex(QualifiedName name, String newName) implements SchemaStatement {}

  /** DROP INDEX. */
  record DropIndex(List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements SchemaStatement {}

  /**
   * The modes of BEGIN or SET TRANSACTION. A null component was not specified.
   *
   * @param isolationLevel in lower case, such as "read committed"
   */
  record TransactionModes(
      @Nullable String isolationLevel,
      @Nullable Boolean readOnly,
      @Nullable Boolean isDeferrable) {}

  /**
   * BEGIN or START TRANSACTION.
   *
   * @param commandTag "BEGIN" or "START TRANSACTION"
   */
  record Begin(TransactionModes modes, String commandTag) implements SessionStatement {}

  /** COMMIT or END. */
  record Commit() implements SessionStatement {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements SessionStatement {}

  /** RELEASE SAVEPOINT. */
  record ReleaseSavepoint(String name) implements SessionStatement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackToSavepoint(String name) implements SessionStatement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements SessionStatement {}

  /**
   * SET TRANSACTION.
   *
   * @param sessionDefault true for SET SESSION CHARACTERISTICS AS TRANSACTION
   */
  record SetTransaction(TransactionModes modes, boolean sessionDefault)
      implements SessionStatement {}

  /** SET TRANSACTION SNAPSHOT. */
  record SetSnapshot(String snapshotId) implements SessionStatement {}

  /**
   * SET [SESSION | LOCAL] name = value. SET TIME ZONE has the name "timezone".
   *
   * @param name in lower case, such as "muro.max_staleness"
   * @param value the unquoted values joined by ", "; null for DEFAULT
   */
  record SetVariable(String name, @Nullable String value, boolean local)
      implements SessionStatement {}

  /**
   * RESET.
   *
   * @param name in lower case; null for ALL
   */
  record Reset(@Nullable String name) implements SessionStatement {}

  /**
   * SHOW. SHOW TRANSACTION ISOLATION LEVEL has the name "transaction_isolation".
   *
   * @param name in lower case; null for ALL
   */
  record Show(@Nullable String name) implements SessionStatement {}

  /**
   * DEALLOCATE.
   *
   * @param name the prepared statement; null for ALL
   */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  /**
   * DISCARD.
   *
   * @param target "ALL", "PLANS", "SEQUENCES" or "TEMP"
   */
  record Discard(String target) implements SessionStatement {}

  /** CLOSE of a cursor or portal. A null {@code name} means all. */
  record Close(@Nullable String name) implements SessionStatement {}

  /** How FETCH and MOVE use their count. */
  enum FetchDirection {
    FORWARD,
    ABSOLUTE,
    RELATIVE
  }

  /**
   * FETCH, or MOVE unless {@code returnsRows}. BACKWARD is FORWARD with a negative {@code count}.
   */
  record Fetch(String cursorName, FetchDirection direction, long count, boolean returnsRows)
      implements SessionStatement {}

  /**
   * PREPARE of the statement {@code sql}.
   *
   * @param typeNames the text of each declared parameter type
   */
  record Prepare(String name, List<String> typeNames, String sql) implements SessionStatement {}

  /** EXECUTE of a prepared statement. */
  record Execute(String name, List<Expr> arguments) implements SessionStatement {}

  /** UNLISTEN *, which has no effect because no session can listen. */
  record UnlistenAll() implements SessionStatement {}
}
