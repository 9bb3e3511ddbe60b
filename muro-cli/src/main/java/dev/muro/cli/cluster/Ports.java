package dev.muro.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;

/** Checks that ports can be bound. */
final class Ports {
  static final String LOOPBACK_HOST = "127.0.0.1";

  /** A killed process releases its sockets and file locks shortly after it disappears. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private Ports() {}

  static boolean isFree(int port) {
    return isFree(InetAddress.getLoopbackAddress(), port);
  }

  private static boolean isFree(InetAddress address, int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address, port));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  static void requireFree(List<Integer> ports) throws IOException, InterruptedException {
    for (int port : ports) {
      requireFree(InetAddress.getLoopbackAddress(), port);
    }
  }

  static void requireFree(InetAddress address, int port) throws IOException, InterruptedException {
    if (!Deadline.after(RELEASE_TIMEOUT).waitUntil(() -> isFree(address, port))) {
      throw new IOException(
          isFree(address, 0)
              ? "port %s is in use; a new cluster can use another --base-port".formatted(port)
              : "%s is not an address of this machine".formatted(address));
    }
  }
}
