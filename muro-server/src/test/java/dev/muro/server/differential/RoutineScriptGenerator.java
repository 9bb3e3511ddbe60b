package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates transactions with savepoints, routines, handlers, sequences, data-modifying WITH and
 * schema changes. No result depends on the order in which a table is scanned.
 */
public final class RoutineScriptGenerator {
  private static final int FUNCTION_COUNT = 8;

  /** Is deferred and matches no row, so the node replays its transaction or its batch of writes. */
  private static final String REPLAY_TRIGGER =
      "UPDATE accounts SET balance = balance + 1 WHERE id = -1";

  private static final String STATE_QUERY =
      "SELECT * FROM accounts; SELECT * FROM entries; SELECT * FROM notes; SELECT id FROM accounts WHERE status = 's1';"
          + " SELECT currval('numbers'), nextval('numbers'), current_setting('app.mode')";

  /** The first requests of each script. */
  public static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), status text)",
          "CREATE TABLE entries (account_id int REFERENCES accounts, number int, amount int, PRIMARY KEY (account_id, number))",
          "CREATE TABLE notes (id serial PRIMARY KEY, code int UNIQUE, account_id int REFERENCES accounts)",
          "CREATE SEQUENCE numbers",
          "SELECT nextval('numbers'), set_config('app.mode', '0', false)",
          "INSERT INTO accounts SELECT n, 10 * n FROM generate_series(1, 4) n",
          "CREATE FUNCTION scale_amount(n int) RETURNS int IMMUTABLE RETURN n * 2 % 7",
          "CREATE FUNCTION get_balance(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT coalesce(max(balance), 0) % 50 FROM accounts WHERE id = n'",
          "CREATE FUNCTION count_entries() RETURNS int LANGUAGE sql STABLE AS 'SELECT count(*)::int FROM entries'",
          "CREATE FUNCTION get_next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM entries'",
          "CREATE FUNCTION divide_balance(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN"
              + " RETURN (SELECT 8 / (balance % 2) FROM accounts WHERE id = n) + count_entries(); EXCEPTION WHEN division_by_zero THEN RETURN 1; END $$");

  private final Choices choices;

  /** The functions that a generated statement may call. */
  private int functionCount;

  private boolean isInFunction;

  /** Whether scripts also use prepared statements, cursors and explicit locks. */
  private final boolean usesSessionObjects;

  public RoutineScriptGenerator(long seed, boolean usesSessionObjects) {
    this.usesSessionObjects = usesSessionObjects;
    choices = new Choices(seed);
  }

  /** Returns the requests of {@code transactionCount} transactions. They drop what they create. */
  public List<String> generateScript(int transactionCount) {
    List<String> requests = new ArrayList<>(SCHEMA);
    isInFunction = true;
    for (functionCount = 0; functionCount < FUNCTION_COUNT; functionCount++) {
      requests.add(
          "CREATE FUNCTION f%d(n int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE total int := 0; latest int; BEGIN %s RETURN total; END $$"
              .formatted(functionCount, generateSteps(2)));
    }
    isInFunction = false;
    if (usesSessionObjects) {
      requests.addAll(SessionObjectGenerator.SETUP);
    }
    for (int index = 0; index < transactionCount; index++) {
      requests.addAll(generateTransaction());
      requests.add(STATE_QUERY);
      if (usesSessionObjects) {
        requests.add(SessionObjectGenerator.STATE_QUERY);
      }
    }
    if (usesSessionObjects) {
      requests.addAll(SessionObjectGenerator.CLEANUP);
    }
    requests.add(
        "DROP TABLE IF EXISTS drafts, notes, entries, accounts; DROP SEQUENCE numbers; DROP FUNCTION scale_amount, get_balance, count_entries, get_next_number, divide_balance"
            + IntStream.range(0, FUNCTION_COUNT)
                .mapToObj(index -> ", f" + index)
                .collect(Collectors.joining()));
    return requests;
  }

  private List<String> generateTransaction() {
    List<String> statements = new ArrayList<>();
    boolean hasOnlyWrites = choices.nextBoolean(25);
    for (int remaining = (hasOnlyWrites ? 3 : 1) + choices.nextInt(4); remaining > 0; remaining--) {
      statements.add(hasOnlyWrites ? generateWrite() : generateStatement());
    }
    if (choices.nextBoolean(30)) {
      statements.add(REPLAY_TRIGGER);
    }
    return switch (choices.nextInt(5)) {
      case 0 -> statements;
      case 1 -> List.of(String.join("; ", statements));
      case 2 -> List.of("BEGIN", generateStatement(), String.join("; ", statements), "COMMIT");
      default -> addSavepoints(statements);
    };
  }

  private List<String> addSavepoints(List<String> statements) {
    List<String> requests = new ArrayList<>(List.of("BEGIN"));
    for (String statement : statements) {
      if (choices.nextBoolean(50)) {
        requests.addAll(
            List.of(
                "SAVEPOINT s",
                statement,
                generateStatement(),
                choices.pickText("ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s")));
      } else {
        requests.add(statement);
      }
    }
    requests.add("COMMIT");
    return choices.nextBoolean(30) ? List.of(String.join("; ", requests), "ROLLBACK") : requests;
  }

  private String generateStatement() {
    if (usesSessionObjects && choices.nextBoolean(50)) {
      return new SessionObjectGenerator(choices).generateStatement(generateKey(), generateValue());
    }
    return switch (choices.nextInt(16)) {
      case 0, 1, 2 -> "SELECT " + generateCall();
      case 3 ->
          "SELECT %s, get_balance(%s), count_entries(), get_next_number()"
              .formatted(generateCall(), generateKey());
      case 4 ->
          "SELECT f%d(id), balance, get_balance(id) FROM accounts ORDER BY id"
              .formatted(choices.nextInt(functionCount));
      case 5 ->
          "SELECT r, (SELECT sum(balance) FROM accounts WHERE id > r %% 2) FROM %s r"
              .formatted(generateCall());
      case 6 -> "SELECT divide_balance(%s)".formatted(generateKey());
      case 7 -> choices.nextBoolean(50) ? generateSchemaChange() : "SELECT " + generateSideEffect();
      default -> generateWrite();
    };
  }

  private String generateSchemaChange() {
    return choices.pickText(
        "CREATE INDEX IF NOT EXISTS by_status ON accounts (status)",
        "DROP INDEX IF EXISTS by_status",
        "TRUNCATE entries",
        "CREATE TABLE IF NOT EXISTS drafts (id int)",
        "DROP TABLE IF EXISTS drafts",
        "ALTER TABLE notes ADD COLUMN IF NOT EXISTS rating int DEFAULT 5",
        "ALTER TABLE notes DROP COLUMN IF EXISTS rating");
  }

  private String generateWrite() {
    String key = generateKey();
    String value = generateValue();
    String template =
        choices.pickText(
            "UPDATE accounts SET balance = balance + %2$s WHERE id = %1$s",
            "UPDATE accounts SET balance = balance + %2$s WHERE id = %1$s",
            "UPDATE accounts SET balance = balance - %2$s WHERE id = %1$s",
            "UPDATE accounts SET balance = balance - 15 WHERE id = %1$s AND balance >= 15",
            "UPDATE accounts SET status = 's' || %2$s WHERE id = %1$s",
            "UPDATE accounts SET balance = get_balance(p.b) FROM (VALUES (1, %1$s), (2, 1)) p (a, b) WHERE id = p.a",
            "UPDATE accounts SET id = %3$s WHERE id = %1$s",
            "INSERT INTO accounts VALUES (%1$s, %2$s) ON CONFLICT DO NOTHING",
            "INSERT INTO accounts VALUES (%1$s, %2$s) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
            "INSERT INTO entries VALUES (%1$s, %3$s, %2$s)",
            "INSERT INTO entries VALUES (%1$s, %3$s, nextval('numbers')) ON CONFLICT DO NOTHING",
            "INSERT INTO entries SELECT %1$s, get_next_number(), %2$s FROM generate_series(1, 3)",
            "INSERT INTO entries SELECT %1$s, 100 * %3$s + g, divide_balance(g) FROM generate_series(1, 3) g",
            "INSERT INTO notes (code, account_id) VALUES (%2$s, %1$s)",
            "DELETE FROM accounts WHERE id = %1$s",
            "DELETE FROM entries WHERE account_id = %1$s",
            "DELETE FROM notes WHERE account_id <> %1$s",
            "WITH e AS (INSERT INTO entries VALUES (%1$s, %3$s, 1) ON CONFLICT DO NOTHING RETURNING account_id) UPDATE accounts SET balance = balance + %2$s FROM e WHERE id = account_id",
            "WITH moved AS (UPDATE accounts SET id = %3$s WHERE id = %1$s RETURNING id) UPDATE accounts a SET balance = balance + 1 FROM moved WHERE a.id = moved.id",
            "WITH moved AS (UPDATE accounts SET id = %3$s WHERE id = %1$s), d AS (DELETE FROM notes WHERE account_id = %1$s) UPDATE entries SET account_id = %3$s WHERE account_id = %1$s AND NOT EXISTS (SELECT FROM entries WHERE account_id = %3$s)",
            "WITH moved AS (UPDATE accounts SET id = %3$s WHERE id = %1$s RETURNING id) INSERT INTO accounts SELECT %1$s, 1 FROM moved",
            "WITH removed AS (DELETE FROM accounts WHERE id = %1$s RETURNING id) INSERT INTO accounts SELECT id, %2$s FROM removed",
            "WITH e AS (DELETE FROM entries WHERE account_id = %1$s), d AS (DELETE FROM notes WHERE account_id = %1$s) DELETE FROM accounts WHERE id = %1$s",
            functionCount == 0
                ? REPLAY_TRIGGER
                : "INSERT INTO notes (code, account_id) VALUES (%4$s, %1$s)");
    return template.formatted(key, value, generateKey(), functionCount == 0 ? "" : generateCall());
  }

  private String generateSteps(int depth) {
    StringBuilder steps = new StringBuilder();
    for (int remaining = 1 + choices.nextInt(3); remaining > 0; remaining--) {
      steps.append(generateStep(depth)).append("; ");
    }
    return steps.toString();
  }

  private String generateStep(int depth) {
    if (usesSessionObjects && choices.nextBoolean(25)) {
      return new SessionObjectGenerator(choices).generateRoutineStep(generateKey());
    }
    String addition = "total := (3 * total + coalesce(latest, 1)) % 97";
    return switch (choices.nextInt(depth == 0 ? 8 : 14)) {
      case 0 -> "PERFORM " + generateSideEffect();
      case 1 -> "RAISE NOTICE 'step' USING ERRCODE = '010' || (10 + total % 90)";
      case 2 ->
          "SELECT balance INTO latest FROM accounts WHERE id = " + generateKey() + "; " + addition;
      case 3 ->
          "latest := %s + %s; %s"
              .formatted(functionCount == 0 ? "1" : generateCall(), generateValue(), addition);
      case 8, 9 ->
          "%s; IF FOUND THEN %s ELSE %s END IF"
              .formatted(generateWrite(), generateSteps(depth - 1), generateSteps(depth - 1));
      case 10, 11, 12 ->
          "BEGIN %s IF total %% 3 = 0 THEN RAISE 'failure'; END IF; EXCEPTION WHEN %s THEN %s END"
              .formatted(
                  generateSteps(depth - 1),
                  choices.pickText("OTHERS", "OTHERS", "raise_exception OR unique_violation"),
                  generateSteps(0));
      case 13 ->
          "FOR i IN 1..3 LOOP n := i; %s EXIT WHEN NOT FOUND; END LOOP"
              .formatted(generateSteps(depth - 1));
      default -> generateWrite() + "; GET DIAGNOSTICS latest = ROW_COUNT; " + addition;
    };
  }

  private String generateSideEffect() {
    return choices.pickText(
        "nextval('numbers')",
        "setval('numbers', nextval('numbers') + 10)",
        "set_config('app.mode', '" + choices.nextInt(9) + "', false)");
  }

  private String generateCall() {
    return "f%d(%s)".formatted(choices.nextInt(functionCount), generateKey());
  }

  private String generateKey() {
    return isInFunction && choices.nextBoolean(40) ? "n" : Integer.toString(1 + choices.nextInt(5));
  }

  private String generateValue() {
    return choices.nextBoolean(65)
        ? Integer.toString(choices.nextInt(20))
        : choices
            .pickText(
                "get_balance(%s)",
                "scale_amount(%s)", "divide_balance(%s)", "count_entries()", "get_next_number()")
            .replace("%s", generateKey());
  }
}
