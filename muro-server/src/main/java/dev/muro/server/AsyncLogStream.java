package dev.muro.server;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Writes on a thread of its own, so that a hung disk or a full pipe blocks no thread that logs. */
public final class AsyncLogStream extends OutputStream {
  /** Further writes are dropped. A {@link PrintStream} writes at most 8 KiB of text at a time. */
  private static final int MAX_QUEUED_WRITE_COUNT = 2048;

  private static final long DRAIN_TIMEOUT_SECONDS = 2;

  private static volatile @Nullable AsyncLogStream installed;

  private final PrintStream target;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITE_COUNT),
          Thread.ofPlatform().name("log-writer").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  AsyncLogStream(PrintStream target) {
    this.target = target;
    // Started by a later write, the thread would inherit the priority and the CPUs of its caller.
    writer.execute(target::flush);
  }

  /** Replaces {@link System#err}, to which the process logs. */
  public static void installAsStandardError() {
    installed = new AsyncLogStream(System.err);
    System.setErr(new PrintStream(installed, false, System.err.charset()));
  }

  /** Waits briefly for the installed stream's writes. Call it before the process ends. */
  public static void drainStandardError() {
    AsyncLogStream stream = installed;
    if (stream != null) {
      CompletableFuture.runAsync(stream.target::flush, stream.writer)
          .completeOnTimeout(null, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
  }

  @Override
  public void write(int value) {
    writer.execute(() -> target.write(value));
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writer.execute(
        () -> {
          target.writeBytes(copy);
          target.flush();
        });
  }
}
