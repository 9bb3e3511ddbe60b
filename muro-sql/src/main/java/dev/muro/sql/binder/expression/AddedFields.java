package dev.muro.sql.binder.expression;

import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableDescriptor;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.WholeRows;
import dev.muro.sql.binder.ddl.ViewColumnUsage;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.Expression;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a constructor or literal of a table's row, in a view, to the present columns: added ones
 * are NULL, and dropped ones are left out.
 */
public record AddedFields(BindContext context) {
  private static SqlArray selectFields(SqlArray row, List<Integer> positions) {
    List<@Nullable Object> values = new ArrayList<>();
    positions.forEach(position -> values.add(position < 0 ? null : row.get(position)));
    return SqlArray.of(Collections.nCopies(values.size(), ""), values);
  }

  /** Returns {@code value} for its conversion to the composite {@code type}, or an array of it. */
  public Expression adaptRow(Expression value, SqlType type) {
    Expr source = context.getWholeRows().findSource(value);
    TableDescriptor table =
        source != null && context.isInViewText()
            ? CompositeBinder.findRowTable(context, type)
            : null;
    if (source == null || table == null) {
      return value;
    }
    List<String> names = context.listColumnNames(table);
    List<Integer> known =
        IntStream.range(0, names.size())
            .filter(index -> !names.get(index).isEmpty())
            .boxed()
            .toList();
    if (source instanceof Expr.Row row && row.hasStar()) {
      // A dump could not leave out a part of the star.
      known.forEach(index -> context.recordColumnSource(value, table, index));
      ViewColumnUsage.createUseListener(context, value).run();
    }
    List<Integer> positions = StoredRows.mapFieldPositions(known, table);
    if (positions.equals(IntStream.range(0, known.size()).boxed().toList())) {
      return value;
    }
    if (source instanceof Expr.StringLiteral literal) {
      RowType original =
          new RowType("", Collections.nCopies(known.size(), new RowType.Field("", SqlType.TEXT)));
      boolean isArray = type.kind().isArray();
      SqlArray parsed =
          (SqlArray)
              TextFormat.parse(
                  literal.value(),
                  isArray ? original.toSqlType().getArrayType() : original.toSqlType(),
                  EvaluationContext.EMPTY);
      String text =
          TextFormat.format(
              isArray
                  ? parsed.mapElements(row -> selectFields((SqlArray) row, positions))
                  : selectFields(parsed, positions),
              ZoneOffset.UTC);
      context.editViewDefinition(definition -> definition.replaceLiteral(literal, text));
      return context.recordRowSource(Expression.Constant.of(text, SqlType.UNKNOWN), literal);
    }
    List<Expression> fields = Composites.findConstructorArguments(value);
    if (!(source instanceof Expr.Row row) || fields == null) {
      return value;
    }
    context.editViewDefinition(definition -> definition.replaceFields(row, positions));
    return WholeRows.constructRow(
        "",
        positions.stream()
            .map(
                position ->
                    new NamedValue(
                        "",
                        position < 0
                            ? Expression.Constant.of(null, SqlType.TEXT)
                            : fields.get(position)))
            .toList());
  }
}
