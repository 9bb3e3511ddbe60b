package dev.muro.txn.gateway;

import dev.muro.common.Disk;
import dev.muro.common.DiskSpace;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Where a gateway's large transactions keep their writes, and from what size on. Thread-safe. */
public final class SpillArea {
  private final Store store;
  private final Disk disk;
  private final StagingLimits limits;
  private final AtomicLong lastId = new AtomicLong();

  /** Creates the area in {@code store}, and deletes that of an earlier process. */
  public SpillArea(Store store, Disk disk, StagingLimits limits) {
    this.disk = disk;
    this.store = store;
    this.limits = limits;
    SpilledWrites.deleteAll(store);
  }

  StagingLimits getLimits() {
    return limits;
  }

  /**
   * Fails with 53100 unless the disk has space beyond the reserve of the node's replicas. Blocking.
   */
  void checkDiskSpace() {
    try {
      if (disk.measureSpace().isAtLeast(DiskSpace.AVAILABLE)) {
        return;
      }
    } catch (IOException e) {
      throw new MuroException(
          SqlState.DISK_FULL, "could not measure the gateway's disk space: " + e);
    }
    throw new MuroException(
        SqlState.DISK_FULL,
        "disk full: the gateway has no space for the writes of a large transaction");
  }

  StoreView openView() {
    return store.openScanView();
  }

  SpilledWrites createSpill(ValueSizes valueSizes) {
    return new SpilledWrites(store, valueSizes, lastId.incrementAndGet());
  }
}
