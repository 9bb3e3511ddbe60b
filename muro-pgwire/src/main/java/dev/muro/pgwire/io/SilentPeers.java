package dev.muro.pgwire.io;

import dev.muro.common.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Method;
import java.nio.channels.SocketChannel;

/**
 * Finds the clients that have stopped acknowledging output. TCP sends no keep-alive probes to them,
 * and retransmits for 15 minutes. {@code TCP_USER_TIMEOUT} would also disconnect a healthy client
 * that reads slowly.
 */
final class SilentPeers {

  /** The timeout doubles from at least 0.2 s, so this many take at least 12 s. */
  static final int MAX_UNANSWERED_COUNT = 6;

  /**
   * The same for a session with locks. With {@link #setMaxRetransmissionTimeout} of 1 s that takes
   * 3.4 s, and the last one that was lost was sent after 2.4 s.
   */
  static final int MAX_UNANSWERED_COUNT_WITH_LOCKS = 5;

  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  static final int TCP_RTO_MAX_MS = 44;

  // The start of Linux's struct tcp_info.
  private static final int RETRANSMISSION_COUNT_OFFSET = 2;
  private static final int PROBE_COUNT_OFFSET = 3;
  private static final int INFO_BYTES = 4;

  private static final Method DESCRIPTOR_GETTER = findDescriptorGetter();

  private SilentPeers() {}

  /** Fails at start-up, instead of at the first check, if the JVM lacks an option. */
  static void checkSupported() {
    DESCRIPTOR_GETTER.setAccessible(true);
  }

  /**
   * Returns the consecutive retransmissions or probes that the peer has not answered; 0 if {@code
   * channel} is closed, or on another system than Linux.
   */
  static int countUnansweredPackets(SocketChannel channel) {
    if (!IS_LINUX) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES);
      MemorySegment length = arena.allocateFrom(ValueLayout.JAVA_INT, INFO_BYTES);
      CLibrary.callFunction(
          "getsockopt",
          getDescriptor(channel),
          IPPROTO_TCP,
          TCP_INFO,
          info.address(),
          length.address());
      // The descriptor of a closed channel may belong to another socket.
      return channel.isOpen()
          ? Math.max(
              info.get(ValueLayout.JAVA_BYTE, RETRANSMISSION_COUNT_OFFSET),
              info.get(ValueLayout.JAVA_BYTE, PROBE_COUNT_OFFSET))
          : 0;
    }
  }

  /**
   * Limits the backoff of retransmissions and window probes to {@code timeoutMillis}. It has no
   * effect before Linux 6.15, or on another system.
   */
  static void setMaxRetransmissionTimeout(SocketChannel channel, int timeoutMillis) {
    if (IS_LINUX && channel.isOpen()) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment value = arena.allocateFrom(ValueLayout.JAVA_INT, timeoutMillis);
        CLibrary.callFunction(
            "setsockopt",
            getDescriptor(channel),
            IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            value.address(),
            value.byteSize());
      }
    }
  }

  /** Returns the file descriptor of {@code channel}. Needs {@link #checkSupported}. */
  static int getDescriptor(SocketChannel channel) {
    try {
      return (int) DESCRIPTOR_GETTER.invoke(channel);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot get the file descriptor of " + channel, e);
    }
  }

  /** The JDK has no public way to read {@code TCP_INFO}, or to get a socket's descriptor. */
  private static Method findDescriptorGetter() {
    try {
      return Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal");
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("JDK " + Runtime.version() + " is not supported; use 25", e);
    }
  }
}
