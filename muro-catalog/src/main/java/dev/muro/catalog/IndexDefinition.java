package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What CREATE INDEX declares. A null {@code name} is generated. Expressions read the table's row.
 */
public record IndexDefinition(
    @Nullable String name,
    String tableName,
    List<Column> columns,
    boolean unique,
    @Nullable Expression predicate,
    @Nullable IndexOptions options) {
  /** Creates the definition of an index of all rows. */
  public IndexDefinition(
      @Nullable String name, String tableName, List<Column> columns, boolean unique) {
    this(name, tableName, columns, unique, null, null);
  }

  /**
   * One key: the table's column {@code name}, or {@code expression}, for which {@code name} stands
   * in a generated index name.
   */
  public record Column(String name, boolean descending, @Nullable Expression expression) {
    public Column(String name, boolean descending) {
      this(name, descending, null);
    }
  }
}
