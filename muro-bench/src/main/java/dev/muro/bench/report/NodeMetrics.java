package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;

/** Reads what a node publishes at {@code /metrics}. */
final class NodeMetrics {
  private static final int TIMEOUT_MILLIS = 3_000;

  private NodeMetrics() {}

  static String fetchText(ClusterFile.Node node) throws IOException {
    try {
      URLConnection connection =
          new URI("http", null, node.host(), node.httpPort(), "/metrics", null, null)
              .toURL()
              .openConnection();
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream input = connection.getInputStream()) {
        return new String(input.readAllBytes(), StandardCharsets.UTF_8);
      }
    } catch (URISyntaxException e) {
      throw new IOException("host " + node.host() + " is not valid in a URL", e);
    }
  }

  /** Returns the value of the series {@code name}, which has no labels. */
  static double parseValue(String metricsText, String name) throws IOException {
    String line =
        metricsText
            .lines()
            .filter(candidate -> candidate.startsWith(name + " "))
            .findFirst()
            .orElseThrow(() -> new IOException("/metrics lacks " + name));
    return Double.parseDouble(line.substring(name.length()));
  }
}
