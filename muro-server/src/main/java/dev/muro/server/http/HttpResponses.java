package dev.muro.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;

/** Sends a whole response and ends its exchange. */
public final class HttpResponses {
  private HttpResponses() {}

  /** Uses the media type of Prometheus' text format. */
  public static void sendText(HttpExchange exchange, int statusCode, String text)
      throws IOException {
    sendBody(
        exchange, statusCode, "text/plain; version=0.0.4; charset=utf-8", text.getBytes(UTF_8));
  }

  public static void sendBody(
      HttpExchange exchange, int statusCode, String contentType, byte[] body) throws IOException {
    // Closing the exchange would swallow a failure to discard the request's body, as below.
    exchange.getRequestBody().close();
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(statusCode, body.length);
      exchange.getResponseBody().write(body);
      // Closing would swallow a reset, and the server would go on counting the connection.
      exchange.getResponseBody().flush();
    }
  }
}
