package dev.muro.server.status;

import dev.muro.sql.plan.ResultColumn;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A system view with one row for each element of type {@code T}. */
final class ViewDefinition<T> {
  private final String schema;
  private final String name;
  private final Function<EvaluationContext, List<T>> source;
  private final List<ResultColumn> columns = new ArrayList<>();
  private final List<Function<T, @Nullable Object>> accessors = new ArrayList<>();

  ViewDefinition(String name, Supplier<List<T>> source) {
    this("muro", name, _ -> source.get());
  }

  ViewDefinition(String schema, String name, Function<EvaluationContext, List<T>> source) {
    this.schema = schema;
    this.name = name;
    this.source = source;
  }

  ViewDefinition<T> addColumn(
      String columnName, SqlType type, Function<T, @Nullable Object> value) {
    columns.add(new ResultColumn(columnName, type));
    accessors.add(value);
    return this;
  }

  String getQualifiedName() {
    return schema + "." + name;
  }

  SystemView toSystemView() {
    return new SystemView(schema, name, List.copyOf(columns));
  }

  List<@Nullable Object[]> readRows(EvaluationContext context) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (T element : source.apply(context)) {
      rows.add(accessors.stream().map(accessor -> accessor.apply(element)).toArray());
    }
    return rows;
  }
}
