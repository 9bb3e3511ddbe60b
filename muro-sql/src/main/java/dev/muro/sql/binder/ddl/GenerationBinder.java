package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.TablePartition;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Volatility;
import java.util.List;

/** Binds the expressions of generated columns, and stores them in the mutable {@code columns}. */
public record GenerationBinder(
    BindContext context,
    SchemaBinder definitions,
    String tableName,
    List<ColumnDescriptor> columns) {
  /** Binds those of {@code specifications}, which describe the last of {@code columns}. */
  void bindColumns(List<ColumnSpecification> specifications) {
    int firstIndex = columns.size() - specifications.size();
    for (int index = firstIndex; index < columns.size(); index++) {
      Expr generation = specifications.get(index - firstIndex).generation();
      if (generation != null) {
        columns.set(index, bindColumn(columns.get(index), generation));
      }
    }
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).isGenerated()
          && !GeneratedColumns.listReaders(columns, index).isEmpty()) {
        throw new MuroException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"%s\" in a generation expression"
                .formatted(columns.get(index).name()));
      }
    }
  }

  private ColumnDescriptor bindColumn(ColumnDescriptor column, Expr generation) {
    if (column.defaultValue() != null) {
      throw SqlErrors.createSyntaxError(
          "serial column \"" + column.name() + "\" cannot have a generation expression");
    }
    Expression value =
        context
            .getBuilder()
            .coerceForAssignment(
                definitions.bindOverColumns(
                    generation, tableName, columns, "generation expressions"),
                column.type(),
                column.name());
    if (Expressions.getVolatility(value) != Volatility.IMMUTABLE) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "the generation expression of column \"" + column.name() + "\" is not immutable");
    }
    return new ColumnDescriptor(
        column.name(),
        column.type(),
        column.notNull(),
        GeneratedColumns.markExpression(value, column.type()),
        false);
  }

  /** Returns the source of {@code copy}. That of a whole table lacks its generated columns. */
  public static Statement omitGeneratedColumns(BindContext context, Statement.CopyTo copy) {
    QualifiedName name = copy.wholeTable();
    if (name == null) {
      return copy.source();
    }
    Catalog catalog = context.getNames().getCatalog();
    String storedName = context.getNames().resolveRelation(name).name();
    return catalog
        .findTable(storedName)
        .or(() -> TablePartition.find(catalog, storedName).map(TablePartition::parent))
        .filter(table -> !GeneratedColumns.listColumns(table).isEmpty())
        .<Statement>map(
            table -> Statement.CopyTo.selectColumns(name, GeneratedColumns.listOtherNames(table)))
        .orElse(copy.source());
  }
}
