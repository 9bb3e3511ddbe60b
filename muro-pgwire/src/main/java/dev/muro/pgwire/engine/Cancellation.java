package dev.muro.pgwire.engine;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The thread-safe signal that stops a session's running statement. Threads are not interrupted. */
public final class Cancellation implements BooleanSupplier {
  private record Signal(@Nullable MuroException cause, boolean permanent) {
    static final Signal CLEAR = new Signal(null, false);
  }

  private record Owner(Supplier<Duration> lockTimeout, Runnable connectionCheck) {}

  private final AtomicReference<Signal> signal = new AtomicReference<>(Signal.CLEAR);

  /** The thread that runs the session's batch; null while the session is idle. */
  private volatile @Nullable Thread batchThread;

  private volatile boolean isIdle;
  private volatile boolean isCheckRequested;

  /**
   * Null after the session, since threads keep their last signal and must not retain the session.
   */
  private volatile @Nullable Owner owner;

  private final @Nullable Runnable checkListener;

  private final CancellationScope scope =
      new CancellationScope(this::throwIfCancelled, this::getLockTimeout);

  public Cancellation() {
    this(null);
  }

  /** Creates a signal that runs {@code checkListener} in each {@link #throwIfCancelled}. */
  public Cancellation(@Nullable Runnable checkListener) {
    this.checkListener = checkListener;
  }

  /**
   * Connects this signal to a session until {@link #detachSession}. {@code connectionCheck} may set
   * the signal.
   */
  public void attachSession(Supplier<Duration> lockTimeout, Runnable connectionCheck) {
    owner = new Owner(lockTimeout, connectionCheck);
  }

  public void detachSession() {
    owner = null;
  }

  private Duration getLockTimeout() {
    Owner current = owner;
    return current == null ? Duration.ZERO : current.lockTimeout().get();
  }

  /** Returns the scope whose waits this signal ends. */
  public CancellationScope getScope() {
    return scope;
  }

  @Override
  public boolean getAsBoolean() {
    return isCancelled();
  }

  public boolean isCancelled() {
    return getCause() != null;
  }

  /** Returns the error that the client should get, or null if the signal is not set. */
  public @Nullable MuroException getCause() {
    return requireNonNull(signal.get()).cause();
  }

  /** Throws the error that the client should get (57014 or 57P01) if the signal is set. */
  public void throwIfCancelled() {
    if (checkListener != null) {
      checkListener.run();
    }
    Owner current = isCheckRequested ? owner : null;
    if (current != null && Thread.currentThread().equals(batchThread)) {
      isCheckRequested = false;
      current.connectionCheck().run();
    }
    MuroException error = getCause();
    if (error != null) {
      throw error;
    }
  }

  /** Clears the signal for a batch that the calling thread runs until {@link #endBatch}. */
  public void startBatch() {
    reset();
    batchThread = Thread.currentThread();
    isIdle = false;
  }

  /** Makes {@link #cancel} ineffective, so that it does not reach the session's open cursors. */
  public void endBatch() {
    isIdle = true;
    batchThread = null;
    reset();
  }

  /** Makes the batch's thread run the connection check when it next tests it. */
  public void requestCheck() {
    isCheckRequested = true;
    scope.wakeThread();
  }

  /** Returns whether the signal ends the session, and so is never cleared. */
  public boolean isPermanent() {
    return requireNonNull(signal.get()).permanent();
  }

  /** Sets the signal for this and every later statement. */
  public void cancelPermanently(MuroException error) {
    setCause(error, true);
  }

  /** Sets the signal, unless the session is idle. */
  public void cancel(MuroException error) {
    if (!isIdle) {
      setCause(error, false);
    }
  }

  private void setCause(MuroException error, boolean permanent) {
    signal.updateAndGet(current -> current.permanent() ? current : new Signal(error, permanent));
    scope.wakeThread();
  }

  /** Clears the signal unless it is permanent. */
  public void reset() {

    if (getCause() != null) {
      signal.updateAndGet(current -> current.permanent() ? current : Signal.CLEAR);
    }
  }
}
