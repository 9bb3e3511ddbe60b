package dev.muro.txn.server;

import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import java.util.function.Consumer;

/** A request in progress. Only its first reply is sent. */
public final class Call {
  private final Consumer<Response> sender;
  private final long holdDeadlineNanos;
  private final boolean isConfirmed;
  private boolean answered;

  public Call(Consumer<Response> sender, long nowNanos) {
    this(sender, nowNanos, false);
  }

  public Call(Consumer<Response> sender, long nowNanos, boolean isConfirmed) {
    this.isConfirmed = isConfirmed;
    this.sender = sender;
    this.holdDeadlineNanos = nowNanos + Timeouts.HOLD_NANOS;
  }

  public void sendReply(Response response) {
    if (!answered) {
      answered = true;
      sender.accept(response);
    }
  }

  /** Returns how much longer the request may be held before it is answered with Waiting. */
  public long getRemainingHoldNanos(long nowNanos) {
    return Math.max(0, holdDeadlineNanos - nowNanos);
  }

  public boolean isAnswered() {
    return answered;
  }

  /** Returns whether the answer must be fresh even if this node's clocks have stopped. */
  public boolean isConfirmed() {
    return isConfirmed;
  }
}
