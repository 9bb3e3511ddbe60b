package dev.muro.sql.binder.routine;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.binder.RelationResolver;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the types of routines' parameters and variables. */
public record VariableTypeResolver(Catalog catalog) {
  /** Returns the scalar type, or {@link SqlType#RECORD} for {@code record} and row types. */
  public SqlType resolveType(VariableType type) {
    return switch (type) {
      case VariableType.Resolved resolved -> resolved.type();
      case VariableType.OfColumn(String tableName, String column) -> {
        TableDescriptor table = catalog.getTable(tableName);
        yield table.columns().get(table.getColumnIndex(column)).type();
      }
      case VariableType.Named(TypeName name) ->
          name.name().equals("record") || findRowType(type) != null
              ? SqlType.RECORD
              : new RelationResolver(catalog, List.of()).resolveType(name);
    };
  }

  /** Returns the columns of the table that {@code type} names, or null. */
  public @Nullable List<ResultColumn> findRowType(VariableType type) {
    return type instanceof VariableType.Named(TypeName name)
        ? catalog
            .findTable(name.name())
            .map(
                table ->
                    table.columns().stream()
                        .filter(column -> !column.hidden())
                        .map(column -> new ResultColumn(column.name(), column.type()))
                        .toList())
            .orElse(null)
        : null;
  }
}
