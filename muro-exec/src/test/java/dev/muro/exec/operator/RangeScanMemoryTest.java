package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.block.BlockLimits;
import dev.muro.exec.block.BlockScan;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.exec.operator.scan.RangeScanOperator;
import dev.muro.exec.plan.TableRead;
import dev.muro.simenv.Simulation;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableReader;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.LocalView;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowCodec;
import dev.muro.types.expr.Expression;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan reads rows only for as long as other queries hold the memory that its blocks need. */
class RangeScanMemoryTest {
  private static final int ROW_COUNT = 1000;
  private static final int ROUND_ROW_COUNT = 10;
  private static final long TIMESTAMP = 100;
  private static final long POOL_BYTES = 64 << 20;
  private static final long OTHER_QUERY_BYTES = 40 << 20;

  private final List<Object> outputIds = new ArrayList<>();
  private Catalog catalog;
  private TableDescriptor table;
  private ColumnStore columns;
  private Store store;
  private MemoryPool pool;
  private int roundCount;
  private int viewCount;
  private int deferralCount;
  private boolean hasLocalCopy = true;

  private static Bytes createSuffix(int id) {
    return Bytes.of(id / 256, id);
  }

  @BeforeEach
  void createTable(@TempDir Path directory) throws IOException {
    BoundStatement statement =
        Binder.bind(
            SqlParser.parse("CREATE TABLE postings (id int8 PRIMARY KEY)").getFirst(),
            Catalog.EMPTY,
            List.of(),
            List.of());
    catalog =
        Catalog.EMPTY.createTable(
            ((BoundStatement.CreateTable) statement.action()).definition(), _ -> 0);
    table = catalog.getTable("postings");
    pool = new MemoryPool(new MemoryLedger(POOL_BYTES), directory);
    Simulation simulation = new Simulation(1, ClusterTopology.createUniform(1, 1));
    columns =
        new ColumnStore(
            new MemoryStore(simulation.getNodes().getFirst().getDisk()),
            directory,
            new BlockLimits(8 << 20, 8 << 20, 128, 1));
    store = columns.getObservedStore();
    WriteBatch batch = store.createBatch();
    for (int id = 0; id < ROW_COUNT; id++) {
      Mvcc.put(
          batch,
          StorageKeys.createKey(table.id(), createSuffix(id)),
          TIMESTAMP,
          RowCodec.encode(new Object[] {(long) id}));
    }
    store.write(batch);
  }

  /** The last value releases the memory in the second range. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 17, 70})
  void returnsToBlocksInTheRoundAfterMemoryIsReleased(int shortageRoundCount) {
    pool.reserve(OTHER_QUERY_BYTES);
    RangeScanOperator scan = openScan();
    readUntilRound(scan, shortageRoundCount);
    assertThat(viewCount).isZero();

    pool.release(OTHER_QUERY_BYTES);
    readUntilRound(scan, shortageRoundCount + 1);
    assertThat(pool.getReservedBytes()).isGreaterThanOrEqualTo(BlockScan.BUILD_HEAP_BYTES / 2);
    readRemainingRows(scan);

    assertThat(roundCount).isEqualTo(shortageRoundCount + 1);
  }

  @Test
  void defersToOtherTasksOnlyWhileMemoryIsShort() {
    hasLocalCopy = false;
    pool.reserve(OTHER_QUERY_BYTES);
    RangeScanOperator scan = openScan();
    readUntilRound(scan, 3);
    pool.release(OTHER_QUERY_BYTES);

    readRemainingRows(scan);

    assertThat(deferralCount).isEqualTo(3);
  }

  @Test
  void readsRowsWhileTheShortageLasts() {
    pool.reserve(OTHER_QUERY_BYTES);

    readRemainingRows(openScan());

    assertThat(viewCount).isZero();
    assertThat(pool.getReservedBytes()).isEqualTo(OTHER_QUERY_BYTES);
  }

  @Test
  void backsOffFromAMissingCopyAfterAShortage() {
    hasLocalCopy = false;
    pool.reserve(OTHER_QUERY_BYTES);
    RangeScanOperator scan = openScan();
    readUntilRound(scan, 3);
    pool.release(OTHER_QUERY_BYTES);

    readRemainingRows(scan);

    // In each range, at the start and after 1, 2, 4, 8, 16 and 32 rounds.
    assertThat(viewCount).isBetween(1, 14);
  }

  @Test
  void closedScanOpensNoView() {
    pool.reserve(OTHER_QUERY_BYTES);
    RangeScanOperator scan = openScan();
    readUntilRound(scan, 3);
    pool.release(OTHER_QUERY_BYTES);
    scan.close();

    readRemainingRows(scan);

    assertThat(viewCount).isZero();
  }

  private RangeScanOperator openScan() {
    BlockSource source =
        new BlockSource(
            columns,
            TIMESTAMP,
            (span, _) -> {
              viewCount++;
              return hasLocalCopy
                  ? new LocalView.Open(span, store.openScanView())
                  : new LocalView.Absent();
            });
    TaskHost host =
        new TaskHost() {
          @Override
          public void checkCancellation() {}

          @Override
          public void deferCpu() {
            deferralCount++;
          }

          @Override
          public BlockSource getBlockSource() {
            return source;
          }
        };
    TableReader reader =
        new TableReader(
            catalog,
            requests ->
                CompletableFuture.completedFuture(
                    List.of(readRound((ReadRequest.Scan) requests.getFirst()))),
            KeyHints.NONE);
    TaskContext context =
        new TaskContext(
            EvaluationContext.EMPTY,
            reader,
            (_, _) -> List.of(),
            new MemoryAccount(pool),
            host,
            null);
    TableRead read = new TableRead(table, Expression.Constant.TRUE, List.of(0), false);
    Bytes cut = createSuffix(ROW_COUNT / 2);
    return new RangeScanOperator(
        context,
        read,
        new CompiledRead(read, table.getClusteredIndex(), false),
        List.of(
                new Span(StorageKeys.ALL_SUFFIXES.start(), cut),
                new Span(cut, StorageKeys.ALL_SUFFIXES.end()))
            .iterator());
  }

  private ReadResult readRound(ReadRequest.Scan request) {
    roundCount++;
    try (StoreView view = store.openView()) {
      List<KeyValue> rows =
          Mvcc.scan(
                  view,
                  request.span(),
                  TIMESTAMP,
                  Direction.FORWARD,
                  Long.MAX_VALUE,
                  Long.MAX_VALUE)
              .rows()
              .stream()
              .map(entry -> new KeyValue(entry.key(), entry.value()))
              .toList();
      return rows.size() <= ROUND_ROW_COUNT
          ? new ReadResult(rows, null)
          : new ReadResult(
              rows.subList(0, ROUND_ROW_COUNT),
              new Span(rows.get(ROUND_ROW_COUNT).key(), request.span().end()));
    }
  }

  private void readUntilRound(RangeScanOperator scan, int lastRound) {
    while (roundCount < lastRound) {
      addOutputIds(scan.nextColumns());
    }
  }

  private void readRemainingRows(RangeScanOperator scan) {
    for (ColumnBatch batch = scan.nextColumns(); batch != null; batch = scan.nextColumns()) {
      addOutputIds(batch);
    }
    assertThat(outputIds).isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
  }

  private void addOutputIds(ColumnBatch batch) {
    batch.toRows().forEach(row -> outputIds.add(row[0]));
  }
}
