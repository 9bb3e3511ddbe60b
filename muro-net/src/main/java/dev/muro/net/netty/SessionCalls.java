package dev.muro.net.netty;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.SocketPoller;
import dev.muro.net.DirectCalls;
import dev.muro.net.TrafficClass;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps a {@link CallConnection} from each poller to each peer that its sessions call. */
final class SessionCalls implements DirectCalls {
  private record Route(SocketPoller poller, NodeId peer) {}

  private final PeerAdmission admission;
  private final PeerListener listener;
  private final AddressBook addresses;
  private final Map<Route, CallConnection> connections = new ConcurrentHashMap<>();
  private volatile Function<Bytes, CompletableFuture<Bytes>> handler =
      _ -> CompletableFuture.completedFuture(Bytes.EMPTY);

  SessionCalls(PeerAdmission admission, PeerListener listener, AddressBook addresses) {
    this.addresses = addresses;
    this.admission = admission;
    this.listener = listener;
  }

  @Override
  public void serveCalls(Function<Bytes, CompletableFuture<Bytes>> newHandler) {
    handler = newHandler;
  }

  @Override
  public void callPeer(NodeId peer, Bytes request, Consumer<Bytes> callback) {
    if (!SocketPoller.CURRENT.isBound() || request.length() > MAX_MESSAGE_BYTES) {
      callback.accept(Bytes.EMPTY);
      return;
    }
    Route route = new Route(SocketPoller.CURRENT.get(), peer);
    CallConnection connection = connections.get(route);
    if (connection != null) {
      connection.sendCall(request, callback);
      return;
    }
    // The next tick dials it.
    connections.putIfAbsent(route, new CallConnection(route.poller()));
    callback.accept(Bytes.EMPTY);
  }

  /** Returns the response to {@code request}. An empty request only keeps its connection open. */
  CompletableFuture<Bytes> answerCall(Bytes request) {
    return request.length() == 0
        ? CompletableFuture.completedFuture(request)
        : handler
            .apply(request)
            .thenApply(response -> response.length() > MAX_MESSAGE_BYTES ? Bytes.EMPTY : response);
  }

  /** Dials new connections, ends silent ones and drops ended ones. Confined to the node loop. */
  void tick() {
    connections.values().removeIf(CallConnection::hasEnded);
    connections.forEach(
        (route, connection) -> {
          PeerAddress address = addresses.findAddress(route.peer());
          if (connection.tick() == 1 && address != null) {
            Bytes hello = admission.encodeHello(route.peer(), TrafficClass.FOREGROUND);
            Thread.ofPlatform()
                .name("peer-call-connect")
                .daemon()
                .start(() -> connection.connectToPeer(hello, address, listener));
          }
        });
  }

  void closeConnections(NodeId peer) {
    connections.forEach(
        (route, connection) -> {
          if (route.peer().equals(peer)) {
            connection.close();
          }
        });
  }

  void close() {
    connections.values().forEach(CallConnection::close);
  }
}
