package dev.muro.sql.binder.routine;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the types of routines' parameters and variables. */
public record VariableTypeResolver(NameResolver names) {
  /** Returns the scalar type, or {@link SqlType#RECORD} for {@code record} and row types. */
  public SqlType resolveType(VariableType type) {
    return switch (type) {
      case VariableType.Resolved resolved ->
          resolved.type().kind() == TypeKind.COMPOSITE ? SqlType.RECORD : resolved.type();
      case VariableType.OfColumn(QualifiedName tableName, String column) -> {
        TableDescriptor table = names.resolveTable(tableName);
        yield table.columns().get(table.getColumnIndex(column)).type();
      }
      case VariableType.Named(TypeName name) ->
          name.name().equals("record") || findRowType(type) != null
              ? SqlType.RECORD
              : names.resolveType(name);
    };
  }

  /** Returns the columns of the table that {@code type} names, or null. */
  public @Nullable List<ResultColumn> findRowType(VariableType type) {
    if (type instanceof VariableType.Resolved(SqlType resolved)
        && resolved.kind() == TypeKind.COMPOSITE) {
      return ResultColumn.listFields(resolved);
    }
    return type instanceof VariableType.Named(TypeName name)
        ? names
            .findRowType(name)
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
