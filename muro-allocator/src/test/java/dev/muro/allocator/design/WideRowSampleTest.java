package dev.muro.allocator.design;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.SiteId;
import dev.muro.planner.physical.PlanningEnvironment;
import dev.muro.planner.statistics.TableStatistics;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WideRowSampleTest {
  private static final int ROW_COUNT = 8;
  private static final int BODY_BYTES = 1 << 20;

  @Test
  void sampleDoesNotRetainWideValues() {
    String sql = "CREATE TABLE documents (id int8 PRIMARY KEY, body text)";
    var create =
        (BoundStatement.CreateTable)
            Binder.bind(SqlParser.parse(sql).getFirst(), Catalog.EMPTY, List.of(), List.of())
                .action();
    Catalog catalog = Catalog.EMPTY.createTable(create.definition(), _ -> 0);
    // The reader uses only the catalog and the statistics.
    PlanningEnvironment environment =
        new PlanningEnvironment(catalog, _ -> TableStatistics.EMPTY, null, null, null, null, 0);
    Bytes value = RowCodec.encode(new Object[] {0L, "x".repeat(BODY_BYTES)});
    List<SampledRow.Request> requests =
        LongStream.range(0, ROW_COUNT)
            .mapToObj(
                id ->
                    StorageKeys.createKey(catalog.getTable("documents").id(), KeyCodec.encode(id)))
            .map(key -> new SampledRow.Request(key, new SiteId(0)))
            .toList();

    Map<SampledRow.Request, SampledRow> rows =
        new SampledRowReader(
                new ParentCandidates(environment),
                key -> CompletableFuture.completedFuture(Optional.of(new KeyValue(key, value))))
            .readRows(requests)
            .join();

    assertThat(rows.values().stream().mapToInt(row -> row.value().length()).sum())
        .as("retained bytes of the sample")
        .isLessThan(ROW_COUNT * BODY_BYTES);
  }
}
