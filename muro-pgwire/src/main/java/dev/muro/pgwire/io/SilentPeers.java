package dev.muro.pgwire.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * Finds the clients that have stopped acknowledging output, in Linux's socket tables. TCP sends no
 * keep-alive probes to them, and retransmits for 15 minutes. {@code TCP_USER_TIMEOUT} would also
 * disconnect a healthy client that reads slowly.
 */
final class SilentPeers {
  static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));

  /** The timeout doubles from at least 0.2 s, so this many take at least 12 s. */
  static final int MAX_UNANSWERED_COUNT = 6;

  /** The same for a session with locks: 6 s, and the last one that was lost was sent after 3 s. */
  static final int MAX_UNANSWERED_COUNT_WITH_LOCKS = 5;

  private static final int LOCAL_ADDRESS_FIELD = 1;
  private static final int PEER_ADDRESS_FIELD = 2;
  private static final int RETRANSMISSION_COUNT_FIELD = 6;
  private static final int PROBE_COUNT_FIELD = 8;

  private SilentPeers() {}

  /**
   * Returns the peers of {@code localPort} in {@code socketTable} that have left {@code
   * unansweredCount} packets unanswered.
   */
  static Set<InetSocketAddress> findPeers(Path socketTable, int localPort, int unansweredCount)
      throws IOException {
    Set<InetSocketAddress> peers = new HashSet<>();
    String portSuffix = ":%04X".formatted(localPort);
    for (String line : Files.readAllLines(socketTable)) {
      String[] fields = line.strip().split(" +", PROBE_COUNT_FIELD + 2);
      if (fields[LOCAL_ADDRESS_FIELD].endsWith(portSuffix)
          && Math.max(
                  HexFormat.fromHexDigits(fields[RETRANSMISSION_COUNT_FIELD]),
                  Integer.parseInt(fields[PROBE_COUNT_FIELD]))
              >= unansweredCount) {
        peers.add(parseAddress(fields[PEER_ADDRESS_FIELD]));
      }
    }
    return peers;
  }

  private static InetSocketAddress parseAddress(String text) throws UnknownHostException {
    int colonIndex = text.indexOf(':');
    ByteBuffer address = ByteBuffer.allocate(colonIndex / 2).order(ByteOrder.nativeOrder());
    for (int index = 0; index < colonIndex; index += 2 * Integer.BYTES) {
      address.putInt(HexFormat.fromHexDigits(text, index, index + 2 * Integer.BYTES));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(address.array()),
        HexFormat.fromHexDigits(text.substring(colonIndex + 1)));
  }
}
