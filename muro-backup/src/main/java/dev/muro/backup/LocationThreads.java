package dev.muro.backup;

import dev.muro.backup.repository.AccessRunner;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs each access to a location on a thread of its own. A hung file system or connection then
 * occupies no carrier of virtual threads, and its caller can time out or be cancelled. Thread-safe.
 */
public final class LocationThreads implements AccessRunner {
  private static final int MAX_THREADS_PER_LOCATION = 64;

  private final Environment environment;
  private final Executor executor;
  private final Map<String, Integer> threadCountsByPath = new ConcurrentHashMap<>();

  public LocationThreads(Environment environment, Executor executor) {
    this.environment = environment;
    this.executor = executor;
  }

  /** Fails with 58030 after {@code timeout}, or at once if too many accesses hang. */
  @Override
  public <T> T runAccess(BackupLocation location, Duration timeout, Supplier<T> access) {
    if (threadCountsByPath.merge(location.path(), 1, Integer::sum) > MAX_THREADS_PER_LOCATION) {
      releaseThread(location);
      throw new MuroException(
          SqlState.IO_ERROR,
          "the backup location %s has not answered %d requests"
              .formatted(location, MAX_THREADS_PER_LOCATION));
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(access, executor);
    CompletableFuture<Boolean> end =
        result.handle(
            (_, _) -> {
              releaseThread(location);
              return true;
            });
    if (!Timers.awaitSuccess(environment, end, timeout)) {
      throw new MuroException(
          SqlState.IO_ERROR,
          "the backup location %s has not answered for %d s"
              .formatted(location, timeout.toSeconds()));
    }
    return Futures.await(result);
  }

  private void releaseThread(BackupLocation location) {
    threadCountsByPath.compute(
        location.path(), (_, count) -> count == null || count == 1 ? null : count - 1);
  }
}
