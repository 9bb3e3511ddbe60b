package dev.muro.storage.rocks;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Defers freeing a native resource until its owner has closed it and no thread uses it. A use after
 * that throws an exception, where the native call would crash the JVM.
 */
final class ReferenceCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final String resourceName;
  private final Runnable destructor;

  ReferenceCount(String resourceName, Runnable destructor) {
    this.resourceName = resourceName;
    this.destructor = destructor;
  }

  void acquire() {
    if (count.getAndUpdate(value -> value == 0 ? 0 : value + 1) == 0) {
      throw new IllegalStateException(resourceName + " is closed");
    }
  }

  void release() {
    if (count.decrementAndGet() == 0) {
      destructor.run();
    }
  }

  /** Releases the owner's reference. Idempotent. */
  void close() {
    if (closed.compareAndSet(false, true)) {
      release();
    }
  }

  /** Returns whether anyone but an owner that has not closed the resource holds a reference. */
  boolean isInUse() {
    return count.get() > 1;
  }
}
