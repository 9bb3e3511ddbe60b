package dev.muro.catalog.postgres;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.IndexOptions;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.Extension;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Adds to {@code rows} the relation, the columns and the keys of {@code index} as it was declared.
 */
record IndexRows(CatalogRows rows, TableDescriptor table, IndexDescriptor index) {
  private static final long DESCENDING_OPTION = 1;
  private static final long NULLS_FIRST_OPTION = 2;

  void addRows(long oid, long tableOid, int ownerId) {
    Definitions definitions = rows.getDefinitions();
    IndexOptions options = index.options();
    String method = options == null ? "btree" : options.method();
    List<Expression> keys = Definitions.listKeyValues(table, index);
    List<String> clauses = Definitions.listKeyClauses(table, index);
    List<Expression> columns = new ArrayList<>(keys);
    if (options != null) {
      options
          .includedColumns()
          .forEach(
              column ->
                  columns.add(
                      new Expression.ColumnReference(column, table.columns().get(column).type())));
    }
    rows.addRow(
        BaseTable.RELATIONS,
        oid,
        index.name(),
        "i",
        0,
        columns.size(),
        0,
        false,
        false,
        definitions.formatIndex(table, index),
        ownerId,
        null,
        OperatorClass.getMethodOid(method));
    Set<String> names = new HashSet<>();
    for (int position = 0; position < columns.size(); position++) {
      String baseName = deriveColumnName(columns.get(position));
      String name = baseName;
      for (int number = 1; !names.add(name); number++) {
        name = baseName + number;
      }
      rows.addPlainColumn(oid, position, name, columns.get(position).type(), null);
    }
    List<String> expressions =
        keys.stream()
            .filter(key -> !(key instanceof Expression.ColumnReference))
            .map(key -> definitions.formatExpression(table, key, index.listSpellings()))
            .toList();
    rows.addRow(
        BaseTable.INDEXES,
        oid,
        tableOid,
        index.unique(),
        Definitions.isPrimaryKey(table, index),
        CatalogRows.toColumnNumbers(
            table,
            columns.stream()
                .map(key -> key instanceof Expression.ColumnReference column ? column.index() : -1)
                .toList()),
        CatalogRows.toArray(clauses, IndexRows::encodeOrder),
        expressions.isEmpty() ? null : String.join(", ", expressions),
        index.predicate() == null
            ? null
            : definitions.formatExpression(table, index.predicate(), index.listSpellings()),
        index.isValid(),
        SqlArray.of(
            IntStream.range(0, keys.size())
                .mapToObj(
                    position ->
                        OperatorClass.ofKey(
                                method, keys.get(position).type().kind(), clauses.get(position))
                            .getOid())
                .toList()),
        CatalogRows.toArray(columns, key -> definitions.formatIndexKey(table, index, key)));
  }

  private static long encodeOrder(String keyClause) {
    boolean isDescending = keyClause.contains(" DESC");
    boolean hasNullsFirst =
        isDescending ? !keyClause.contains("NULLS LAST") : keyClause.contains("NULLS FIRST");
    return (isDescending ? DESCENDING_OPTION : 0) | (hasNullsFirst ? NULLS_FIRST_OPTION : 0);
  }

  private String deriveColumnName(Expression key) {
    return switch (key) {
      case Expression.ColumnReference column -> table.columns().get(column.index()).name();
      case Expression.Call call when Character.isLetter(call.getName().charAt(0)) ->
          call.getName().replace(Extension.PREFIX, "");
      case Expression.Cast cast -> {
        String name = deriveColumnName(cast.operand());
        yield name.equals("expr") && cast.explicit() ? cast.type().kind().getCatalogName() : name;
      }
      case Expression.Coalesce _ -> "coalesce";
      case Expression.Case _ -> "case";
      default -> "expr";
    };
  }
}
