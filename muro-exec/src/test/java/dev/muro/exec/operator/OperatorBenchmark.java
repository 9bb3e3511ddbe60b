package dev.muro.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Span;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.exec.block.BlockLimits;
import dev.muro.exec.block.BlockSource;
import dev.muro.exec.block.ColumnStore;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.memory.MemoryPool;
import dev.muro.exec.plan.AggregationStep;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.exec.plan.OrderKey;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.exec.plan.TableRead;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.storage.rocks.RocksStore;
import dev.muro.txn.api.LocalView;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlType;
import dev.muro.types.aggregate.AggregateCall;
import dev.muro.types.aggregate.AggregateFunction;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the CPU time and allocation of one task over RocksDB and column blocks. It runs only by
 * name; docs/internals/execution.md has the command. With {@code -Dmuro.duckdbJar} it also runs
 * DuckDB on one thread, and compares the answers.
 */
class OperatorBenchmark {
  private static final int ROW_COUNT = Integer.getInteger("muro.rowCount", 4_000_000);
  private static final int ROWS_PER_PARENT = 8;
  private static final int PARENT_COUNT = ROW_COUNT / ROWS_PER_PARENT;
  private static final int REPEAT_COUNT = 12;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String PARENTS = "CREATE TABLE parents (id bigint, kind bigint, label text)";
  private static final String CHILDREN =
      "CREATE TABLE children (parent bigint, other bigint, day bigint, amount numeric(18,2))";

  private Catalog catalog = Catalog.EMPTY;
  private ColumnStore columns;
  private long timestamp = 1;

  @TempDir Path directory;

  /** Scatters {@code number} over {@code 0..limit}, like the SQL of {@link #formatScatter}. */
  private static long scatterNumber(long number, long limit) {
    return number * 2654435761L % 4294967291L % limit;
  }

  private static String formatScatter(long limit) {
    return "range * 2654435761 % 4294967291 % " + limit;
  }

  private static Expression createColumn(int index) {
    return new Expression.ColumnReference(index, SqlType.INT8);
  }

  private static PlanNode createTotals(PlanNode input, List<Expression> keys, int amountColumn) {
    return new PlanNode.Aggregate(
        input,
        AggregationStep.SINGLE,
        keys,
        List.of(
            new AggregateCall(AggregateFunction.COUNT, null, false, null, SqlType.INT8),
            new AggregateCall(
                AggregateFunction.SUM,
                new Expression.ColumnReference(amountColumn, SqlType.NUMERIC),
                false,
                null,
                SqlType.NUMERIC)));
  }

  private static JoinSpecification createJoin(
      JoinKind kind, int probeWidth, int buildWidth, Integer... outputs) {
    return new JoinSpecification(
        kind, probeWidth, buildWidth, Expression.Constant.TRUE, List.of(outputs));
  }

  private PlanNode scanParents(Integer... outputs) {
    return new PlanNode.RangeScan(
        new TableRead(
            catalog.getTable("parents"), Expression.Constant.TRUE, List.of(outputs), false));
  }

  private PlanNode scanChildren(long dayCount, Integer... outputs) {
    Expression filter =
        new Expression.Comparison(
            ComparisonOperator.LESS,
            createColumn(2),
            Expression.Constant.of(dayCount, SqlType.INT8));
    return new PlanNode.RangeScan(
        new TableRead(catalog.getTable("children"), filter, List.of(outputs), false));
  }

  private Map<String, PlanNode> listQueries() {
    Map<String, PlanNode> queries = new LinkedHashMap<>();
    queries.put(
        "SELECT count(*), sum(amount) FROM children WHERE day < 360",
        createTotals(scanChildren(360, 3), List.of(), 0));
    queries.put(
        "SELECT day, count(*), sum(amount) FROM children WHERE day < 720 GROUP BY 1",
        createTotals(scanChildren(720, 2, 3), List.of(createColumn(0)), 1));
    for (long dayCount : List.of(30, 720)) {
      queries.put(
          "SELECT kind, label, count(*), sum(amount) FROM children JOIN parents ON id = parent WHERE day < %d GROUP BY 1, 2"
              .formatted(dayCount),
          createTotals(
              new PlanNode.PathJoin(
                  scanChildren(dayCount, 4, 3),
                  scanParents(3, 1, 2),
                  0,
                  0,
                  createJoin(JoinKind.INNER, 2, 3, 3, 4, 1)),
              List.of(createColumn(0), new Expression.ColumnReference(1, SqlType.TEXT)),
              2));
    }
    queries.put(
        "SELECT kind, count(*) FROM parents WHERE NOT EXISTS (SELECT 1 FROM children WHERE parent = id AND day < 60) GROUP BY 1",
        new PlanNode.Aggregate(
            new PlanNode.PathJoin(
                scanChildren(60, 4),
                scanParents(3, 1),
                0,
                0,
                createJoin(JoinKind.BUILD_ANTI, 1, 2, 2)),
            AggregationStep.SINGLE,
            List.of(createColumn(0)),
            List.of(new AggregateCall(AggregateFunction.COUNT, null, false, null, SqlType.INT8))));
    queries.put(
        "SELECT kind, count(*), sum(amount) FROM children JOIN parents ON id = other WHERE day < 720 GROUP BY 1",
        createTotals(
            new PlanNode.HashJoin(
                scanChildren(720, 1, 3),
                scanParents(0, 1),
                List.of(createColumn(0)),
                List.of(createColumn(0)),
                createJoin(JoinKind.INNER, 2, 2, 3, 1)),
            List.of(createColumn(0)),
            1));
    queries.put(
        "SELECT other, count(*), sum(amount) FROM children WHERE day < 720 GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10",
        new PlanNode.Sort(
            createTotals(scanChildren(720, 1, 3), List.of(createColumn(0)), 1),
            List.of(new OrderKey(2, true, true), new OrderKey(0, false, false)),
            new RowLimit(Expression.Constant.of(10L, SqlType.INT8), RowLimit.ABSENT)));
    return queries;
  }

  @Test
  void measureOperators() throws Exception {
    for (String sql : List.of(PARENTS, CHILDREN)) {
      var create =
          (BoundStatement.CreateTable)
              Binder.bind(
                      SqlParser.parse(sql.replaceFirst("bigint", "bigint PRIMARY KEY")).getFirst(),
                      catalog,
                      List.of(),
                      List.of())
                  .action();
      catalog = catalog.createTable(create.definition(), _ -> 0);
    }
    try (Store store = RocksStore.open(directory.resolve("store"));
        Connection duckDb = openDuckDb()) {
      columns =
          new ColumnStore(
              store, directory.resolve("columns"), new BlockLimits(40 << 20, 8L << 30, 8192, 4096));
      for (int start = 0; start < ROW_COUNT; start += 8000) {
        writeRows(IntStream.range(start, Math.min(ROW_COUNT, start + 8000)));
        if (start % 200_000 == 0) {
          store.flush();
        }
      }
      Map<String, PlanNode> queries = listQueries();
      PlanNode first = queries.values().iterator().next();
      measure("first scan", 1, () -> runPlan(first));
      System.out.printf(
          "blocks take %.1f bytes per row%n", (double) columns.getDiskBytes() / ROW_COUNT);
      for (Map.Entry<String, PlanNode> query : queries.entrySet()) {
        System.out.println(query.getKey());
        List<String> rows = measure("  Muro", REPEAT_COUNT, () -> runPlan(query.getValue()));
        if (duckDb != null) {
          assertThat(rows).isEqualTo(measure("  DuckDB", 3, () -> runSql(duckDb, query.getKey())));
        }
      }
      for (int round = 0; round < 3; round++) {
        writeRows(new Random(round).ints(5000, 0, ROW_COUNT));
        measure("first query after 5,000 scattered writes", 1, () -> runPlan(first));
        measure("the same again", 3, () -> runPlan(first));
      }
    }
  }

  private void writeRows(IntStream numbers) {
    WriteBatch batch = columns.getObservedStore().createBatch();
    timestamp++;
    numbers.forEach(
        number -> {
          long parent = number / ROWS_PER_PARENT;
          if (number % ROWS_PER_PARENT == 0) {
            writeRow(
                batch,
                "parents",
                new Object[] {parent / 3, parent},
                parent,
                parent % 7,
                "label" + parent % 5);
          }
          writeRow(
              batch,
              "children",
              new Object[] {parent / 3, parent, (1L << 50) + number},
              parent,
              scatterNumber(number, PARENT_COUNT),
              scatterNumber(number, 719),
              BigDecimal.valueOf(scatterNumber(number, 1_000_003), 2));
        });
    columns.getObservedStore().write(batch);
  }

  private void writeRow(WriteBatch batch, String table, Object[] path, Object... values) {
    Mvcc.put(
        batch,
        StorageKeys.createKey(catalog.getTable(table).id(), KeyCodec.encode(path)),
        timestamp,
        RowCodec.encode(values));
  }

  private List<String> runPlan(PlanNode plan) {
    TaskHost host =
        new TaskHost() {
          @Override
          public void checkCancellation() {}

          @Override
          public Iterator<Span> iterateSuffixRanges() {
            return List.of(StorageKeys.ALL_SUFFIXES).iterator();
          }

          @Override
          public BlockSource getBlockSource() {
            return new BlockSource(
                columns,
                timestamp,
                (span, _) -> new LocalView.Open(span, columns.getObservedStore().openScanView()));
          }
        };
    try (MemoryAccount memory =
        new MemoryAccount(new MemoryPool(new MemoryLedger(4L << 30), directory))) {
      TaskContext context =
          new TaskContext(EvaluationContext.EMPTY, null, (_, _) -> List.of(), memory, host, null);
      return OperatorFixture.readSortedRows(PlanCompiler.compile(plan, 0).createOperator(context));
    }
  }

  private static Connection openDuckDb() throws Exception {
    String jar = System.getProperty("muro.duckdbJar");
    if (jar == null) {
      return null;
    }
    ClassLoader loader = new URLClassLoader(new URL[] {Path.of(jar).toUri().toURL()});
    Driver driver =
        (Driver) loader.loadClass("org.duckdb.DuckDBDriver").getConstructor().newInstance();
    Connection connection = driver.connect("jdbc:duckdb:", new Properties());
    try (Statement statement = connection.createStatement()) {
      // With one thread, DuckDB computes on the thread that is measured.
      statement.execute("SET threads = 1;" + PARENTS + ";" + CHILDREN);
      statement.execute(
          "INSERT INTO parents SELECT range, range % 7, 'label' || range % 5 FROM range("
              + PARENT_COUNT
              + ")");
      statement.execute(
          "INSERT INTO children SELECT range // %d, %s, %s, (%s) * 0.01 FROM range(%d)"
              .formatted(
                  ROWS_PER_PARENT,
                  formatScatter(PARENT_COUNT),
                  formatScatter(719),
                  formatScatter(1_000_003),
                  ROW_COUNT));
    }
    return connection;
  }

  private static List<String> runSql(Connection connection, String sql) throws Exception {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        Object[] row = new Object[result.getMetaData().getColumnCount()];
        for (int index = 0; index < row.length; index++) {
          row[index] = result.getObject(index + 1);
        }
        rows.add(Arrays.toString(row));
      }
    }
    return rows.stream().sorted().toList();
  }

  private static List<String> measure(String label, int repeatCount, Callable<List<String>> query)
      throws Exception {
    List<String> rows = List.of();
    double[] millis = new double[repeatCount];
    long allocatedBytes = 0;
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      rows = query.call();
      millis[repeat] = (THREADS.getCurrentThreadCpuTime() - startNanos) / 1e6;
      allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%s: median %.0f ms of CPU, %.0f to %.0f; %.1f MB allocated%n",
        label, millis[repeatCount / 2], millis[0], millis[repeatCount - 1], allocatedBytes / 1e6);
    return rows;
  }
}
