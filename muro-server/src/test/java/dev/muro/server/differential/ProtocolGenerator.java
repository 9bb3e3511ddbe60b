package dev.muro.server.differential;

import dev.muro.testpg.WireClient;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Generates batches of protocol messages with savepoints, portals, settings and failures. Updates
 * of absent rows and violated constraints force replays.
 */
public final class ProtocolGenerator {
  /** Creates what the batches use. */
  public static final String SCHEMA =
      """
      CREATE TABLE entries (id int PRIMARY KEY, amount int CHECK (amount >= 0), code int UNIQUE);
      CREATE FUNCTION credit_entry(int) RETURNS int LANGUAGE sql
        AS 'UPDATE entries SET amount = amount + 1 WHERE id = $1 RETURNING amount';
      CREATE FUNCTION announce(value int) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN RAISE NOTICE 'value %', value; RETURN value; END $$""";

  private static final int KEY_COUNT = 12;

  /** One or more frontend messages, which {@code sender} buffers. */
  public record Step(String description, Consumer<WireClient> sender) {
    @Override
    public String toString() {
      return description;
    }
  }

  private final Random random;
  private int failedBatchCount;

  public ProtocolGenerator(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /**
   * Returns steps that one ReadyForQuery answers, for a session in the transaction {@code status}.
   */
  public List<Step> generateBatch(char status) {
    List<String> statements = new ArrayList<>();
    failedBatchCount = status == 'E' ? failedBatchCount + 1 : 0;
    if (failedBatchCount % 2 == 0 && status == 'E') {
      statements.addAll(List.of("ROLLBACK", "BEGIN", "SAVEPOINT a"));
    } else if (status == 'E') {
      statements.add(
          chooseText(
              "ROLLBACK TO a", "ROLLBACK TO a", "ROLLBACK TO b", "ROLLBACK", "COMMIT", "SELECT 1"));
    } else if (status == 'I' && random.nextBoolean()) {
      statements.add("BEGIN");
    } else if (status == 'T' && random.nextInt(3) == 0) {
      statements.add("SAVEPOINT a");
    }
    int stepCount = random.nextInt(1, 6);
    if (random.nextInt(4) == 0) {
      for (int index = 0; index < stepCount; index++) {
        statements.add(generateStatement());
      }
      String sql = String.join("; ", statements);
      return List.of(new Step("Query " + sql, client -> client.addMessage('Q', sql)));
    }
    List<Step> steps = new ArrayList<>();
    statements.forEach(sql -> steps.add(createRun(sql)));
    boolean hasOnlyWrites = random.nextInt(5) == 0;
    for (int index = 0; index < stepCount; index++) {
      steps.add(hasOnlyWrites ? createRun(generateWrite()) : generateStep());
    }
    steps.add(new Step("Sync", client -> client.addMessage('S')));
    return steps;
  }

  private Step generateStep() {
    String statement = chooseText("first", "second");
    String portal = chooseText("left", "right");
    String key = random.nextInt(12) == 0 ? "invalid" : Integer.toString(chooseKey());
    String sql =
        chooseText(
            "SELECT id, amount FROM entries WHERE id >= $1 ORDER BY id",
            "SELECT sum(amount) FROM entries WHERE id <> $1",
            "SELECT amount, credit_entry(id + 1) FROM entries WHERE id >= $1 ORDER BY id",
            "UPDATE entries SET amount = amount + 1 WHERE id = $1",
            "DELETE FROM entries WHERE id = $1 RETURNING amount",
            "INSERT INTO entries VALUES ($1, 5)");
    int maxRowCount = random.nextInt(3);
    return switch (random.nextInt(24)) {
      case 0 ->
          new Step(
              "Parse " + statement + " " + sql,
              client -> client.addMessage('P', statement, sql, (short) 0));
      case 1, 2, 3 ->
          new Step(
              "Open %s %s with %s".formatted(portal, sql, key),
              client ->
                  client
                      .addMessage('C', 'P', portal)
                      .addMessage('P', "", sql, (short) 0)
                      .addBind(portal, "", List.of(key)));
      case 4, 5, 6, 7 ->
          new Step(
              "Execute " + portal + " " + maxRowCount,
              client -> client.addMessage('E', portal, maxRowCount));
      case 8 ->
          new Step(
              "Run " + statement + " with " + key,
              client -> client.addBind("", statement, List.of(key)).addMessage('E', "", 0));
      case 9 ->
          random.nextBoolean()
              ? new Step("Close " + statement, client -> client.addMessage('C', 'S', statement))
              : new Step("Describe " + statement, client -> client.addMessage('D', 'S', statement));
      case 10 -> new Step("Flush", client -> client.addMessage('H'));
      case 11 ->
          new Step(
              "Copy " + key,
              client ->
                  client
                      .addExtendedQuery("COPY entries (id) FROM STDIN")
                      .addMessage('d', key.getBytes(StandardCharsets.UTF_8))
                      .addMessage('c'));
      default -> createRun(generateStatement());
    };
  }

  private static Step createRun(String sql) {
    return new Step(sql, client -> client.addExtendedQuery(sql));
  }

  private String generateStatement() {
    return switch (random.nextInt(12)) {
      case 0, 1 ->
          chooseText(
              "SAVEPOINT a",
              "SAVEPOINT b",
              "RELEASE a",
              "ROLLBACK TO a",
              "COMMIT",
              "COMMIT",
              "BEGIN",
              "ROLLBACK");
      case 2, 3 ->
          chooseText(
              "SET test.value = #",
              "SET LOCAL test.value = #",
              "RESET test.value",
              "SET application_name = 'name#'",
              "SET LOCAL application_name = 'name#'",
              "SELECT set_config('test.value', '#', false)",
              "SELECT set_config('test.value', '#', true)",
              "SELECT current_setting('test.value', true)",
              "SELECT current_setting('test.value', true)",
              "SHOW transaction_read_only");
      case 4, 5, 6 ->
          chooseText(
              "SELECT * FROM entries ORDER BY id",
              "SELECT amount FROM entries WHERE id = #",
              "SELECT amount FROM entries WHERE id = # FOR UPDATE",
              "SELECT announce(#)",
              "COPY (SELECT id FROM entries) TO STDOUT");
      case 7 ->
          chooseText(
              "SELECT 1 / (id - #) FROM entries WHERE id = #",
              "SELECT missing",
              "RESET missing",
              "SET TRANSACTION READ ONLY",
              "DEALLOCATE first",
              "DEALLOCATE ALL");
      default -> generateWrite();
    };
  }

  private String generateWrite() {
    return chooseText(
        "UPDATE entries SET amount = amount + 3 WHERE id = #",
        "UPDATE entries SET amount = amount + 2 WHERE id = # RETURNING amount",
        "UPDATE entries SET amount = amount - 4 WHERE id = #",
        "UPDATE entries SET amount = amount - 4 WHERE id = # AND amount >= 4",
        "UPDATE entries SET amount = 9 WHERE id = #",
        "UPDATE entries SET code = " + chooseKey() + " WHERE id = #",
        "INSERT INTO entries VALUES (#, 6)",
        "INSERT INTO entries VALUES (#, 6) ON CONFLICT (id) DO UPDATE SET amount = entries.amount + 1",
        "DELETE FROM entries WHERE id = #");
  }

  /** Returns one of {@code choices}, with a key for each {@code #}. */
  private String chooseText(String... choices) {
    return choices[random.nextInt(choices.length)].replace("#", Integer.toString(chooseKey()));
  }

  private int chooseKey() {
    return random.nextInt(KEY_COUNT);
  }
}
