package dev.muro.cli.warmup;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Runs the usual kinds of short transactions on one connection. Not thread-safe. */
final class WarmUpClient {
  private static final int ZONE_COUNT = 2;
  private static final int SHOP_COUNT = 400;
  private static final int ITEM_COUNT = 1200;

  private static final List<String> SETUP =
      List.of(
          "CALL muro.pause_allocator()",
          """
      CREATE TABLE zones (id int PRIMARY KEY);
      CREATE TABLE brands (id int PRIMARY KEY, title text NOT NULL);
      CREATE TABLE shops (id bigint PRIMARY KEY, zone int NOT NULL REFERENCES zones, title text NOT NULL);
      CREATE TABLE items (id bigint PRIMARY KEY, brand int NOT NULL REFERENCES brands, shop bigint NOT NULL REFERENCES shops,
        code text NOT NULL UNIQUE, stock numeric(14,3) NOT NULL CHECK (stock >= 0), added date NOT NULL);
      CREATE TABLE movements (item bigint NOT NULL REFERENCES items, id bigint, quantity numeric(14,3) NOT NULL,
        moment timestamptz NOT NULL, note text, PRIMARY KEY (item, id));
      CREATE INDEX ON movements (item, moment)""",
          // The layout of a history: closed months without an index, and an open slice.
          "ALTER TABLE movements SET (slice_column = moment, slice_bounds = '2020-02-01, 2020-03-01, 2020-04-01')",
          "INSERT INTO zones VALUES (0), (1); INSERT INTO brands VALUES (0, 'first'), (1, 'second')",
          "INSERT INTO shops SELECT n, n %% %d, 'shop ' || n FROM generate_series(0, %d) n"
              .formatted(ZONE_COUNT, SHOP_COUNT - 1),
          "INSERT INTO items SELECT n, n / 7 %% 2, n %% %d, 'code' || n, 1e6, current_date FROM generate_series(0, %d) n"
              .formatted(SHOP_COUNT, ITEM_COUNT - 1),
          "INSERT INTO movements SELECT n / 12, -n, 1, timestamptz '2020-01-02' + n % 12 * interval '8 days', 'initial' FROM generate_series(0, 3000) n",
          "CALL muro.close_slices('movements')",
          "CALL muro.place_rows('zones', NULL, '1', 'a', 'a,b,c')",
          "CALL muro.place_rows('zones', '1', NULL, 'b', 'a,b,c')",
          "CALL muro.place_rows('brands', NULL, NULL, 'c', 'a,b,c', 'a,b')");

  private static final String READ_STOCK = "SELECT id, stock FROM items WHERE id = ?";
  private static final String CHANGE_STOCK = "UPDATE items SET stock = stock + ? WHERE id = ?";
  private static final String ADD_MOVEMENT = "INSERT INTO movements VALUES (?, ?, ?, ?, ?)";

  private final Connection connection;
  private final int homeZone;
  private final RandomGenerator random = new SplittableRandom();

  WarmUpClient(Connection connection, int homeZone) {
    this.connection = connection;
    this.homeZone = homeZone;
  }

  /** Creates, fills and places the tables, unless {@code isCancelled} ends that. */
  static void createTables(Connection connection, BooleanSupplier isCancelled) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (int index = 0; index < SETUP.size() && !isCancelled.getAsBoolean(); index++) {
        statement.execute(SETUP.get(index));
      }
    }
  }

  /** Runs one transaction of a random kind. */
  void runTransaction() throws SQLException {
    long item = drawItem();
    switch (random.nextInt(14)) {
      case 0, 1, 2 -> execute(READ_STOCK, List.of(item));
      case 3 -> execute("SELECT id, stock FROM items WHERE code = ?", List.of("code" + item));
      case 4, 5 ->
          execute(
              "SELECT id, quantity, moment, note FROM movements WHERE item = ? ORDER BY moment DESC LIMIT 8",
              List.of(item));
      case 6 ->
          execute(
              "SELECT s.title, i.id, i.stock, b.title FROM shops s JOIN items i ON i.shop = s.id JOIN brands b ON b.id = i.brand WHERE s.id = ?",
              List.of(item % SHOP_COUNT));
      case 7 ->
          execute(
              "UPDATE shops SET title = ? WHERE id = ?",
              List.of("shop " + random.nextInt(), item % SHOP_COUNT));
      case 8 -> executeInBlock(List.of(READ_STOCK), List.of(List.of(item)));
      case 9 -> executeWithLiterals("SELECT id, stock FROM items WHERE id = " + item);
      case 10 -> moveStock(item, /* isInteractive= */ true);
      default -> moveStock(item, /* isInteractive= */ false);
    }
  }

  /** Returns an item, usually of the home zone. A few items are much busier than the rest. */
  private long drawItem() {
    int zone = random.nextInt(5) == 0 ? random.nextInt(ZONE_COUNT) : homeZone;
    return (long) (Math.pow(random.nextDouble(), 3) * ITEM_COUNT) / ZONE_COUNT * ZONE_COUNT + zone;
  }

  private void moveStock(long source, boolean isInteractive) throws SQLException {
    long target = drawItem();
    BigDecimal quantity = BigDecimal.valueOf(random.nextLong(1, 100_000), 3);
    OffsetDateTime now = OffsetDateTime.now(ZoneOffset.UTC);
    List<String> statements = List.of(CHANGE_STOCK, CHANGE_STOCK, ADD_MOVEMENT, ADD_MOVEMENT);
    List<List<Object>> parameters =
        List.of(
            List.of(quantity.negate(), Math.min(source, target)),
            List.of(quantity, Math.max(source, target)),
            List.of(source, random.nextLong(Long.MAX_VALUE), quantity.negate(), now, "out"),
            List.of(target, random.nextLong(Long.MAX_VALUE), quantity, now, "in"));
    if (isInteractive) {
      executeInBlock(statements, parameters);
    } else {
      execute(String.join(";", statements), parameters.stream().flatMap(List::stream).toList());
    }
  }

  private void executeWithLiterals(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void executeInBlock(List<String> statements, List<List<Object>> parameters)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      for (int index = 0; index < statements.size(); index++) {
        execute(statements.get(index), parameters.get(index));
      }
      connection.commit();
    } finally {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  private void execute(String sql, List<Object> parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.size(); index++) {
        statement.setObject(index + 1, parameters.get(index));
      }
      statement.execute();
    }
  }
}
