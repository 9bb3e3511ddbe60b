package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.muro.common.CLibrary;
import dev.muro.common.resource.ResourceControls;
import dev.muro.testing.ExpectedFailure;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VanishedClientTest {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final short BPF_RETURN_CONSTANT = 6;

  @BeforeAll
  static void enableDescriptorAccess() {
    SilentPeers.checkSupported();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @EnabledOnOs(OS.LINUX)
  @Timeout(30)
  void countsUnansweredRetransmissionsAndProbes(boolean hasFullWindow) throws Exception {
    try (ServerSocketChannel listener =
            ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", 0));
        SocketChannel slowClient = SocketChannel.open(listener.getLocalAddress());
        SocketChannel toSlowClient = listener.accept();
        SocketChannel silentClient = SocketChannel.open(listener.getLocalAddress());
        SocketChannel toSilentClient = listener.accept()) {
      fillWindow(toSlowClient);
      if (hasFullWindow) {
        fillWindow(toSilentClient);
      }
      dropAllInput(silentClient);
      toSilentClient.write(ByteBuffer.allocate(1));

      while (SilentPeers.countUnansweredPackets(toSilentClient) < 2) {
        Thread.sleep(20);
      }

      assertThat(SilentPeers.countUnansweredPackets(toSlowClient)).isLessThan(2);
      assertThat(SilentPeers.countUnansweredPackets(slowClient)).isZero();
    }
  }

  /** The session neither reads nor writes, as during a long statement of a pipeline. */
  @Test
  @EnabledOnOs(OS.LINUX)
  @Timeout(60)
  void busySessionLearnsThatItsOutputIsUnanswered() throws Exception {
    CompletableFuture<Void> hostVanished = new CompletableFuture<>();
    CountDownLatch disconnected = new CountDownLatch(1);
    CompletableFuture<Void> testEnded = new CompletableFuture<>();
    try (SocketListener listener =
            new SocketListener(
                new InetSocketAddress("127.0.0.1", 0),
                1,
                ResourceControls.createUnlimited(),
                connection -> {
                  connection.setDisconnectListener(disconnected::countDown);
                  connection.setHoldsLocks(true);
                  hostVanished.join();
                  connection.write(new byte[1], 1);
                  testEnded.join();
                },
                _ -> {});
        SocketChannel client = SocketChannel.open(listener.getAddress())) {
      dropAllInput(client);
      hostVanished.complete(null);

      assertThat(disconnected.await(40, TimeUnit.SECONDS)).isTrue();
    } finally {
      testEnded.complete(null);
    }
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

  @Test
  @EnabledOnOs(OS.LINUX)
  void backoffIsShortOnlyWhileLocksAreHeld() throws IOException {
    try (SocketChannel channel = SocketChannel.open()) {
      int defaultMillis = getMaxBackoffMillis(channel);
      assumeTrue(defaultMillis > 0, "TCP_RTO_MAX_MS needs Linux 6.15");
      KeepAlive keepAlive = holdLocks(channel);
      assertThat(getMaxBackoffMillis(channel)).isEqualTo(1000);
      keepAlive.setHoldsLocks(false);
      keepAlive.updateTimers();
      assertThat(getMaxBackoffMillis(channel)).isEqualTo(120_000);
    }
  }

  /** Java cannot drop packets, so this reads the kernel's timers for a client's socket. */
  @Test
  @ExpectedFailure(
      bug = "vanished-client-keeps-locks",
      message = "seconds until a silent host is disconnected.*actual:\\s+4L?\\s+to be less")
  void silentHostIsDisconnectedWithinOneSecond() throws IOException {
    try (SocketChannel channel = SocketChannel.open()) {
      holdLocks(channel);
      assertThat(getTimeoutSeconds(channel))
          .as("seconds until a silent host is disconnected")
          .isLessThanOrEqualTo(1);
    }
  }

  private static void fillWindow(SocketChannel channel) throws IOException {
    channel.configureBlocking(false);
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    while (channel.write(buffer) > 0) {
      buffer.clear();
    }
  }

  /** Attaches a filter of one instruction, which keeps 0 bytes of each packet. */
  private static void dropAllInput(SocketChannel channel) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment instruction = arena.allocate(ValueLayout.JAVA_LONG);
      instruction.set(ValueLayout.JAVA_SHORT, 0, BPF_RETURN_CONSTANT);
      MemorySegment program = arena.allocateFrom(ValueLayout.JAVA_LONG, 1, instruction.address());
      assertThat(
              (int)
                  CLibrary.callFunction(
                      "setsockopt",
                      SilentPeers.getDescriptor(channel),
                      SOL_SOCKET,
                      SO_ATTACH_FILTER,
                      program.address(),
                      program.byteSize()))
          .isZero();
    }
  }

  /** Returns 0 if the kernel lacks the option. */
  private static int getMaxBackoffMillis(SocketChannel channel) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(ValueLayout.JAVA_INT);
      CLibrary.callFunction(
          "getsockopt",
          SilentPeers.getDescriptor(channel),
          SilentPeers.IPPROTO_TCP,
          SilentPeers.TCP_RTO_MAX_MS,
          value.address(),
          arena.allocateFrom(ValueLayout.JAVA_INT, Integer.BYTES).address());
      return value.get(ValueLayout.JAVA_INT, 0);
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
