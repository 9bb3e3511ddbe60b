package dev.muro.bench.report;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Reads what a node publishes at {@code /metrics}. */
final class NodeMetrics {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private NodeMetrics() {}

  static String fetchText(ClusterFile.Node node) throws IOException {
    try (InputStream input = node.createHttpRequest("/metrics", TIMEOUT).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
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
