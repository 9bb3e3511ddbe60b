package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ManyTablesTest {
  /** The node loop lists the families for each group that it leads. */
  @Test
  void listingFamiliesDoesNotScanAllTablesForEachTable() {
    Catalog catalog = createCatalog();
    AtomicInteger scanCount = new AtomicInteger();
    Map<Integer, TableDescriptor> tables = catalog.tables();
    Catalog observed =
        catalog.withTables(
            new AbstractMap<>() {
              @Override
              public Set<Map.Entry<Integer, TableDescriptor>> entrySet() {
                scanCount.incrementAndGet();
                return tables.entrySet();
              }
            });
    assertThat(observed.listFamilies()).hasSize(100);
    assertThat(scanCount).hasValueLessThan(10);
  }

  @Test
  void findingPlacementsDoesNotScanAllObjectsForEachTable() {
    Catalog catalog = createCatalog();
    AtomicInteger readCount = new AtomicInteger();
    List<SchemaObject> objects =
        new AbstractList<>() {
          @Override
          public SchemaObject get(int index) {
            readCount.incrementAndGet();
            return new TablePlacement("table7", 3, List.of());
          }

          @Override
          public int size() {
            return 1;
          }
        };
    Catalog observed =
        new Catalog(
            catalog.version(),
            catalog.nextKeySpaceId(),
            catalog.tables(),
            catalog.views(),
            objects);

    assertThat(
            observed.tables().values().stream()
                .map(TablePlacement.createFinder(observed))
                .filter(Optional::isPresent))
        .hasSize(1);
    assertThat(readCount).hasValueLessThan(10);
  }

  private static Catalog createCatalog() {
    Catalog catalog = Catalog.EMPTY;
    for (int index = 0; index < 100; index++) {
      catalog =
          catalog.createTable(
              new TableDefinition(
                  "table" + index, List.of(), null, List.of(), List.of(), List.of()),
              _ -> 0);
    }
    return catalog;
  }
}
