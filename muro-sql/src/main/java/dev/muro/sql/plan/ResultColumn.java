package dev.muro.sql.plan;

import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name and type of a column that a client receives. */
public record ResultColumn(String name, SqlType type, @Nullable Source source) {
  /** The column of a table or view that it repeats unchanged. Numbers start at 1. */
  public record Source(String relationName, int columnNumber) {}

  public ResultColumn(String name, SqlType type) {
    this(name, type, null);
  }

  /** Returns the fields of the composite {@code type}. */
  public static List<ResultColumn> listFields(SqlType type) {
    return type.getFields().stream()
        .map(field -> new ResultColumn(field.name(), field.type()))
        .toList();
  }

  /** Returns the row type {@code typeName} with {@code columns} as its fields. */
  public static RowType toRowType(String typeName, List<ResultColumn> columns) {
    return new RowType(
        typeName,
        columns.stream().map(column -> new RowType.Field(column.name(), column.type())).toList());
  }
}
