package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.RevocableReads;
import java.util.List;

/** The locks of some reads of {@code transaction}, which have a savepoint number of their own. */
final class RevocableLocks implements RevocableReads {
  private final KvTransaction transaction;
  private final GatewayContext gateway;
  private final LockOwner owner;
  private final ReadSet readSet;
  private final long savepointNumber;

  /** With {@link #endIndex}, the entries of these reads in {@link #readSet}. */
  private final int firstIndex;

  private final int endIndex;

  /** Runs {@code reads}, as {@link KvTransaction#runRevocableReads} describes. */
  RevocableLocks(
      KvTransaction transaction,
      GatewayContext gateway,
      LockOwner owner,
      ReadSet readSet,
      Runnable reads) {
    this.transaction = transaction;
    this.gateway = gateway;
    this.owner = owner;
    this.readSet = readSet;
    firstIndex = readSet.getReadCount();
    savepointNumber = owner.startSavepoint();
    reads.run();
    var _ = owner.startSavepoint();
    endIndex = readSet.getReadCount();
  }

  @Override
  public void revoke() {
    gateway.node().execute(() -> readSet.revokeReads(firstIndex, endIndex));
    owner.releaseNumbers(savepointNumber, savepointNumber);
  }

  @Override
  public boolean tryRevokeWith(List<Span> spans) {
    if (!spans.isEmpty() && transaction.mayUseKeysIn(spans)) {
      gateway.node().execute(() -> readSet.revokeReadsWithin(spans));
      if (transaction.mayUseKeysIn(spans)) {
        return false;
      }
      owner.releaseSavepoint(savepointNumber);
    }
    revoke();
    return true;
  }
}
