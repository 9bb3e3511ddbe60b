package dev.muro.server.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsoleHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, false, true",
    "::1, false, true",
    "192.0.2.1, false, false",
    "192.0.2.1, true, true"
  })
  void otherMachinesNeedHttps(String client, boolean isEncrypted, boolean expected) {
    assertThat(ConsoleHandler.isConfidential(isEncrypted, InetAddress.ofLiteral(client)))
        .isEqualTo(expected);
  }
}
