package dev.muro.sql.binder.routine;

import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the types of routines' parameters and variables. */
public record VariableTypeResolver(NameResolver names) {
  /** Returns the scalar type, or {@link SqlType#RECORD} for {@code record} and row types. */
  public SqlType resolveType(VariableType type) {
    SqlType declared = resolveDeclaredType(type);
    return declared.kind() == TypeKind.COMPOSITE ? SqlType.RECORD : declared;
  }

  /** As {@link #resolveType}, but keeps a row type. */
  public SqlType resolveDeclaredType(VariableType type) {
    return switch (type) {
      case VariableType.Resolved resolved -> resolved.type();
      case VariableType.OfColumn(QualifiedName tableName, String column) -> {
        TableDescriptor table = names.resolveTable(tableName);
        yield table.columns().get(table.getColumnIndex(column)).type();
      }
      case VariableType.Named(TypeName name) ->
          name.name().equals("record") ? SqlType.RECORD : names.resolveType(name);
    };
  }

  /** Returns the fields of {@code type}, or null if it is no row type. */
  public @Nullable List<ResultColumn> findRowType(VariableType type) {
    SqlType declared = resolveDeclaredType(type);
    return declared.kind() == TypeKind.COMPOSITE ? ResultColumn.listFields(declared) : null;
  }

  /** Returns the row type of a function's result, which may also be that of a view, or null. */
  public @Nullable RowType findResultRow(VariableType type) {
    if (type instanceof VariableType.Named(TypeName name)
        && !name.isArray()
        && !SqlType.isBuiltInName(name.name())) {
      ViewDescriptor view =
          names.findView(names.resolveRelation(new QualifiedName(name.schema(), name.name())));
      if (view != null && TablePartition.find(names.getCatalog(), view.name()).isEmpty()) {
        return new RowType(
            view.name(),
            IntStream.range(0, view.columnNames().size())
                .mapToObj(
                    index ->
                        new RowType.Field(
                            view.columnNames().get(index), view.columnTypes().get(index)))
                .toList());
      }
    }
    SqlType declared = resolveDeclaredType(type);
    return declared.kind() == TypeKind.COMPOSITE ? declared.rowType() : null;
  }
}
