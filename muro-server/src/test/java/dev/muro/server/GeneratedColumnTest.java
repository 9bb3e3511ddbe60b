package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares generated columns with PostgreSQL's. */
class GeneratedColumnTest extends RoundTripTestBase {
  @Test
  void generatedColumnsAgreeWithPostgresAndSurviveADump(@TempDir Path directory) throws Exception {
    assertProbesSurviveDumps(
        new PostgresPrograms(directory),
        "generated-columns.sql",
        "DROP SCHEMA shop CASCADE",
        "--no-owner");
  }

  /** Outside a block, changes are online rewrites, and updates may be deferred or deltas. */
  @Test
  void statementsOutsideABlockKeepTheColumnCurrent(@TempDir Path directory) throws Exception {
    String script =
        """
        CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, visits int);
        INSERT INTO accounts SELECT n, n, 0 FROM generate_series(1, 5) n;
        ALTER TABLE accounts ADD is_rich boolean GENERATED ALWAYS AS (balance > 3) STORED;
        UPDATE accounts SET balance = balance + 5 WHERE id = 1;
        UPDATE accounts SET visits = visits + 1 WHERE id = 5;
        COPY accounts FROM STDIN;
        6\t9\t0
        \\.
        INSERT INTO accounts VALUES (7, 1, 0);
        CREATE INDEX ON accounts (is_rich);
        SELECT * FROM accounts ORDER BY id;
        DELETE FROM accounts WHERE id <> 6;
        COPY accounts TO STDOUT;
        ALTER TABLE accounts DROP is_rich;
        SELECT * FROM accounts;
        DROP TABLE accounts;
        """;
    PostgresPrograms programs = new PostgresPrograms(directory);
    assertThat(programs.runPsql(cluster.getSqlPort(0), script, "--set=ON_ERROR_STOP=1"))
        .isEqualTo(programs.runPsql(server.getPort(), script, "--set=ON_ERROR_STOP=1"));
  }
}
