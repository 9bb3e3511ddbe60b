package dev.muro.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.CLibrary;
import dev.muro.common.SharedCarrier;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.io.SocketListener;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SocketListenerTest {
  private static final int SPIN = 0;
  private static final int SLEEP = 1;
  private static final int ECHO = 2;
  private static final int LEAVE_LOOP = 3;
  private static final int BLOCK = 4;

  private volatile boolean spinning = true;
  private final CompletableFuture<String> movedThreadName = new CompletableFuture<>();
  private final SocketListener listener =
      new SocketListener(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          1000,
          ResourceControls.createUnlimited(),
          this::echo,
          _ -> {});

  @AfterEach
  void stopListener() {
    spinning = false;
    listener.close();
  }

  /** Connections are assigned to the loops in turn, so some share the spinning session's loop. */
  @ParameterizedTest
  @ValueSource(ints = {SPIN, BLOCK})
  void sessionThatNeverWaitsBlocksNoOther(int command) throws IOException {
    try (Socket spinner = connect()) {
      assertThat(exchange(spinner, command)).isEqualTo(command);
      for (int count = 0; count <= Runtime.getRuntime().availableProcessors(); count++) {
        try (Socket socket = connect()) {
          assertThat(exchange(socket, ECHO)).isEqualTo(ECHO);
        }
      }
      spinning = false;
      assertThat(exchange(spinner, ECHO)).isEqualTo(ECHO);
    }
  }

  @Test
  void sessionLeavesItsLoopOnRequest() throws IOException {
    try (Socket socket = connect()) {
      exchange(socket, LEAVE_LOOP);
      assertThat(movedThreadName.join()).doesNotContain("sql-loop");
      assertThat(exchange(socket, ECHO)).isEqualTo(ECHO);
    }
  }

  /** Input and disconnections arrive while the sessions sleep, which changes their interests. */
  @Test
  void servesPipelinesWhileConnectionsOpenAndClose() throws Exception {
    List<Callable<Void>> clients = new ArrayList<>();
    for (int client = 0; client < 16; client++) {
      clients.add(
          () -> {
            for (int count = 0; count < 100; count++) {
              try (Socket socket = connect()) {
                assertThat(exchange(socket, SLEEP)).isEqualTo(SLEEP);
                assertThat(exchange(socket, ECHO)).isEqualTo(ECHO);
                socket.getOutputStream().write(SLEEP);
              }
            }
            return null;
          });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result : executor.invokeAll(clients)) {
        result.get();
      }
    }
  }

  private Socket connect() throws IOException {
    return new Socket(listener.getAddress().getAddress(), listener.getAddress().getPort());
  }

  private static int exchange(Socket socket, int command) throws IOException {
    socket.getOutputStream().write(command);
    return socket.getInputStream().read();
  }

  private void echo(ClientConnection connection) {
    byte[] buffer = new byte[16];
    try {
      connection.serveInput(
          () -> {
            connection.write(buffer, connection.read(buffer, 0, 16, ClientConnection.NO_TIMEOUT));
            while (buffer[0] == SPIN && spinning) {
              Thread.onSpinWait();
            }
            while (buffer[0] == BLOCK && spinning) {
              CLibrary.callFunction("usleep", 200_000);
            }
            if (buffer[0] == LEAVE_LOOP) {
              SharedCarrier.leaveIfMounted();
              movedThreadName.complete(Thread.currentThread().toString());
            }
            if (buffer[0] == SLEEP) {
              LockSupport.parkNanos(1_000_000);
            }
          });
    } catch (ConnectionClosedException _) {
      // The client has disconnected.
    }
  }
}
