package dev.muro.sql.binder.query;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.ddl.ViewDefinition;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Binds the whole row of the FROM item {@code alias}, which has the rows of {@code table}. As in
 * PostgreSQL, that row has the present columns and names, also in the text of an older view.
 */
record TableRowBinder(BindContext context, TableDescriptor table, FromItem.Alias alias) {
  /** {@code values} has a value for each column of the table, at the same index. */
  Expression bindRow(List<ColumnReference> values, List<ColumnReference> primaryKey) {
    List<ColumnReference> fields = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      if (!table.columns().get(index).hidden()) {
        ColumnReference field = values.get(index);
        fields.add(field);
        if (context.findOrigin(field) == null) {
          context.setOrigin(
              field,
              new BindContext.ColumnOrigin(
                  alias.name(), ViewDefinition.nameAddedColumn(alias, index), primaryKey));
        }
      }
    }
    context.editViewDefinition(definition -> definition.recordWholeRow(alias));
    return Composites.construct(RowTypes.describeRow(table), fields);
  }

  /**
   * Returns the result of a function as a FROM item. {@code rows} has the visible columns of the
   * table and a position. The scope has the columns that the text knows.
   */
  FromBinder.Source bindFunctionRows(FromBinder from, Relation rows, boolean withOrdinality) {
    List<String> columnNames = context.listColumnNames(table);
    Iterator<ColumnReference> fields = rows.columns().iterator();
    List<Expression> values = new ArrayList<>();
    for (ColumnDescriptor column : table.columns()) {
      values.add(column.hidden() ? Expression.Constant.of(null, column.type()) : fields.next());
    }
    values.add(rows.columns().getLast());
    List<ColumnReference> outputs = context.createColumnsFor(values);
    List<String> names = new ArrayList<>();
    List<ColumnReference> known = new ArrayList<>();
    for (int index = 0; index < columnNames.size(); index++) {
      if (!columnNames.get(index).isEmpty()) {
        names.add(columnNames.get(index));
        known.add(outputs.get(index));
        context.recordColumnSource(outputs.get(index), table, index);
      }
    }
    if (withOrdinality) {
      names.add("ordinality");
      known.add(outputs.getLast());
    }
    Scope scope = from.createScope(alias, names, known, List.of());
    if (!withOrdinality) {
      context.getWholeRows().recordRow(scope.columns(), () -> bindRow(outputs, List.of()));
    }
    return new FromBinder.Source(rows.project(values, outputs), scope);
  }
}
