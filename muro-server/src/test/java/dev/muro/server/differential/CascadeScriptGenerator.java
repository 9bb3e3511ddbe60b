package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates tables of several owners with a random graph of foreign keys, and triggers that log,
 * read and write them. The log shows the order of the calls, with the role and the rows that each
 * saw.
 *
 * <p>Every statement starts from the same rows, which both servers store in the order of their
 * primary keys.
 */
public final class CascadeScriptGenerator {
  private static final int ROW_COUNT = 5;
  private static final int STATEMENT_COUNT = 12;
  private static final List<String> ROLES = List.of("first_owner", "second_owner", "writer");

  private final Random random;
  private final int tableCount;

  /** Column {@code a} of the row {@code i}, in all tables. */
  private final String parentValue;

  private final List<String> schema = new ArrayList<>();

  public CascadeScriptGenerator(long seed) {
    this.random = new Random(new Random(seed).nextLong());
    this.tableCount = 2 + random.nextInt(3);
    this.parentValue = pickOne("i", "(i + 1) / 2");
  }

  /**
   * As {@link #generateScript}, with DISABLE and ENABLE TRIGGER ALL before its statements. They
   * start from rows of which some have lost their parent.
   */
  public List<String> generateSuspensionScript() {
    List<String> script = new ArrayList<>();
    for (String request : generateScript()) {
      if (script.size() == 1) {
        // Orphans are stored last, so only those of the last row keep PostgreSQL's order.
        String table = pickTable();
        script.add(
            "ALTER TABLE %s DISABLE TRIGGER ALL; DELETE FROM %s WHERE id = %d; ALTER TABLE %s %s TRIGGER ALL"
                .formatted(table, table, ROW_COUNT, table, pickOne("ENABLE", "ENABLE", "DISABLE")));
      }
      script.add(request);
      if (request.equals("BEGIN") && random.nextInt(4) > 0) {
        script.add(
            "RESET ROLE; ALTER TABLE %s %s TRIGGER ALL; ALTER TABLE %s DISABLE TRIGGER ALL; SET ROLE writer"
                .formatted(pickTable(), pickOne("ENABLE", "DISABLE"), pickTable()));
      }
    }
    return script;
  }

  /** Returns statements that often have several reasons to fail, on tables without triggers. */
  public List<String> generateViolationScript() {
    List<String> plain = generateScript();
    List<String> script = new ArrayList<>(plain.subList(0, 1));
    for (int count = 0; count < STATEMENT_COUNT; count++) {
      script.addAll(
          List.of(
              "BEGIN",
              generateDefinition(),
              "ROLLBACK",
              "BEGIN",
              generateViolation(),
              "ROLLBACK",
              "DEALLOCATE ALL"));
    }
    // Outside a block, COPY leaves its unique keys to the commit.
    script.addAll(List.of(generateCopy(), generateCopy(), plain.getLast()));
    return script;
  }

  private String generateViolation() {
    String table = pickTable();
    return switch (random.nextInt(4)) {
      case 0 -> generateCopy();
      case 1 -> generateInsertion();
      case 2 ->
          "CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) - %d FROM %s'; INSERT INTO %s SELECT i, %d, %d, count_rows() FROM generate_series(6, 8) i"
              .formatted(2 + random.nextInt(5), table, table, pickKey(), pickKey());
      default ->
          "PREPARE change(bigint) AS %s; EXECUTE change(%s)"
              .formatted(
                  pickOne(
                          "UPDATE %s SET n = $1 WHERE id = %d",
                          "INSERT INTO %s (id, n) SELECT 9, $1 WHERE %d < 3",
                          "INSERT INTO %s VALUES (%d) ON CONFLICT (id) DO UPDATE SET n = $1")
                      .formatted(table, pickKey()),
                  pickOne("1", "5000000000"));
    };
  }

  private String generateCopy() {
    return IntStream.range(0, 1 + random.nextInt(3))
        .mapToObj(
            _ -> "%d<TAB>%d<TAB>%d<LF>".formatted(4 + random.nextInt(5), pickKey(), pickKey()))
        .collect(Collectors.joining("", "COPY " + pickTable() + " (id, a, b) FROM STDIN <<< ", ""));
  }

  private String generateDefinition() {
    if (random.nextInt(3) == 0) {
      return "CREATE FUNCTION read_value(v int) RETURNS int LANGUAGE sql AS 'SELECT %s FROM %s'"
          .formatted(pickOne("a", "v", "c", "abs(v)", "absent(v)"), pickOne("t0", "t0", "t9"));
    }
    String[] keys = {"x", "x, y", "y, x"};
    return "CREATE TABLE d (x int, y int, z %s, %s (%s), UNIQUE (%s), CONSTRAINT k UNIQUE (%s), FOREIGN KEY (%s) REFERENCES t0 (%s)); CREATE INDEX ON d (z); SELECT conname, conkey, confkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'd'::regclass"
        .formatted(
            pickOne("jsonb", "text", "int", "json"),
            pickOne("PRIMARY KEY", "UNIQUE"),
            pickOne(keys),
            pickOne(keys),
            pickOne(keys),
            pickOne("x, y", "y, x"),
            pickOne("a, id", "id, a"));
  }

  public List<String> generateScript() {
    schema.add("SET client_min_messages = warning");
    ROLES.forEach(role -> schema.add("CREATE ROLE " + role));
    schema.add("CREATE SCHEMA s; GRANT ALL ON SCHEMA s TO PUBLIC; SET search_path = s");
    schema.add("CREATE TABLE log (number int PRIMARY KEY, entry text)");
    IntStream.range(0, tableCount).forEach(this::addTable);
    schema.add("GRANT ALL ON ALL TABLES IN SCHEMA s TO PUBLIC");
    schema.add(
        "CREATE FUNCTION describe_rows() RETURNS text STABLE LANGUAGE sql AS $$ SELECT "
            + describeRows()
            + " $$");
    List<String> script = new ArrayList<>(List.of(String.join("; ", schema)));
    script.add(
        IntStream.range(0, random.nextInt(6))
                .mapToObj(this::generateTrigger)
                .collect(Collectors.joining())
            + "SET ROLE writer");
    for (int count = 1; count <= STATEMENT_COUNT; count++) {
      // The last one is a transaction of its own, which defers its checks.
      boolean isUndone = count < STATEMENT_COUNT;
      script.add(isUndone ? "BEGIN" : "SELECT 1");
      script.add(generateWrite());
      script.add("SELECT " + describeRows());
      script.add("SELECT entry FROM log ORDER BY number " + SqlClient.ORDERED);
      script.add(isUndone ? "ROLLBACK" : "RESET ROLE");
    }
    script.add("DROP SCHEMA s CASCADE; DROP ROLE " + String.join(", ", ROLES));
    return script;
  }

  private void addTable(int index) {
    // The values ascend, so that rows which are stored under their parents keep their order.
    boolean isClustered = index > 0 && random.nextBoolean();
    schema.add(
        "CREATE TABLE t%d (id int PRIMARY KEY, a int %s DEFAULT 1, b int DEFAULT 2, n int DEFAULT 0 CHECK (n <> 3), UNIQUE (a, id)) WITH (autovacuum_enabled = false)"
            .formatted(
                index,
                isClustered
                    ? "NOT NULL REFERENCES t%d %s".formatted(random.nextInt(index), generateRules())
                    : ""));
    schema.add(
        "INSERT INTO t%d SELECT i, %s, i * %d %% %d + 1, 0 FROM generate_series(1, %d) i"
            .formatted(index, parentValue, 1 + random.nextInt(4), ROW_COUNT, ROW_COUNT));
    for (int count = random.nextInt(3); count > 0; count--) {
      schema.add(
          "ALTER TABLE t%d ADD FOREIGN KEY (%s) REFERENCES t%d %s"
              .formatted(
                  index, pickOne("a", "b", "b"), random.nextInt(index + 1), generateRules()));
    }
    if (index > 0 && random.nextInt(4) == 0) {
      schema.add(
          "ALTER TABLE t%d ADD FOREIGN KEY (a, id) REFERENCES t%d (a, id) %s"
              .formatted(index, random.nextInt(index), generateRules()));
    }
    if (random.nextBoolean()) {
      schema.add("CREATE INDEX ON t%d (b)".formatted(index));
    }
    schema.add("ALTER TABLE t%d OWNER TO %s".formatted(index, pickRole()));
  }

  private String generateRules() {
    String[] actions = {
      "CASCADE", "CASCADE", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT"
    };
    return "ON DELETE " + pickOne(actions) + " ON UPDATE " + pickOne(actions);
  }

  private String generateTrigger(int number) {
    boolean isRowLevel = random.nextInt(5) > 0;
    String body =
        isRowLevel
            ? pickOne(
                "NULL",
                "NULL",
                "DELETE FROM %s WHERE %s = OLD.id".formatted(pickTable(), pickOne("a", "b", "id")),
                "UPDATE %s SET n = n + 1 WHERE id = coalesce(OLD.b, NEW.b)".formatted(pickTable()),
                "INSERT INTO %s (id) SELECT coalesce(NEW.%s, OLD.id, 1) ON CONFLICT DO NOTHING"
                    .formatted(pickTable(), pickOne("a", "b")),
                "IF pg_trigger_depth() = 1 AND OLD.id = 2 THEN RETURN NULL; END IF")
            : "NULL";
    return """
        CREATE FUNCTION f%d() RETURNS trigger %s LANGUAGE plpgsql AS $$ BEGIN \
        INSERT INTO log SELECT count(*), concat_ws(' ', TG_NAME, TG_OP, current_user, pg_trigger_depth(), OLD, NEW, describe_rows()) FROM log; \
        IF pg_trigger_depth() < 3 AND (SELECT count(*) FROM log) < 30 THEN %s; END IF; RETURN coalesce(NEW, OLD); END $$; \
        ALTER FUNCTION f%d OWNER TO %s; \
        CREATE TRIGGER "%s%d" %s %s ON %s FOR EACH %s EXECUTE FUNCTION f%d();\s"""
        .formatted(
            number,
            pickOne("", "", "SECURITY DEFINER"),
            body,
            number,
            pickRole(),
            pickOne("A", "z"),
            number,
            pickOne("BEFORE", "AFTER", "AFTER"),
            pickOne("DELETE", "UPDATE", "INSERT OR UPDATE OR DELETE", "INSERT OR UPDATE OR DELETE"),
            pickTable(),
            isRowLevel ? "ROW" : "STATEMENT",
            number);
  }

  private String generateWrite() {
    String table = pickTable();
    return switch (random.nextInt(10)) {
      case 0, 1 -> "DELETE FROM %s WHERE %s".formatted(table, generateCondition());
      case 2, 3 ->
          "UPDATE %s SET id = id %s WHERE %s"
              .formatted(table, pickOne("+ 10", "+ 10", "- 1"), generateCondition());
      case 4 ->
          "UPDATE %s SET %s = %d WHERE %s"
              .formatted(table, pickOne("a", "b"), pickKey(), generateCondition());
      case 5 -> generateInsertion();
      case 6 ->
          generateInsertion()
              + " ON CONFLICT (id) DO "
              + pickOne("NOTHING", "UPDATE SET n = 1", "UPDATE SET id = excluded.id + 10");
      case 7 ->
          "MERGE INTO %s USING (VALUES (%d), (6), (7)) v (k) ON id = k WHEN MATCHED THEN %s WHEN NOT MATCHED THEN INSERT VALUES (k, %d, %d)"
              .formatted(
                  table,
                  1 + random.nextInt(ROW_COUNT),
                  pickOne("DELETE", "UPDATE SET id = id + 10"),
                  pickKey(),
                  pickKey());
      default ->
          "WITH item AS (%s) %s"
              .formatted(
                  pickOne("DELETE FROM " + table, "UPDATE " + table + " SET id = id + 10")
                      + " WHERE id = "
                      + pickKey(),
                  "INSERT INTO %s VALUES (8, %d, %d)".formatted(pickTable(), pickKey(), pickKey()));
    };
  }

  private String generateInsertion() {
    return IntStream.range(0, 1 + random.nextInt(3))
        .mapToObj(_ -> "(%d, %d, %d)".formatted(4 + random.nextInt(5), pickKey(), pickKey()))
        .collect(Collectors.joining(", ", "INSERT INTO " + pickTable() + " VALUES ", ""));
  }

  private String generateCondition() {
    return pickOne("id = " + pickKey(), "id + 0 <= " + pickKey(), "id % 2 = " + random.nextInt(2));
  }

  private String describeRows() {
    return IntStream.range(0, tableCount)
        .mapToObj(
            "(SELECT string_agg(concat_ws(':', id, a, b, n), ',' ORDER BY id) FROM t%d)"::formatted)
        .collect(Collectors.joining(", ", "concat_ws(' / ', ", ")"));
  }

  /** One of the keys has no row. */
  private int pickKey() {
    return 1 + random.nextInt(ROW_COUNT + 1);
  }

  private String pickTable() {
    return "t" + random.nextInt(tableCount);
  }

  private String pickRole() {
    return ROLES.get(random.nextInt(ROLES.size()));
  }

  private String pickOne(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
