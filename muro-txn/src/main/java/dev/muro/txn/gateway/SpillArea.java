package dev.muro.txn.gateway;

import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryUse;
import dev.muro.storage.Store;
import dev.muro.storage.StoreView;
import dev.muro.txn.api.StagingLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Where a gateway's large transactions keep their writes, and from what size on. Thread-safe. */
public final class SpillArea {
  private static final Duration CAPACITY_TIMEOUT = Duration.ofSeconds(30);
  private static final long CAPACITY_POLL_NANOS = 1_000_000;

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
    try {
      for (String name : environment.disk().list()) {
        if (name.startsWith(SpilledValues.NAME_PREFIX)) {
          environment.disk().delete(name);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the spilled values of an earlier process", e);
    }
  }

  StagingLimits getLimits() {
    return limits;
  }

  /**
   * Fails with 53100 unless the disk has space beyond the reserve of the node's replicas. Blocking.
   */
  void checkDiskSpace() {
    try {
      if (environment.disk().hasSpareSpace()) {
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

  /**
   * Waits until the store takes a large batch without blocking, since only this wait can be
   * cancelled. Fails with 58030 if the disk hangs.
   */
  void awaitCapacity() {
    if (environment.loop().isInLoop()) {
      return;
    }
    // Counted in polls, so that a pause of the whole process does not count as a hung disk.
    for (long pollCount = 0; !store.hasCapacity(Integer.MAX_VALUE); pollCount++) {
      if (pollCount * CAPACITY_POLL_NANOS > CAPACITY_TIMEOUT.toNanos()) {
        throw new MuroException(
            SqlState.IO_ERROR,
            "the gateway's store has taken no large write for "
                + CAPACITY_TIMEOUT.toSeconds()
                + " s");
      }
      CompletableFuture<Boolean> pollDue = new CompletableFuture<>();
      environment.loop().schedule(CAPACITY_POLL_NANOS, () -> pollDue.complete(true));
      Futures.await(pollDue);
    }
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
    return new SpilledWrites(environment, store, valueSizes, lastId.incrementAndGet());
  }
}
