package dev.muro.txn.gateway;

import dev.muro.common.DiskSpace;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** Where a gateway's large transactions keep their writes, and from what size on. Thread-safe. */
public final class SpillArea {
  private final Store store;
  private final Environment environment;
  private final StagingLimits limits;
  private final AtomicLong lastId = new AtomicLong();

  /** Creates the area in {@code store}, and deletes that of an earlier process. */
  public SpillArea(Store store, Environment environment, StagingLimits limits) {
    this.environment = environment;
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
      if (environment.disk().measureSpace().isAtLeast(DiskSpace.AVAILABLE)) {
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

  /** Opens the account of a transaction. Those of the node loop are exempt: they cannot wait. */
  LedgerAccount openAccount() {
    LedgerAccount account =
        new LedgerAccount(environment.controls().memory(), MemoryUse.TRANSACTIONS);
    if (environment.loop().isInLoop()) {
      account.close();
    }
    return account;
  }

  StoreView openView() {
    return store.openScanView();
  }

  SpilledWrites createSpill(ValueSizes valueSizes) {
    return new SpilledWrites(store, valueSizes, lastId.incrementAndGet());
  }
}
