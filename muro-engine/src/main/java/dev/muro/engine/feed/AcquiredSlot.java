package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.common.ClusterFeature;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A slot that a session of this node owns. Another session can take it if this node does not
 * answer, and every change then fails. All methods block, and one thread at a time calls them.
 */
final class AcquiredSlot {
  private static final Logger LOG = LoggerFactory.getLogger(AcquiredSlot.class);

  private final FeedContext context;
  private final SlotStore store;
  private final SessionClaims claims;
  private final ReplicationSlot.Owner owner;

  /** As last read or written. */
  private volatile ReplicationSlot record;

  private AcquiredSlot(FeedService service, ReplicationSlot record) {
    context = service.getContext();
    store = service.getStore();
    claims = service.getClaims();
    owner = requireNonNull(record.owner());
    this.record = record;
  }

  /**
   * Creates a temporary slot without a position. Its hold precedes every timestamp that the caller
   * takes afterwards.
   */
  static AcquiredSlot createSlot(FeedService service, String name, int processId) {
    FeedContext context = service.getContext();
    context.catalogs().getTopology().requireActive(ClusterFeature.LOGICAL_REPLICATION);
    return claimSlot(
        service,
        processId,
        owner -> {
          ReplicationSlot slot =
              new ReplicationSlot(
                  name, -owner.token(), context.getClusterId(), 0, true, owner, null);
          service.getStore().insertSlot(slot);
          return slot;
        });
  }

  /** Acquires the slot {@code name}, or fails with 55006 if a live session owns it. */
  static AcquiredSlot acquireSlot(FeedService service, String name, int processId) {
    return claimSlot(
        service,
        processId,
        owner -> {
          while (true) {
            ReplicationSlot slot = service.getStore().getSlot(name);
            ReplicationSlot.Owner previous = slot.owner();
            if (previous != null && service.queryOwner(slot).state() == SessionClaims.State.HELD) {
              throw new MuroException(
                  SqlState.OBJECT_IN_USE,
                  "replication slot \"%s\" is active for PID %d"
                      .formatted(name, previous.processId()));
            }
            // A temporary slot ends with its session.
            ReplicationSlot acquired = slot.isTemporary() ? null : slot.withOwner(owner);
            if (service.getStore().replaceSlot(slot, acquired) && acquired != null) {
              return acquired;
            }
          }
        });
  }

  private static AcquiredSlot claimSlot(
      FeedService service, int processId, Function<ReplicationSlot.Owner, ReplicationSlot> writer) {
    long token = service.getClaims().addClaim();
    NodeId self = service.getContext().environment().nodeId();
    try {
      return new AcquiredSlot(
          service, writer.apply(new ReplicationSlot.Owner(self, token, processId)));
    } catch (RuntimeException e) {
      service.getClaims().removeClaim(token);
      throw e;
    }
  }

  ReplicationSlot getRecord() {
    return record;
  }

  /** Fails with 55000 if the slot can no longer be served. */
  void checkNotLost() {
    String reason = record.findLossReason(context.getClusterId());
    if (reason != null) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "can no longer get changes from replication slot \"%s\": %s"
              .formatted(record.name(), reason));
    }
  }

  /** Gives a new slot its position. */
  void completeSlot(long timestamp, boolean isTemporary) {
    changeRecord(slot -> (isTemporary ? slot : slot.makePersistent()).withTimestamp(timestamp));
  }

  /** Raises the position to {@code timestamp}. Also fails if the slot is lost or was taken. */
  void confirmTimestamp(long timestamp) {
    if (timestamp <= record.timestamp()) {
      readRecord();
    }
    changeRecord(
        slot -> {
          checkNotLost();
          return slot.withTimestamp(Math.max(slot.timestamp(), timestamp));
        });
  }

  void markLost(String reason) {
    changeRecord(slot -> slot.markLost(reason));
  }

  void recordSentLsn(long lsn) {
    claims.recordSentLsn(owner.token(), lsn);
  }

  void dropSlot() {
    while (!store.replaceSlot(record, null)) {
      readRecord();
    }
    claims.removeClaim(owner.token());
  }

  /**
   * Ends the ownership, and with it a temporary slot. If that cannot be stored, others notice it.
   */
  void releaseSlot() {
    claims.removeClaim(owner.token());
    try {
      if (owner.equals(record.owner())) {
        var _ =
            CancellationScope.callUncancellable(
                () ->
                    store.replaceSlot(
                        record, record.isTemporary() ? null : record.withOwner(null)));
      }
    } catch (MuroException e) {
      LOG.info("the release of slot {} is not stored: {}", record.name(), e.getMessage());
    }
  }

  private void changeRecord(UnaryOperator<ReplicationSlot> change) {
    ReplicationSlot changed = change.apply(record);
    while (!changed.equals(record) && !store.replaceSlot(record, changed)) {
      readRecord();
      changed = change.apply(record);
    }
    record = changed;
  }

  private void readRecord() {
    ReplicationSlot stored = store.getSlot(record.name());
    if (!owner.equals(stored.owner())) {
      throw new MuroException(
          SqlState.OBJECT_IN_USE,
          "another session has acquired replication slot \"%s\"".formatted(record.name()));
    }
    record = stored;
  }
}
