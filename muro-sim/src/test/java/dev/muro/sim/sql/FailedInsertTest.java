package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.pgwire.engine.EngineTransaction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Only the reads of an INSERT itself are exempt from agreeing with a reserved delta. */
class FailedInsertTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void readOfALaterCopyNeedsConfirmation() {
    Stream.of(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0))",
            "CREATE TABLE postings (id int PRIMARY KEY)",
            "CREATE TABLE notes (id int PRIMARY KEY)",
            "INSERT INTO accounts VALUES (1, 10), (2, 10)",
            "CREATE FUNCTION read_account() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts WHERE id = 2; RETURN NULL; END'",
            "CREATE TRIGGER read_account AFTER INSERT ON postings FOR EACH ROW EXECUTE FUNCTION read_account()")
        .forEach(sql -> cluster.runStatement(0, sql));

    long confirmationNanos =
        cluster.await(cluster.submitTask(SqlCluster.SITE_COUNT - 1, this::measureConfirmation));

    assertThat(confirmationNanos)
        .as("virtual time of the request to the delta's leader")
        .isPositive();
  }

  private long measureConfirmation(SqlNode node) {
    EngineTransaction transaction =
        SqlSession.beginCopyAfterFailure(
            node,
            "UPDATE accounts SET balance = balance - 1 WHERE id = 1",
            "INSERT INTO notes VALUES (NULL)",
            "COPY postings FROM STDIN");
    long startNanos = cluster.getSimulation().getNowNanos();
    transaction.confirmReads();
    long elapsedNanos = cluster.getSimulation().getNowNanos() - startNanos;
    transaction.rollback();
    return elapsedNanos;
  }
}
