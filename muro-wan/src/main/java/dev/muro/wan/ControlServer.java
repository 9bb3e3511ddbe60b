package dev.muro.wan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.wan.ControlProtocol.Request;
import dev.muro.wan.ControlProtocol.Response;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@link ControlProtocol} on a loopback port, one request at a time. */
final class ControlServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlServer.class);
  private static final int BACKLOG = 16;

  private final ServerSocket serverSocket;
  private final byte[] token;
  private final LinkTable links;
  private final Supplier<DelayError> delayErrors;

  ControlServer(int port, String token, LinkTable links, Supplier<DelayError> delayErrors)
      throws IOException {
    this.delayErrors = delayErrors;
    this.serverSocket = new ServerSocket(port, BACKLOG, InetAddress.getLoopbackAddress());
    this.token = token.getBytes(UTF_8);
    this.links = links;
  }

  void start() {
    Thread.ofPlatform().daemon().name("wan-control").start(this::serveRequests);
  }

  int getPort() {
    return serverSocket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
  }

  private void serveRequests() {
    while (!serverSocket.isClosed()) {
      try (Socket socket = serverSocket.accept()) {
        Request request = ControlProtocol.readMessage(socket, Request.class);
        ControlProtocol.writeMessage(socket, executeRequest(request));
      } catch (IOException | RuntimeException e) {
        LOG.debug("dropped a control connection", e);
      }
    }
  }

  private Response executeRequest(Request request) {
    if (!MessageDigest.isEqual(token, request.token().getBytes(UTF_8))) {
      return new Response("control_token does not match", List.of(), null);
    }
    List<String> sites = request.sites();
    switch (request.command()) {
      case STATUS -> {}
      case TAKE_DELAY_ERROR -> {
        return new Response("", List.of(), delayErrors.get());
      }
      case PARTITION ->
          cutLinks(link -> sites.contains(link.getFrom()) != sites.contains(link.getTo()));
      case CUT -> cutLinks(link -> sites.equals(List.of(link.getFrom(), link.getTo())));
      case HEAL -> links.getLinks().forEach(link -> link.setCut(false));
    }
    return new Response(
        "", links.getLinks().stream().map(ControlServer::describeLink).toList(), null);
  }

  private void cutLinks(Predicate<DirectedLink> selector) {
    links.getLinks().stream().filter(selector).forEach(link -> link.setCut(true));
  }

  private static LinkStatus describeLink(DirectedLink link) {
    return new LinkStatus(link.getFrom(), link.getTo(), link.isCut(), link.getTransmittedBytes());
  }
}
