package dev.muro.server;

import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Adds a table of three wallets, and a client that shows each message of the protocol. */
@Timeout(180)
abstract class WireTestBase extends ClusterTestBase {
  WireClient client;

  @BeforeEach
  void createWallets() throws Exception {
    executeSql(
        "DROP TABLE IF EXISTS wallets",
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int)",
        "INSERT INTO wallets VALUES (1, 100), (2, 100), (3, 100)");
    client = connectWireClient();
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  static WireClient connectWireClient() throws Exception {
    return WireClient.connect(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.getSqlPort(3)), "secret");
  }

  /** Sends {@code statements} in one batch of the extended protocol, and returns their results. */
  String runBatch(String... statements) throws IOException {
    for (String statement : statements) {
      client.addExtendedQuery(statement);
    }
    return client.addMessage('S').readResponses(1).replaceAll("parsed |bound ", "");
  }

  List<String> readBalances() throws SQLException {
    return executeSql("SELECT balance FROM wallets ORDER BY id FOR UPDATE");
  }

  /** Blocks until a session runs the statement {@code sql}. */
  static void awaitStatement(String sql) throws Exception {
    try (Connection observer = cluster.connect(3)) {
      while (!TestCluster.executeSql(
              observer, "SELECT query FROM pg_stat_activity WHERE state = 'active'")
          .contains(sql)) {
        Thread.sleep(10);
      }
    }
  }
}
