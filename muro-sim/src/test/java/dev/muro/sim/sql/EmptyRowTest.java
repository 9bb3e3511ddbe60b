package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows whose stored value is empty, as builds that wrote format 2 could leave them. */
class EmptyRowTest {
  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void emptyRowFailsOnlyItsStatementsUntilAnUpdateAssignsAllColumns() {
    Stream.of(
            "CREATE TABLE regions (id int PRIMARY KEY)",
            "CREATE TABLE accounts (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions, iban text UNIQUE, balance int CHECK (balance >= 0))",
            "INSERT INTO regions VALUES (1)",
            "INSERT INTO accounts VALUES (7, 1, 'a', 10), (8, 1, 'b', 20)",
            "SELECT * FROM accounts WHERE id = 7",
            "SELECT * FROM accounts WHERE id = 7")
        .forEach(this::executeSql);
    cluster.await(cluster.submitTask(0, EmptyRowTest::storeEmptyRow));

    for (String sql :
        List.of(
            "UPDATE accounts SET balance = 5 WHERE id = 7",
            "UPDATE accounts SET balance = balance + 1 WHERE id = 7",
            "UPDATE accounts SET id = 7, region_id = 1, iban = 'a', balance = 1 WHERE balance IS NULL",
            "SELECT * FROM accounts FOR SHARE")) {
      for (boolean isInteractive : List.of(false, false, true, true)) {
        assertThatThrownBy(
                () ->
                    cluster.await(
                        cluster.submitTask(
                            0, node -> SqlSession.runWrites(node, isInteractive, List.of(sql)))))
            .as(sql)
            .hasMessageContaining("a stored row of table \"accounts\" is empty: Key (id)=(7)");
      }
    }
    assertThatThrownBy(() -> executeSql("SELECT sum(balance) FROM accounts"))
        .hasMessageContaining("is empty");
    // Statistics and the allocator sample the table in the background.
    cluster.getSimulation().runFor(Duration.ofSeconds(40));

    executeSql("UPDATE accounts SET id = 7, region_id = 1, iban = 'a', balance = 10 WHERE id = 7");
    assertThat(executeSql("SELECT id, balance FROM accounts WHERE iban = 'a'"))
        .containsExactly(new Object[] {7L, 10L});
    assertThat(executeSql("SELECT sum(balance) FROM accounts")).containsExactly(new Object[] {30L});
  }

  private List<Object[]> executeSql(String sql) {
    return cluster.runStatement(0, sql).rows();
  }

  private static long storeEmptyRow(SqlNode node) {
    KvTransaction transaction = node.getData().client().begin(node.getCatalog().version(), null);
    transaction.put(
        StorageKeys.createKey(
            node.getCatalog().getTable("accounts").id(), KeyCodec.encode(new Object[] {1L, 7L})),
        Bytes.EMPTY);
    return Futures.await(transaction.commit());
  }
}
