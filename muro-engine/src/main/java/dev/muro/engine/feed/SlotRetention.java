package dev.muro.engine.feed;

import dev.muro.common.Futures;
import dev.muro.common.resource.Metrics;
import dev.muro.jobs.StallPolicy;
import dev.muro.txn.api.KvSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the versions that the slots need, and ends the slots that have kept them for too long or
 * have lost their session. Only the leader of the system group does so. The others take over its
 * pin within the time for which every node remembers one.
 */
public final class SlotRetention {
  private static final Logger LOG = LoggerFactory.getLogger(SlotRetention.class);

  /**
   * For how long a slot's end must be due. That outlasts a jump of the wall clocks, and a short
   * outage of an owner's node. A former leader keeps its pin as long.
   */
  private static final long GRACE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final FeedService service;
  private final FeedContext context;
  private final BooleanSupplier isLeader;
  private final StallPolicy stalls;
  private Map<Long, Long> dueNanosBySlotId = Map.of();
  private long lastLeaderNanos;
  private @Nullable KvSnapshot pin;
  private volatile List<ReplicationSlot> slots = List.of();

  /** {@code isLeader} tells whether this node leads the system group. */
  public SlotRetention(FeedService service, BooleanSupplier isLeader, StallPolicy stalls) {
    this.service = service;
    this.context = service.getContext();
    this.isLeader = isLeader;
    this.stalls = stalls;
    Metrics metrics = context.environment().controls().metrics();
    metrics.registerGauge(
        "muro.slot.lag.seconds",
        () ->
            findOldestTimestamp(slots).stream()
                    .map(oldest -> context.environment().clock().getWallNanos() - oldest)
                    .reduce(0, Math::max)
                / 1e9);
    metrics.registerGauge(
        "muro.lost.slots", () -> slots.stream().filter(slot -> !isServable(slot)).count());
  }

  /** Must be called every few seconds, by one thread at a time. Blocks. */
  public void maintainSlots() {
    boolean isLeading = isLeader.getAsBoolean();
    if (isLeading) {
      lastLeaderNanos = context.getNowNanos();
    } else if (pin == null) {
      slots = List.of();
      return;
    }
    // While the system group is unavailable this fails, and the pin stays.
    List<ReplicationSlot> stored = service.getStore().listSlots();
    slots = isLeading ? stored : List.of();
    replacePin(
        context.getNowNanos() - lastLeaderNanos < GRACE_NANOS
            ? findOldestTimestamp(stored)
            : OptionalLong.empty());
    Map<Long, Long> dueNanos = new HashMap<>();
    for (ReplicationSlot slot : slots) {
      maintainSlot(slot, dueNanos);
    }
    dueNanosBySlotId = dueNanos;
  }

  private boolean isServable(ReplicationSlot slot) {
    return slot.findLossReason(context.getClusterId()) == null;
  }

  private OptionalLong findOldestTimestamp(List<ReplicationSlot> candidates) {
    return candidates.stream()
        .filter(slot -> isServable(slot) && slot.timestamp() > 0)
        .mapToLong(ReplicationSlot::timestamp)
        .min();
  }

  private void replacePin(OptionalLong timestamp) {
    KvSnapshot previous = pin;
    // A snapshot is announced only after some seconds, so a pin stays while it is nearly current.
    if (previous != null
        && timestamp.isPresent()
        && timestamp.getAsLong() >= previous.getTimestamp()
        && timestamp.getAsLong() - previous.getTimestamp() < GRACE_NANOS / 2) {
      return;
    }
    pin = timestamp.isPresent() ? context.openSnapshot(timestamp.getAsLong()) : null;
    if (previous != null) {
      previous.close();
    }
  }

  private void maintainSlot(ReplicationSlot slot, Map<Long, Long> dueNanos) {
    String lossReason = slot.findLossReason(context.getClusterId());
    SessionClaims.State owner =
        slot.isTemporary() ? service.queryOwner(slot).state() : SessionClaims.State.HELD;
    boolean isOverdue = false;
    if (owner == SessionClaims.State.UNKNOWN || (lossReason == null && exceedsRetention(slot))) {
      long sinceNanos = dueNanosBySlotId.getOrDefault(slot.id(), context.getNowNanos());
      dueNanos.put(slot.id(), sinceNanos);
      isOverdue = context.getNowNanos() - sinceNanos > GRACE_NANOS;
    }
    if (owner == SessionClaims.State.ENDED || (isOverdue && owner == SessionClaims.State.UNKNOWN)) {
      var _ = service.getStore().replaceSlot(slot, null);
    } else if (slot.lossReason() == null && (lossReason != null || isOverdue)) {
      String reason =
          Objects.requireNonNullElse(
              lossReason, "its position was too old, and the cluster has freed its versions");
      if (service.getStore().replaceSlot(slot, slot.markLost(reason))) {
        LOG.error("replication slot {} is lost: {}", slot.name(), reason);
      }
    }
  }

  private boolean exceedsRetention(ReplicationSlot slot) {
    long ageNanos = Futures.await(context.changes().readClock()) - slot.timestamp();
    return slot.timestamp() > 0 && stalls.shouldReleaseData(context.getNowNanos() - ageNanos);
  }
}
