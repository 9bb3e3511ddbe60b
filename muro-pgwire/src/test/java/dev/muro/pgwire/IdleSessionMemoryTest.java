package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.testing.ExpectedFailure;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleSessionMemoryTest {
  private static final int LIMIT_BYTES = 8_000_000;
  private static final String LARGE_VALUE = "x".repeat(LIMIT_BYTES * 23 / 100);

  @Test
  void idleTransactionFailsNoOtherStatement() throws Exception {
    checkBesideIdlePortal(false);
  }

  @Test
  @ExpectedFailure(bug = "idle-sessions-keep-memory", message = "beside an idle transaction.*53200")
  void suspendedCursorFailsNoOtherStatement() throws Exception {
    checkBesideIdlePortal(true);
  }

  private static void checkBesideIdlePortal(boolean opensCursor) throws Exception {
    ResourceControls controls =
        ResourceControls.create(Metrics.NONE, new MemoryLedger(LIMIT_BYTES), System::nanoTime);
    try (PgServer server = ServerFixture.startServer(new InMemoryEngine(), _ -> null, controls);
        WireClient idle = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD);
        WireClient active = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
      idle.runQuery("BEGIN");
      assertThat(bindLargeValue(idle)).isEqualTo("parsed bound ready(T)");
      if (opensCursor) {
        assertThat(idle.addMessage('E', "", 1).addMessage('S').readResponses(1))
            .endsWith("suspended ready(T)");
      }
      assertThat(bindLargeValue(active))
          .as("beside an idle transaction")
          .isEqualTo("parsed bound ready(I)");
      assertThat(idle.addMessage('E', "", 0).addMessage('S').readResponses(1).contains(LARGE_VALUE))
          .isEqualTo(!opensCursor);
    }
  }

  private static String bindLargeValue(WireClient client) throws IOException {
    return client
        .addMessage('P', "", "SELECT $1::text", (short) 0)
        .addBind("", "", List.of(LARGE_VALUE))
        .addMessage('S')
        .readResponses(1);
  }
}
