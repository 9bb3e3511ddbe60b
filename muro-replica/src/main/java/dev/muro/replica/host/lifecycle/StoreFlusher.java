package dev.muro.replica.host.lifecycle;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.DiskSpace;
import dev.muro.common.EventLoop;
import dev.muro.common.WorkClass;
import dev.muro.replica.host.BackgroundWork;
import dev.muro.storage.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one store flush at a time, and advances the replicas' durable indexes after each. */
public final class StoreFlusher {
  /** Coalesces requests that are not urgent, because every flush creates a file to compact. */
  private static final long FLUSH_DELAY_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final BackgroundWork background;
  private final Store store;
  private final Supplier<DiskSpace> diskSpace;
  private Supplier<List<Runnable>> flushListener = List::of;
  private @Nullable CompletableFuture<Void> nextFlush;
  private boolean running;
  private boolean scheduled;

  public StoreFlusher(
      EventLoop loop, BackgroundWork background, Store store, Supplier<DiskSpace> diskSpace) {
    this.diskSpace = diskSpace;
    this.loop = loop;
    this.background = background;
    this.store = store;
  }

  /** Sets a listener that is called before each flush. The actions it returns run after it. */
  void setFlushListener(Supplier<List<Runnable>> listener) {
    flushListener = listener;
  }

  /** Returns a future that completes once all batches written in this turn are durable. */
  public CompletableFuture<Void> flush() {
    if (nextFlush == null) {
      nextFlush = new CompletableFuture<>();
      loop.execute(this::startFlush);
    }
    return nextFlush;
  }

  /** Flushes within about a second. */
  public void scheduleFlush() {
    if (scheduled) {
      return;
    }
    scheduled = true;
    loop.schedule(
        FLUSH_DELAY_NANOS,
        () -> {
          scheduled = false;
          loop.detach(flush());
        });
  }

  private void startFlush() {
    CompletableFuture<Void> result = nextFlush;
    if (running || result == null) {
      return;
    }
    if (diskSpace.get() == DiskSpace.EXHAUSTED) {
      // After a failed flush, RocksDB would refuse all writes.
      loop.schedule(FLUSH_DELAY_NANOS, this::startFlush);
      return;
    }
    running = true;
    nextFlush = null;
    List<Runnable> advances = flushListener.get();
    // A new group is unavailable until this flush ends, so it must not queue behind snapshots.
    background.continueOrHalt(
        background.run(WorkClass.READ, store::flush),
        () -> {
          running = false;
          advances.forEach(Runnable::run);
          startFlush();
          result.complete(null);
        });
  }
}
