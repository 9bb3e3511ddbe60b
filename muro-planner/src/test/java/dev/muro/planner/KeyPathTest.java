package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges of a primary key that begins with a parent key, also with rows that lack their parent. */
class KeyPathTest {
  @AutoClose private final TestCluster cluster = new TestCluster(64 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"", "region", "shop, region", "shop, id, region"})
  void findsTheSameRowsAsAFilter(String parentPath) {
    cluster.execute(
        """
        CREATE TABLE orders (shop int, id int, region int NOT NULL, PRIMARY KEY (shop, id));
        CREATE TABLE items (shop int, id int, line int, PRIMARY KEY (shop, id, line))""");
    cluster.setLayout("ALTER TABLE orders SET (clustering_path = '" + parentPath + "')");
    cluster.setLayout("ALTER TABLE items SET (clustering_path = 'shop, id REFERENCES orders')");
    cluster.execute(
        """
        INSERT INTO orders SELECT n / 10, n % 10, n * 7 % 4 FROM generate_series(0, 39) n WHERE n % 3 > 0;
        INSERT INTO items SELECT n / 300, n / 30 % 10, n % 30 FROM generate_series(0, 1199) n
          WHERE n / 30 % 7 > 0 AND (n % 30 < 3 OR n / 30 % 4 = 0)""");
    cluster.setRowCount("orders", 1_000);
    cluster.setRowCount("items", 1_000_000);
    assertThat(cluster.explain("SELECT * FROM items WHERE shop > 1 ORDER BY shop, id LIMIT 1"))
        .contains("Index Seek items")
        .doesNotContain("Sort");

    Random random = new Random(1);
    List<String> forms =
        List.of(
            "shop ? #",
            "shop = # AND id ? #",
            "shop IN (#, #) AND id ? #",
            "shop = # AND id > # AND id ? 2 * #",
            "(shop, id) ? (#, #)",
            "(shop, id, line) ? (#, #, #)",
            "shop = # AND (id, line) ? (#, #)",
            "shop = # AND id = # OR shop ? #");
    for (int index = 0; index < 200; index++) {
      String condition =
          forms
              .get(index % forms.size())
              .replace("?", List.of("<", "<=", ">", ">=").get(random.nextInt(4)));
      while (condition.contains("#")) {
        condition = condition.replaceFirst("#", Integer.toString(random.nextInt(5)));
      }
      String direction = random.nextBoolean() ? "" : " DESC";
      String sql =
          "SELECT * FROM items WHERE %s ORDER BY shop$, id$, line$ LIMIT ".replace("$", direction)
              + (1 << random.nextInt(9));
      cluster.store.maxScanRows = random.nextBoolean() ? 2 : Integer.MAX_VALUE;
      assertThat(cluster.query(sql.formatted(condition)))
          .as(sql, condition)
          .isEqualTo(
              cluster.query(
                  sql.formatted("coalesce(" + condition + ", false)")
                      .replace("BY shop", "BY shop + 0")));
      assertThat(cluster.execute("UPDATE items SET line = line WHERE " + condition))
          .as(condition)
          .isEqualTo(
              cluster.query("SELECT FROM items WHERE coalesce(" + condition + ", false)").size());
    }
  }
}
