package dev.muro.server.status;

import dev.muro.common.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets callers share one result of a costly, blocking computation. Thread-safe. */
public final class CachedResult<T> {
  private record Computation<T>(T value, long startWallNanos, long endNanos) {}

  private final Clock clock;
  private final long maxAgeNanos;
  private final Supplier<T> source;
  private volatile @Nullable Computation<T> last;

  public CachedResult(Clock clock, Duration maxAge, Supplier<T> source) {
    this.clock = clock;
    this.maxAgeNanos = maxAge.toNanos();
    this.source = source;
  }

  /** Returns a result whose computation ended at most {@code maxAge} ago. */
  public T getValue() {
    return getValueSince(Instant.EPOCH);
  }

  /** Makes the next caller compute a new result. */
  public void discardValue() {
    last = null;
  }

  /** As {@link #getValue}, for a computation that also began no earlier than {@code minStart}. */
  T getValueSince(Instant minStart) {
    Computation<T> result = last;
    if (result == null
        || clock.getMonotonicNanos() - result.endNanos() > maxAgeNanos
        || Instant.EPOCH.plusNanos(result.startWallNanos()).isBefore(minStart)) {
      long startWallNanos = clock.getWallNanos();
      result = new Computation<>(source.get(), startWallNanos, clock.getMonotonicNanos());
      last = result;
    }
    return result.value();
  }
}
