package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.operator.memory.FetchBudget;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideRowLookupTest {
  private static final int ROW_COUNT = 100;

  @ParameterizedTest
  @ValueSource(longs = {0, 50 << 20})
  void everyRoundStaysWithinItsReservation(long otherQueryBytes, @TempDir Path directory) {
    BoundStatement statement =
        Binder.bind(
            SqlParser.parse("CREATE TABLE scans (id int8 PRIMARY KEY, image text)").getFirst(),
            Catalog.EMPTY,
            List.of(),
            List.of());
    Catalog catalog =
        Catalog.EMPTY.createTable(
            ((BoundStatement.CreateTable) statement.action()).definition(), _ -> 0);
    Bytes value = RowCodec.encode(new Object[] {0L, "x".repeat(64 << 10)});
    MemoryPool pool = new MemoryPool(new MemoryLedger(64 << 20), directory);
    pool.reserve(otherQueryBytes);
    AtomicLong maxUnreservedBytes = new AtomicLong();
    KvReader store =
        requests -> {
          List<ReadResult> results = new ArrayList<>();
          long roundBytes = 0;
          for (ReadRequest request : requests) {
            ReadRequest.Get get = (ReadRequest.Get) request;
            boolean isSkipped = get.maxEarlierBytes() > 0 && roundBytes >= get.maxEarlierBytes();
            results.add(
                isSkipped
                    ? new ReadResult(List.of(), Span.ofPrefix(get.key()))
                    : ReadResult.ofValue(get.key(), value));
            roundBytes += isSkipped ? 0 : value.length();
          }
          maxUnreservedBytes.accumulateAndGet(
              roundBytes + otherQueryBytes - pool.getReservedBytes(), Math::max);
          return CompletableFuture.completedFuture(results);
        };
    TableReader reader = new TableReader(catalog, store, KeyHints.NONE);
    TaskContext context =
        new TaskContext(
            EvaluationContext.EMPTY,
            reader,
            (_, _) -> List.of(),
            new MemoryAccount(pool),
            () -> {},
            null);
    TableCursor cursor =
        reader.seek(
            TableScan.ofWholeRows(catalog.getTable("scans"), false),
            LongStream.range(0, ROW_COUNT).mapToObj(id -> IndexRange.of(List.of(id))).toList());

    FetchBudget budget = new FetchBudget(context);
    int rowCount = 0;
    while (!cursor.isFinished()) {
      rowCount += budget.readNext(cursor, ROW_COUNT, ROW_COUNT).size();
    }

    assertThat(rowCount).isEqualTo(ROW_COUNT);
    assertThat(maxUnreservedBytes.get()).as("unreserved bytes of a round").isZero();
  }
}
