package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates a family of tables with random referential actions and triggers, and then transactions
 * with savepoints and handlers, between schema changes and rewrites. No result depends on the order
 * of rows.
 */
public final class LedgerScriptGenerator {
  /** Starts a request that only Muro runs, and that changes no result. */
  public static final String LAYOUT_PREFIX = "/* layout */ ";

  private static final int TRANSACTION_COUNT = 30;
  private static final int KEY_COUNT = 8;

  /** Each table references the previous one. */
  private static final List<String> TABLES = List.of("banks", "holders", "books", "lines");

  private static final List<String> ROUTINES =
      List.of(
          "CREATE OR REPLACE FUNCTION write_log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_WHEN, TG_OP), to_jsonb(OLD), to_jsonb(NEW)); RETURN coalesce(NEW, OLD); END $$",
          "CREATE OR REPLACE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET total = total + coalesce(NEW.amount, 0) - coalesce(OLD.amount, 0) WHERE id = 1; RETURN coalesce(NEW, OLD); END $$",
          "CREATE OR REPLACE FUNCTION round_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; NEW.amount := NEW.amount - NEW.amount % 2; RETURN NEW; END $$",
          "CREATE OR REPLACE FUNCTION skip_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.amount % 5 = 0 AND NEW.amount <> OLD.amount THEN RETURN NULL; END IF; RETURN coalesce(NEW, OLD); END $$",
          "CREATE OR REPLACE FUNCTION undo_log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN BEGIN INSERT INTO log VALUES ('kept', NULL, to_jsonb(NEW)); PERFORM 1 / (NEW.amount % 3); EXCEPTION WHEN division_by_zero THEN NULL; END; RETURN coalesce(NEW, OLD); END $$",
          "CREATE OR REPLACE FUNCTION reject_amount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.amount = 1000 THEN RAISE 'rejected'; END IF; RETURN coalesce(NEW, OLD); END $$");

  private final Random random;
  private final List<String> script = new ArrayList<>();
  private int triggerCount;
  private int nextKey = 100;

  public LedgerScriptGenerator(long seed) {
    this.random = new Random(new Random(seed).nextLong());
  }

  public List<String> generateScript() {
    script.add("SET client_min_messages = warning");
    List<String> schema = new ArrayList<>(ROUTINES);
    schema.add(
        "CREATE TYPE origin AS (kind text, depth int); CREATE FUNCTION get_origin(VARIADIC words text[]) RETURNS origin LANGUAGE sql AS 'SELECT words[2], pg_trigger_depth()'");
    schema.add("CREATE DOMAIN quantity AS int DEFAULT 4");
    schema.add(
        "CREATE TABLE log (event text, old_row jsonb, new_row jsonb, origin text DEFAULT (get_origin('a', 'b')).kind)");
    schema.add(
        "CREATE TABLE totals (id int PRIMARY KEY, total numeric); INSERT INTO totals VALUES (1, 0)");
    for (int level = 0; level < TABLES.size(); level++) {
      schema.add(generateTable(level));
    }
    Stream.generate(this::generateTrigger).limit(random.nextInt(8)).forEach(schema::add);
    script.add(String.join("; ", schema));
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      if (count % 6 == 0) {
        IntStream.range(0, TABLES.size()).forEach(level -> script.add(generateFill(level)));
      }
      if (random.nextInt(5) == 0) {
        script.add(generateSchemaChange());
      }
      if (random.nextInt(20) == 0) {
        script.add(
            LAYOUT_PREFIX
                + "ALTER TABLE "
                + pickTable()
                + " SET ("
                + pickOne(
                    "column_groups = 'amount'",
                    "clustering_path = ''",
                    "column_groups = '', slice_column = 'id', slice_bounds = '4'")
                + ")");
      }
      addTransaction();
      TABLES.forEach(table -> script.add("TABLE " + table));
      script.add("TABLE totals");
      script.add("DELETE FROM log RETURNING *");
    }
    script.add(
        "DROP TABLE log, totals, "
            + String.join(", ", TABLES)
            + "; DROP TYPE origin, quantity CASCADE");
    return script;
  }

  private String generateTable(int level) {
    boolean isRequired = random.nextInt(3) > 0;
    // Only the last table can fail an action, so that the first violation is always the same one.
    List<String> actions = new ArrayList<>(List.of("CASCADE", "CASCADE"));
    actions.addAll(isRequired ? List.of() : List.of("SET NULL", "SET DEFAULT"));
    actions.addAll(level < TABLES.size() - 1 ? List.of() : List.of("NO ACTION", "RESTRICT"));
    String reference =
        level == 0
            ? ""
            : "%s REFERENCES %s ON DELETE %s ON UPDATE %s"
                .formatted(
                    isRequired ? "NOT NULL" : "",
                    TABLES.get(level - 1),
                    pickFrom(actions),
                    pickFrom(actions));
    return "CREATE TABLE %s (id int PRIMARY KEY, parent int %s, amount %s)"
            .formatted(TABLES.get(level), reference, pickOne("int", "quantity"))
        + (random.nextBoolean() ? "; CREATE INDEX ON " + TABLES.get(level) + " (parent)" : "");
  }

  private String generateTrigger() {
    String events =
        pickOne(
            "INSERT",
            "UPDATE",
            "DELETE",
            "UPDATE OF amount",
            "UPDATE OF parent",
            "INSERT OR UPDATE OR DELETE");
    String target = "t%d %%s %s ON %s".formatted(triggerCount++, events, pickTable());
    String condition =
        events.startsWith("UPDATE") && random.nextBoolean()
            ? pickOne("WHEN (OLD.* IS DISTINCT FROM NEW.*)", "WHEN (NEW.id > 3)")
            : "";
    String call =
        " FOR EACH ROW %s EXECUTE FUNCTION %s()"
            .formatted(
                condition,
                pickOne(
                    "write_log",
                    "write_log",
                    "add_total",
                    "round_amount",
                    "skip_change",
                    "undo_log",
                    "reject_amount"));
    return switch (random.nextInt(6)) {
      case 0 ->
          "CREATE TRIGGER "
              + target.formatted(pickOne("BEFORE", "AFTER"))
              + " EXECUTE FUNCTION write_log()";
      case 1 ->
          "CREATE CONSTRAINT TRIGGER "
              + target.formatted("AFTER")
              + " DEFERRABLE INITIALLY "
              + pickOne("DEFERRED", "IMMEDIATE")
              + call;
      default -> "CREATE TRIGGER " + target.formatted(pickOne("BEFORE", "AFTER")) + call;
    };
  }

  private String generateSchemaChange() {
    String alter = "ALTER TABLE " + pickTable();
    return switch (random.nextInt(9)) {
      case 7, 8 ->
          "DO $$ BEGIN ALTER DOMAIN quantity %s; EXCEPTION WHEN check_violation OR duplicate_object THEN RAISE WARNING '%%', SQLSTATE; END $$"
              .formatted(
                  pickOne(
                      "ADD CONSTRAINT bound CHECK (VALUE <> 15)",
                      "ADD CONSTRAINT bound CHECK (VALUE <> 1000) NOT VALID",
                      "DROP CONSTRAINT IF EXISTS bound",
                      "SET NOT NULL",
                      "SET DEFAULT 6"));
      case 4 ->
          alter
              + " ALTER "
              + pickOne(
                  "id TYPE bigint",
                  "id TYPE int",
                  "parent TYPE int USING parent + 0",
                  "amount TYPE numeric",
                  "amount TYPE quantity",
                  "amount TYPE int USING amount + 2")
              // PostgreSQL's cached plans of the trigger functions would keep the old type.
              + "; "
              + String.join("; ", ROUTINES);
      case 5 ->
          "DO $$ BEGIN CREATE INDEX ON %s USING gin ((ARRAY[parent, amount])); %s; EXCEPTION WHEN OTHERS THEN NULL; END $$"
              .formatted(pickTable(), generateWrite());
      case 6 ->
          "DO $$ BEGIN EXECUTE '%s ADD CHECK (amount <> 15) NOT VALID'; END $$".formatted(alter);
      case 0 -> alter + pickOne(" ENABLE", " DISABLE") + " TRIGGER USER";
      case 1 -> alter + pickOne(" ADD IF NOT EXISTS note text DEFAULT 'n'", " DROP IF EXISTS note");
      default -> generateTrigger();
    };
  }

  private void addTransaction() {
    switch (random.nextInt(6)) {
      case 0 -> script.add(generateWrite() + "; " + generateWrite());
      case 1 ->
          script.add(
              "DO $$ BEGIN %s; BEGIN %s; %s; EXCEPTION WHEN OTHERS THEN NULL; END; END $$"
                  .formatted(generateWrite(), generateWrite(), pickOne("NULL", "RAISE 'undone'")));
      case 2 ->
          script.add(
              "COPY %s (id, parent, amount) FROM STDIN <<< %d<TAB>%d<TAB>7<LF>"
                  .formatted(pickTable(), nextKey++, pickKey()));
      case 3 -> {
        script.addAll(List.of("BEGIN", "SAVEPOINT s"));
        for (int count = 0; count < 5; count++) {
          script.add(random.nextInt(8) == 0 ? generateSchemaChange() : generateWrite());
          script.add(
              pickOne(
                  "SAVEPOINT s",
                  "SAVEPOINT s",
                  "ROLLBACK TO s",
                  "SET CONSTRAINTS ALL IMMEDIATE",
                  "SET CONSTRAINTS ALL DEFERRED"));
        }
        script.add("COMMIT");
      }
      default -> {
        String write = generateWrite();
        script.add(write.startsWith("MERGE") ? write : write + " RETURNING *");
      }
    }
  }

  private String generateWrite() {
    String table = pickTable();
    String condition =
        pickOne(
            "id = " + pickKey(),
            "parent = " + pickKey(),
            "id % 3 = " + random.nextInt(3),
            "ARRAY[parent, amount] @> '{" + pickKey() + "}'");
    String insertion =
        "INSERT INTO %s (id, parent, amount) VALUES (%d, %d, %s)"
            .formatted(
                table,
                random.nextBoolean() ? pickKey() : nextKey++,
                pickKey(),
                pickOne("1", "6", "15", "1000"));
    return switch (random.nextInt(11)) {
      case 9, 10 -> generateMerge(table);
      case 0 -> insertion;
      case 1 -> insertion + " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount";
      case 2, 3 -> "DELETE FROM %s WHERE %s".formatted(table, condition);
      case 4, 5 ->
          "UPDATE %s SET id = id + %d WHERE id < 1000 AND %s"
              .formatted(table, 1000 * nextKey++, condition);
      case 6 -> "UPDATE %s SET parent = %d WHERE %s".formatted(table, pickKey(), condition);
      case 7 ->
          "WITH removed AS (DELETE FROM %s t WHERE %s RETURNING t) INSERT INTO log SELECT 'removed', to_jsonb(t), NULL FROM removed"
              .formatted(table, condition);
      default ->
          "UPDATE %s SET amount = amount + %d WHERE %s"
              .formatted(table, random.nextInt(4), condition);
    };
  }

  /** Its clauses cannot fail in two ways, since only the first error would be reported. */
  private String generateMerge(String table) {
    return "MERGE INTO %s t USING generate_series(%d, %d) k ON id = k WHEN MATCHED AND %s THEN %s WHEN MATCHED THEN %s WHEN NOT MATCHED THEN %s"
        .formatted(
            table,
            pickKey(),
            KEY_COUNT,
            pickOne("k % 3 = 0", "t.amount > 4", "parent IN (SELECT id + 1 FROM totals)"),
            pickOne("DELETE", "DELETE", "DO NOTHING", "UPDATE SET id = id + " + 1000 * nextKey++),
            pickOne("DO NOTHING", "UPDATE SET amount = amount - amount % 2"),
            pickOne("DO NOTHING", "INSERT (id, parent, amount) VALUES (k, " + pickKey() + ", 2)"));
  }

  private String generateFill(int level) {
    return "INSERT INTO %s (id, parent, amount) SELECT i, i * %d %% %d, i FROM generate_series(0, %d) i ON CONFLICT DO NOTHING"
        .formatted(TABLES.get(level), 1 + random.nextInt(3), KEY_COUNT, KEY_COUNT - 1);
  }

  private int pickKey() {
    return random.nextInt(KEY_COUNT);
  }

  private String pickTable() {
    return pickFrom(TABLES);
  }

  private String pickOne(String... choices) {
    return pickFrom(List.of(choices));
  }

  private String pickFrom(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
