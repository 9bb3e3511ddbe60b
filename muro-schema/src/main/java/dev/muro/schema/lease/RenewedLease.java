package dev.muro.schema.lease;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Clock;
import dev.muro.common.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A result that holds for {@link #DURATION} from the start of its grant. Thread-safe. */
final class RenewedLease<T> {
  static final Duration DURATION = Duration.ofSeconds(2);
  private static final long DURATION_NANOS = DURATION.toNanos();
  private static final long RENEWAL_AGE_NANOS = DURATION_NANOS / 4;

  /** A result whose lease starts at the monotonic time {@code startNanos}, or with its request. */
  record Grant<T>(T result, long startNanos) {
    Grant(T result) {
      this(result, Long.MAX_VALUE);
    }
  }

  private record Renewal<T>(long startNanos, CompletableFuture<T> result) {}

  private final Clock clock;
  private final Supplier<CompletableFuture<Grant<T>>> request;
  private final AtomicReference<@Nullable Renewal<T>> lastStarted = new AtomicReference<>();
  private volatile @Nullable Renewal<T> lastSucceeded;

  RenewedLease(Clock clock, Supplier<CompletableFuture<Grant<T>>> request) {
    this.clock = clock;
    this.request = request;
  }

  /** Returns the result that holds now, or else that of the newest request. */
  CompletableFuture<T> acquireResult() {
    Renewal<T> pending = lastStarted.get();
    if (pending == null || getAgeNanos(pending) > RENEWAL_AGE_NANOS) {
      pending = startRenewal(pending);
    }
    Renewal<T> succeeded = lastSucceeded;
    if (succeeded != null && getAgeNanos(succeeded) < DURATION_NANOS) {
      return succeeded.result();
    }
    return pending.result();
  }

  /** Adopts the grant of {@code blockingRequest}, which runs in the calling thread. */
  void renewWith(Supplier<Grant<T>> blockingRequest) {
    long startNanos = clock.getMonotonicNanos();
    Grant<T> grant = blockingRequest.get();
    lastSucceeded =
        new Renewal<>(
            Math.min(startNanos, grant.startNanos()),
            CompletableFuture.completedFuture(grant.result()));
  }

  /** Returns whether a result holds now, and starts no renewal. */
  boolean isValid() {
    Renewal<T> succeeded = lastSucceeded;
    return succeeded != null && getAgeNanos(succeeded) < DURATION_NANOS;
  }

  /** Returns the renewal that follows {@code previous}, which another thread may have started. */
  private Renewal<T> startRenewal(@Nullable Renewal<T> previous) {
    Renewal<T> renewal = new Renewal<>(clock.getMonotonicNanos(), new CompletableFuture<>());
    if (!lastStarted.compareAndSet(previous, renewal)) {
      return requireNonNull(lastStarted.get());
    }
    var _ =
        request
            .get()
            .whenComplete(
                (grant, failure) -> {
                  if (failure == null) {
                    lastSucceeded =
                        new Renewal<>(
                            Math.min(renewal.startNanos(), grant.startNanos()), renewal.result());
                    renewal.result().complete(grant.result());
                  } else {
                    renewal.result().completeExceptionally(Futures.unwrap(failure));
                  }
                });
    return renewal;
  }

  private long getAgeNanos(Renewal<T> renewal) {
    return clock.getMonotonicUpperBoundNanos(renewal.startNanos()) - renewal.startNanos();
  }
}
