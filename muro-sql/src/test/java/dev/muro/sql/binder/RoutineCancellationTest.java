package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutineCancellationTest {
  /** With many schemas, that search is the longest part of a short statement. */
  @Test
  void searchForTheObjectsOfARoutineIsCancelled() {
    Catalog catalog = Catalog.EMPTY;
    String creation =
        "CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'";
    for (CatalogEdit edit : ((BoundStatement.ObjectChange) bindSql(creation, catalog)).edits()) {
      catalog = edit.applyTo(catalog, _ -> {});
    }
    Catalog withRoutine = catalog;
    CancellationScope cancelled =
        new CancellationScope(
            () -> {
              throw new MuroException(SqlState.QUERY_CANCELED, "statement timeout");
            });

    assertThatThrownBy(
            () -> cancelled.callCancellable(() -> bindSql("SELECT get_fee()", withRoutine)))
        .hasMessage("statement timeout");
  }

  private static BoundStatement.Action bindSql(String sql, Catalog catalog) {
    return Binder.bind(SqlParser.parse(sql).getFirst(), catalog, List.of(), List.of()).action();
  }
}
