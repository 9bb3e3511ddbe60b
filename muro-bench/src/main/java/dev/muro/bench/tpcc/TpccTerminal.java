package dev.muro.bench.tpcc;

import java.sql.SQLException;
import java.util.random.RandomGenerator;

/** Runs the five transactions for one warehouse, one statement per round trip. Not thread-safe. */
final class TpccTerminal {
  private static final int MAX_ATTEMPT_COUNT = 50;

  /** What a committed transaction added. */
  record Effect(long orderCount, long paidCents) {
    static final Effect NONE = new Effect(0, 0);
  }

  private final SqlSession session;
  private final long warehouse;
  private final int warehouseCount;
  private final RandomGenerator random;

  TpccTerminal(SqlSession session, long warehouse, int warehouseCount, RandomGenerator random) {
    this.session = session;
    this.warehouse = warehouse;
    this.warehouseCount = warehouseCount;
    this.random = random;
  }

  /** Runs one transaction of TPC-C's mix, and repeats it after a serialization failure. */
  Effect runTransaction() throws SQLException {
    int choice = random.nextInt(100);
    long district = random.nextInt(TpccTables.DISTRICT_COUNT);
    long customer = random.nextInt(TpccTables.CUSTOMER_COUNT);
    session.getConnection().setAutoCommit(choice >= 92);
    for (int attempt = 1; ; attempt++) {
      try {
        if (choice >= 92) {
          return choice < 96 ? readOrderStatus(district, customer) : readStockLevel(district);
        }
        Effect effect =
            choice < 45
                ? placeOrder(district, customer)
                : choice < 88 ? postPayment(district, customer) : deliverOrder(district);
        session.getConnection().commit();
        return effect;
      } catch (SQLException e) {
        if (!"40001".equals(e.getSQLState()) || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        if (choice < 92) {
          session.getConnection().rollback();
        }
      }
    }
  }

  private Effect placeOrder(long district, long customer) throws SQLException {
    long order =
        session
            .execute(
                "UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = ? AND d_id = ? RETURNING d_next_o_id - 1",
                warehouse,
                district)
            .getFirst();
    session.execute(
        "INSERT INTO orders VALUES (?, ?, ?, ?, NULL, now())",
        warehouse,
        district,
        order,
        customer);
    session.execute("INSERT INTO new_order VALUES (?, ?, ?)", warehouse, district, order);
    long[] items =
        random
            .longs(0, TpccTables.ITEM_COUNT)
            .distinct()
            .limit(TpccTables.LINE_COUNT)
            .sorted()
            .toArray();
    for (int line = 0; line < items.length; line++) {
      long supplier = drawWarehouse(1);
      long price =
          session.execute("SELECT i_price FROM item WHERE i_id = ?", items[line]).getFirst();
      session.execute(
          "UPDATE stock SET s_quantity = CASE WHEN s_quantity > 10 THEN s_quantity - 1 ELSE s_quantity + 90 END, s_ytd = s_ytd + 1 WHERE s_w_id = ? AND s_i_id = ?",
          supplier,
          items[line]);
      session.execute(
          "INSERT INTO order_line VALUES (?, ?, ?, ?, ?, ?, ?)",
          warehouse,
          district,
          order,
          line,
          items[line],
          supplier,
          price);
    }
    return new Effect(1, 0);
  }

  private Effect postPayment(long district, long customer) throws SQLException {
    long cents = random.nextLong(100, 500_000);
    session.execute("UPDATE warehouse SET w_ytd = w_ytd + ? WHERE w_id = ?", cents, warehouse);
    session.execute(
        "UPDATE district SET d_ytd = d_ytd + ? WHERE d_w_id = ? AND d_id = ?",
        cents,
        warehouse,
        district);
    session.execute(
        "UPDATE customer SET c_balance = c_balance - ? WHERE c_w_id = ? AND c_d_id = ? AND c_id = ?",
        cents,
        drawWarehouse(15),
        district,
        customer);
    session.execute(
        "INSERT INTO history VALUES (?, ?, ?, ?, now())", warehouse, district, customer, cents);
    return new Effect(0, cents);
  }

  private Effect deliverOrder(long district) throws SQLException {
    for (long order :
        session.execute(
            "SELECT no_o_id FROM new_order WHERE no_w_id = ? AND no_d_id = ? ORDER BY no_o_id LIMIT 10",
            warehouse,
            district)) {
      session.execute(
          "DELETE FROM new_order WHERE no_w_id = ? AND no_d_id = ? AND no_o_id = ?",
          warehouse,
          district,
          order);
      session.execute(
          "UPDATE orders SET o_carrier_id = 1 WHERE o_w_id = ? AND o_d_id = ? AND o_id = ?",
          warehouse,
          district,
          order);
    }
    return Effect.NONE;
  }

  private Effect readOrderStatus(long district, long customer) throws SQLException {
    long order =
        session
            .execute(
                "SELECT o_id FROM orders WHERE o_w_id = ? AND o_d_id = ? AND o_c_id = ? ORDER BY o_id DESC LIMIT 1",
                warehouse,
                district,
                customer)
            .getFirst();
    session.execute(
        "SELECT ol_amount FROM order_line WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id = ?",
        warehouse,
        district,
        order);
    return Effect.NONE;
  }

  private Effect readStockLevel(long district) throws SQLException {
    long nextOrder =
        session
            .execute(
                "SELECT d_next_o_id FROM district WHERE d_w_id = ? AND d_id = ?",
                warehouse,
                district)
            .getFirst();
    session.execute(
        "SELECT count(DISTINCT s_i_id) FROM order_line JOIN stock ON s_w_id = ol_w_id AND s_i_id = ol_i_id WHERE ol_w_id = ? AND ol_d_id = ? AND ol_o_id >= ? AND s_quantity < 15",
        warehouse,
        district,
        nextOrder - 20);
    return Effect.NONE;
  }

  private long drawWarehouse(int remotePercent) {
    return random.nextInt(100) < remotePercent ? random.nextInt(warehouseCount) : warehouse;
  }
}
