package dev.muro.server.differential;

import java.util.List;

/**
 * Generates uses of prepared statements, cursors and explicit locks for {@link
 * RoutineScriptGenerator}.
 */
record SessionObjectGenerator(Choices choices) {
  static final List<String> SETUP =
      List.of(
          "PREPARE deposit AS UPDATE accounts SET balance = balance + $2 WHERE id = $1",
          "PREPARE add_entry(int, int) AS INSERT INTO entries VALUES ($1, $2, 1) RETURNING number",
          "PREPARE find_account AS SELECT balance FROM accounts WHERE id = $1",
          "DECLARE held SCROLL CURSOR WITH HOLD FOR SELECT g FROM generate_series(1, 9) g");
  static final String STATE_QUERY =
      "FETCH RELATIVE 0 held; SELECT g, pg_advisory_unlock(g) FROM generate_series(1, 3) g";
  static final List<String> CLEANUP =
      List.of("CLOSE ALL; DEALLOCATE ALL; SELECT pg_advisory_unlock_all()");

  String generateStatement(String key, String value) {
    return choices
        .pickText(
            "EXECUTE deposit(%1$s, %2$s)",
            "EXECUTE add_entry(%1$s, %2$s)",
            "EXECUTE find_account(%2$s)",
            "FETCH %3$s held",
            "FETCH %3$s held",
            "MOVE %3$s held",
            "DECLARE own SCROLL CURSOR FOR SELECT * FROM accounts ORDER BY id; FETCH own; EXECUTE deposit(%1$s, 1); FETCH %3$s own; CLOSE own",
            "SELECT id FROM accounts WHERE balance > %2$s ORDER BY balance, id LIMIT 2 FOR UPDATE SKIP LOCKED",
            "SELECT " + generateLockCall(),
            generateLockingWrite())
        .formatted(key, value, generateDirection());
  }

  String generateRoutineStep(String key) {
    return choices
        .pickText(
            "PERFORM " + generateLockCall(),
            "PERFORM FROM accounts WHERE id = %1$s FOR UPDATE NOWAIT",
            generateLockingWrite())
        .formatted(key);
  }

  private String generateLockCall() {
    return choices.pickText(
            "pg_advisory_lock",
            "pg_try_advisory_lock",
            "pg_advisory_unlock",
            "pg_advisory_xact_lock")
        + "(%1$s)";
  }

  private String generateLockingWrite() {
    return choices.pickText(
        "LOCK entries IN SHARE MODE; LOCK accounts",
        "UPDATE accounts SET balance = balance + 2 WHERE id = (SELECT id FROM accounts WHERE id >= %1$s ORDER BY balance, id LIMIT 1 FOR UPDATE SKIP LOCKED)",
        "WITH n AS MATERIALIZED (SELECT account_id, number FROM entries ORDER BY 2, 1 LIMIT 2 FOR UPDATE SKIP LOCKED) DELETE FROM entries WHERE (account_id, number) IN (TABLE n)");
  }

  private String generateDirection() {
    return choices
        .pickText(
            "NEXT",
            "PRIOR",
            "FIRST",
            "LAST",
            "ALL",
            "BACKWARD ALL",
            "%d",
            "ABSOLUTE %d",
            "RELATIVE %d",
            "FORWARD %d",
            "BACKWARD %d")
        .formatted(choices.nextInt(11) - 5);
  }
}
