package dev.muro.wan;

import io.netty.util.concurrent.EventExecutor;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/**
 * One timer for all streams of an event loop, to which it is confined. It allocates once per
 * wake-up instead of once per delivery, and a wake-up serves every stream that is nearly due.
 */
final class DeliveryTimer {
  /** A delivery may be this early, if that saves a wake-up. */
  private static final long COALESCING_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** Each wake-up moves the estimate of timer lateness by this step, so it tracks the median. */
  private static final long LATENESS_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(5);

  /** Lateness beyond this is overload, which must show as delay rather than be compensated. */
  private static final long MAX_LATENESS_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  private final EventExecutor eventLoop;
  private final SingleWriterRecorder errorMicros = new SingleWriterRecorder(2);
  private final Queue<DelayedStream> streams =
      new PriorityQueue<>(Comparator.comparingLong(DelayedStream::getDueNanos));
  private final Runnable wakeUpTask = this::deliverDueStreams;
  private @Nullable Future<?> wakeUp;
  private long wakeUpNanos;
  private boolean delivering;

  /** How late timers typically fire, as an idle core wakes. Wake-ups are set early by as much. */
  private long latenessNanos;

  DeliveryTimer(EventExecutor eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Adds {@code stream}, whose due time must not change until its delivery. */
  void addStream(DelayedStream stream) {
    streams.add(stream);
    if (!delivering) {
      scheduleWakeUp();
    }
  }

  void recordError(long errorNanos) {
    errorMicros.recordValue(Math.abs(errorNanos) / 1_000);
  }

  /** Returns the errors since the previous call. Any thread may call this. */
  Histogram takeErrors() {
    return errorMicros.getIntervalHistogram();
  }

  private void scheduleWakeUp() {
    long targetNanos = streams.element().getDueNanos() - latenessNanos;
    if (eventLoop.isShuttingDown() || (wakeUp != null && wakeUpNanos - targetNanos <= 0)) {
      return;
    }
    if (wakeUp != null) {
      wakeUp.cancel(false);
    }
    wakeUpNanos = targetNanos;
    wakeUp = eventLoop.schedule(wakeUpTask, targetNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void deliverDueStreams() {
    wakeUp = null;
    long nowNanos = System.nanoTime();
    long limitNanos = nowNanos + COALESCING_NANOS;
    long step = Long.signum(nowNanos - wakeUpNanos - latenessNanos) * LATENESS_STEP_NANOS;
    // The stream that this wake-up was set for is due, however early the timer fired.
    limitNanos = Math.max(limitNanos, streams.element().getDueNanos());
    latenessNanos = Math.clamp(latenessNanos + step, 0, MAX_LATENESS_NANOS);
    delivering = true;
    while (!streams.isEmpty() && streams.element().getDueNanos() <= limitNanos) {
      streams.remove().deliverChunks(limitNanos);
    }
    delivering = false;
    if (!streams.isEmpty()) {
      scheduleWakeUp();
    }
  }
}
