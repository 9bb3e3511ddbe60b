package dev.muro.pgwire.engine;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The thread-safe signal that stops a session's running statement. Threads are not interrupted. */
public final class Cancellation implements BooleanSupplier {
  private record Signal(@Nullable MuroException cause, boolean permanent) {
    static final Signal CLEAR = new Signal(null, false);
  }

  private final AtomicReference<Signal> signal = new AtomicReference<>(Signal.CLEAR);
  private volatile @Nullable Runnable listener;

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
    MuroException error = getCause();
    if (error != null) {
      throw error;
    }
  }

  /**
   * Sets the action that wakes a blocked statement, such as aborting its lock wait. The action may
   * run on any thread and more than once, and must not block. The session removes it when the
   * statement ends, and reports any failure of a cancelled statement as the cancellation.
   */
  public void setListener(@Nullable Runnable newListener) {
    listener = newListener;
    if (newListener != null && getCause() != null) {
      newListener.run();
    }
  }

  /** Returns whether the signal ends the session, and so is never cleared. */
  public boolean isPermanent() {
    return requireNonNull(signal.get()).permanent();
  }

  /** Sets the signal for this and every later statement. */
  public void cancelPermanently(MuroException error) {
    setCause(error, true);
  }

  /** Sets the signal. */
  public void cancel(MuroException error) {
    setCause(error, false);
  }

  private void setCause(MuroException error, boolean permanent) {
    signal.updateAndGet(current -> current.permanent() ? current : new Signal(error, permanent));
    Runnable action = listener;
    if (action != null) {
      action.run();
    }
  }

  /** Clears the listener, and the signal unless it is permanent. */
  public void reset() {
    listener = null;
    if (getCause() != null) {
      signal.updateAndGet(current -> current.permanent() ? current : Signal.CLEAR);
    }
  }
}
