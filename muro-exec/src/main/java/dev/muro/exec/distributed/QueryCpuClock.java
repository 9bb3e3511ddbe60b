package dev.muro.exec.distributed;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;

/**
 * The CPU time that queries cost a node. The elapsed time of their threads would also count the
 * transactions that preempt them. Thread-safe.
 */
public final class QueryCpuClock {
  /** What the node loop spends on a request and its response. See journal/skew-splitting.md. */
  private static final long MESSAGE_NANOS = 50_000;

  private final LongAdder messageCount = new LongAdder();
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Set<Long> liveThreadIds = new HashSet<>();
  private long endedThreadNanos;

  /** Returns a factory whose threads are those of {@code factory}, and are counted. */
  ThreadFactory wrapFactory(ThreadFactory factory) {
    return body ->
        factory.newThread(
            () -> {
              long threadId = Thread.currentThread().threadId();
              addThread(threadId);
              try {
                body.run();
              } finally {
                removeThread(threadId);
              }
            });
  }

  /** Counts one request that was sent to or received from another node. */
  void recordMessage() {
    messageCount.increment();
  }

  public synchronized long readCpuNanos() {
    return endedThreadNanos
        + MESSAGE_NANOS * messageCount.sum()
        + liveThreadIds.stream().mapToLong(threads::getThreadCpuTime).sum();
  }

  private synchronized void addThread(long threadId) {
    liveThreadIds.add(threadId);
  }

  private synchronized void removeThread(long threadId) {
    endedThreadNanos += threads.getThreadCpuTime(threadId);
    liveThreadIds.remove(threadId);
  }
}
