package dev.muro.sql.binder.expression;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.WholeRows;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a constructor or literal of a table's row, in a view, NULL for the columns added since. */
public record AddedFields(BindContext context) {
  /**
   * Returns {@code value}, which is bound from {@code source}, for a conversion to {@code type}.
   */
  public Expression addNulls(Expr source, Expression value, SqlType type) {
    TableDescriptor table =
        context.isInViewText() && type.kind() == TypeKind.COMPOSITE
            ? CompositeBinder.findRowTable(context, type)
            : null;
    List<Expression> fields =
        source instanceof Expr.Row ? Composites.findConstructorArguments(value) : null;
    if (table == null || (fields == null && !(source instanceof Expr.StringLiteral))) {
      return value;
    }
    List<String> names = context.listColumnNames(table);
    int addedCount = type.getFields().size();
    for (int index = 0; index < names.size(); index++) {
      if (!names.get(index).isEmpty()) {
        // The text assigns by position, so it depends on each column.
        context.recordColumnSource(value, table, index);
        addedCount--;
      }
    }
    context.getUseListener(value).run();
    return addedCount <= 0 ? value : addNulls(source, fields, addedCount);
  }

  private Expression addNulls(Expr source, @Nullable List<Expression> fields, int addedCount) {
    if (source instanceof Expr.StringLiteral literal) {
      String text = literal.value().strip().replaceFirst("\\)$", ",".repeat(addedCount) + ")");
      context.editViewDefinition(definition -> definition.replaceLiteral(literal, text));
      return Expression.Constant.of(text, SqlType.UNKNOWN);
    }
    context.editViewDefinition(
        definition -> definition.appendFields(source, ", NULL".repeat(addedCount)));
    return WholeRows.constructRow(
        "",
        Stream.concat(
                requireNonNull(fields).stream(),
                Collections.nCopies(addedCount, Expression.Constant.of(null, SqlType.TEXT))
                    .stream())
            .map(field -> new NamedValue("", field))
            .toList());
  }
}
