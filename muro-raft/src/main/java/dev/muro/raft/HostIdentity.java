package dev.muro.raft;

import java.util.function.LongConsumer;

/**
 * What a node knows apart from its data directory, so that a copy of the directory does not carry
 * it along. It limits the recovery tokens that a process may redeem. Confined to the node loop.
 */
public final class HostIdentity {

  private final long hostId;
  private final LongConsumer writer;
  private long forcedRecoveryId;
  private boolean forced;

  /**
   * Creates the identity of one process.
   *
   * @param hostId equal only for processes that cannot run at the same time
   * @param forcedRecoveryId the last value that {@code writer} has stored, or 0
   * @param writer stores a new {@code forcedRecoveryId}, without blocking
   */
  public HostIdentity(long hostId, long forcedRecoveryId, LongConsumer writer) {
    this.hostId = hostId;
    this.forcedRecoveryId = forcedRecoveryId;
    this.writer = writer;
  }

  public long getHostId() {
    return hostId;
  }

  /** Identifies the last process on this host in which a recovery was forced. */
  public long getForcedRecoveryId() {
    return forcedRecoveryId;
  }

  /** Voids the tokens of earlier processes, which a forced recovery can leave unspent. */
  public void recordForcedRecovery(long randomId) {
    if (!forced) {
      forced = true;
      forcedRecoveryId = randomId;
      writer.accept(randomId);
    }
  }
}
