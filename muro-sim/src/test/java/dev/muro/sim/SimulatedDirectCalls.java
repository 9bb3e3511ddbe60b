package dev.muro.sim;

import dev.muro.common.Bytes;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.NodeId;
import dev.muro.net.DirectCalls;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Direct calls between simulated nodes. Each direction takes as long as a preemption. */
final class SimulatedDirectCalls {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private record Server(EventLoop loop, Function<Bytes, CompletableFuture<Bytes>> handler) {}

  private final Map<NodeId, Server> servers = new HashMap<>();
  private boolean isEnabled;
  private int answeredCount;

  /** Until this call every call is declined, as for a thread that is no session's. */
  void enableCalls() {
    isEnabled = true;
  }

  int getAnsweredCount() {
    return answeredCount;
  }

  DirectCalls attachNode(Environment environment) {
    EventLoop loop = environment.loop();
    return new DirectCalls() {
      @Override
      public void serveCalls(Function<Bytes, CompletableFuture<Bytes>> handler) {
        servers.put(environment.nodeId(), new Server(loop, handler));
      }

      @Override
      public void callPeer(NodeId peer, Bytes request, Consumer<Bytes> callback) {
        if (!isEnabled) {
          callback.accept(Bytes.EMPTY);
          return;
        }
        CompletableFuture<Bytes> first = new CompletableFuture<>();
        Consumer<Bytes> reply =
            response -> {
              if (first.complete(response)) {
                answeredCount += response.length() > 0 ? 1 : 0;
                loop.runOnCaller(() -> callback.accept(response));
              }
            };
        Server server = servers.get(peer);
        server
            .loop()
            .execute(
                () ->
                    server
                        .loop()
                        .runOnCaller(() -> server.handler().apply(request).thenAccept(reply)));
        loop.schedule(TIMEOUT.toNanos(), () -> reply.accept(Bytes.EMPTY));
      }
    };
  }
}
