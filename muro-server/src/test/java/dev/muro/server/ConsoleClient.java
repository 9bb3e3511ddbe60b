package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;

/** Sends the requests of the console's pages to one node. */
record ConsoleClient(int httpPort) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();

  /** Returns the token of the login. */
  String logIn(String user, String password) throws Exception {
    return fetchResult(
            "", "login", MAPPER.writeValueAsString(Map.of("user", user, "password", password)))
        .asText();
  }

  JsonNode fetchResult(String token, String name, String body) throws Exception {
    HttpResponse<String> response = sendRequest(token, name, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return MAPPER.readTree(response.body()).get("result");
  }

  HttpResponse<String> sendRequest(String token, String name, String body) throws Exception {
    return CLIENT.send(
        HttpRequest.newBuilder(createUri("api/" + name))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  URI createUri(String path) {
    return URI.create("http://127.0.0.1:" + httpPort + "/" + path);
  }
}
