package dev.muro.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Generates schema changes, savepoints, views and writes, and reads everything after each
 * transaction.
 */
final class MigrationGenerator {
  private static final int TABLE_COUNT = 4;
  private static final int VIEW_COUNT = 3;
  private static final Pattern PLACEHOLDER = Pattern.compile("#([a-z])");
  private static final Map<String, Integer> VALUE_COUNTS =
      Map.of("t", TABLE_COUNT, "v", VIEW_COUNT, "c", 4, "i", 6, "n", 4);

  /** Each placeholder becomes a random name, or for #n a number. %1$s is the statement's table. */
  private static final List<String> TEMPLATES =
      """
      CREATE TABLE %1$s (id int CONSTRAINT k%2$d PRIMARY KEY, c0 int, c1 int, c2 int)
      CREATE TABLE %1$s (id int CONSTRAINT k%2$d PRIMARY KEY, c0 int NOT NULL DEFAULT #n CONSTRAINT f0 REFERENCES #t, c1 int, c2 int)
      DROP TABLE %1$s
      TRUNCATE %1$s
      ALTER TABLE %1$s RENAME TO #t
      ALTER TABLE %1$s RENAME #c TO #c
      ALTER TABLE %1$s ADD #c int DEFAULT #n
      ALTER TABLE %1$s ADD #c int NOT NULL DEFAULT #n, ALTER #c SET DEFAULT #n
      ALTER TABLE %1$s DROP #c, ADD #c int
      ALTER TABLE %1$s DROP #c CASCADE
      ALTER TABLE %1$s ALTER #c SET NOT NULL, ALTER #c DROP NOT NULL
      ALTER TABLE %1$s ALTER #c DROP NOT NULL, ADD CONSTRAINT f#n FOREIGN KEY (#c) REFERENCES #t
      ALTER TABLE %1$s DROP CONSTRAINT IF EXISTS f0, ADD CONSTRAINT f#n FOREIGN KEY (#c) REFERENCES #t
      ALTER TABLE %1$s ADD CONSTRAINT f#n CHECK (#c <> #n)
      ALTER TABLE %1$s DROP CONSTRAINT f#n
      CREATE INDEX #i ON %1$s (#c) WHERE #c > #n
      CREATE UNIQUE INDEX #i ON %1$s (#c) WHERE id > #n
      DROP INDEX #i
      CREATE VIEW #v AS SELECT * FROM %1$s
      CREATE VIEW #v AS SELECT id, #c FROM %1$s NATURAL JOIN #t other
      CREATE VIEW #v AS SELECT (SELECT max(#c + id) FROM #t other) FROM %1$s
      CREATE VIEW #v AS SELECT b FROM %1$s other (a, b) WHERE EXISTS (SELECT FROM #v)
      DROP VIEW #v CASCADE
      INSERT INTO %1$s (id) SELECT n FROM generate_series(0, 3) n WHERE n NOT IN (SELECT id FROM %1$s)
      INSERT INTO %1$s VALUES (#n, #n, #n)
      INSERT INTO %1$s VALUES (#n, #n, #n, #n)
      INSERT INTO %1$s (id, #c) VALUES (#n, #n)
      UPDATE %1$s SET #c = #n WHERE id = #n
      UPDATE %1$s SET #c = id WHERE id = #n
      UPDATE %1$s SET id = #n WHERE id = #n
      DELETE FROM %1$s WHERE id = #n
      """
          .lines()
          .toList();

  /** Only Muro runs these, and they change no result. */
  private static final List<String> LAYOUTS =
      List.of(
          "clustering_path = 'f#n'",
          "clustering_path = '#c'",
          "clustering_path = '#c REFERENCES #t'",
          "column_groups = '#c'",
          "slice_column = '#c', slice_bounds = '#n'");

  private final Random random;
  private final List<String> requests = new ArrayList<>();

  private MigrationGenerator(long seed) {
    random = new Random(seed);
  }

  /** Returns the removal of all tables, and then {@code transactionCount} transactions. */
  static List<String> generateScript(long seed, int transactionCount) {
    MigrationGenerator generator = new MigrationGenerator(seed);
    generator.requests.add("DROP TABLE IF EXISTS t0, t1, t2, t3 CASCADE");
    for (int count = 0; count < transactionCount; count++) {
      // Without these, the tables would soon be empty and have no views.
      if (count % 3 == 0) {
        generator.addStatement(
            TEMPLATES.stream()
                .filter(sql -> sql.matches("CREATE (TABLE|VIEW).*|.*generate_series.*"))
                .toList());
      }
      if (count % 5 == 0) {
        generator.addStatement(
            LAYOUTS.stream().map(layout -> "ALTER TABLE %1$s SET (" + layout + ")").toList());
      }
      generator.addTransaction();
    }

    return generator.requests;
  }

  private void addTransaction() {
    if (random.nextInt(3) > 0) {
      addStatement(TEMPLATES);
    } else {
      requests.add("BEGIN");
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        requests.add("SAVEPOINT s");
        addStatement(TEMPLATES);
        if (random.nextBoolean()) {
          // This fails after an error, so that the next request undoes the failed statement.
          requests.add("SAVEPOINT s");
        }
        requests.add("ROLLBACK TO s");
      }
      requests.add("COMMIT");
    }
    IntStream.range(0, TABLE_COUNT).forEach(index -> requests.add("TABLE t" + index));
    IntStream.range(0, VIEW_COUNT).forEach(index -> requests.add("TABLE v" + index));
  }

  private void addStatement(List<String> templates) {
    String template = templates.get(random.nextInt(templates.size()));
    requests.add(
        PLACEHOLDER
            .matcher(template.formatted("t" + random.nextInt(TABLE_COUNT), requests.size()))
            .replaceAll(
                match ->
                    match.group(1).replace("n", "")
                        + random.nextInt(VALUE_COUNTS.get(match.group(1)))));
  }
}
