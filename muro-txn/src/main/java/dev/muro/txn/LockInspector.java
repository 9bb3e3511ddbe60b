package dev.muro.txn;

import dev.muro.txn.gateway.Gateway;
import dev.muro.txn.lock.HolderReport;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.server.TxnServer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Shows one node's locks and the sessions of its transactions. Confined to the node loop. */
public final class LockInspector {
  private final TxnServer server;
  private final Gateway gateway;

  LockInspector(TxnServer server, Gateway gateway) {
    this.server = server;
    this.gateway = gateway;
  }

  /**
   * Returns the waiting holders of the groups led here, and with {@code includesHeldLocks} all
   * others.
   */
  public List<HolderReport> listLockHolders(boolean includesHeldLocks) {
    return server.listLockHolders(includesHeldLocks);
  }

  /** Returns the version of the newest fence in the groups led here, or 0. */
  public long findHighestFenceVersion() {
    return server.findHighestFenceVersion();
  }

  /**
   * Passes each running transaction of this gateway with the signal of its {@link
   * dev.muro.txn.api.KvClient#startStatement}.
   */
  public void visitTransactions(BiConsumer<TransactionId, BooleanSupplier> visitor) {
    gateway.visitTransactions(visitor);
  }
}
