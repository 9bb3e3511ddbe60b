package dev.muro.catalog.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An earlier release has accepted indexes on json, whose dumps must still restore. */
class StoredJsonIndexTest {
  @Test
  void definitionCastsTheKeyToJsonb() {
    List<ColumnDescriptor> columns =
        List.of(new ColumnDescriptor("body", SqlType.of(TypeKind.JSON), false, null, false));
    Catalog catalog =
        Catalog.EMPTY
            .createTable(
                new TableDefinition("documents", columns, null, List.of(), List.of(), List.of()),
                _ -> 0)
            .createIndex(
                new IndexDefinition(
                    "bodies",
                    "documents",
                    List.of(new IndexDefinition.Column("body", false)),
                    false,
                    null,
                    null));
    TableDescriptor table = catalog.getTable("documents");

    assertThat(
            new Definitions(catalog, SearchPath.DEFAULT)
                .formatIndex(table, table.indexes().getLast()))
        .isEqualTo("CREATE INDEX bodies ON public.documents USING btree (((body)::jsonb))");
  }
}
