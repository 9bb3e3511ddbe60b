package dev.muro.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableAlteration;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.table.write.DeferredChecks;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds of a backfill's batch, and the comparison of its result with the table. */
class TableBackfillTest {
  private static final int ROW_COUNT = 100;
  private static final List<ColumnDescriptor> COLUMNS =
      List.of(
          new ColumnDescriptor("id", SqlType.INT8, true, null, false),
          new ColumnDescriptor("code", SqlType.INT8, true, null, false));

  private final MemoryTransaction store = new MemoryTransaction();
  private final Catalog original =
      Catalog.EMPTY.createTable(
          defineTable(COLUMNS, new TableDefinition.KeyDefinition("items_pkey", List.of(0))),
          _ -> 0);

  @BeforeEach
  void insertRows() {
    new TableWriter(original, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE)
        .insertRows(
            original.getTable("items"),
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> new Object[] {id, id % 7, null})
                .toList());
  }

  @Test
  void batchCountsTheBytesOfAddedDefaults() {
    List<ColumnDescriptor> columns = new ArrayList<>(COLUMNS);
    columns.add(new ColumnDescriptor("terms", SqlType.TEXT, false, null, false));
    copyFirstBatch(
        new RewriteTarget(
            original.alterTable(
                new TableAlteration("items", defineTable(columns, null), List.of(), false), _ -> 0),
            Map.of(2, Expression.Constant.of("x".repeat(500_000), SqlType.TEXT))));
    assertThat(
            store.listEntries(Span.USER).stream().mapToInt(entry -> entry.value().length()).sum())
        .isBetween(500_000, 5_000_000);
  }

  /** Beside hot rows, batches run one at a time, and each waits for locks and for its commit. */
  @Test
  @ExpectedFailure(bug = "slow-index-after-restart", message = "batches of the index build.*was: 3")
  void indexOfANarrowColumnIsBatchedByTheBytesThatItWrites() {
    List<ColumnDescriptor> columns = new ArrayList<>(COLUMNS);
    columns.add(new ColumnDescriptor("document", SqlType.TEXT, true, null, false));
    Catalog before =
        Catalog.EMPTY.createTable(
            defineTable(columns, new TableDefinition.KeyDefinition("items_pkey", List.of(0))),
            _ -> 0);
    MemoryTransaction wideRows = new MemoryTransaction();
    new TableWriter(before, wideRows, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE)
        .insertRows(
            before.getTable("items"),
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> new Object[] {id, id, "x".repeat(100_000), null})
                .toList());
    IndexDefinition index =
        new IndexDefinition(
            "items_code", "items", List.of(new IndexDefinition.Column("code", false)), false);
    Catalog catalog = beginBackfill(before, RewriteTarget.of(before.createIndex(index)));
    TableBackfill backfill =
        new TableBackfill(catalog, catalog.getTable("items"), TableBackfill.Pass.COPY);

    int batchCount = 0;
    for (Span suffixes = StorageKeys.ALL_SUFFIXES; suffixes != null; batchCount++) {
      suffixes =
          backfill
              .processBatch(wideRows, EvaluationContext.EMPTY, suffixes, ROW_COUNT + 1)
              .remainder();
    }

    assertThat(batchCount).as("batches of the index build").isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "additional", "different"})
  void verificationFindsAWrongCopy(String defect) {
    Catalog catalog =
        copyFirstBatch(
            RewriteTarget.of(
                original.applyLayoutChange(new LayoutChange.Recluster("items", null, List.of(1)))));
    TableDescriptor table = catalog.getTable("items");
    RowChecksums.verifyShadow(catalog, table, store, () -> {});

    List<KeyValue> copies = store.listEntries(table.shadow().table().getClusteredIndex().getSpan());
    switch (defect) {
      case "missing" -> store.delete(copies.getFirst().key());
      case "additional" ->
          store.put(copies.getFirst().key().successor(), copies.getFirst().value());
      default -> store.put(copies.getFirst().key(), copies.getLast().value());
    }
    assertThatThrownBy(() -> RowChecksums.verifyShadow(catalog, table, store, () -> {}))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED);

    store.confirmation =
        CompletableFuture.failedFuture(
            new MuroException(SqlState.SERIALIZATION_FAILURE, "the locks are lost"));
    assertThatThrownBy(() -> RowChecksums.verifyShadow(catalog, table, store, () -> {}))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void slicingReadsOnlyTheDocumentsOfTheRowsThatItMoves() {
    List<ColumnDescriptor> columns = new ArrayList<>(COLUMNS);
    columns.add(new ColumnDescriptor("document", SqlType.TEXT, true, null, false));
    Catalog created =
        original.createTable(
            new TableDefinition(
                "notes",
                columns,
                new TableDefinition.KeyDefinition("notes_pkey", List.of(0)),
                List.of(),
                List.of(),
                List.of()),
            _ -> 0);
    LayoutChange.Fragment grouping =
        LayoutChange.Fragment.of(created.getTable("notes")).withColumnGroups(List.of(List.of(2)));
    Catalog before = created.applyLayoutChange(grouping);
    new TableWriter(before, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE)
        .insertRows(
            before.getTable("notes"),
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> new Object[] {id, id % 10, "text " + id, null})
                .toList());
    Catalog catalog =
        beginBackfill(
            before,
            RewriteTarget.of(
                before.applyLayoutChange(grouping.withSlices(1, List.of(KeyCodec.encode(9L))))));
    TableDescriptor table = catalog.getTable("notes");

    store.readKeys.clear();
    new TableBackfill(catalog, table, TableBackfill.Pass.COPY)
        .processBatch(store, EvaluationContext.EMPTY, StorageKeys.ALL_SUFFIXES, ROW_COUNT + 1);
    RowChecksums.verifyShadow(catalog, table, store, () -> {});

    assertThat(store.readKeys)
        .filteredOn(key -> StorageKeys.getKeySpaceId(key) == table.layout().getKeySpaceId(0, 1))
        .map(key -> (Long) KeyCodec.decode(StorageKeys.getSuffix(key)).getFirst() % 10)
        .containsOnly(9L);
    List<KeyValue> movedDocuments =
        store.listEntries(
            StorageKeys.createSpan(table.shadow().table().layout().getKeySpaceId(1, 1)));
    assertThat(movedDocuments).hasSize(ROW_COUNT / 10);

    store.delete(movedDocuments.getFirst().key());
    assertThatThrownBy(() -> RowChecksums.verifyShadow(catalog, table, store, () -> {}))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DATA_CORRUPTED);
  }

  @Test
  void newPathDoesNotReadTheValuesOfParentRows() {
    Catalog copied =
        copyFirstBatch(
            RewriteTarget.of(
                original.applyLayoutChange(new LayoutChange.Recluster("items", null, List.of(1)))));
    long rewriteId = copied.getTable("items").shadow().rewriteId();
    Catalog before =
        Rewrites.finish(Rewrites.switchForms(copied, rewriteId), rewriteId)
            .createTable(
                new TableDefinition(
                    "postings",
                    COLUMNS,
                    new TableDefinition.KeyDefinition("postings_pkey", List.of(0)),
                    List.of(),
                    List.of(),
                    List.of()),
                _ -> 0);
    Catalog catalog =
        beginBackfill(
            before,
            RewriteTarget.of(
                before.applyLayoutChange(
                    new LayoutChange.Recluster("postings", null, List.of(1), "items"))));
    TableDescriptor postings = catalog.getTable("postings");

    store.readKeys.clear();
    new TableWriter(catalog, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE)
        .insertRows(postings, Collections.singletonList(new Object[] {1L, 10L, null}));
    assertThat(store.readKeys)
        .map(StorageKeys::getKeySpaceId)
        .doesNotContain(catalog.getTable("items").id());
    assertThat(store.listEntries(postings.shadow().table().getClusteredIndex().getSpan()))
        .map(entry -> StorageKeys.getSuffix(entry.key()))
        .containsExactly(KeyCodec.encode(3L, 10L, 1L));
  }

  @ParameterizedTest
  @CsvSource({"-1, SERIALIZATION_FAILURE", "-2, FOREIGN_KEY_VIOLATION"})
  void writerDoesNotOmitARowWhoseParentItHasYetToWrite(long insertedId, SqlState expectedState) {
    TableDefinition.ForeignKeyDefinition key =
        new TableDefinition.ForeignKeyDefinition("item_fkey", List.of(1), "items", List.of());
    Catalog before =
        original
            .createTable(
                new TableDefinition(
                    "postings",
                    COLUMNS,
                    new TableDefinition.KeyDefinition("postings_pkey", List.of(0)),
                    List.of(),
                    List.of(key),
                    List.of()),
                _ -> 0)
            .applyLayoutChange(new LayoutChange.Recluster("postings", null, List.of()));
    Catalog catalog =
        beginBackfill(
            before,
            RewriteTarget.of(
                before.applyLayoutChange(
                    new LayoutChange.Recluster("postings", key.name(), List.of()))));
    TableWriter writer =
        new TableWriter(
            catalog, store, KeyHints.NONE, EvaluationContext.EMPTY, DeferredChecks.NONE);
    PostponedChecks checks = new PostponedChecks(_ -> true);
    writer.setPostponedChecks(checks);

    assertThatThrownBy(
            () -> {
              writer.insertRows(
                  catalog.getTable("postings"),
                  Collections.singletonList(new Object[] {1L, -1L, null}));
              writer.insertRows(
                  catalog.getTable("items"),
                  Collections.singletonList(new Object[] {insertedId, 0L, null}));
              checks.retryChecks();
              checks.finishChecks();
            })
        .hasFieldOrPropertyWithValue("sqlState", expectedState);
  }

  private static Catalog beginBackfill(Catalog catalog, RewriteTarget target) {
    Catalog begun = Rewrites.begin(catalog, target, EvaluationContext.EMPTY);
    return Rewrites.setMode(begun, begun.version(), Shadow.Mode.FILLED);
  }

  private Catalog copyFirstBatch(RewriteTarget target) {
    Catalog catalog = beginBackfill(original, target);
    new TableBackfill(catalog, catalog.getTable("items"), TableBackfill.Pass.COPY)
        .processBatch(store, EvaluationContext.EMPTY, StorageKeys.ALL_SUFFIXES, ROW_COUNT);
    return catalog;
  }

  private static TableDefinition defineTable(
      List<ColumnDescriptor> columns, TableDefinition.KeyDefinition key) {
    return new TableDefinition("items", columns, key, List.of(), List.of(), List.of());
  }
}
