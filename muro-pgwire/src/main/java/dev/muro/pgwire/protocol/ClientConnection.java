package dev.muro.pgwire.protocol;

import dev.muro.common.resource.SessionPriority;
import java.net.InetAddress;

/**
 * A blocking byte stream to one client. Only {@link #getIdleNanos}, {@link #shutdownInput} and
 * {@link #close} are thread-safe.
 */
public interface ClientConnection extends ClientOutput {
  /** The timeout that never expires. */
  int NO_TIMEOUT = 0;

  InetAddress getClientAddress();

  /**
   * Reads up to {@code length} bytes and returns their count, or 0 after {@code timeoutMillis}.
   *
   * @throws ConnectionClosedException at the end of the stream
   */
  int read(byte[] destination, int offset, int length, int timeoutMillis);

  /**
   * Calls {@code handler} whenever input may have arrived, until it throws, and rethrows that. The
   * calls can be on different threads, one at a time.
   */
  void serveInput(Runnable handler);

  /** Sets the order in which a busy node begins to read this client's next request. */
  void setPriority(SessionPriority priority);

  /**
   * Returns true, once, if the node is overloaded and has no time for the input that started the
   * running call of the {@link #serveInput} handler.
   */
  boolean takeRefusal();

  /** Sets the action for a client that disconnects while no read waits. It must not block. */
  void setDisconnectListener(Runnable listener);

  /**
   * Sets the action that is called periodically while unread input keeps a disconnection from being
   * noticed without {@link #pollDisconnect}. It must not block.
   */
  void setBacklogListener(Runnable listener);

  /**
   * Runs the disconnect listener if the end of the stream has arrived. Does not block.
   *
   * @return false if too much input is unread to tell
   */
  boolean pollDisconnect();

  /** Makes all unread input a backlog, since the client can end the connection within it. */
  void watchUnreadInput();

  /** Returns whether {@link #read} returns bytes without waiting. */
  boolean hasBufferedInput();

  /** Declares whether the session may hold locks, so that a silent host is disconnected sooner. */
  void setHoldsLocks(boolean holdsLocks);

  /** Returns for how long the client has been awaited to send or read; 0 if it is not awaited. */
  long getIdleNanos();

  /** Ends the input stream, which wakes a blocked read. Output can still be sent. */
  void shutdownInput();

  /** Closes the connection and wakes a blocked read or write. */
  void close();
}
