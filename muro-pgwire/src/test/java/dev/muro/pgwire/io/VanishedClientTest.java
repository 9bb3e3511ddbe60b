package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VanishedClientTest {
  @Test
  void findsPeersThatAnswerNoRetransmissionOrProbe(@TempDir Path directory) throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("tcp"),
            """
          sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
           0: 0100007F:1538 0100007F:0001 01 00000010:00000000 01:00000500 00000006     0        0 11
           1: 0100007F:1538 0100007F:0002 01 00000010:00000000 01:00000500 00000002     0        0 12
           2: 0100007F:1539 0100007F:0003 01 00000010:00000000 01:00000500 0000000A     0        0 13
           3: 0100007F:1538 0100007F:0004 01 00100000:00000000 04:00000500 00000000     0        0 14
           4: 0000000000000000FFFF00000100007F:1538 0000000000000000FFFF00000100007F:0005 01 00100000:00000000 04:00000500 00000000 0 7 15
        """);

    assertThat(SilentPeers.findPeers(table, 5432, SilentPeers.MAX_UNANSWERED_COUNT))
        .containsExactlyInAnyOrder(
            new InetSocketAddress("127.0.0.1", 1), new InetSocketAddress("127.0.0.1", 5));
  }

  @Test
  void timersAreShortOnlyWhileLocksAreHeld() throws IOException {
    try (SocketChannel channel = SocketChannel.open()) {
      KeepAlive keepAlive = holdLocks(channel);
      assertThat(getTimeoutSeconds(channel)).isEqualTo(4);
      keepAlive.setHoldsLocks(false);
      keepAlive.setHoldsLocks(true);
      assertThat(keepAlive.updateTimers()).isFalse();
      assertThat(getTimeoutSeconds(channel)).isEqualTo(20);
    }
  }

  /** Java cannot drop packets, so this reads the kernel's timers for a client's socket. */
  @Test
  @ExpectedFailure(
      bug = "vanished-client-keeps-locks",
      message = "seconds until a silent host is disconnected.*4")
  void silentHostIsDisconnectedWithinOneSecond() throws IOException {
    try (SocketChannel channel = SocketChannel.open()) {
      holdLocks(channel);
      assertThat(getTimeoutSeconds(channel))
          .as("seconds until a silent host is disconnected")
          .isLessThanOrEqualTo(1);
    }
  }

  private static KeepAlive holdLocks(SocketChannel channel) throws IOException {
    KeepAlive keepAlive = new KeepAlive(channel);
    for (int tickCount = 0; tickCount < 2; tickCount++) {
      keepAlive.setHoldsLocks(true);
      keepAlive.updateTimers();
    }
    return keepAlive;
  }

  private static int getTimeoutSeconds(SocketChannel channel) throws IOException {
    return channel.getOption(ExtendedSocketOptions.TCP_KEEPIDLE)
        + channel.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
            * channel.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT);
  }
}
