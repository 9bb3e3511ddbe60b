package dev.muro.common;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The result of an operation whose caller must learn the outcome, such as a commit. After a
 * cancellation, {@link Futures#await} asks the operation to end early and still waits for it. The
 * same holds for dependent futures.
 */
public final class InterruptibleFuture<T> extends CompletableFuture<T> {

  private final Consumer<CompletableFuture<?>> interrupter;

  /** Creates a future whose {@code interrupter} fails the operation unless that is too late. */
  public InterruptibleFuture(Consumer<CompletableFuture<?>> interrupter) {
    this.interrupter = interrupter;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new InterruptibleFuture<>(interrupter);
  }

  void interruptOperation() {
    interrupter.accept(this);
  }
}
