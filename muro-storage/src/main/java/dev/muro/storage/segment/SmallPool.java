package dev.muro.storage.segment;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a few objects for reuse by any thread, without locks. A collision allocates another. */
final class SmallPool<T> {
  private static final int SLOT_COUNT = 32;

  private final AtomicReferenceArray<@Nullable T> slots = new AtomicReferenceArray<>(SLOT_COUNT);
  private final Supplier<T> factory;

  SmallPool(Supplier<T> factory) {
    this.factory = factory;
  }

  T acquire() {
    for (int probe = 0, slot = getFirstSlot(); probe < SLOT_COUNT; probe++, slot++) {
      T pooled = slots.get(slot % SLOT_COUNT);
      if (pooled != null && slots.compareAndSet(slot % SLOT_COUNT, pooled, null)) {
        return pooled;
      }
    }
    return factory.get();
  }

  void release(T object) {
    for (int probe = 0, slot = getFirstSlot(); probe < SLOT_COUNT; probe++, slot++) {
      if (slots.get(slot % SLOT_COUNT) == null
          && slots.compareAndSet(slot % SLOT_COUNT, null, object)) {
        return;
      }
    }
  }

  private static int getFirstSlot() {
    return (int) (Thread.currentThread().threadId() % SLOT_COUNT);
  }
}
