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
}
