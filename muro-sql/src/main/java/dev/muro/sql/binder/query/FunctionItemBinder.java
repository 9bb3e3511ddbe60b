package dev.muro.sql.binder.query;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.Query;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.ddl.ViewDefinition;
import dev.muro.sql.binder.expression.CompositeBinder;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.FromBinder.Source;
import dev.muro.sql.binder.routine.RoutineCallBinder;
import dev.muro.types.Identifiers;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds the function calls among the items of {@code from}. */
record FunctionItemBinder(BindContext context, FromBinder from) {
  Source bindFunction(FromItem.Function item, Scope scope) {
    Query definition = SystemCatalogBinder.findFunctionQuery(item);
    if (definition != null) {
      QueryBlock block = new QueryBinder(context).bindQuery(definition, scope);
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
    if (columns.size() == 1 && columns.getFirst().type().kind() == TypeKind.COMPOSITE) {
      return bindFields(item, alias, relation, columns.getFirst(), position);
    }
    if (position != null) {
      names.add("ordinality");
      columns.add(position);
    }
    Source source = from.createSource(relation.project(columns, columns), alias, names);
    if (position == null && outputs.size() == 1) {
      recordResultType(source, outputs.getFirst().type());
    }
    return source;
  }

  /**
   * Returns the fields of {@code row}, a composite column of {@code rows}, and then its position.
   */
  private Source bindFields(
      FromItem.Function item,
      FromItem.Alias alias,
      Relation rows,
      ColumnReference row,
      @Nullable ColumnReference position) {
    List<Expression> values = new ArrayList<>(Composites.expandFields(row));
    values.add(position == null ? Expression.Constant.of(null, SqlType.INT8) : position);
    Relation fields = rows.project(values, context.createColumnsFor(values));
    TableDescriptor table = CompositeBinder.findRowTable(context, row.type());
    if (table != null) {
      context.recordFromItem(item, alias, table);
      return new TableRowBinder(context, table, alias)
          .bindFunctionRows(from, fields, item.withOrdinality());
    }
    return nameColumns(
        item, alias, fields, requireNonNull(row.type().rowType()).listFieldNames(), row.type());
  }

  private Source bindRoutineRows(FromItem.Function item, RoutineCallBinder.BoundCall call) {
    FromItem.Alias alias = FromBinder.getAlias(item.alias(), item.call().getQualifiedName().name());
    Relation rows = new RoutineCallBinder(context).planRows(call);
    String tableName = call.routine().resultTableName();
    if (tableName != null && context.getNames().getCatalog().findTable(tableName).isPresent()) {
      TableDescriptor table = context.getNames().getCatalog().getTable(tableName);
      context.recordFromItem(item, alias, table);
      return new TableRowBinder(context, table, alias)
          .bindFunctionRows(from, rows, item.withOrdinality());
    }
    SqlType type = call.routine().getResultType();
    // The views of earlier releases, which recorded no types, have such an output as one column.
    if (!call.routine().returnsFields()
        && type.kind() == TypeKind.COMPOSITE
        && context.getNames().requireType(type)) {
      return bindFields(item, alias, rows, rows.columns().getFirst(), rows.columns().getLast());
    }
    List<String> names =
        call.routine().resultColumns().stream()
            .map(column -> column.name().isEmpty() ? alias.name() : column.name())
            .toList();
    if (!call.routine().returnsFields() && type.kind() == TypeKind.COMPOSITE) {
      List<String> columnNames =
          item.withOrdinality() ? Relation.concatenate(names, List.of("ordinality")) : names;
      context.editViewDefinition(
          definition -> spellCompositeColumn(definition, item, alias, columnNames));
      // In such a view, the alias stands for a row with that one column.
      return from.createSource(rows, alias, columnNames);
    }
    return nameColumns(item, alias, rows, names, type);
  }

  /** Makes the printed {@code item} a subquery, whose select list keeps the result as one value. */
  private static void spellCompositeColumn(
      ViewDefinition definition, FromItem.Function item, FromItem.Alias alias, List<String> names) {
    String columns =
        FromBinder.applyColumnAliases(alias.name(), names, alias.columns()).stream()
            .map(Identifiers::quoteIfNeeded)
            .collect(Collectors.joining(", ", Identifiers.quoteIfNeeded(alias.name()) + "(", ")"));
    definition.wrapFunction(
        item,
        item.withOrdinality()
            ? "LATERAL (SELECT *, row_number() OVER () FROM (SELECT "
            : "LATERAL (SELECT ",
        (item.withOrdinality() ? ") \"?row?\") " : ") ") + columns);
  }

  /**
   * {@code rows} has the columns {@code names} of a result of {@code type}, and then a position.
   */
  private Source nameColumns(
      FromItem.Function item,
      FromItem.Alias alias,
      Relation rows,
      List<String> names,
      SqlType type) {
    if (item.withOrdinality()) {
      return from.createSource(rows, alias, Relation.concatenate(names, List.of("ordinality")));
    }
    Source source = from.createSource(rows, alias, names);
    recordResultType(source, type);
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
