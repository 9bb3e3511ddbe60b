package dev.muro.sql.ast;

import dev.muro.catalog.ReferentialAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /**
   * Returns {@code constraints} without each UNIQUE that repeats the primary key or an earlier one.
   * A remaining key without a name takes that of its repetition.
   */
  static List<TableConstraint> mergeEqualKeys(List<TableConstraint> constraints) {
    Map<List<String>, Integer> indexesByColumns = new HashMap<>();
    List<TableConstraint> merged = new ArrayList<>();
    for (TableConstraint constraint : constraints) {
      if (constraint instanceof PrimaryKey key) {
        indexesByColumns.put(key.columns(), merged.size());
        merged.add(key);
      }
    }

    for (TableConstraint constraint : constraints) {
      if (constraint instanceof Unique key && indexesByColumns.containsKey(key.columns())) {
        int index = indexesByColumns.get(key.columns());
        if (merged.get(index).name() == null) {
          merged.set(
              index,
              merged.get(index) instanceof PrimaryKey
                  ? new PrimaryKey(key.name(), key.columns())
                  : key);
        }
      } else if (!(constraint instanceof PrimaryKey)) {
        if (constraint instanceof Unique key) {
          indexesByColumns.put(key.columns(), merged.size());
        }
        merged.add(constraint);
      }
    }
    return merged;
  }
}
