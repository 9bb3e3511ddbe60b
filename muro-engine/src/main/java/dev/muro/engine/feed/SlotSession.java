package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Role;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.Timers;
import dev.muro.pgwire.engine.ReplicationSession;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.types.CurrentRole;
import dev.muro.types.Lsns;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The slots as one session uses them. Not thread-safe. */
final class SlotSession implements ReplicationSession {
  private static final String PLUGIN = "pgoutput";
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final FeedService service;
  private final FeedContext context;
  private final int processId;
  private final Supplier<Catalog> privilegeCatalog;
  private final Map<String, AcquiredSlot> temporarySlots = new LinkedHashMap<>();

  /** {@code privilegeCatalog} returns a catalog with every revocation, or fails with 57P03. */
  SlotSession(FeedService service, int processId, Supplier<Catalog> privilegeCatalog) {
    this.service = service;
    this.context = service.getContext();
    this.processId = processId;
    this.privilegeCatalog = privilegeCatalog;
  }

  @Override
  public void checkRole(int roleId) {
    if (roleId == CurrentRole.BOOTSTRAP_ID) {
      return;
    }
    AccessControl access = AccessControl.of(privilegeCatalog.get());
    if (!access.isSuperuser(roleId) && !access.hasAttribute(roleId, Role.Attribute.REPLICATION)) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "must be superuser or replication role to use replication slots");
    }
  }

  @Override
  public long getSystemId() {
    return context.getClusterId();
  }

  @Override
  public long readCurrentLsn() {
    return Lsns.getEndLsn(context.findFreshTimestamp());
  }

  @Override
  public long createSlot(String name, String plugin, boolean isTemporary) {
    return createSlot(name, plugin, isTemporary, context::findFreshTimestamp);
  }

  @Override
  public long createSlot(
      String name, String plugin, boolean isTemporary, LongSupplier snapshotTimestamp) {
    if (!plugin.equals(PLUGIN)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "output plugin \"%s\" is not supported; use %s".formatted(plugin, PLUGIN));
    }
    AcquiredSlot slot = AcquiredSlot.createSlot(service, name, processId);
    boolean isKept = false;
    try {
      slot.completeSlot(snapshotTimestamp.getAsLong(), isTemporary);
      isKept = isTemporary;
      return Lsns.getEndLsn(slot.getRecord().timestamp());
    } finally {
      if (isKept) {
        temporarySlots.put(name, slot);
      } else {
        slot.releaseSlot();
      }
    }
  }

  @Override
  public void dropSlot(String name, boolean waitsForOwner) {
    AcquiredSlot slot = null;
    while (slot == null) {
      try {
        slot = acquireSlot(name);
      } catch (MuroException e) {
        if (!waitsForOwner || e.getSqlState() != SqlState.OBJECT_IN_USE) {
          throw e;
        }
        Timers.sleepFor(context.environment(), RETRY_INTERVAL);
      }
    }
    temporarySlots.remove(name);
    try {
      slot.dropSlot();
    } catch (MuroException e) {
      slot.releaseSlot();
      throw e;
    }
  }

  @Override
  public long advanceSlot(String name, long lsn) {
    if (lsn == Lsns.INVALID) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "invalid target WAL LSN");
    }
    AcquiredSlot slot = acquireSlot(name);
    try {
      slot.checkNotLost();
      long timestamp = Math.min(Lsns.toTimestamp(lsn), context.findFreshTimestamp());
      if (timestamp < slot.getRecord().timestamp()) {
        throw new MuroException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot advance replication slot to %s, minimum is %s"
                .formatted(
                    Lsns.format(lsn), Lsns.format(Lsns.getEndLsn(slot.getRecord().timestamp()))));
      }
      slot.confirmTimestamp(timestamp);
      return Lsns.getEndLsn(timestamp);
    } finally {
      releaseSlot(slot);
    }
  }

  @Override
  public ReplicationStream startStream(
      String name, long lsn, int roleId, ReplicationStream.Options options) {
    AcquiredSlot slot = acquireSlot(name);
    try {
      slot.checkNotLost();
      long timestamp = Math.max(Lsns.toTimestamp(lsn), slot.getRecord().timestamp());
      if (timestamp > Futures.await(context.changes().readClock())
          && timestamp > context.findFreshTimestamp()) {
        throw new MuroException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "requested starting point %s is ahead of this cluster's position"
                .formatted(Lsns.format(lsn)));
      }
      return new SlotStream(
          context,
          slot,
          service.createCollector(options.publicationNames(), timestamp),
          options,
          () -> awaitAuthorization(roleId),
          () -> releaseSlot(slot));
    } catch (RuntimeException e) {
      releaseSlot(slot);
      throw e;
    }
  }

  private void awaitAuthorization(int roleId) {
    while (true) {
      try {
        checkRole(roleId);
        return;
      } catch (GroupUnavailableException _) {
        Timers.sleepFor(context.environment(), RETRY_INTERVAL);
      }
    }
  }

  private AcquiredSlot acquireSlot(String name) {
    AcquiredSlot temporary = temporarySlots.get(name);
    return temporary != null ? temporary : AcquiredSlot.acquireSlot(service, name, processId);
  }

  private void releaseSlot(AcquiredSlot slot) {
    if (!temporarySlots.containsValue(slot)) {
      slot.releaseSlot();
    }
  }

  @Override
  public void close() {
    temporarySlots.values().forEach(AcquiredSlot::releaseSlot);
    temporarySlots.clear();
  }
}
