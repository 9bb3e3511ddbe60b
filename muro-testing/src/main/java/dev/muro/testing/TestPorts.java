package dev.muro.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A range of loopback ports that no other test process uses, also while a node is stopped.
 * Thread-safe.
 *
 * <p>A process owns a range by listening on its first port until it ends. The ranges start at the
 * environment variable MURO_TEST_BASE_PORT, and lie below the ephemeral ports that outgoing
 * connections take.
 */
public final class TestPorts {
  private static final int DEFAULT_BASE_PORT = 12_000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final int RANGE_SIZE = 200;

  private static final ServerSocket RANGE_LOCK = lockRange();

  private TestPorts() {}

  /** Returns the first usable port of this process's range. */
  public static int getFirstPort() {
    return RANGE_LOCK.getLocalPort() + 1;
  }

  /** Returns the lowest {@code count} free ports, so a restarted cluster gets its own again. */
  public static int[] findFreePorts(int count) {
    int[] ports =
        IntStream.range(getFirstPort(), getFirstPort() + RANGE_SIZE - 1)
            .filter(TestPorts::isFree)
            .limit(count)
            .toArray();
    if (ports.length < count) {
      throw new IllegalStateException(
          "only %d of %d ports are free from port %d"
              .formatted(ports.length, count, getFirstPort()));
    }
    return ports;
  }

  private static ServerSocket lockRange() {
    String variable = System.getenv("MURO_TEST_BASE_PORT");
    int basePort = variable == null ? DEFAULT_BASE_PORT : Integer.parseInt(variable);
    for (int port = basePort; port + RANGE_SIZE <= FIRST_EPHEMERAL_PORT; port += RANGE_SIZE) {
      ServerSocket socket = tryListen(port);
      if (socket != null) {
        return socket;
      }
    }
    throw new IllegalStateException("all port ranges from port " + basePort + " are in use");
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = tryListen(port)) {
      return socket != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable ServerSocket tryListen(int port) {
    try {
      return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    } catch (IOException _) {
      return null;
    }
  }
}
