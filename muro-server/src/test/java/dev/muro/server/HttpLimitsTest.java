package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The HTTP port needs no login, so it bounds what a client can make the node hold. */
class HttpLimitsTest extends ClusterTestBase {
  private static final String REQUEST_START = "GET /health HTTP/1.1\r\nConnection: close\r\n";

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void oversizedHeaderClosesTheConnection() throws IOException {
    String request = REQUEST_START + "Cookie: %s\r\n\r\n";
    assertThat(sendRequest(0, request.formatted("a".repeat(20_000)))).startsWith("HTTP/1.1");
    assertThat(sendRequest(0, request.formatted("a".repeat(40_000)))).isEmpty();
  }

  /** Each refusal would otherwise wait in memory for a client that does not read. */
  @Test
  void oversizedBodyClosesTheConnectionWithoutResponse() throws IOException {
    String request = "POST /api/login HTTP/1.1\r\nContent-Length: 40000\r\n%s\r\n";
    assertThat(sendRequest(0, request.formatted(""))).isEmpty();
    assertThat(sendRequest(0, request.formatted("Expect: 100-continue\r\n"))).isEmpty();
  }

  @Test
  void unfinishedRequestTimesOut() throws IOException {
    assertThat(sendRequest(1, REQUEST_START)).isEmpty();
  }

  @Test
  void connectionBeyondTheLimitClosesTheOldestOne() throws IOException {
    for (int count = 0; count < 256; count++) {
      openSocket(2);
    }
    assertThat(sendRequest(2, REQUEST_START + "\r\n")).startsWith("HTTP/1.1 200");
    assertThat(completeRequest(sockets.getFirst(), REQUEST_START + "\r\n")).isEmpty();
  }

  @Test
  void pipelinedRequestsAreNotQueued() throws IOException {
    String response = sendRequest(0, "GET /health HTTP/1.1\r\n\r\n".repeat(3));
    assertThat(response).containsOnlyOnce("HTTP/1.1 200").contains("connection: close");
  }

  @Test
  void resetConnectionsDoNotCountTowardsTheLimit() throws IOException {
    for (int count = 0; count < 1000; count++) {
      try (Socket socket = openSocket(3)) {
        socket.getOutputStream().write((REQUEST_START + "\r\n").getBytes(UTF_8));
        socket.setSoLinger(true, 0);
      }
      assertThat(sendRequest(3, REQUEST_START + "\r\n")).startsWith("HTTP/1.1");
    }
  }

  @Test
  void unfinishedBodiesDoNotCountTowardsTheLimit() throws IOException {
    for (int count = 0; count < 300; count++) {
      try (Socket socket = openSocket(3)) {
        socket
            .getOutputStream()
            .write((REQUEST_START + "Content-Length: 2\r\n\r\na").getBytes(UTF_8));
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }

      assertThat(sendRequest(3, REQUEST_START + "\r\n")).startsWith("HTTP/1.1");
    }
  }

  private Socket openSocket(int nodeIndex) throws IOException {
    Socket socket = new Socket("127.0.0.1", cluster.getHttpPort(nodeIndex));
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    return socket;
  }

  /** Returns what the node sends before it closes the connection; empty if it resets it. */
  private String sendRequest(int nodeIndex, String request) throws IOException {
    return completeRequest(openSocket(nodeIndex), request);
  }

  private static String completeRequest(Socket socket, String request) throws IOException {
    try {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (SocketException _) {
      return "";
    }
  }
}
