package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ChannelConnectionTest {
  /** More than the buffers of a socket pair hold. */
  private static final int RESPONSE_BYTES = 48 << 20;

  /** A session on the pool waits to write, to read and to write again while its loop is busy. */
  @Test
  void lateRegistrationForReadingDoesNotBlockALaterWrite() throws Exception {
    Pipe pipe = Pipe.open();
    try (SessionWorkers workers =
            new SessionWorkers(
                new LongTaskPool(2).getQueues(), ResourceControls.createUnlimited());
        Pipe.SourceChannel source = pipe.source();
        Pipe.SinkChannel sink = pipe.sink();
        ServerSocketChannel server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        Socket client =
            new Socket(InetAddress.getLoopbackAddress(), server.socket().getLocalPort());
        SocketChannel channel = server.accept()) {
      SessionLoop loop = workers.getLoop();
      ChannelConnection connection =
          new ChannelConnection(channel, workers, new TimeSliceAccount());
      CompletableFuture<Void> loopBlocked = new CompletableFuture<>();
      CompletableFuture<Void> loopReleased = new CompletableFuture<>();
      SelectionKey pipeKey =
          loop.registerChannel(
              source.configureBlocking(false),
              () -> {
                loopBlocked.complete(null);
                loopReleased.join();
              });
      sink.write(ByteBuffer.allocate(1));
      Thread firstWriter = startBlockedWriter(connection);
      loop.submitTask(() -> pipeKey.interestOps(SelectionKey.OP_READ));
      loopBlocked.join();
      firstWriter.interrupt();
      firstWriter.join();

      assertThat(connection.read(new byte[1], 0, 1, 1)).isZero();
      startBlockedWriter(connection);
      loop.submitTask(pipeKey::cancel);
      loopReleased.complete(null);

      assertThat(client.getInputStream().readNBytes(RESPONSE_BYTES)).hasSize(RESPONSE_BYTES);
    }
  }

  private static Thread startBlockedWriter(ChannelConnection connection) {
    Thread writer =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    connection.write(new byte[RESPONSE_BYTES], RESPONSE_BYTES);
                  } catch (ConnectionClosedException _) {
                    // The test has interrupted it.
                  }
                });
    while (writer.getState() != Thread.State.WAITING) {
      Thread.yield();
    }
    return writer;
  }
}
