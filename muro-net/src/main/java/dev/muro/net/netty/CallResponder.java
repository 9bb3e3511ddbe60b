package dev.muro.net.netty;

import dev.muro.common.Bytes;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The accepting side of a {@link CallConnection}. It moves the channel from the node loop to the
 * call loop, and writes the responses in the order of their requests. Confined to the channel's
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed step closes the channel.
final class CallResponder {
  private final Channel channel;
  private final EventLoop callLoop;
  private final Consumer<Bytes> writer;
  private final Queue<CompletableFuture<Bytes>> responses = new ArrayDeque<>();

  /**
   * Confined to the call loop. Nothing is written before, so no write is in progress in the move.
   */
  private boolean hasMoved;

  /** {@code writer} writes one response without flushing it. */
  CallResponder(Channel channel, EventLoop callLoop, Consumer<Bytes> writer) {
    this.channel = channel;
    this.callLoop = callLoop;
    this.writer = writer;
  }

  void moveChannel() {
    channel
        .deregister()
        .addListener(
            _ ->
                callLoop
                    .register(channel)
                    .addListener(
                        registration -> {
                          hasMoved = registration.isSuccess();
                          flushResponses();
                        }));
  }

  void addResponse(CompletableFuture<Bytes> response) {
    responses.add(response);
    if (!response.isDone()) {
      response.thenRunAsync(this::flushResponses, callLoop);
    }
  }

  /** Writes the first responses that are ready. Returns false if the channel has not moved yet. */
  boolean writeResponses() {
    if (!callLoop.inEventLoop() || !hasMoved) {
      return false;
    }
    while (!responses.isEmpty() && responses.element().isDone()) {
      writer.accept(responses.remove().join());
    }
    return true;
  }

  void flushResponses() {
    if (writeResponses()) {

      channel.flush();
    }
  }
}
