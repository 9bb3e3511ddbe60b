package dev.muro.server.schema;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Clock;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tells which catalog version includes every acknowledged schema change, mostly without a round
 * trip. Thread-safe.
 *
 * <p>A change is acknowledged only once every node has it, or {@link #EXPIRY_DELAY} after its
 * commit. So for {@link #DURATION_NANOS} from the start of a refresh, the cache lacks none.
 */
public final class CatalogLease {
  private static final long DURATION_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long RENEWAL_AGE_NANOS = DURATION_NANOS / 4;

  /** The duration on a clock that is up to 10% faster than the holder's. */
  static final Duration EXPIRY_DELAY = Duration.ofNanos(DURATION_NANOS + DURATION_NANOS / 10);

  private record Refresh(long startNanos, CompletableFuture<Long> version) {}

  private record Confirmation(long startNanos, long timestamp) {}

  private final Clock clock;
  private final CatalogStore store;
  private final Executor executor;
  private final AtomicReference<@Nullable Refresh> lastStarted = new AtomicReference<>();
  private volatile @Nullable Refresh lastSucceeded;
  private volatile @Nullable Confirmation lastConfirmation;

  CatalogLease(Clock clock, CatalogStore store, Executor executor) {
    this.clock = clock;
    this.store = store;
    this.executor = executor;
  }

  /**
   * Returns a version that has every acknowledged change that the cache now lacks. The cache has it
   * when the future completes. That fails with 57P03 if the system group is unavailable.
   */
  public CompletableFuture<Long> findRequiredVersion() {
    Refresh pending = lastStarted.get();
    if (pending == null || getAgeNanos(pending.startNanos()) > RENEWAL_AGE_NANOS) {
      pending = startRefresh(pending);
    }
    Refresh succeeded = lastSucceeded;
    if (succeeded != null && getAgeNanos(succeeded.startNanos()) < DURATION_NANOS) {
      return succeeded.version();
    }
    return pending.version();
  }

  /** Brings the cache up to the newest version. Blocks. */
  public void refreshCache() {
    long startNanos = clock.getMonotonicNanos();
    // Wrong wall clocks can have left timestamps ahead of real time.
    lastConfirmation =
        new Confirmation(startNanos, Math.min(clock.getWallNanos(), store.refreshCache()));
  }

  /**
   * Returns a timestamp at which the cache was current, unless the last is over {@code maxAge} old.
   */
  public OptionalLong findCacheTimestamp(Duration maxAge) {
    Confirmation last = lastConfirmation;
    return last == null || Duration.ofNanos(getAgeNanos(last.startNanos())).compareTo(maxAge) > 0
        ? OptionalLong.empty()
        : OptionalLong.of(last.timestamp());
  }

  /** Returns the refresh that follows {@code previous}, which another thread may have started. */
  private Refresh startRefresh(@Nullable Refresh previous) {
    Refresh refresh = new Refresh(clock.getMonotonicNanos(), new CompletableFuture<>());
    if (!lastStarted.compareAndSet(previous, refresh)) {
      return requireNonNull(lastStarted.get());
    }
    executor.execute(
        () -> {
          try {
            refreshCache();
            lastSucceeded = refresh;
            refresh.version().complete(getCachedVersion());
          } catch (RuntimeException e) {
            refresh.version().completeExceptionally(e);
          }
        });
    return refresh;
  }

  private long getAgeNanos(long startNanos) {
    return clock.getMonotonicUpperBoundNanos(startNanos) - startNanos;
  }

  private long getCachedVersion() {
    return store.getCache().getCatalog().version();
  }
}
