package dev.muro.replica.host.admin;

import dev.muro.common.Cancellable;
import dev.muro.common.EventLoop;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import dev.muro.replica.host.admin.AdminProtocol.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads of the store that may outlast their request's timeout. The caller polls one read, instead
 * of queueing another with each retry. Confined to the node loop.
 */
final class PolledReads {
  /** A result that arrives between two polls is kept this long for the next. */
  private static final long RETENTION_NANOS = 4 * OperationRunner.POLL_NANOS;

  private final EventLoop loop;
  private final Map<Request, CompletableFuture<Outcome>> reads = new HashMap<>();

  PolledReads(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the outcome of {@code request}, or {@code Running} after the poll interval. */
  CompletableFuture<Outcome> pollRead(
      Request request, Supplier<CompletableFuture<Outcome>> startRead) {
    CompletableFuture<Outcome> read = reads.computeIfAbsent(request, _ -> startRead.get());
    CompletableFuture<Outcome> poll = new CompletableFuture<>();
    Cancellable timer =
        loop.schedule(
            OperationRunner.POLL_NANOS, () -> poll.complete(new AdminProtocol.Running(0)));
    loop.onComplete(
        read,
        (outcome, failure) -> {
          timer.cancel();
          boolean isDelivered =
              failure == null ? poll.complete(outcome) : poll.completeExceptionally(failure);
          if (isDelivered) {
            reads.remove(request, read);
          } else {
            loop.schedule(RETENTION_NANOS, () -> reads.remove(request, read));
          }
        });
    return poll;
  }
}
