package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.http.RecoveryEndpoint;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RecoveryAuthorizationTest {
  @TempDir Path directory;

  @Test
  void tokenFromAnotherHostIsRefused() throws Exception {
    RecoveryEndpoint endpoint = new RecoveryEndpoint(null, null, null, "secret");
    InetAddress node = InetAddress.ofLiteral("192.0.2.1");

    assertThat(endpoint.findRefusal("Bearer secret", node, node)).isNull();
    assertThat(endpoint.findRefusal("Bearer secret", InetAddress.ofLiteral("192.0.2.2"), node))
        .contains("own machine");
  }

  /** A stalled node loop answers 503, which also follows the authorization check. */
  @Test
  void listingBlockedGroupsRequiresTheAdminToken() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1);
        HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + cluster.getHttpPort(0) + "/recovery");

      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode())
          .as("status code without a token")
          .isIn(HttpURLConnection.HTTP_UNAUTHORIZED, HttpURLConnection.HTTP_FORBIDDEN);
    }
  }
}
