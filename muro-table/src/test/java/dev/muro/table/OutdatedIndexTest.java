package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.TableDefinition;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionBuilder;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partial index of protocol version 8 lacks a row whose back reference that release missed. */
class OutdatedIndexTest {
  private final MemoryTransaction store = new MemoryTransaction();

  @Test
  void refusesADuplicateOfARowWithoutAnEntry() {
    List<ColumnDescriptor> columns =
        List.of(new ColumnDescriptor("code", SqlType.TEXT, false, null, false));
    Catalog created =
        Catalog.EMPTY.createTable(
            new TableDefinition("codes", columns, null, List.of(), List.of(), List.of()), _ -> 0);
    Expression matches =
        new ExpressionBuilder((_, _) -> {})
            .buildOperator(
                "~",
                List.of(
                    new Expression.ColumnReference(0, SqlType.TEXT),
                    Expression.Constant.of("(?:(.))*a\\1", SqlType.TEXT)));
    Catalog indexed =
        created.createIndex(
            new IndexDefinition(
                "repeats",
                "codes",
                List.of(new IndexDefinition.Column("code", false)),
                true,
                matches,
                null));

    insertCode(created);

    assertThatThrownBy(() -> insertCode(indexed))
        .hasMessageContaining("unique constraint \"repeats\"");
  }

  private void insertCode(Catalog catalog) {
    Object[] row = new Object[catalog.getTable("codes").columns().size()];
    row[0] = "babc";
    new TableWriter(catalog, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE)
        .insertRows(catalog.getTable("codes"), Collections.singletonList(row));
  }
}
