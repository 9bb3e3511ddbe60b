package dev.muro.common;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Joins asynchronous code to blocking code. */
public final class Futures {
  private Futures() {}

  /**
   * Blocks for the result and throws the future's own exception. An interrupt gives 57014.
   *
   * <p>A cancellation of the thread's {@link CancellationScope} ends the wait, except for an {@link
   * InterruptibleFuture}. The operation continues, and its result is closed if it is a resource.
   */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    try {
      CancellationScope.awaitCompletion(future);
    } catch (MuroException cancellation) {
      if (!(future instanceof InterruptibleFuture<T> interruptible)) {
        var _ = future.thenAccept(Futures::closeAbandonedResult);
        throw cancellation;
      }
      interruptible.interruptOperation();
    }
    try {
      return future.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new MuroException(SqlState.QUERY_CANCELED, "the thread was interrupted", e);
    } catch (ExecutionException e) {
      Throwable cause = unwrap(e);
      throw cause instanceof RuntimeException failure
          ? failure
          : new MuroException(SqlState.INTERNAL_ERROR, cause.toString(), cause);
    }
  }

  private static void closeAbandonedResult(@Nullable Object result) {
    if (result instanceof AutoCloseable resource) {
      try {
        resource.close();
      } catch (Exception e) {
        LoggerFactory.getLogger(Futures.class).error("Cannot close the abandoned {}", resource, e);
      }
    }
  }

  /** Removes the wrappers that futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && cause != null ? unwrap(cause) : failure;
  }

  /**
   * Completes with all results in order, or with a failure, once all {@code futures} are complete.
   */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /**
   * Like {@link EventLoop#detach}, but only logs an unexpected failure. It is for queries and the
   * allocator, whose state no replica depends on.
   */
  public static void logFailure(CompletableFuture<?> future) {
    var _ =
        future.whenComplete(
            (_, failure) -> {
              if (failure != null && !isOperatingError(failure)) {
                LoggerFactory.getLogger(Futures.class).error("A detached future failed", failure);
              }
            });
  }

  static boolean isOperatingError(Throwable failure) {
    return unwrap(failure) instanceof MuroException
        || unwrap(failure) instanceof CancellationException;
  }
}
