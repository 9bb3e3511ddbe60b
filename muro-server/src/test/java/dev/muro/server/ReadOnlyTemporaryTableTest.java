package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlScript;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A read-only transaction can change temporary tables, and nothing else. */
class ReadOnlyTemporaryTableTest extends RoundTripTestBase {
  @Test
  void agreesWithPostgres() {
    runOnBoth(
        """
        CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 10);
        CREATE SEQUENCE numbers;
        CREATE TEMPORARY TABLE selection (number serial, id int);
        CREATE TEMPORARY TABLE audited (id int);
        CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = 0; RETURN NEW; END';
        CREATE TRIGGER charge AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION charge()""");
    List<String> script = new ArrayList<>();
    for (String statement :
        List.of(
            "INSERT INTO selection (id) SELECT id FROM accounts",
            "WITH changed AS (UPDATE selection SET id = id + 1 RETURNING id) SELECT count(*) FROM changed",
            "DO 'BEGIN DELETE FROM selection WHERE id > 2; END'",
            "COPY selection (id) FROM STDIN <<< 1<LF>",
            "UPDATE accounts SET balance = balance - 1 WHERE id = 1",
            "COPY accounts FROM STDIN <<< 2<TAB>2<LF>",
            "WITH removed AS (DELETE FROM accounts RETURNING id) INSERT INTO selection (id) TABLE removed",
            "INSERT INTO selection (id) SELECT id FROM accounts FOR UPDATE",
            "INSERT INTO selection VALUES (nextval('numbers'), 1)",
            "INSERT INTO audited VALUES (1)",
            "DO 'BEGIN INSERT INTO accounts VALUES (3, 3); END'",
            "TRUNCATE selection")) {
      script.addAll(List.of("BEGIN READ ONLY", "TABLE accounts", statement, "COMMIT"));
      script.addAll(
          List.of(
              "SET default_transaction_read_only = on",
              statement,
              "RESET default_transaction_read_only"));
      script.addAll(List.of("TABLE selection", "TABLE accounts"));
    }
    assertThat(SqlScript.compareServers(script, postgres, muro)).isEmpty();
  }
}
