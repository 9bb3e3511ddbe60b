package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A role has one salt at all nodes, so other names must too. */
class LoginSaltTest extends ClusterTestBase {
  private static final int PROTOCOL_VERSION = 3 << 16;

  @Test
  void unknownAndBootstrapUsersHaveOneSaltAtAllNodes() throws IOException {
    for (String user : List.of("unknown", "muro")) {
      assertThat(fetchSalt(1, user)).isEqualTo(fetchSalt(0, user));
    }
    assertThat(fetchSalt(0, "unknown")).isNotEqualTo(fetchSalt(0, "other"));
  }

  private static String fetchSalt(int nodeIndex, String user) throws IOException {
    try (Socket socket = new Socket("127.0.0.1", cluster.getSqlPort(nodeIndex))) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      String parameters = "user\0" + user + "\0database\0muro\0\0";
      output.writeInt(2 * Integer.BYTES + parameters.length());
      output.writeInt(PROTOCOL_VERSION);
      output.writeBytes(parameters);
      assertThat(readMessage(input)).contains("SCRAM-SHA-256");

      String mechanism = "SCRAM-SHA-256\0";
      String clientFirst = "n,,n=,r=nonce";
      output.writeByte('p');
      output.writeInt(2 * Integer.BYTES + mechanism.length() + clientFirst.length());
      output.writeBytes(mechanism);
      output.writeInt(clientFirst.length());
      output.writeBytes(clientFirst);
      String serverFirst = readMessage(input);
      return serverFirst.substring(serverFirst.indexOf(",s="));
    }
  }

  private static String readMessage(DataInputStream input) throws IOException {
    assertThat(input.readByte()).isEqualTo((byte) 'R');
    return new String(input.readNBytes(input.readInt() - Integer.BYTES), UTF_8);
  }
}
