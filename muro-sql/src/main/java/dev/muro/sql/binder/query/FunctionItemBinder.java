package dev.muro.sql.binder.query;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.CompositeBinder;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.FromBinder.Source;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expression.ColumnReference;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.SetFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Binds the function calls among the items of {@code from}. */
record FunctionItemBinder(BindContext context, FromBinder from) {
  Source bindFunction(FromItem.Function item, Scope scope) {
    if (item.call().name().equals("pg_options_to_table")) {
      QueryBlock block =
          new QueryBinder(context).bindQuery(SystemCatalogBinder.createOptionsQuery(item), scope);
      return from.createSource(
          new BlockPlanner(context).planBlock(block),
          FromBinder.getAlias(item.alias(), item.call().getQualifiedName().name()),
          block.getOutputNames());
    }
    Expr.Call call = item.call();
    FromItem.Alias alias = FromBinder.getAlias(item.alias(), call.getQualifiedName().name());
    ExpressionBinder binder = new ExpressionBinder(context, scope, "functions in FROM");
    RoutineCallBinder.BoundCall routineCall =
        new RoutineCallBinder(context).bindCall(call, binder, false);
    if (routineCall != null) {
      return bindRoutineRows(item, routineCall);
    }
    NamedValue systemCall = new SystemCatalogBinder(context).bindCall(call, binder);
    List<SetFunctions.Column> outputs;
    if (systemCall != null
        && context.findDeferredValue(systemCall.value())
            instanceof DeferredValue.Element(Expression array)) {
      outputs =
          List.of(new SetFunctions.Column(systemCall.name(), array, systemCall.value().type()));
    } else if (SetFunctions.isSetFunction(call.name())) {
      outputs =
          SetFunctions.buildColumns(
              context.getBuilder(), call.name(), binder.bindAll(call.arguments()));
    } else {
      Expression value = binder.bind(call);
      outputs =
          List.of(
              new SetFunctions.Column(
                  null, PlanFunctions.construct(List.of(value), SqlType.RECORD), value.type()));
    }
    List<String> names =
        new ArrayList<>(
            outputs.stream()
                .map(output -> Objects.requireNonNullElse(output.name(), alias.name()))
                .toList());
    List<ColumnReference> columns =
        new ArrayList<>(
            outputs.stream().map(output -> context.createColumn(output.type())).toList());
    ColumnReference position = item.withOrdinality() ? context.createColumn(SqlType.INT8) : null;
    Relation relation =
        new RowSetPlanner(context)
            .expandSets(
                Relation.SINGLE_ROW,
                outputs.stream().map(SetFunctions.Column::array).toList(),
                List.copyOf(columns),
                position);
    RowType rowType =
        columns.size() == 1 && columns.getFirst().type().kind() == TypeKind.COMPOSITE
            ? columns.getFirst().type().rowType()
            : null;
    TableDescriptor table =
        rowType == null ? null : CompositeBinder.findRowTable(context, columns.getFirst().type());
    if (table != null) {
      List<Expression> fields = new ArrayList<>(Composites.expandFields(columns.getFirst()));
      fields.add(position == null ? Expression.Constant.of(null, SqlType.INT8) : position);
      context.recordFromItem(item, alias, table);
      return new TableRowBinder(context, table, alias)
          .bindFunctionRows(
              from, relation.project(fields, context.createColumnsFor(fields)), position != null);
    }
    List<Expression> values = new ArrayList<>(columns);
    if (rowType != null) {
      values = new ArrayList<>(Composites.expandFields(columns.getFirst()));
      columns = new ArrayList<>(context.createColumnsFor(values));
      names = new ArrayList<>(rowType.listFieldNames());
    }
    if (position != null) {
      names.add("ordinality");
      columns.add(position);
      values.add(position);
    }
    Source source = from.createSource(relation.project(values, columns), alias, names);
    if (position == null && outputs.size() == 1) {
      recordResultType(source, outputs.getFirst().type());
    }
    return source;
  }

  private Source bindRoutineRows(FromItem.Function item, RoutineCallBinder.BoundCall call) {
    FromItem.Alias alias = FromBinder.getAlias(item.alias(), item.call().getQualifiedName().name());
    Relation rows = new RoutineCallBinder(context).planRows(call);
    String tableName = call.routine().resultTableName();
    if (tableName != null && context.getNames().getCatalog().containsName(tableName)) {
      TableDescriptor table = context.getNames().getCatalog().getTable(tableName);
      context.recordFromItem(item, alias, table);
      return new TableRowBinder(context, table, alias)
          .bindFunctionRows(from, rows, item.withOrdinality());
    }
    List<String> names = new ArrayList<>();
    call.routine()
        .resultColumns()
        .forEach(column -> names.add(column.name().isEmpty() ? alias.name() : column.name()));
    if (item.withOrdinality()) {
      names.add("ordinality");
    }
    Source source = from.createSource(rows, alias, names);
    if (!item.withOrdinality()) {
      recordResultType(source, call.routine().getResultType());
    }
    return source;
  }

  /** The alias of a function stands for its result, which need not be a row. */
  private void recordResultType(Source source, SqlType type) {
    List<NamedValue> columns = source.scope().columns();
    RowType rowType = type.rowType();
    if (columns.size() == 1 && columns.getFirst().value().type().equals(type)) {
      context.getWholeRows().recordRow(columns, columns.getFirst()::value);
    } else if (rowType != null && !rowType.isAnonymous()) {
      from.recordNamedRow(source, rowType.name(), rowType.listFieldNames());
    }
  }
}
