package dev.muro.sql.binder;

import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The columns of tables and views that a statement's columns repeat unchanged. */
public final class ColumnSources {
  private final Map<ColumnReference, ResultColumn.Source> sources = new HashMap<>();

  /** Declares that {@code columns} are those of the relation {@code relationName}, in its order. */
  public void addRelation(String relationName, List<ColumnReference> columns) {
    for (int index = 0; index < columns.size(); index++) {
      sources.put(columns.get(index), new ResultColumn.Source(relationName, index + 1));
    }
  }

  /** Declares that {@code columns} have the corresponding {@code values}. */
  public void addProjection(List<? extends Expression> values, List<ColumnReference> columns) {
    for (int index = 0; index < values.size(); index++) {
      ResultColumn.Source source = findSource(values.get(index));
      if (source != null) {
        sources.put(columns.get(index), source);
      }
    }
  }

  public ResultColumn describeColumn(String name, Expression value) {
    return new ResultColumn(name, value.type(), findSource(value));
  }

  private ResultColumn.@Nullable Source findSource(Expression value) {
    return value instanceof ColumnReference column ? sources.get(column) : null;
  }
}
