package dev.muro.exec.distributed;

import dev.muro.common.Futures;
import dev.muro.exec.exchange.LinkPacer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The pages that wait to be sent to one other site. Confined to the control thread. */
final class PacedLink {
  /** A page and the action that sends it, which returns null if its query has ended. */
  private record Transmission(
      int byteCount, int senderCount, Supplier<@Nullable CompletableFuture<TaskResponse>> action) {}

  private record Acknowledgement(long sendNanos, long receiveNanos, boolean wasDelayed) {}

  private final LinkPacer pacer;
  private final ScheduledExecutorService control;

  /** Bounded by the windows of the channels. */
  private final Deque<Transmission> queue = new ArrayDeque<>();

  /** Of pages that were in flight. They matter only to the next page, so they wake no thread. */
  private final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();

  PacedLink(int siteNodeCount, ScheduledExecutorService control) {
    this.pacer = new LinkPacer(siteNodeCount, System.nanoTime());
    this.control = control;
  }

  /** Runs {@code action}, which sends {@code byteCount} bytes, when the link's rate allows. */
  void submitPage(
      int byteCount, int senderCount, Supplier<@Nullable CompletableFuture<TaskResponse>> action) {
    queue.add(new Transmission(byteCount, senderCount, action));
    if (queue.size() == 1) {
      sendDuePages(false);
    }
  }

  private void sendDuePages(boolean wasDelayed) {
    for (Acknowledgement next = acknowledgements.poll();
        next != null;
        next = acknowledgements.poll()) {
      pacer.recordAcknowledgement(next.sendNanos(), next.receiveNanos(), next.wasDelayed());
    }
    while (!queue.isEmpty()) {
      long nowNanos = System.nanoTime();
      long delayNanos = pacer.getDelayNanos(nowNanos);
      if (delayNanos > 0) {
        var _ = control.schedule(() -> sendDuePages(true), delayNanos, TimeUnit.NANOSECONDS);
        return;
      }
      Transmission transmission = queue.remove();
      CompletableFuture<TaskResponse> response = transmission.action().get();
      if (response != null) {
        pacer.recordSend(nowNanos, transmission.byteCount(), transmission.senderCount());
        Futures.logFailure(
            response.thenAccept(answer -> recordResponse(answer, nowNanos, wasDelayed)));
      }
    }
  }

  private void recordResponse(TaskResponse response, long sendNanos, boolean wasDelayed) {
    long nowNanos = System.nanoTime();
    if (response instanceof TaskResponse.Accepted) {
      acknowledgements.add(new Acknowledgement(sendNanos, nowNanos, wasDelayed));
    }
  }
}
