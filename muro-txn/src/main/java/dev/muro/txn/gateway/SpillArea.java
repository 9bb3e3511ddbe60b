package dev.muro.txn.gateway;

import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.StagingLimits;
import java.util.concurrent.atomic.AtomicLong;

/** Where a gateway's large transactions keep their writes, and from what size on. Thread-safe. */
public final class SpillArea {
  private final Store store;
  private final StagingLimits limits;
  private final AtomicLong lastId = new AtomicLong();

  /** Creates the area in {@code store}, and deletes that of an earlier process. */
  public SpillArea(Store store, StagingLimits limits) {
    this.store = store;
    this.limits = limits;
    SpilledWrites.deleteAll(store);
  }

  StagingLimits getLimits() {
    return limits;
  }

  StoreView openView() {
    return store.openScanView();
  }

  SpilledWrites createSpill() {
    return new SpilledWrites(store, lastId.incrementAndGet());
  }
}
