package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.ProtocolGenerator;
import dev.muro.testpg.PostgresServer;
import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Generated batches of protocol messages get the same answers as from PostgreSQL. */
class RandomProtocolTest extends ClusterTestBase {
  private static final int SEED_COUNT = Integer.getInteger("muro.protocol.seedCount", 60);
  private static final int BATCH_COUNT = 30;
  private static final String RESET_ROWS =
      "DELETE FROM entries; INSERT INTO entries SELECT g, 6 FROM generate_series(0, 7) g";

  @Test
  void answersAgreeWithPostgres() throws Exception {
    List<String> differences = new ArrayList<>();
    try (PostgresServer postgres = PostgresServer.start()) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), postgres.getPort());
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        try (WireClient reference = WireClient.connect(address, "");
            WireClient client = WireTestBase.connectWireClient()) {
          String setup = seed == 0 ? ProtocolGenerator.SCHEMA + ";" + RESET_ROWS : RESET_ROWS;
          assertThat(reference.runQuery(setup) + client.runQuery(setup)).doesNotContain("error");
          findDifference(seed, reference, client).ifPresent(differences::add);
        }
      }
    }
    assertThat(differences).isEmpty();
  }

  /** Returns the transcript of {@code seed} up to its first difference. */
  private static Optional<String> findDifference(int seed, WireClient reference, WireClient client)
      throws IOException {
    ProtocolGenerator generator = new ProtocolGenerator(seed);
    StringBuilder transcript = new StringBuilder("\nseed " + seed);
    char status = 'I';
    for (int index = 0; index < BATCH_COUNT; index++) {
      List<ProtocolGenerator.Step> batch = generator.generateBatch(status);
      String expected = runBatch(batch, reference);
      String actual = runBatch(batch, client);
      transcript.append("\n").append(batch).append("\n  expected: ").append(expected);
      if (!actual.equals(expected)) {
        return Optional.of(transcript + "\n  actual:   " + actual);
      }
      status = expected.charAt(expected.length() - 2);
    }
    return Optional.empty();
  }

  private static String runBatch(List<ProtocolGenerator.Step> batch, WireClient client)
      throws IOException {
    batch.forEach(step -> step.sender().accept(client));
    // Whether RowDescription precedes an error or a notice depends on when the rows are computed.
    // So does whether Bind or Execute rejects FOR UPDATE in a read-only transaction.
    // COPY checks keys in batches, so a duplicate has no line number.
    return client
        .readResponses(1)
        .replaceAll("columns\\S+ |(?<=23505) line 1|bound (?=error\\(25006)", "");
  }
}
