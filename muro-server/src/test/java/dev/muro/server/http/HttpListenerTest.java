package dev.muro.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class HttpListenerTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final HttpResponse OK = HttpResponse.ofText(HttpURLConnection.HTTP_OK, "ok\n");

  /** A starting node closes the port, and binds it again, while health checks poll it. */
  @Test
  void portIsFreeAfterACloseDuringRequests() throws IOException, InterruptedException {
    InetSocketAddress address = ANY_PORT;
    for (int round = 0; round < 50; round++) {
      CountDownLatch requestArrived = new CountDownLatch(1);
      Thread client;
      try (HttpListener listener =
          startListener(
              address,
              _ -> {
                requestArrived.countDown();
                return OK;
              })) {
        address = listener.getAddress();
        client = Thread.ofPlatform().start(() -> sendRequest(listener.getAddress()));
        requestArrived.await();
      }
      client.join();
    }
  }

  @Test
  void errorNamesTheAddressInUse() throws IOException {
    try (HttpListener listener = startListener(ANY_PORT, _ -> OK)) {
      assertThatThrownBy(() -> startListener(listener.getAddress(), _ -> OK))
          .isInstanceOf(IOException.class)
          .hasMessageStartingWith("cannot listen for HTTP on " + listener.getAddress());
    }
  }

  private static HttpListener startListener(
      InetSocketAddress address, Function<HttpRequest, HttpResponse> handler) throws IOException {
    return new HttpListener(new HttpPort(address, null), Runnable::run, handler);
  }

  private static void sendRequest(InetSocketAddress address) {
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.setSoTimeout(1000);
      socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // The listener has closed the connection.
    }
  }
}
