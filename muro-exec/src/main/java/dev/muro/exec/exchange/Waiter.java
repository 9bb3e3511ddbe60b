package dev.muro.exec.exchange;

import java.util.function.BooleanSupplier;

/** Blocks a task without its CPU permit, and throws if its query ends meanwhile. */
@FunctionalInterface
public interface Waiter {
  /**
   * Returns once {@code condition}, which is evaluated under the lock of {@code monitor}, has been
   * true. The caller must not hold that lock.
   */
  void waitUntil(Object monitor, BooleanSupplier condition);
}
