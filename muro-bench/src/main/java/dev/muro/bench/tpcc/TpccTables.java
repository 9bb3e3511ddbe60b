package dev.muro.bench.tpcc;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Loads and checks the tables. Amounts are in cents, and identifiers count from 0. */
final class TpccTables {
  static final int DISTRICT_COUNT = 10;
  static final int CUSTOMER_COUNT = 100;
  static final int ITEM_COUNT = 1_000;
  static final int LINE_COUNT = 5;

  private static final String SCHEMA =
      """
      DROP TABLE IF EXISTS order_line, new_order, orders, history, customer, district, stock, warehouse, item;
      CREATE TABLE item (i_id int8 PRIMARY KEY, i_price int8 NOT NULL, i_data text NOT NULL);
      CREATE TABLE warehouse (w_id int8 PRIMARY KEY, w_tax int8 NOT NULL, w_ytd int8 NOT NULL);
      CREATE TABLE stock (s_w_id int8 NOT NULL REFERENCES warehouse, s_i_id int8 NOT NULL REFERENCES item,
        s_quantity int8 NOT NULL, s_ytd int8 NOT NULL, s_data text NOT NULL, PRIMARY KEY (s_w_id, s_i_id));
      CREATE TABLE district (d_w_id int8 NOT NULL REFERENCES warehouse, d_id int8, d_ytd int8 NOT NULL,
        d_next_o_id int8 NOT NULL, PRIMARY KEY (d_w_id, d_id));
      CREATE TABLE customer (c_w_id int8, c_d_id int8, c_id int8, c_balance int8 NOT NULL, c_data text NOT NULL,
        PRIMARY KEY (c_w_id, c_d_id, c_id), FOREIGN KEY (c_w_id, c_d_id) REFERENCES district);
      CREATE TABLE history (h_w_id int8 NOT NULL, h_d_id int8 NOT NULL, h_c_id int8 NOT NULL, h_amount int8 NOT NULL,
        h_date timestamptz NOT NULL, FOREIGN KEY (h_w_id, h_d_id) REFERENCES district);
      CREATE TABLE orders (o_w_id int8, o_d_id int8, o_id int8, o_c_id int8 NOT NULL, o_carrier_id int8,
        o_entry_d timestamptz NOT NULL, PRIMARY KEY (o_w_id, o_d_id, o_id), FOREIGN KEY (o_w_id, o_d_id) REFERENCES district);
      CREATE INDEX ON orders (o_w_id, o_d_id, o_c_id, o_id);
      CREATE TABLE new_order (no_w_id int8, no_d_id int8, no_o_id int8, PRIMARY KEY (no_w_id, no_d_id, no_o_id),
        FOREIGN KEY (no_w_id, no_d_id) REFERENCES district);
      CREATE TABLE order_line (ol_w_id int8, ol_d_id int8, ol_o_id int8, ol_number int8, ol_i_id int8 NOT NULL,
        ol_supply_w_id int8 NOT NULL, ol_amount int8 NOT NULL, PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number),
        FOREIGN KEY (ol_w_id, ol_d_id, ol_o_id) REFERENCES orders)""";

  private TpccTables() {}

  /** Replaces the tables. Each customer has one delivered order. */
  static void loadTables(SqlSession session, int warehouseCount) throws SQLException {
    for (String sql : SCHEMA.split(";", -1)) {
      session.execute(sql);
    }
    String districts = "generate_series(0, %d) d".formatted(DISTRICT_COUNT - 1);
    String customers = districts + ", generate_series(0, %d) c".formatted(CUSTOMER_COUNT - 1);
    String items = "generate_series(0, %d) i".formatted(ITEM_COUNT - 1);
    session.execute("INSERT INTO item SELECT i, 100 + i, repeat('i', 50) FROM " + items);
    for (long warehouse = 0; warehouse < warehouseCount; warehouse++) {
      session.execute("INSERT INTO warehouse VALUES (?, 10, 0)", warehouse);
      session.execute(
          "INSERT INTO stock SELECT ?, i, 10 + i % 90, 0, repeat('s', 290) FROM " + items,
          warehouse);
      session.execute(
          "INSERT INTO district SELECT ?, d, 0, " + CUSTOMER_COUNT + " FROM " + districts,
          warehouse);
      session.execute(
          "INSERT INTO customer SELECT ?, d, c, 0, repeat('c', 600) FROM " + customers, warehouse);
      session.execute(
          "INSERT INTO orders SELECT ?, d, c, c, 1, now() FROM " + customers, warehouse);
      session.execute(
          "INSERT INTO order_line SELECT ?, d, c, n, (c * 37 + d * 11 + n) %% %d, ?, 100 FROM %s, generate_series(0, %d) n"
              .formatted(ITEM_COUNT, customers, LINE_COUNT - 1),
          warehouse,
          warehouse);
    }
  }

  /** Returns the consistency conditions that do not hold after the acknowledged transactions. */
  static List<String> findViolations(
      SqlSession session, int warehouseCount, long orderCount, long paidCents) throws SQLException {
    long loadedCount = (long) warehouseCount * DISTRICT_COUNT * CUSTOMER_COUNT;
    Map<String, Long> expectedValues = new LinkedHashMap<>();
    expectedValues.put("SELECT sum(w_ytd) FROM warehouse", paidCents);
    expectedValues.put("SELECT sum(d_ytd) FROM district", paidCents);
    expectedValues.put("SELECT coalesce(sum(h_amount), 0) FROM history", paidCents);
    expectedValues.put("SELECT -sum(c_balance) FROM customer", paidCents);
    expectedValues.put("SELECT sum(d_next_o_id) FROM district", loadedCount + orderCount);
    expectedValues.put("SELECT count(*) FROM orders", loadedCount + orderCount);
    expectedValues.put("SELECT count(*) FROM order_line", LINE_COUNT * (loadedCount + orderCount));
    expectedValues.put("SELECT sum(s_ytd) FROM stock", LINE_COUNT * orderCount);
    expectedValues.put(
        "SELECT (SELECT count(*) FROM new_order) - count(*) FROM orders WHERE o_carrier_id IS NULL",
        0L);
    List<String> violations = new ArrayList<>();
    for (Map.Entry<String, Long> condition : expectedValues.entrySet()) {
      long actual = session.execute(condition.getKey()).getFirst();
      if (actual != condition.getValue()) {
        violations.add(
            "%s is %d, expected %d".formatted(condition.getKey(), actual, condition.getValue()));
      }
    }
    return violations;
  }
}
