package dev.muro.catalog.postgres;

import dev.muro.catalog.Deferral;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.common.Bytes;
import dev.muro.types.Identifiers;
import dev.muro.types.expr.ExpressionPrinter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes {@code trigger} of {@code table} as a row of {@link BaseTable#TRIGGERS}. */
record TriggerRow(Definitions definitions, TableDescriptor table, TriggerDescriptor trigger) {
  private static final int ROW_BIT = 1;
  private static final int BEFORE_BIT = 2;
  private static final int FIRST_EVENT_BIT = 4;

  @Nullable Object[] createValues(long oid, long tableOid, long functionOid, long constraintOid) {
    int type = (trigger.isRowLevel() ? ROW_BIT : 0) | (trigger.isBefore() ? BEFORE_BIT : 0);
    for (TriggerDescriptor.Event event : trigger.events()) {
      type |= FIRST_EVENT_BIT << Arrays.asList(TriggerDescriptor.Event.values()).indexOf(event);
    }
    Deferral deferral = Objects.requireNonNullElse(trigger.deferral(), Deferral.NOT_DEFERRABLE);
    return new @Nullable Object[] {
      oid,
      tableOid,
      trigger.name(),
      functionOid,
      type,
      trigger.mode().name().substring(0, 1),
      constraintOid,
      deferral.isDeferrable(),
      deferral == Deferral.INITIALLY_DEFERRED,
      trigger.arguments().size(),
      CatalogRows.toColumnNumbers(table, trigger.updateColumns()),
      Bytes.wrap(
          trigger.arguments().stream()
              .map(argument -> argument + '\0')
              .collect(Collectors.joining())
              .getBytes(StandardCharsets.UTF_8)),
      formatCondition(),
      formatEventClause(),
      formatFiringClause(),
      trigger.arguments().stream()
          .map(ExpressionPrinter::printLiteral)
          .collect(Collectors.joining(", ", "(", ")"))
    };
  }

  /** Returns the definition up to the table's name. */
  private String formatEventClause() {
    String columns =
        trigger.updateColumns().stream().map(this::formatColumn).collect(Collectors.joining(", "));
    return "CREATE %sTRIGGER %s %s %s ON "
        .formatted(
            trigger.deferral() == null ? "" : "CONSTRAINT ",
            Identifiers.quoteIfNeeded(trigger.name()),
            trigger.isBefore() ? "BEFORE" : "AFTER",
            trigger.events().stream()
                .map(
                    event ->
                        event
                            + (event == TriggerDescriptor.Event.UPDATE && !columns.isEmpty()
                                ? " OF " + columns
                                : ""))
                .collect(Collectors.joining(" OR ")));
  }

  /** Returns the definition between the names of the table and of the function. */
  private String formatFiringClause() {
    String deferral =
        switch (trigger.deferral()) {
          case null -> "";
          case NOT_DEFERRABLE -> " NOT DEFERRABLE INITIALLY IMMEDIATE";
          case INITIALLY_IMMEDIATE -> " DEFERRABLE INITIALLY IMMEDIATE";
          case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
        };
    String condition = formatCondition();
    return "%s FOR EACH %s%s EXECUTE FUNCTION "
        .formatted(
            deferral,
            trigger.isRowLevel() ? "ROW" : "STATEMENT",
            condition == null ? "" : " WHEN (" + condition + ")");
  }

  private @Nullable String formatCondition() {
    return trigger.condition() == null
        ? null
        : definitions.formatExpression(trigger.condition(), this::formatConditionColumn);
  }

  private String formatConditionColumn(int conditionColumn) {
    int column = TriggerDescriptor.getTableColumn(conditionColumn);
    return (conditionColumn == TriggerDescriptor.getConditionColumn(column, true) ? "new." : "old.")
        + (column == TriggerDescriptor.WHOLE_ROW ? "*" : formatColumn(column));
  }

  private String formatColumn(int column) {
    return Identifiers.quoteIfNeeded(table.columns().get(column).name());
  }
}
