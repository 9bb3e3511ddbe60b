package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdleSessionMemoryTest {
  private static final int LIMIT_BYTES = 8_000_000;

  @Test
  void idleTransactionFailsNoOtherStatement() throws Exception {
    bindBesideIdlePortals(0);
  }

  @Test
  void manyUnusedPortalsFailNoOtherStatement() throws Exception {
    bindBesideIdlePortals(3);
  }

  @Test
  void manyIdleTransactionsFailNoOtherStatement() throws Exception {
    ResourceControls controls =
        ResourceControls.create(Metrics.NONE, new MemoryLedger(LIMIT_BYTES), System::nanoTime);
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        WireClient first = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient second = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient active = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      for (WireClient idle : List.of(first, second)) {
        idle.runQuery("BEGIN");
        assertThat(bindLargeValue(idle)).isEqualTo("parsed bound ready(T)");
      }

      assertThat(bindLargeValue(active))
          .as("beside idle transactions")
          .isEqualTo("parsed bound ready(I)");
      assertThat(List.of(first.runQuery("COMMIT"), second.runQuery("COMMIT")))
          .containsExactlyInAnyOrder("tag(COMMIT) ready(I)", "error(53200) closed");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void stalledClientFailsNoOtherStatement(boolean stopsReading) throws Exception {
    MemoryLedger ledger = new MemoryLedger(LIMIT_BYTES);
    ResourceControls controls = ResourceControls.create(Metrics.NONE, ledger, System::nanoTime);
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        WireClient stalled = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient active = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      if (stopsReading) {
        stalled
            .addMessage('P', "", "SELECT $1::text", (short) 0)
            .addBind("", "", List.of("x".repeat(30_000_000)))
            .addMessage('E', "", 0)
            .addMessage('S')
            .flush();
      } else {
        stalled.addUnframedFields('Q', LIMIT_BYTES).flush();
      }
      while (ledger.getReservedBytes(MemoryUse.SESSIONS) < LIMIT_BYTES / 2) {
        Thread.sleep(10);
      }

      assertThat(bindLargeValue(active)).isEqualTo("parsed bound ready(I)");
    }
  }

  @Test
  void smallStatementsCountOnceAgainstTheLimit() throws Exception {
    MemoryLedger ledger = new MemoryLedger(LIMIT_BYTES);
    ResourceControls controls = ResourceControls.create(Metrics.NONE, ledger, System::nanoTime);
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        WireClient first = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient second = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      assertThat(prepareStatements(first, 0, 500)).doesNotContain("error");
      first.runQuery("");
      long reservedBytes = ledger.getReservedBytes(MemoryUse.SESSIONS);
      assertThat(prepareStatements(second, 0, 500)).doesNotContain("error");
      second.runQuery("");
      assertThat(ledger.getReservedBytes(MemoryUse.SESSIONS)).isEqualTo(reservedBytes);

      assertThat(prepareStatements(first, 500, 1500)).contains("error(53200)");

      first.runQuery("DEALLOCATE ALL");
      first.runQuery("");
      assertThat(ledger.getReservedBytes(MemoryUse.SESSIONS)).isZero();
    }
  }

  private static String prepareStatements(WireClient client, int startIndex, int endIndex)
      throws IOException {
    for (int index = startIndex; index < endIndex; index++) {
      client.addMessage('P', "statement" + index, "SELECT " + index, (short) 0);
    }
    return client.addMessage('S').readResponses(1);
  }

  private static void bindBesideIdlePortals(int namedPortalCount) throws Exception {
    ResourceControls controls =
        ResourceControls.create(Metrics.NONE, new MemoryLedger(LIMIT_BYTES), System::nanoTime);
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        WireClient idle = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient active = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      // With the savepoint, the portals outlast an error.
      idle.runQuery("BEGIN; SAVEPOINT start");
      assertThat(bindLargeValue(idle)).isEqualTo("parsed bound ready(T)");
      for (int index = 0; index < namedPortalCount; index++) {
        idle.addBind("portal" + index, "", List.of("x".repeat(LIMIT_BYTES / 10))).addMessage('S');
        assertThat(idle.readResponses(1))
            .isEqualTo(
                List.of("bound ready(T)", "error(53200) ready(E)", "error(25P02) ready(E)")
                    .get(index));
      }
      assertThat(bindLargeValue(active))
          .as("beside an idle transaction")
          .isEqualTo("parsed bound ready(I)");
    }
  }

  @Test
  @Timeout(60)
  void spilledStatementRunsAgainAndIsDeletedWithItsOwner() throws Exception {
    InMemoryEngine engine = new InMemoryEngine();
    ResourceControls controls =
        ResourceControls.create(Metrics.NONE, MemoryLedger.createForHeap(), System::nanoTime);
    try (PgServer server = ServerFixture.startServer(engine, _ -> null, controls)) {
      try (WireClient client = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
        for (String letter : List.of("x", "y")) {
          String value = letter.repeat(20_000);
          client
              .addExtendedQuery("SELECT '" + value + "'::text")
              .addMessage('S')
              .addMessage('S')
              .readResponses(2);
          assertThat(engine.spilledTextCount).hasValue(1);
          assertThat(
                  client
                      .addBind("", "", List.of())
                      .addMessage('E', "", 0)
                      .addMessage('S')
                      .readResponses(1))
              .contains(value);
        }
      }
      while (engine.spilledTextCount.get() != 0) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void statementThatIsParsedAgainIsReservedAndCompactedAgain() throws Exception {
    InMemoryEngine engine = new InMemoryEngine();
    try (PgServer server =
            ServerFixture.startServer(
                engine,
                _ -> null,
                ResourceControls.create(
                    Metrics.NONE, new MemoryLedger(LIMIT_BYTES), System::nanoTime));
        WireClient client = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      client
          .addExtendedQuery("SELECT '" + "x".repeat(20_000) + "'::text")
          .addMessage('S')
          .readResponses(1);
      for (int runCount = 0; runCount < 2; runCount++) {
        client
            .addMessage('P', "begin" + runCount, "BEGIN", (short) 0)
            .addBind("", "begin" + runCount, List.of())
            .addMessage('E', "", 0);
        int previousCount = engine.prepareCount.get();
        assertThat(
                client
                    .addBind("", "", List.of())
                    .addMessage('E', "", 0)
                    .addMessage('S')
                    .readResponses(1))
            .endsWith("tag(SELECT 1) ready(T)");
        assertThat(engine.prepareCount).hasValueGreaterThan(previousCount);
      }
    }
  }

  private static String bindLargeValue(WireClient client) throws IOException {
    return client
        .addMessage('P', "", "SELECT $1::text", (short) 0)
        .addBind("", "", List.of("x".repeat(LIMIT_BYTES * 23 / 100)))
        .addMessage('S')
        .readResponses(1);
  }
}
