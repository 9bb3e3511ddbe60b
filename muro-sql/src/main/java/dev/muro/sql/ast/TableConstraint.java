package dev.muro.sql.ast;

import dev.muro.catalog.ReferentialAction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constraint of CREATE TABLE, whether written on a column or on the table. */
public sealed interface TableConstraint {
  /** Returns the name from the CONSTRAINT clause, or null when it is to be generated. */
  @Nullable String name();

  /** PRIMARY KEY. */
  record PrimaryKey(@Nullable String name, List<String> columns) implements TableConstraint {}

  /** UNIQUE. */
  record Unique(@Nullable String name, List<String> columns) implements TableConstraint {}

  /** CHECK. */
  record Check(@Nullable String name, Expr condition) implements TableConstraint {}

  /**
   * FOREIGN KEY.
   *
   * @param referencedColumns empty for the referenced table's primary key
   */
  record ForeignKey(
      @Nullable String name,
      List<String> columns,
      QualifiedName referencedTable,
      List<String> referencedColumns,
      ReferentialAction onUpdate,
      ReferentialAction onDelete,
      List<String> deleteColumns)
      implements TableConstraint {}

  /** A constraint with NOT VALID. */
  record NotValid(TableConstraint constraint) implements TableConstraint {
    @Override
    public @Nullable String name() {
      return constraint.name();
    }
  }
}
