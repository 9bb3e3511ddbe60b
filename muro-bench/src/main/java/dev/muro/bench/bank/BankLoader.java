package dev.muro.bench.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.bench.bank.TableSources.TableSource;
import dev.muro.bench.cluster.ClusterFile;
import dev.muro.bench.cluster.FailoverConnection;
import dev.muro.bench.cluster.FailureKind;
import java.io.PrintStream;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Creates the schema and loads the bank by parallel COPY. The table {@code bench_load} records
 * which bank is loaded; without it the loader drops no table.
 */
public final class BankLoader {
  private static final int ROWS_PER_TRANSACTION = 5_000;

  /** With keys and index entries, this stays below the size from which a commit is staged. */
  private static final int MAX_BYTES_PER_TRANSACTION = 7 << 20;

  private static final int ROW_BYTES_WITHOUT_DOCUMENT = 120;
  private static final int COPY_MESSAGE_BYTES = 64 << 10;
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofMinutes(10);
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE regions (region_id int PRIMARY KEY, name text NOT NULL)",
          """
      CREATE TABLE products (product_id int PRIMARY KEY, name text NOT NULL,
        monthly_fee numeric(12,2) NOT NULL)
      """,
          """
      CREATE TABLE customers (customer_id bigint PRIMARY KEY,
        region_id int NOT NULL REFERENCES regions, name text NOT NULL, segment text NOT NULL,
        risk_score int NOT NULL, address text NOT NULL, kyc_document text)
      """,
          """
      CREATE TABLE accounts (account_id bigint PRIMARY KEY,
        product_id int NOT NULL REFERENCES products,
        customer_id bigint NOT NULL REFERENCES customers, iban text NOT NULL UNIQUE,
        balance numeric(18,2) NOT NULL, credit_limit numeric(18,2) NOT NULL,
        opened_on date NOT NULL, terms text, CHECK (balance + credit_limit >= 0))
      """,
          """
      CREATE TABLE transactions (account_id bigint NOT NULL REFERENCES accounts,
        transfer_id bigint NOT NULL, counterparty_id bigint NOT NULL,
        amount numeric(18,2) NOT NULL, posted_at timestamptz NOT NULL, memo text, document text,
        PRIMARY KEY (account_id, transfer_id))
      """,
          "CREATE INDEX ON accounts (customer_id)",
          "CREATE INDEX ON transactions (account_id, posted_at)");

  private static final List<String> TABLES_IN_DROP_ORDER =
      List.of(
          "rates",
          "transfer_fees",
          "transfers",
          "transactions",
          "accounts",
          "customers",
          "products",
          "regions",
          "bench_state",
          "bench_load");

  /** Is called at the head office once the tables exist, before any row is loaded. */
  @FunctionalInterface
  public interface SchemaListener {
    void onSchemaPresent() throws SQLException;
  }

  private final Bank bank;
  private final ClusterFile cluster;
  private final LoadShare share;
  private final int connectionCount;
  private final LoadOrder order;
  private final PrintStream progress;
  private final List<LoadPhase> phases = new ArrayList<>();

  public BankLoader(
      Bank bank,
      ClusterFile cluster,
      LoadShare share,
      int connectionCount,
      LoadOrder order,
      PrintStream progress) {
    this.order = order;
    this.share = share;
    this.bank = bank;
    this.cluster = cluster;
    this.connectionCount = connectionCount;
    this.progress = progress;
  }

  /**
   * Loads the bank unless it is already there, and returns whether it loaded.
   *
   * @param reload drop an earlier benchmark's tables, even if they hold this bank
   */
  public boolean loadIfAbsent(boolean reload, SchemaListener listener)
      throws SQLException, InterruptedException {
    try (FailoverConnection connection =
        new FailoverConnection(cluster, 0, 0, TRANSACTION_TIMEOUT)) {
      boolean isHeadOffice = share.siteIndex() == 0;
      boolean created = isHeadOffice && createSchemaIfAbsent(connection, reload);
      if (isHeadOffice) {
        listener.onSchemaPresent();
      }
      if (share.barrier().awaitStep("schema", created ? 1 : 0) == 0) {
        return false;
      }
      TableSources sources = new TableSources(bank);
      if (isHeadOffice) {
        for (TableSource table : sources.listReferenceTables()) {
          loadTable(table);
        }
      }
      share.barrier().awaitStep("references", 0);
      long startNanos = System.nanoTime();
      for (TableSource table :
          sources.listRegionalTables(share.firstRegion(), share.endRegion(), order)) {
        loadTable(table);
        if (table.rowCount() > 0) {
          phases.add(
              new LoadPhase(
                  table.name(),
                  cluster.sites().get(share.siteIndex()).name(),
                  (System.nanoTime() - startNanos) / 1e9));
        }
      }
      share.barrier().awaitStep("loaded", 0);
      if (isHeadOffice) {
        PreparedStatement insert = connection.prepare("INSERT INTO bench_load VALUES (?)");
        insert.setString(1, bank.getParameters().toString());
        insert.executeUpdate();
      }
      return true;
    }
  }

  /** Returns the tables that {@link #loadIfAbsent} has loaded. */
  public List<LoadPhase> listPhases() {
    return List.copyOf(phases);
  }

  /** Runs {@link #loadIfAbsent} of all {@code loaders} at once. The first failure ends them. */
  public static boolean loadAllIfAbsent(
      List<BankLoader> loaders, boolean reload, SchemaListener listener)
      throws SQLException, InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      ExecutorCompletionService<Boolean> results = new ExecutorCompletionService<>(executor);
      for (BankLoader loader : loaders) {
        var _ = results.submit(() -> loader.loadIfAbsent(reload, listener));
      }
      try {
        boolean loaded = false;
        for (int index = 0; index < loaders.size(); index++) {
          Future<Boolean> result = results.take();
          loaded |= awaitWorker(result) && result.resultNow();
        }
        return loaded;
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /** Returns false if the bank is already loaded. */
  private boolean createSchemaIfAbsent(FailoverConnection connection, boolean reload)
      throws SQLException, InterruptedException {
    if (connection.callWithRetry(TRANSACTION_TIMEOUT, () -> connection.hasTable("bench_load"))) {
      String parameters = bank.getParameters().toString();
      try (ResultSet rows =
          connection.prepare("SELECT parameters FROM bench_load").executeQuery()) {
        if (rows.next() && !reload) {
          if (!rows.getString(1).equals(parameters)) {
            throw new IllegalArgumentException(
                "the database holds %s but this run needs %s; pass --reload to replace it"
                    .formatted(rows.getString(1), parameters));
          }
          return false;
        }
      }
      for (String table : TABLES_IN_DROP_ORDER) {
        connection.execute("DROP TABLE IF EXISTS " + table);
      }
    }
    // bench_load permits dropping the other tables, so it must not appear beside a user's own.
    for (String table : TABLES_IN_DROP_ORDER) {
      if (connection.hasTable(table)) {
        throw new IllegalArgumentException(
            "table " + table + " exists and was not created by the benchmark");
      }
    }
    connection.execute("CREATE TABLE bench_load (parameters text PRIMARY KEY)");
    for (String statement : SCHEMA) {
      connection.execute(statement);
    }
    return true;
  }

  private void loadTable(TableSource table) throws SQLException, InterruptedException {
    if (table.rowCount() == 0) {
      return;
    }
    long rowsPerTransaction =
        Math.min(
            ROWS_PER_TRANSACTION,
            MAX_BYTES_PER_TRANSACTION
                / (ROW_BYTES_WITHOUT_DOCUMENT + bank.getParameters().documentBytes()));
    int batchSize =
        Math.clamp(
            rowsPerTransaction * table.indexCount() / table.rowCount(), 1, table.indexCount());
    int batchCount = Math.ceilDiv(table.indexCount(), batchSize);
    int workerCount = Math.min(connectionCount, batchCount);
    BatchQueue batches = new BatchQueue(batchCount, order == LoadOrder.RANGE ? workerCount : 1);
    AtomicLong loadedRowCount = new AtomicLong();
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<?>> workers = new ArrayList<>();
      for (int index = 0; index < workerCount; index++) {
        int connectionIndex = index;
        workers.add(
            executor.submit(
                () -> {
                  try (FailoverConnection connection =
                      new FailoverConnection(
                          cluster, share.siteIndex(), connectionIndex, TRANSACTION_TIMEOUT)) {
                    for (int batch; (batch = batches.takeBatch(connectionIndex)) >= 0; ) {
                      int endIndex = (int) Math.min((batch + 1L) * batchSize, table.indexCount());
                      loadedRowCount.addAndGet(
                          loadBatch(connection, table, batch * batchSize, endIndex));
                    }
                  } catch (SQLException | InterruptedException | RuntimeException e) {
                    batches.cancel();
                    throw e;
                  }
                  return null;
                }));
      }
      for (Future<?> worker : workers) {
        while (!awaitWorker(worker)) {
          printProgress(table, loadedRowCount.get(), startNanos);
        }
      }
    }
    if (batchCount > 1) {
      printProgress(table, table.rowCount(), startNanos);
    }
  }

  private void printProgress(TableSource table, long loadedRowCount, long startNanos) {
    progress.printf(
        "load     %-12s %,12d of %,d rows, %,.0f rows/s at %s%n",
        table.name(),
        loadedRowCount,
        table.rowCount(),
        loadedRowCount * 1e9 / (System.nanoTime() - startNanos),
        cluster.sites().get(share.siteIndex()).name());
  }

  private static boolean awaitWorker(Future<?> worker) throws SQLException, InterruptedException {
    try {
      worker.get(PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException failure) {
        throw failure;
      }
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IllegalStateException("a load worker failed", e);
    }
  }

  private static long loadBatch(
      FailoverConnection connection, TableSource table, int startIndex, int endIndex)
      throws SQLException, InterruptedException {
    StringBuilder lines = new StringBuilder();
    for (int index = startIndex; index < endIndex; index++) {
      table.formatter().accept(lines, index);
    }
    byte[] data = lines.toString().getBytes(UTF_8);
    AtomicInteger attemptCount = new AtomicInteger();
    return connection.callWithRetry(
        TRANSACTION_TIMEOUT,
        () -> {
          boolean isRetry = attemptCount.getAndIncrement() > 0;
          try {
            CopyIn copy =
                connection
                    .getConnection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY " + table.name() + " FROM STDIN");
            for (int offset = 0; offset < data.length; offset += COPY_MESSAGE_BYTES) {
              copy.writeToCopy(data, offset, Math.min(COPY_MESSAGE_BYTES, data.length - offset));
            }
            return copy.endCopy();
          } catch (SQLException e) {
            if (isRetry && FailureKind.classify(e) == FailureKind.DUPLICATE_KEY) {
              return 0L; // An attempt with an unknown outcome committed.
            }
            throw e;
          }
        });
  }
}
