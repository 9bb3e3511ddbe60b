package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Invalid startup messages, size limits, timeouts and disconnections. */
class ConnectionLimitsTest extends ServerFixture {
  @Test
  void rejectsInvalidStartupMessages() throws IOException {
    assertStartupFails(client -> client.addUnframedFields(Integer.MAX_VALUE), "08P01");
    assertStartupFails(client -> client.addStartupMessage(2 << 16), "0A000");
    assertStartupFails(
        client -> client.addStartupMessage(3 << 16, "database", DATABASE, ""), "28000");
    assertStartupFails(client -> client.addStartupMessage(3 << 16, "user"), "08P01");
    assertStartupFails(
        client -> client.addStartupMessage(3 << 16, "user", USER, "").addMessage('Q', "SELECT 1"),
        "08P01");
    assertStartupFails(
        client ->
            client
                .addStartupMessage(3 << 16, "user", USER, "")
                .addMessage('p', "SCRAM-SHA-256", 1, 'x'),
        "08P01");
  }

  @Test
  void rejectsOversizedMessageBeforeReadingIt() throws Exception {
    try (WireClient client = connectClient()) {
      assertThat(client.addUnframedFields('Q', Integer.MAX_VALUE).readResponses(1))
          .isEqualTo("error(54000) closed");
    }
  }

  @Test
  void survivesRandomMessageBodies() throws Exception {
    Random random = new Random(1);
    try (WireClient client = connectClient()) {
      for (int iteration = 0; iteration < 2000; iteration++) {
        byte[] body = new byte[random.nextInt(16)];
        for (int index = 0; index < body.length; index++) {
          body[index] = (byte) (random.nextInt(4) == 0 ? random.nextInt() : random.nextInt(2));
        }
        client.addMessage('P', "", "SELECT $1::numeric", (short) 0);
        client.addMessage("PBDEC".charAt(random.nextInt(5)), body).addMessage('S');
        assertThat(client.readResponses(1)).endsWith("ready(I)").doesNotContain("XX000");
      }
    }
  }

  @Test
  void reportsUnclosedQuoteInInputBeyondTheRecordLimit() throws Exception {
    assertThat(copyLargeRecord("")).isEqualTo("copy-in error(22P04 line 20002) ready(I)");
  }

  @Test
  void rejectsRecordBeyondTheLimit() throws Exception {
    assertThat(copyLargeRecord("\"\n")).isEqualTo("copy-in error(54000 line 20002) ready(I)");
  }

  @Test
  void rollsBackWhenClientDisconnects() throws Exception {
    try (WireClient client = connectClient()) {
      client.runQuery("BEGIN; INSERT INTO items VALUES (1, 'a')");
    }
    assertThat(engine.rollbacks.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
    assertThat(engine.committedRows).isEmpty();
  }

  @Test
  void enforcesTimeouts() throws Exception {
    try (WireClient client = connectClient()) {
      assertThat(client.runQuery("SET statement_timeout = 20; SELECT * FROM blocked"))
          .isEqualTo("tag(SET) error(57014) ready(I)");
      client.runQuery("SET idle_in_transaction_session_timeout = 20; BEGIN");
      assertThat(client.readResponses(1)).isEqualTo("error(25P03) closed");
    }
  }

  private String copyLargeRecord(String ending) throws Exception {
    try (WireClient client = connectClient()) {
      client
          .addMessage('Q', "COPY items FROM STDIN CSV")
          .addMessage('d', Bytes.ofUtf8("1,a\n2,\"").unwrap());
      byte[] lines = Bytes.ofUtf8(("x".repeat(999) + "\n").repeat(100)).unwrap();
      for (int chunkIndex = 0; chunkIndex < 200; chunkIndex++) {
        client.addMessage('d', lines).flush();
      }
      String responses =
          client.addMessage('d', Bytes.ofUtf8(ending).unwrap()).addMessage('c').readResponses(1);
      assertThat(engine.committedRows).isEmpty();
      return responses;
    }
  }

  private void assertStartupFails(Consumer<WireClient> messages, String expectedCode)
      throws IOException {
    try (WireClient client = new WireClient(server.getAddress())) {
      messages.accept(client);
      assertThat(client.readResponses(1)).endsWith("error(" + expectedCode + ") closed");
    }
  }
}
