package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** One S3 bucket on loopback, whose session tokens can expire. It rejects aws-chunked uploads. */
final class TestS3Server implements AutoCloseable {
  static final String BUCKET = "vault";

  final Set<String> validTokens = ConcurrentHashMap.newKeySet();

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final HttpServer server;

  TestS3Server() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/" + BUCKET, this::handleRequest);
    server.start();
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    String key = exchange.getRequestURI().getPath().replaceFirst("^/" + BUCKET + "/?", "");
    if (!validTokens.contains(exchange.getRequestHeaders().getFirst("x-amz-security-token"))) {
      sendError(exchange, 400, "ExpiredToken");
    } else if (exchange.getRequestHeaders().containsKey("x-amz-decoded-content-length")) {
      sendError(exchange, 400, "InvalidRequest");
    } else if (exchange.getRequestMethod().equals("PUT")) {
      objects.put(key, body);
      sendResponse(exchange, 200, new byte[0]);
    } else if (exchange.getRequestMethod().equals("DELETE")) {
      objects.remove(key);
      sendResponse(exchange, 204, new byte[0]);
    } else if (key.isEmpty()) {
      sendResponse(
          exchange, 200, formatListing(exchange.getRequestURI().getQuery()).getBytes(UTF_8));
    } else if (objects.get(key) instanceof byte[] content) {
      sendResponse(exchange, 200, content);
    } else {
      sendError(exchange, 404, "NoSuchKey");
    }
  }

  private String formatListing(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      parameters.put(parts[0], parts[parts.length - 1]);
    }
    return objects.keySet().stream()
        .filter(key -> key.startsWith(parameters.get("prefix")))
        .filter(key -> key.compareTo(parameters.getOrDefault("start-after", "")) > 0)
        .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
        .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendResponse(
        exchange,
        status,
        "<Error><Code>%1$s</Code><Message>%1$s</Message></Error>".formatted(code).getBytes(UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      if (body.length > 0) {
        exchange.getResponseBody().write(body);
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
