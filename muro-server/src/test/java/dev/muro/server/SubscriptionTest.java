package dev.muro.server;

import static dev.muro.server.Subscriptions.assertEqualTables;
import static dev.muro.server.Subscriptions.formatCreation;
import static dev.muro.server.Subscriptions.readValue;
import static dev.muro.server.Subscriptions.runSql;
import static dev.muro.server.Subscriptions.waitUntil;
import static dev.muro.server.Subscriptions.waitUntilApplied;
import static dev.muro.server.Subscriptions.waitUntilStopped;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One node follows a real PostgreSQL server. Each test has a schema and a subscription of its own.
 */
class SubscriptionTest extends RoundTripTestBase {
  /** Creates the schema {@code name} on both servers, and publishes it. */
  private static void createSchema(String name, String definitions) {
    runOnBoth("CREATE SCHEMA %s; SET search_path = %s; %s".formatted(name, name, definitions));
    runSql(postgres, "CREATE PUBLICATION %s FOR TABLES IN SCHEMA %s".formatted(name, name));
  }

  private static void subscribe(String name) {
    runSql(muro, formatCreation(name, server.getPort()));
    waitUntilApplied(postgres, muro, name);
  }

  private static void dropSubscription(String name) {
    runSql(muro, "DROP SUBSCRIPTION " + name);
    assertThat(
            postgres.readRows(
                "SELECT 1 FROM pg_replication_slots WHERE slot_name = '" + name + "'"))
        .isEmpty();
  }

  @Test
  void copiesAndFollowsEveryKindOfValueAndTable() {
    createSchema(
        "kinds",
        """
        CREATE TYPE mood AS ENUM ('calm', 'tense'); CREATE TYPE pair AS (a int, b text);
        CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE >= 0);
        CREATE TABLE "Odd ""Name" (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY,
          "a b" char(4), v varchar(5), m mood, p pair, d amount, f float8, t timestamptz, i interval, b bytea,
          j json, a text[], u uuid, large text);
        CREATE TABLE keyless (a int, j json); ALTER TABLE keyless REPLICA IDENTITY FULL;
        CREATE TABLE days (day int, n int, PRIMARY KEY (day, n)) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF days FOR VALUES FROM (0) TO (10);
        CREATE TABLE late PARTITION OF days FOR VALUES FROM (10) TO (20);
        CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree)
        """);
    String insertion =
        """
        INSERT INTO "Odd ""Name" ("a b", v, m, p, d, f, t, i, b, j, a, u, large)
        SELECT 'ab', 'é' || n, 'tense', ROW(n, 'x,"y')::pair, 1.5, 0.1::float8 + 0.2, now(), '1 day -3 s', decode('00ff', 'hex'),
          '{"a":  1}', ARRAY['a b', NULL, chr(9) || chr(92)], gen_random_uuid(),
          (SELECT string_agg(md5(k::text), '') FROM generate_series(1, 900) k) FROM generate_series(1, 3) n;
        INSERT INTO "Odd ""Name" DEFAULT VALUES;
        INSERT INTO keyless VALUES (1, '[]'), (1, '[]'), (1, '[]'), (NULL, NULL), (2, '{}');
        """;
    runSql(
        postgres,
        insertion,
        "INSERT INTO days VALUES (1, 1), (11, 1); INSERT INTO tree VALUES (1, 2), (2, NULL)");
    subscribe("kinds");
    runSql(
        postgres,
        insertion,
        "UPDATE \"Odd \"\"Name\" SET d = 2, \"a b\" = NULL",
        "DELETE FROM \"Odd \"\"Name\" WHERE id = 2",
        "UPDATE keyless SET a = 3 WHERE ctid = (SELECT min(ctid) FROM keyless WHERE a = 1)",
        "DELETE FROM keyless WHERE ctid = (SELECT min(ctid) FROM keyless WHERE a = 1)",
        "DELETE FROM keyless WHERE a IS NULL; UPDATE keyless SET j = '1' WHERE a = 3",
        "UPDATE days SET day = 15, n = 2 WHERE day = 1; UPDATE days SET n = 7 WHERE day = 11",
        "INSERT INTO tree VALUES (3, 4), (4, 1); TRUNCATE early; INSERT INTO days VALUES (2, 2)");
    waitUntilApplied(postgres, muro, "kinds");
    assertEqualTables(postgres, muro, "\"Odd \"\"Name\"", "keyless", "days", "tree");
    runSql(postgres, "BEGIN; TRUNCATE tree, keyless; INSERT INTO tree VALUES (9, 9); COMMIT");
    waitUntilApplied(postgres, muro, "kinds");
    assertEqualTables(postgres, muro, "keyless", "tree");
    dropSubscription("kinds");
  }

  @Test
  void followsANewValueOfAnIdentityColumn() {
    assertRenumberingIsFollowed("renumbered", "");
  }

  @Test
  @ExpectedFailure(bug = "replication-differences", message = "changing a GENERATED ALWAYS column")
  void followsANewValueOfAReferencedIdentityColumn() {
    assertRenumberingIsFollowed(
        "referenced", "CREATE TABLE children (id int PRIMARY KEY REFERENCES t)");
  }

  private static void assertRenumberingIsFollowed(String name, String otherDefinitions) {
    createSchema(
        name,
        "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); " + otherDefinitions);
    subscribe(name);
    try {
      runSql(postgres, "INSERT INTO t DEFAULT VALUES", "UPDATE t SET id = DEFAULT");
      waitUntilApplied(postgres, muro, name);
      assertEqualTables(postgres, muro, "t");
    } finally {
      dropSubscription(name);
    }
  }

  /** Few keys make merged changes meet unique values and foreign keys in every order. */
  @ParameterizedTest
  @MethodSource("streamSeeds")
  void mergedChangesEqualTheSource(long seed) {
    String name = "merged_" + seed;
    createSchema(
        name,
        """
        CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
        CREATE TABLE children (parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE, n int, code int UNIQUE, PRIMARY KEY (parent, n));
        CREATE TABLE notes (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE SET NULL);
        ALTER TABLE notes REPLICA IDENTITY FULL
        """);
    subscribe(name);
    runSql(muro, "ALTER SUBSCRIPTION " + name + " DISABLE");
    List<String> templates =
        List.of(
            "INSERT INTO parents VALUES (#, #) ON CONFLICT DO NOTHING",
            "INSERT INTO children SELECT id, #, # FROM parents WHERE id <= # ON CONFLICT DO NOTHING",
            "INSERT INTO notes SELECT #, id FROM parents WHERE id >= # ON CONFLICT DO NOTHING",
            "UPDATE parents SET code = # WHERE id = #",
            "UPDATE parents SET id = # WHERE id = #",
            "UPDATE children SET code = # WHERE n = #",
            "UPDATE children SET parent = # WHERE code = #",
            "UPDATE notes SET parent = # WHERE id = #",
            "DELETE FROM parents WHERE id = #",
            "DELETE FROM children WHERE code = #",
            "DELETE FROM notes WHERE id = #");
    Random random = new Random(seed);
    for (int step = 0; step < 300; step++) {
      StringBuilder request = new StringBuilder();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        request
            .append(templates.get(random.nextInt(random.nextBoolean() ? 3 : templates.size())))
            .append(';');
      }
      // A request that violates a constraint changes nothing.
      var _ =
          postgres.runRequest(
              Pattern.compile("#").matcher(request).replaceAll(_ -> "" + random.nextInt(6)));
    }
    runSql(muro, "ALTER SUBSCRIPTION " + name + " ENABLE");
    waitUntilApplied(postgres, muro, name);
    assertEqualTables(postgres, muro, "parents", "children", "notes");
    dropSubscription(name);
  }

  @Test
  void stopsAtAConflictAndContinuesAfterTheRepair() {
    createSchema("conflicts", "CREATE TABLE t (id int PRIMARY KEY, v varchar(3))");
    subscribe("conflicts");
    runSql(muro, "ALTER SUBSCRIPTION conflicts DISABLE", "INSERT INTO t VALUES (2, 'own')");
    runSql(
        postgres,
        "INSERT INTO t VALUES (1)",
        "INSERT INTO t VALUES (2), (3)",
        "INSERT INTO t VALUES (4)");
    runSql(muro, "ALTER SUBSCRIPTION conflicts ENABLE");
    assertThat(waitUntilStopped(muro, "conflicts")).contains("23505", "t_pkey", "(id)=(2)");
    assertThat(readValue(muro, "SELECT string_agg(id::text, ',' ORDER BY id) FROM t"))
        .isEqualTo("1,2");

    runSql(muro, "DELETE FROM t");
    runSql(
        postgres,
        "UPDATE t SET v = 'new' WHERE id = 1",
        "ALTER TABLE t ADD w int; INSERT INTO t VALUES (5, '', 5)");
    runSql(muro, "ALTER SUBSCRIPTION conflicts ENABLE");
    String error = waitUntilStopped(muro, "conflicts");
    assertThat(error).contains("table conflicts.t has 0 rows with (id) = (1) to update");
    runSql(
        muro,
        "ALTER SUBSCRIPTION conflicts SKIP (lsn = '"
            + error.replaceAll(".*LSN (\\S+) .*", "$1")
            + "')",
        "ALTER SUBSCRIPTION conflicts ENABLE");
    assertThat(waitUntilStopped(muro, "conflicts")).contains("lacks the published column \"w\"");

    runSql(
        muro,
        "ALTER TABLE t ADD w int",
        "INSERT INTO t VALUES (1, 'new')",
        "ALTER SUBSCRIPTION conflicts ENABLE");
    waitUntilApplied(postgres, muro, "conflicts");
    assertEqualTables(postgres, muro, "t");
    runSql(postgres, "ALTER TABLE t ALTER v TYPE text; UPDATE t SET v = 'too long'");
    assertThat(waitUntilStopped(muro, "conflicts")).contains("22001");
    dropSubscription("conflicts");
  }

  @Test
  void refreshCopiesANewTableAtTheOthersPosition() {
    createSchema("refreshed", "CREATE TABLE parents (id int PRIMARY KEY)");
    subscribe("refreshed");
    runSql(muro, "ALTER SUBSCRIPTION refreshed DISABLE");
    runOnBoth(
        "CREATE TABLE children (id int PRIMARY KEY REFERENCES parents); CREATE TABLE used (id int)");
    runSql(postgres, "INSERT INTO parents VALUES (1), (2); INSERT INTO children VALUES (1), (2)");
    runSql(
        muro,
        "INSERT INTO used VALUES (1)",
        "ALTER SUBSCRIPTION refreshed REFRESH PUBLICATION",
        "ALTER SUBSCRIPTION refreshed ENABLE");
    assertThat(waitUntilStopped(muro, "refreshed")).contains("table refreshed.used must be empty");
    runSql(postgres, "INSERT INTO parents VALUES (3); UPDATE children SET id = 3 WHERE id = 1");
    runSql(muro, "DELETE FROM used", "ALTER SUBSCRIPTION refreshed ENABLE");
    waitUntilApplied(postgres, muro, "refreshed");
    assertEqualTables(postgres, muro, "parents", "children", "used");
    dropSubscription("refreshed");
  }

  @Test
  void noChangeOfTheSourcesTablesOrSlotSkipsARow() {
    createSchema("changed", "CREATE TABLE t (id int PRIMARY KEY)");
    runSql(muro, "ALTER TABLE t ADD own int");
    subscribe("changed");
    runSql(
        postgres,
        "ALTER TABLE t RENAME TO u",
        "INSERT INTO u VALUES (1)",
        "ALTER TABLE u RENAME TO t");
    waitUntilApplied(postgres, muro, "changed");
    runSql(muro, "UPDATE t SET own = 1");
    runSql(postgres, "DELETE FROM t; INSERT INTO t VALUES (1)", "CREATE TABLE n AS SELECT 2 id");
    assertThat(waitUntilStopped(muro, "changed")).contains("the new table changed.n");
    assertThat(readValue(muro, "SELECT t::text FROM t")).isEqualTo("(1,)");

    runSql(postgres, "INSERT INTO t VALUES (3)", "DROP TABLE t; ALTER TABLE n RENAME TO t");
    runSql(
        muro,
        "ALTER SUBSCRIPTION changed REFRESH PUBLICATION",
        "TRUNCATE t",
        "ALTER SUBSCRIPTION changed ENABLE");
    waitUntilApplied(postgres, muro, "changed");
    assertThat(readValue(muro, "SELECT string_agg(t::text, '') FROM t")).isEqualTo("(2,)");

    runSql(muro, "ALTER SUBSCRIPTION changed DISABLE");
    waitUntil(
        muro,
        () -> !postgres.runRequest("SELECT pg_drop_replication_slot('changed')").contains("error"));
    runSql(
        postgres,
        "INSERT INTO t VALUES (4)",
        "SELECT pg_create_logical_replication_slot('changed', 'pgoutput')");
    runSql(muro, "ALTER SUBSCRIPTION changed ENABLE");
    assertThat(waitUntilStopped(muro, "changed")).contains("changes may be missing");
    dropSubscription("changed");
  }

  @Test
  void theGuidesQueryOfSequencesWorksInBothDirections() {
    runOnBoth(
        """
        CREATE SCHEMA counters; CREATE SEQUENCE counters.unused; CREATE SEQUENCE counters."Used" START 7;
        CREATE ROLE stranger; SELECT nextval('counters."Used"'), nextval('counters."Used"')
        """);
    String query =
        "SELECT sequencename, last_value FROM pg_sequences WHERE schemaname = 'counters' ORDER BY 1";
    for (String request : List.of(query, "SET ROLE stranger; " + query + "; RESET ROLE")) {
      assertThat(muro.runRequest(request)).isEqualTo(postgres.runRequest(request));
    }
  }

  @Test
  void onlyReplicaTriggersFireAndFiltersApply() {
    runOnBoth(
        "CREATE SCHEMA filtered; SET search_path = filtered; CREATE TABLE t (id int PRIMARY KEY, v int, secret int)");
    runSql(
        postgres,
        "CREATE PUBLICATION filtered FOR TABLE t (id, v) WHERE (id < 10); INSERT INTO t VALUES (1, 1, 1), (11, 1, 1)");
    runSql(
        muro,
        """
        CREATE TABLE fired (name text);
        CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO filtered.fired VALUES (TG_NAME); RETURN NULL; END';
        CREATE TRIGGER ordinary AFTER INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record_call();
        CREATE TRIGGER replica AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record_call();
        ALTER TABLE t ENABLE REPLICA TRIGGER replica
        """);
    subscribe("filtered");
    runSql(postgres, "UPDATE t SET v = 2; UPDATE t SET v = 3");
    waitUntilApplied(postgres, muro, "filtered");
    assertThat(readValue(muro, "SELECT string_agg(t::text, '') FROM t")).isEqualTo("(1,3,)");
    runSql(muro, "UPDATE t SET v = 4");
    assertThat(readValue(muro, "SELECT string_agg(name, ' ' ORDER BY name) FROM fired"))
        .isEqualTo("ordinary replica replica");
    dropSubscription("filtered");
  }

  @Test
  void mistakesAreRefusedAndThePasswordIsHidden(@TempDir Path directory) throws Exception {
    createSchema("guarded", "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE clerk");
    String creation = formatCreation("guarded", server.getPort());
    assertThat(muro.runRequest(creation + ", absent")).contains("42704");
    assertThat(muro.runRequest(creation + " WITH (two_phase)")).contains("0A000");
    assertThat(muro.runRequest(creation.replace("password=", "password "))).contains("42601");
    assertThat(muro.getLastErrorMessage()).doesNotContain("hunter2");
    assertThat(muro.runRequest("DO $$BEGIN " + creation + "; END$$")).contains("0A000");
    assertThat(muro.runRequest("BEGIN; " + creation)).contains("25001");
    runSql(muro, "ROLLBACK", "SET ROLE clerk");
    assertThat(muro.runRequest(creation)).contains("42501");
    runSql(muro, "RESET ROLE");
    runSql(postgres, "SELECT pg_create_logical_replication_slot('guarded', 'pgoutput')");
    assertThat(muro.runRequest(creation)).contains("42710");
    runSql(muro, creation + " WITH (create_slot = false)");

    PostgresPrograms programs = new PostgresPrograms(directory);
    String shown =
        programs.runPsql(
            cluster.getSqlPort(0),
            "TABLE pg_stat_activity; TABLE muro.statements; TABLE muro.jobs;\n\\dRs+",
            "-X");
    String dump = programs.runProgram("pg_dump", cluster.getSqlPort(0), "", "--schema-only");
    assertThat(List.of(shown, dump))
        .allSatisfy(text -> assertThat(text).contains("host=127.0.0.1").doesNotContain("hunter2"));
    String jobId = readValue(muro, "SELECT job_id FROM muro.subscriptions WHERE name = 'guarded'");
    assertThat(muro.runRequest("CALL muro.cancel_job(" + jobId + ")")).contains("55000");

    runSql(
        muro,
        "ALTER SUBSCRIPTION guarded CONNECTION 'postgresql://muro@127.0.0.1:"
            + server.getPort()
            + "/absent'");
    assertThat(waitUntilStopped(muro, "guarded")).contains("database \"absent\" does not exist");
    assertThat(muro.runRequest("DROP SUBSCRIPTION guarded")).contains("3D000");
    runSql(muro, "ALTER SUBSCRIPTION guarded SET (slot_name = NONE)", "DROP SUBSCRIPTION guarded");
    dump.lines()
        .filter(line -> line.matches("(CREATE|ALTER) SUBSCRIPTION .*"))
        .forEach(line -> runSql(muro, line));
    assertThat(readValue(muro, "SELECT state FROM muro.subscriptions WHERE name = 'guarded'"))
        .isEqualTo("disabled");
    dropSubscription("guarded");
  }
}
