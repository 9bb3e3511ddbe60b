package dev.muro.net.netty;

import dev.muro.common.SocketPoller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A poller with one thread. */
final class TestPoller implements SocketPoller, AutoCloseable {
  private final Selector selector;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  TestPoller() throws IOException {
    selector = Selector.open();
    Thread.ofPlatform().daemon().start(this::pollChannels);
  }

  @Override
  public SelectionKey registerChannel(SelectableChannel channel, Runnable listener)
      throws IOException {
    return channel.register(selector, 0, listener);
  }

  @Override
  public void submitTask(Runnable task) {
    tasks.add(task);
    selector.wakeup();
  }

  @Override
  public void close() throws IOException {
    selector.close();
  }

  private void pollChannels() {
    try {
      while (true) {
        selector.select(key -> ((Runnable) key.attachment()).run());
        for (Runnable task; (task = tasks.poll()) != null; ) {
          task.run();
        }
      }
    } catch (ClosedSelectorException _) {
      // The test has ended.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
