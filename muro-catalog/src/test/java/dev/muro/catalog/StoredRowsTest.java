package dev.muro.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.function.PlanFunctions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the previous release has stored about rows keeps its meaning. */
class StoredRowsTest {
  private static final int NEW_ROW =
      TriggerDescriptor.getConditionColumn(TriggerDescriptor.WHOLE_ROW, true);

  /** A minus sign marks a dropped column. The condition selects the field "amount". */
  @ParameterizedTest
  @CsvSource({
    "id amount net, id gross amount, 1",
    "id legacy amount fee, id -legacy amount fee, 2",
    "id amount fee, id -legacy amount fee note, 2",
    "id legacy amount, id -renamed amount, 2"
  })
  void outdatedFieldFindsItsColumn(String fieldNames, String columnNames, int expectedIndex) {
    RowType type =
        new RowType(
            "former_name",
            Stream.of(fieldNames.split(" "))
                .map(name -> new RowType.Field(name, SqlType.INT4))
                .toList());
    TableDescriptor table = createTable(columnNames);
    Expression field =
        PlanFunctions.getField(
            new Expression.ColumnReference(NEW_ROW, type.toSqlType()),
            type.listFieldNames().indexOf("amount"),
            SqlType.INT4);

    assertThat(StoredRows.adaptCondition(field, table, table))
        .isEqualTo(
            new Expression.ColumnReference(
                TriggerDescriptor.getConditionColumn(expectedIndex, true), SqlType.INT4));
  }

  private static TableDescriptor createTable(String columnNames) {
    List<ColumnDescriptor> columns =
        Stream.of(columnNames.split(" "))
            .map(
                name ->
                    new ColumnDescriptor(
                        name.replace("-", ""), SqlType.INT4, false, null, name.startsWith("-")))
            .toList();
    return Catalog.EMPTY
        .createTable(
            new TableDefinition("payments", columns, null, List.of(), List.of(), List.of()), _ -> 0)
        .getTable("payments");
  }
}
