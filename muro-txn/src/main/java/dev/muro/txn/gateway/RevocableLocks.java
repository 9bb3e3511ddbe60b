package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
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
  private Status status = Status.HELD;
  private boolean isYieldable;

  /** Runs {@code reads}, as {@link KvTransaction#runRevocableReads} describes. */
  RevocableLocks(
      KvTransaction transaction,
      GatewayContext gateway,
      LockOwner owner,
      ReadSet readSet,
      Runnable reads,
      boolean requestsYield) {
    this.transaction = transaction;
    this.gateway = gateway;
    this.owner = owner;
    this.readSet = readSet;
    firstIndex = readSet.getReadCount();
    savepointNumber = owner.startSavepoint();
    owner.getDeadlocks().setRequestsYield(requestsYield);
    try {
      reads.run();
    } finally {
      owner.getDeadlocks().setRequestsYield(false);
    }
    var _ = owner.startSavepoint();
    endIndex = readSet.getReadCount();
  }

  @Override
  public synchronized Status getStatus() {
    return status;
  }

  @Override
  public synchronized void setYieldable(boolean isYieldable) {
    this.isYieldable = isYieldable;
  }

  @Override
  public synchronized void revoke() {
    status = Status.RELEASED;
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

  /** Records the release of the savepoints {@code firstNumber} to {@code lastNumber}. */
  synchronized void recordRelease(long firstNumber, long lastNumber) {
    if (status == Status.HELD && firstNumber <= savepointNumber && savepointNumber <= lastNumber) {
      status = Status.RELEASED;
    }
  }

  /** Revokes the locks if they may yield and lie in {@code group}. Confined to the node loop. */
  synchronized boolean tryYieldIn(GroupId group) {
    if (!isYieldable || status != Status.HELD || !readSet.hasReadOf(group, firstIndex, endIndex)) {
      return false;
    }
    revoke();
    status = Status.YIELDED;
    return true;
  }
}
