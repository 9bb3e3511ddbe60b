package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.net.HttpURLConnection;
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

  /** A stalled node loop answers 503, which also follows the authorization check. */
  @Test
  @ExpectedFailure(bug = "recovery-page-needs-no-login", message = "without a token.*(200|503)")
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
