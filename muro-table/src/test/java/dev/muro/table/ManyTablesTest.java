package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ManyTablesTest {
  /** The node loop lists the families for each group that it leads. */
  @Test
  void listingFamiliesDoesNotScanAllTablesForEachTable() {
    Catalog catalog = Catalog.EMPTY;
    for (int index = 0; index < 100; index++) {
      catalog =
          catalog.createTable(
              new TableDefinition(
                  "table" + index, List.of(), null, List.of(), List.of(), List.of()),
              _ -> 0);
    }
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
}
