package dev.muro.net;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Calls that a session sends and receives on its own thread, without this node's loop. The peer
 * answers within a turn of its loop, or declines. An empty response stands for a decline and for
 * every failure, after which the caller uses an {@link Rpc}. Thread-safe.
 */
public interface DirectCalls {
  /** A larger request or response is declined. */
  int MAX_MESSAGE_BYTES = 128 << 10;

  /** Declines every call. */
  DirectCalls NONE =
      new DirectCalls() {
        @Override
        public void serveCalls(Function<Bytes, CompletableFuture<Bytes>> handler) {}

        @Override
        public void callPeer(NodeId peer, Bytes request, Consumer<Bytes> callback) {
          callback.accept(Bytes.EMPTY);
        }
      };

  /** Sets the one handler, which runs on any thread and must not wait. Its result must not fail. */
  void serveCalls(Function<Bytes, CompletableFuture<Bytes>> handler);

  /** {@code callback} runs once, within half a second, on any thread, and must not block. */
  void callPeer(NodeId peer, Bytes request, Consumer<Bytes> callback);
}
