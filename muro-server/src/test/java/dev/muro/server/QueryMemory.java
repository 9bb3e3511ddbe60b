package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Checks that ended queries hold no memory. */
final class QueryMemory {
  private static final String METRIC = "muro_reserved_memory_bytes{use=\"queries\"} ";
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(30);

  private QueryMemory() {}

  /** Fails unless the first {@code nodeCount} nodes soon have no reserved query memory. */
  static void assertReleased(TestCluster cluster, int nodeCount)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
    for (int index = 0; index < nodeCount; index++) {
      int port = cluster.getHttpPort(index);
      double reservedBytes = fetchReservedBytes(port);
      while (reservedBytes != 0 && System.nanoTime() < deadlineNanos) {
        Thread.sleep(20);
        reservedBytes = fetchReservedBytes(port);
      }
      assertThat(reservedBytes).as("reserved query memory of node %d", index).isZero();
    }
  }

  private static double fetchReservedBytes(int httpPort) throws IOException {
    try (InputStream body =
        URI.create("http://127.0.0.1:" + httpPort + "/metrics").toURL().openStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith(METRIC))
          .mapToDouble(line -> Double.parseDouble(line.substring(METRIC.length())))
          .findFirst()
          .orElseThrow();
    }
  }
}
