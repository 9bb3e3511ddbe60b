package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.exec.ResultCursor;
import dev.muro.testing.ExpectedFailure;
import dev.muro.testpg.PostgresServer;
import dev.muro.types.EvaluationContext;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Compares the answers of generated statements with PostgreSQL's, and the rows and index entries
 * that both read. A transaction locks what it reads, so the limit holds for locks too.
 */
@Timeout(600)
class RowsReadTest {
  private static final int SEED_COUNT = Integer.getInteger("muro.querySeeds", 1);
  private static final int STATEMENTS_PER_SEED = 100;
  private static final int MAX_READ_FACTOR = 10;

  /** PostgreSQL counts nothing for a key that is absent, whereas Muro may read its parent. */
  private static final int MIN_EXPECTED_READ_COUNT = 5;

  private record Outcome(List<String> rows, long readCount) {}

  private final SoftAssertions assertions = new SoftAssertions();

  @Test
  void readsAtMostTenTimesTheRowsOfPostgres() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect();
        Statement setup = postgres.createStatement();
        TestCluster cluster = new TestCluster(128 << 20)) {
      setup.execute(IndexedStatementGenerator.SCHEMA + "; ANALYZE");
      // These are the settings for a solid-state disk, with a plan for each execution's values.
      setup.execute(
          "SET random_page_cost = 1.1; SET plan_cache_mode = force_custom_plan;"
              + " SET max_parallel_workers_per_gather = 0");
      postgres.setAutoCommit(false);
      cluster.execute(IndexedStatementGenerator.SCHEMA);
      cluster.analyzeTables();
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        IndexedStatementGenerator generator = new IndexedStatementGenerator(new Random(seed));
        for (String statement : generator.generateStatements(STATEMENTS_PER_SEED)) {
          checkStatement(cluster, postgres, generator, statement);
        }
      }
      for (String table : IndexedStatementGenerator.KEYS.keySet()) {
        String sql = "SELECT count(*), sum(score) FROM " + table;
        assertThat(cluster.query(sql)).isEqualTo(runOnPostgres(postgres, sql).rows());
      }
    }
    assertions.assertAll();
  }

  @Test
  void headOfATenantsQueueSkipsParentsWithoutChildren() {
    try (TestCluster cluster = new TestCluster(128 << 20)) {
      cluster.execute(
          """
          CREATE TABLE customers (shop int, id int, PRIMARY KEY (shop, id));
          CREATE TABLE orders (shop int, id int, customer_id int NOT NULL, PRIMARY KEY (shop, id), FOREIGN KEY (shop, customer_id) REFERENCES customers);
          CREATE TABLE open_orders (shop int, id int, PRIMARY KEY (shop, id), FOREIGN KEY (shop, id) REFERENCES orders);
          INSERT INTO customers SELECT 1, generate_series(0, 99);
          INSERT INTO orders SELECT 1, n, n % 100 FROM generate_series(1, 3000) n;
          INSERT INTO open_orders SELECT 1, generate_series(2001, 3000)
          """);
      cluster.analyzeTables();
      cluster.store.returnedRowCount.set(0);

      assertThat(cluster.query("SELECT min(id) FROM open_orders WHERE shop = 1"))
          .containsExactly("2001");
      assertThat(cluster.store.returnedRowCount.get())
          .isLessThanOrEqualTo(MAX_READ_FACTOR * MIN_EXPECTED_READ_COUNT);
    }
  }

  @Test
  @ExpectedFailure(bug = "range-reads-childless-parents", message = "rows read for one row")
  void minimumSkipsParentsWithoutChildren() {
    try (TestCluster cluster = new TestCluster(128 << 20)) {
      cluster.execute(
          """
          CREATE TABLE customers (id int PRIMARY KEY);
          CREATE TABLE orders (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers);
          CREATE TABLE open_orders (order_id int PRIMARY KEY REFERENCES orders);
          INSERT INTO customers SELECT generate_series(0, 99);
          INSERT INTO orders SELECT n, n % 100 FROM generate_series(1, 3000) n;
          INSERT INTO open_orders SELECT generate_series(2001, 3000)
          """);
      cluster.analyzeTables();
      cluster.store.returnedRowCount.set(0);

      assertThat(cluster.query("SELECT min(order_id) FROM open_orders")).containsExactly("2001");
      assertThat(cluster.store.returnedRowCount.get())
          .as("rows read for one row")
          .isLessThanOrEqualTo(MAX_READ_FACTOR * MIN_EXPECTED_READ_COUNT);
    }
  }

  /** Runs {@code statement} with literals, and twice with parameters, in and outside a writer. */
  private void checkStatement(
      TestCluster cluster, Connection postgres, IndexedStatementGenerator generator, String text)
      throws SQLException {
    String prepared =
        IndexedStatementGenerator.fillPlaceholders(
            text, (index, type) -> "$" + (index + 1) + "::" + type);
    for (boolean isInWriter : List.of(false, true)) {
      PlanCache plans = new PlanCache();
      for (int execution = 0; execution < 3; execution++) {
        List<Object> values = generator.drawValues(text);
        boolean hasLiterals = execution == 0;
        String sql = hasLiterals ? insertLiterals(text, values) : prepared;
        Object[] parameters = hasLiterals ? new Object[0] : values.toArray();
        EvaluationContext evaluation = cluster.evaluation.withParameters(parameters);
        StatementPlan plan = hasLiterals ? null : plans.findPlan(cluster.getGateway(), evaluation);
        if (plan == null) {
          plan =
              cluster
                  .getGateway()
                  .plan(cluster.bind(sql), cluster.getCatalog(), isInWriter, evaluation);
        }
        if (!hasLiterals) {
          plans.addPlan(plan, evaluation);
        }
        compareOutcomes(
            sql + " with " + values,
            plan,
            runOnMuro(cluster, plan, isInWriter, evaluation),
            runOnPostgres(postgres, insertLiterals(text, values)));
      }
    }
  }

  private void compareOutcomes(String label, StatementPlan plan, Outcome actual, Outcome expected) {
    String description = label + "\n" + String.join("\n", PlanExplainer.formatEstimates(plan));
    if (label.matches(".* ORDER BY [^)]* with .*")) {
      assertThat(actual.rows()).as("%s", description).isEqualTo(expected.rows());
    } else {
      assertThat(actual.rows())
          .as("%s", description)
          .containsExactlyInAnyOrderElementsOf(expected.rows());
    }
    assertions
        .assertThat(actual.readCount())
        .as("rows read by %s", description)
        .isLessThanOrEqualTo(
            MAX_READ_FACTOR * Math.max(MIN_EXPECTED_READ_COUNT, expected.readCount()));
  }

  private static String insertLiterals(String text, List<Object> values) {
    return IndexedStatementGenerator.fillPlaceholders(
        text,
        (index, type) ->
            switch (values.get(index)) {
              case null -> "NULL::" + type;
              case String value -> "'" + value + "'";
              case Object value -> value.toString();
            });
  }

  private static Outcome runOnMuro(
      TestCluster cluster, StatementPlan plan, boolean isInWriter, EvaluationContext evaluation) {
    cluster.store.returnedRowCount.set(0);
    QueryEngine engine = cluster.getGateway();
    List<String> rows = new ArrayList<>();
    try (ResultCursor cursor =
        isInWriter || plan.needsTransaction()
            ? engine.executeInTransaction(
                plan, cluster.store.begin(1, null), false, evaluation, () -> {})
            : engine.executeOnOwnSnapshot(plan, evaluation, () -> {})) {
      for (Object[] row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        rows.add(TestCluster.formatRow(row));
      }
    }
    return new Outcome(rows, cluster.store.returnedRowCount.get());
  }

  private static Outcome runOnPostgres(Connection postgres, String sql) throws SQLException {
    long initialCount = countReads(postgres);
    List<String> rows = new ArrayList<>();
    try (Statement statement = postgres.createStatement()) {
      ResultSet result = statement.execute(sql) ? statement.getResultSet() : null;
      while (result != null && result.next()) {
        Object[] row = new Object[result.getMetaData().getColumnCount()];
        for (int column = 0; column < row.length; column++) {
          row[column] = result.getObject(column + 1);
        }
        rows.add(TestCluster.formatRow(row));
      }
    }
    long readCount = countReads(postgres) - initialCount;
    postgres.commit();
    return new Outcome(rows, readCount);
  }

  private static long countReads(Connection postgres) throws SQLException {
    try (PreparedStatement statement =
            postgres.prepareStatement(
                "SELECT sum(pg_stat_get_xact_tuples_returned(oid) + pg_stat_get_xact_tuples_fetched(oid))"
                    + " FROM pg_class WHERE relnamespace = 'public'::regnamespace");
        ResultSet result = statement.executeQuery()) {
      result.next();
      return result.getLong(1);
    }
  }
}
