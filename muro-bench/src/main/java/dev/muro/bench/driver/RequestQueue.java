package dev.muro.bench.driver;

import dev.muro.bench.cluster.SpinLock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Hands requests to a pool's idle tellers, and queues a bounded number while all are busy.
 * Thread-safe.
 */
final class RequestQueue<T> {
  private static final class Waiter<T> {
    private final Thread thread = Thread.currentThread();
    private volatile @Nullable T request;
  }

  private final SpinLock lock = new SpinLock();
  private final int capacity;
  private final boolean rotatesTellers;
  private final Deque<T> requests = new ArrayDeque<>();
  private final Deque<Waiter<T>> waiters = new ArrayDeque<>();

  /**
   * Creates an empty queue.
   *
   * @param rotatesTellers whether all connections carry traffic. Otherwise the most recently used
   *     one is preferred, as in common connection pools.
   */
  RequestQueue(int capacity, boolean rotatesTellers) {
    this.capacity = capacity;
    this.rotatesTellers = rotatesTellers;
  }

  /** Returns false if the queue is full. */
  boolean offer(T request) {
    Waiter<T> waiter;
    try (SpinLock _ = lock.acquire()) {
      waiter = waiters.pollFirst();
      if (waiter == null) {
        return requests.size() < capacity && requests.add(request);
      }
      waiter.request = request;
    }
    LockSupport.unpark(waiter.thread);
    return true;
  }

  /**
   * Returns the next request, or null after at most {@code timeout}.
   *
   * @param wasBusy whether the caller's previous poll returned a request
   */
  @Nullable T poll(Duration timeout, boolean wasBusy) {
    Waiter<T> waiter = new Waiter<>();
    try (SpinLock _ = lock.acquire()) {
      if (!requests.isEmpty()) {
        return requests.remove();
      }
      if (wasBusy == rotatesTellers) {
        waiters.addLast(waiter);
      } else {
        waiters.addFirst(waiter);
      }
    }
    LockSupport.parkNanos(timeout.toNanos());
    if (waiter.request == null) {
      try (SpinLock _ = lock.acquire()) {
        waiters.remove(waiter);
      }
    }
    return waiter.request;
  }

  boolean isEmpty() {
    try (SpinLock _ = lock.acquire()) {
      return requests.isEmpty();
    }
  }
}
