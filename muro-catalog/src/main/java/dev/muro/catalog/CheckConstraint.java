package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.List;
import java.util.stream.Stream;

/**
 * A condition over a table's row that must not be false. With {@code isNotValid}, older rows may
 * violate it.
 */
public record CheckConstraint(String name, Expression condition, @AddedField boolean isNotValid) {
  /** Creates a check that all rows satisfy. */
  public CheckConstraint(String name, Expression condition) {
    this(name, condition, false);
  }

  /** Returns the checks of {@code table} and of its shadow. */
  public static Stream<CheckConstraint> streamChecks(TableDescriptor table) {
    return table.shadow() == null
        ? table.checks().stream()
        : Stream.concat(table.checks().stream(), table.shadow().table().checks().stream());
  }

  /** Returns whether a check of {@code table} or of its shadow calls a routine. */
  public static boolean callsRoutine(TableDescriptor table) {
    return streamChecks(table).anyMatch(check -> GatewayFunctions.callsRoutine(check.condition));
  }

  public List<String> listRoutineKeys() {
    return GatewayFunctions.listRoutineKeys(condition);
  }

  /** Returns the indexes of the columns that the condition reads. */
  public List<Integer> listColumns() {
    return Expressions.getReferencedColumns(condition).stream().boxed().toList();
  }
}
