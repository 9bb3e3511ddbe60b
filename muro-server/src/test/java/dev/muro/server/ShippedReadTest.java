package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Queries with several read rounds, from the site that holds no user data. */
class ShippedReadTest extends ClusterTestBase {
  private static final String TOP_ITEMS =
      "SELECT item_id FROM items WHERE order_id = 10 ORDER BY price DESC LIMIT 2";

  @Test
  void resultsFollowAnotherNodesWritesAndSchemaChanges() throws SQLException {
    try (Connection writer = cluster.connect(1)) {
      executeSql(
          "CREATE TABLE shops (shop_id int PRIMARY KEY)",
          "CREATE TABLE orders (order_id int PRIMARY KEY, shop_id int NOT NULL REFERENCES shops)",
          "CREATE TABLE items (order_id int NOT NULL REFERENCES orders, item_id int, price int,"
              + " PRIMARY KEY (order_id, item_id))",
          "CREATE INDEX items_price ON items (order_id, price)",
          "INSERT INTO shops VALUES (1), (2)",
          "INSERT INTO orders VALUES (10, 1), (11, 1)",
          "INSERT INTO items VALUES (10, 1, 5), (10, 2, 7), (10, 3, 6), (11, 1, 9)");
      assertThat(executeSql(TOP_ITEMS, TOP_ITEMS)).containsExactly("2", "3");

      // The update moves the order's rows, so the gateway's hint becomes stale.
      TestCluster.executeSql(
          writer,
          "UPDATE orders SET shop_id = 2 WHERE order_id = 10",
          "INSERT INTO items VALUES (10, 4, 8)");
      assertThat(executeSql(TOP_ITEMS)).containsExactly("4", "2");

      TestCluster.executeSql(
          writer, "DROP INDEX items_price", "INSERT INTO items VALUES (10, 5, 9)");
      assertThat(executeSql(TOP_ITEMS)).containsExactly("5", "4");

      TestCluster.executeSql(writer, "DROP TABLE items");
      assertSqlState("42P01", TOP_ITEMS);
    }
  }

  @Test
  void sessionValuesAndErrorsAreThoseOfTheGateway() throws SQLException {
    String join = " FROM edges a JOIN edges b ON b.id = a.next_id WHERE a.id = 1";
    executeSql(
        "CREATE TABLE edges (id int PRIMARY KEY, next_id int)",
        "INSERT INTO edges VALUES (1, 2), (2, 0)",
        "SET application_name = 'teller'");
    assertThat(executeSql("SELECT current_setting('application_name'), b.id" + join))
        .containsExactly("teller|2");
    assertThat(executeSql("SELECT current_setting('application_name', true), b.id" + join))
        .containsExactly("teller|2");
    assertThat(executeSql("SELECT current_setting('app.missing', true), b.id" + join))
        .containsExactly("null|2");
    assertSqlState("22012", "SELECT 1 / b.next_id" + join);
  }
}
