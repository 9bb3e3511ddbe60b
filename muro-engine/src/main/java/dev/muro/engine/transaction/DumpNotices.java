package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.SqlState;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.pgwire.engine.StatementContext;

/**
 * Tells the user of {@code pg_dump --verbose}, which prints notices, what the dump cannot contain.
 */
final class DumpNotices {
  private DumpNotices() {}

  /** pg_dump locks each table that it dumps, once. */
  static void reportOmittedConstraints(CompiledStatement statement, StatementContext context) {
    if (!statement.isTableLock()
        || !"pg_dump"
            .equals(context.getEvaluationContext().getSettings().get("application_name"))) {
      return;
    }
    Catalog catalog = statement.getSchema().catalog();
    for (String name : statement.listTableNames()) {
      if (TablePlacement.findEffective(catalog, catalog.getTable(name)).isPresent()) {
        context.reportNotice(
            SqlState.WARNING.getCode(),
            "the dump omits the placement constraint of table \"%s\"; see muro.placement_constraints, and set it again before the rows are restored"
                .formatted(name));
      }
    }
  }
}
