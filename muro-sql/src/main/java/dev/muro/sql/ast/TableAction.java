package dev.muro.sql.ast;

import dev.muro.catalog.ReplicaIdentity;
import dev.muro.catalog.TriggerDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One clause of ALTER TABLE. */
public sealed interface TableAction {
  /** ADD COLUMN, with the constraints that are written on the column. */
  record AddColumn(
      ColumnSpecification column, List<TableConstraint> constraints, boolean ifNotExists)
      implements TableAction {}

  /** DROP COLUMN. */
  record DropColumn(String name, boolean ifExists, boolean cascade) implements TableAction {}

  /** RENAME COLUMN. */
  record RenameColumn(String name, String newName) implements TableAction {}

  /** RENAME TO. */
  record RenameTable(String newName) implements TableAction {}

  /** SET DEFAULT, or DROP DEFAULT if {@code value} is null. */
  record SetDefault(String column, @Nullable Expr value) implements TableAction {}

  /** SET NOT NULL or DROP NOT NULL. */
  record SetNotNull(String column, boolean notNull) implements TableAction {}

  /** ADD CONSTRAINT. */
  record AddConstraint(TableConstraint constraint) implements TableAction {}

  /** DROP CONSTRAINT. */
  record DropConstraint(String name, boolean ifExists, boolean cascade) implements TableAction {}

  /** ALTER COLUMN ... ADD GENERATED. */
  record AddIdentity(String column, ColumnSpecification.Identity identity) implements TableAction {}

  /** ALTER COLUMN ... RESTART or SET CACHE. */
  record AlterIdentity(String column, SequenceOptions options) implements TableAction {}

  /** ALTER COLUMN ... DROP IDENTITY. */
  record DropIdentity(String column) implements TableAction {}

  /**
   * ENABLE or DISABLE TRIGGER. A null {@code name} stands for ALL, which {@code includesKeys}, and
   * USER.
   */
  record SetTriggerMode(@Nullable String name, boolean includesKeys, TriggerDescriptor.Mode mode)
      implements TableAction {}

  /** ALTER COLUMN ... TYPE. {@code value} is that of USING, or else the column. */
  record SetType(String column, TypeName type, Expr value) implements TableAction {}

  /** REPLICA IDENTITY. Only USING INDEX has an {@code indexName}. */
  record SetReplicaIdentity(ReplicaIdentity.Kind kind, @Nullable String indexName)
      implements TableAction {}

  /** VALIDATE CONSTRAINT. */
  record ValidateConstraint(String name) implements TableAction {}

  /** RENAME CONSTRAINT. */
  record RenameConstraint(String name, String newName) implements TableAction {}
}
