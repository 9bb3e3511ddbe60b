package dev.muro.common;

import java.io.IOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;

/**
 * The thread that polls a session's socket and runs the session. Another socket that it polls can
 * resume the session without waking a second thread. Tasks and listeners run on platform threads,
 * rarely on two at once, and must not block.
 */
public interface SocketPoller {
  /** Bound on the threads of sessions. */
  ScopedValue<SocketPoller> CURRENT = ScopedValue.newInstance();

  /** Registers {@code channel} without interests. Only a platform thread may call it. */
  SelectionKey registerChannel(SelectableChannel channel, Runnable listener) throws IOException;

  /** Queues {@code task}. Thread-safe. */
  void submitTask(Runnable task);
}
