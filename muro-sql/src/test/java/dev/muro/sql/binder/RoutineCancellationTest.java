package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutineCancellationTest {
  /** With many schemas, that search is the longest part of a short statement. */
  @Test
  void searchForTheObjectsOfARoutineIsCancelled() {
    Catalog withRoutine = createCatalogWithRoutine();
    CancellationScope cancelled =
        new CancellationScope(
            () -> {
              throw new MuroException(SqlState.QUERY_CANCELED, "statement timeout");
            });

    assertThatThrownBy(
            () -> cancelled.callCancellable(() -> bindSql("SELECT get_fee()", withRoutine)))
        .hasMessage("statement timeout");
  }

  @Test
  void searchScansTheTablesNoMoreOftenWithManySchemas() {
    assertThat(countTableScans(300)).isEqualTo(countTableScans(1));
  }

  private static int countTableScans(int schemaCount) {
    Catalog catalog =
        SchemaObjects.replaceObjects(
            createCatalogWithRoutine(),
            _ -> false,
            IntStream.range(0, schemaCount)
                .<SchemaObject>mapToObj(index -> new SchemaObject.Schema("tenant" + index))
                .toList());
    AtomicInteger scanCount = new AtomicInteger();
    Map<Integer, TableDescriptor> tables =
        new AbstractMap<>() {
          @Override
          public Set<Entry<Integer, TableDescriptor>> entrySet() {
            scanCount.incrementAndGet();
            return Set.of();
          }
        };
    bindSql(
        "SELECT get_fee()",
        new Catalog(
            catalog.version(),
            catalog.nextKeySpaceId(),
            tables,
            catalog.views(),
            catalog.objects()));
    return scanCount.get();
  }

  private static Catalog createCatalogWithRoutine() {
    Catalog catalog = Catalog.EMPTY;
    String creation =
        "CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'";
    for (CatalogEdit edit : ((BoundStatement.ObjectChange) bindSql(creation, catalog)).edits()) {
      catalog = edit.applyTo(catalog, _ -> {});
    }
    return catalog;
  }

  private static BoundStatement.Action bindSql(String sql, Catalog catalog) {
    return Binder.bind(SqlParser.parse(sql).getFirst(), catalog, List.of(), List.of()).action();
  }
}
