package dev.muro.catalog;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** A composite type. Its attributes never change. */
public record CompositeDescriptor(RowType rowType) implements SchemaObject, UserType {
  @Override
  public String name() {
    return rowType.name();
  }

  @Override
  public SqlType toSqlType() {
    return rowType.toSqlType();
  }

  /** Adds this type, or fails with 42710. */
  public Catalog addTo(Catalog catalog) {
    if (UserType.findType(catalog, name()).isPresent() || catalog.containsSettledName(name())) {
      throw new MuroException(SqlState.DUPLICATE_OBJECT, "type \"" + name() + "\" already exists");
    }
    return SchemaObjects.replaceObjects(catalog, _ -> false, List.of(this));
  }

  @Override
  public Catalog dropFrom(Catalog catalog) {
    Catalog result = SchemaObjects.replaceObjects(catalog, this::equals, List.of());
    List<SqlType> usedTypes = new ArrayList<>();
    UnaryOperator<SqlType> collector =
        type -> {
          usedTypes.add(type);
          return type;
        };
    for (TableDescriptor table : result.tables().values()) {
      for (TableDescriptor form :
          table.shadow() == null ? List.of(table) : List.of(table, table.shadow().table())) {
        usedTypes.add(RowTypes.describeRow(form).toSqlType());
        var _ =
            form.mapDefinitions(
                UnaryOperator.identity(),
                expression -> Expressions.mapTypes(expression, collector));
      }
    }
    result.views().values().forEach(view -> usedTypes.addAll(view.columnTypes()));
    UserType.listTypes(result).forEach(type -> usedTypes.add(type.toSqlType()));
    if (usedTypes.stream().anyMatch(type -> RowTypes.containsRowType(type, name()))
        || !RowTypes.listRoutinesUsing(result, name()).isEmpty()) {
      throw Views.createDependencyError("type " + name(), "another object");
    }
    return result;
  }
}
