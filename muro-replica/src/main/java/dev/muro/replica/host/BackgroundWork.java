package dev.muro.replica.host;

import dev.muro.common.EventLoop;
import dev.muro.common.WorkClass;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking store calls off the node loop. Every future completes on the node loop. */
public final class BackgroundWork {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundWork.class);

  private final EventLoop loop;

  BackgroundWork(EventLoop loop) {
    this.loop = loop;
  }

  public <T> CompletableFuture<T> call(Callable<T> work) {
    return loop.offload(WorkClass.REBALANCE, work);
  }

  public CompletableFuture<Void> run(Runnable work) {
    return run(WorkClass.REBALANCE, work);
  }

  public CompletableFuture<Void> run(WorkClass workClass, Runnable work) {
    return loop.offload(
        workClass,
        () -> {
          work.run();
          return null;
        });
  }

  /** Runs {@code cleanup} and only logs a failure, since leftovers are deleted after a restart. */
  public CompletableFuture<?> runCleanup(Runnable cleanup) {
    return run(cleanup)
        .exceptionally(
            failure -> {
              LOG.warn("The cleanup of a snapshot transfer failed", failure);
              return null;
            });
  }

  /**
   * Runs {@code next} after {@code step}. A failure of either stops the node, because its memory no
   * longer agrees with its store; a restart recovers.
   */
  public void continueOrHalt(CompletableFuture<?> step, Runnable next) {
    loop.onComplete(
        step.thenRun(next),
        (_, failure) -> {
          if (failure != null) {
            loop.execute(
                () -> {
                  throw new IllegalStateException("a replica transition failed", failure);
                });
          }
        });
  }
}
