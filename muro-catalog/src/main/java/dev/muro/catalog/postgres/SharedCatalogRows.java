package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.common.CancellationScope;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CatalogRows} of all concurrent executions that would compute equal ones. They describe
 * the whole schema, and applications read them from many sessions at startup. Thread-safe.
 */
final class SharedCatalogRows {
  private static final Duration CANCELLATION_INTERVAL = Duration.ofMillis(100);

  /** Only executions keep an instance reachable. */
  private static final List<WeakReference<SharedCatalogRows>> INSTANCES = new ArrayList<>();

  private final Catalog catalog;
  private final List<?> inputs;
  private final ReentrantLock lock = new ReentrantLock();
  private volatile @Nullable CatalogRows rows;

  private SharedCatalogRows(Catalog catalog, List<?> inputs) {
    this.catalog = catalog;
    this.inputs = inputs;
  }

  /** {@code inputs} are all the values besides {@code catalog} on which the rows depend. */
  @SuppressWarnings("ReferenceEquality") // Equality would compare the whole schema.
  static synchronized SharedCatalogRows getInstance(Catalog catalog, List<?> inputs) {
    INSTANCES.removeIf(reference -> reference.refersTo(null));
    for (WeakReference<SharedCatalogRows> reference : INSTANCES) {
      SharedCatalogRows instance = reference.get();
      if (instance != null && instance.catalog == catalog && instance.inputs.equals(inputs)) {
        return instance;
      }
    }
    SharedCatalogRows instance = new SharedCatalogRows(catalog, inputs);
    INSTANCES.add(new WeakReference<>(instance));
    return instance;
  }

  /** Returns the rows. One caller at a time runs its {@code builder}, until one succeeds. */
  CatalogRows getRows(Supplier<CatalogRows> builder) {
    CatalogRows result = rows;
    while (result == null) {
      if (tryLock()) {
        try {
          result = rows;
          result = result == null ? builder.get() : result;
          rows = result;
        } finally {
          lock.unlock();
        }
      } else {
        CancellationScope.checkCancellation();
      }
    }
    return result;
  }

  private boolean tryLock() {
    try {
      return lock.tryLock(CANCELLATION_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the system catalog's rows", e);
    }
  }
}
