package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CatalogValidator;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Codec;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An index on json, which only an earlier release creates, opens and keeps working. */
class JsonIndexTest {
  private static final SqlType JSON = SqlType.of(TypeKind.JSON);

  @Test
  void comparesAsJsonbAndChangesNoValue() {
    List<ColumnDescriptor> columns =
        List.of(new ColumnDescriptor("body", JSON, false, null, false));
    Catalog created =
        Catalog.EMPTY
            .createTable(
                new TableDefinition("documents", columns, null, List.of(), List.of(), List.of()),
                _ -> 0)
            .createIndex(
                new IndexDefinition(
                    "bodies",
                    "documents",
                    List.of(new IndexDefinition.Column("body", false)),
                    true,
                    null,
                    null));
    Codec<Catalog> codec = Codec.of(Catalog.class);
    Catalog catalog = codec.decode(codec.encode(created));
    assertThat(CatalogValidator.collectViolations(catalog)).isEmpty();
    TableDescriptor table = catalog.getTable("documents");
    MemoryTransaction store = new MemoryTransaction();
    TableWriter writer =
        new TableWriter(
            catalog, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);

    List<@Nullable Object[]> removedRows = createRows("[2]");
    writer.insertRows(table, createRows("[ 1.0 ]"));
    writer.insertRows(table, removedRows);
    writer.deleteRows(table, removedRows);
    writer.insertRows(table, createRows("[2.00]"));

    assertThat(
            new TableReader(catalog, store, KeyHints.NONE)
                .scanSuffixes(TableScan.ofWholeRows(table, false), StorageKeys.ALL_SUFFIXES)
                .readAllRows())
        .map(row -> TextFormat.format(row[0], ZoneOffset.UTC))
        .containsExactlyInAnyOrder("[ 1.0 ]", "[2.00]");
    assertThatThrownBy(() -> writer.insertRows(table, createRows("[1]")))
        .hasMessageContaining("unique constraint \"bodies\"");
  }

  private static List<@Nullable Object[]> createRows(String body) {
    return Collections.singletonList(
        new Object[] {TextFormat.parse(body, JSON, EvaluationContext.EMPTY), null, null});
  }
}
