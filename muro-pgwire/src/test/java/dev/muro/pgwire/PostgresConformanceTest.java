package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.WireClient;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Compares the server's answers with those recorded from PostgreSQL. See {@link Transcripts}. */
class PostgresConformanceTest {
  @TestFactory
  Stream<DynamicTest> evaluatesExpressions() throws IOException {
    return createTests("expressions.cases", Transcripts::runCases);
  }

  @TestFactory
  Stream<DynamicTest> followsProtocol() throws IOException {
    return createTests("protocol.transcript", Transcripts::runScenario);
  }

  @TestFactory
  Stream<DynamicTest> loadsCopyInput() throws IOException {
    return createTests("copy.transcript", Transcripts::runScenario);
  }

  private interface SectionRunner {
    String runSection(String section, WireClient client) throws IOException;
  }

  private static Stream<DynamicTest> createTests(String resourceName, SectionRunner runner)
      throws IOException {
    return DynamicTest.stream(
        Transcripts.readSections(resourceName).stream(),
        section -> section.lines().findFirst().orElseThrow(),
        section -> {
          try (PgServer server = ServerFixture.startServer(new InMemoryEngine());
              WireClient client = WireClient.connect(server.getAddress(), ServerFixture.PASSWORD)) {
            assertThat(runner.runSection(section, client).lines())
                .containsExactlyElementsOf(section.lines().toList());
          }
        });
  }
}
