package dev.muro.bench.skew;

import dev.muro.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** Lets a local node run for a tenth of the time, by stopping and continuing its process. */
final class NodeSlowdown implements AutoCloseable {
  /**
   * Each {@code read} waits for its timeout, and ends the loop when the input is closed. So the
   * node also continues if this process dies.
   */
  private static final String SCRIPT =
      """
      pause() { read -r -t "$1"; [ $? -gt 128 ]; }
      trap 'kill -CONT "$1"' EXIT
      pause "$2" || exit
      while kill -STOP "$1" && pause 0.027 && kill -CONT "$1" && pause 0.003; do :; done
      """;

  private final Process process;

  /** Slows {@code node} down from {@code delay} after now. */
  NodeSlowdown(ClusterFile.Node node, Duration delay) throws IOException {
    Long pid = node.pid();
    if (pid == null) {
      throw new IllegalArgumentException("node " + node.name() + " is not a local process");
    }
    String seconds = String.format(Locale.ROOT, "%.3f", Math.max(1, delay.toMillis()) / 1e3);
    process = new ProcessBuilder("bash", "-c", SCRIPT, "slowdown", pid.toString(), seconds).start();
  }

  @Override
  public void close() throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }
}
