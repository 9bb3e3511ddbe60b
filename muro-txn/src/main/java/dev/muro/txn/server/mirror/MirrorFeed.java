package dev.muro.txn.server.mirror;

import dev.muro.common.Cancellable;
import dev.muro.common.Span;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Store;
import dev.muro.storage.cache.TailShape;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.CacheLoads;
import dev.muro.txn.server.read.DirectReadPermit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MirrorSource}'s changes on their way to one {@link Mirror}. The mirror has one poll
 * outstanding, which acknowledges the previous batch, so batches arrive in order and grow when
 * either node is busy.
 */
final class MirrorFeed {

  /** A quarter of the shortest wide-area round trip, so that no commit waits for its batch. */
  private static final long BATCH_DELAY_NANOS = 5 * Timeouts.MILLISECOND;

  private static final long IDLE_DELAY_NANOS = Timeouts.MIRROR_LEASE_NANOS / 4;

  /** Beyond this, the mirror's cache is cleared instead of updated. */
  private static final int MAX_VERSION_BYTES = 2 << 20;

  private static final long NONE = Long.MAX_VALUE;

  private final NodeServices node;
  private final MissReader missReader;
  private final CacheLoads loads;

  private boolean isUnderReadLease;
  private boolean isStandby;
  private Consumer<MirrorFeed> dueListener;
  private List<MirrorBatch.PendingWrite> addedWrites = new ArrayList<>();
  private List<KeyValue> versions = new ArrayList<>();
  private List<Long> removedWriteIds = new ArrayList<>();
  private long versionBytes;
  private boolean clearsCache;
  private long sentEpoch = -1;
  private long sentCount;

  /** The lowest log index of a pending write that is not sent, or that the last batch carried. */
  private long unsentIndex = NONE;

  private long unacknowledgedIndex = NONE;
  private long leaseExpiryNanos = Long.MIN_VALUE;
  private boolean lastBatchGrantedLease;

  /**
   * The highest timestamp that the mirror may have served without this node's clock covering it.
   */
  private long grantedTimestamp;

  private @Nullable Consumer<Response> heldReply;
  private List<ReadRequest> misses = List.of();

  /** The store keys that the last requested chunk reads, and its result until that is sent. */
  private List<Span> loadRanges = List.of();

  private MirrorBatch.@Nullable Load load;
  private long pollNanos;
  private long dueNanos = NONE;
  private @Nullable Cancellable timer;

  /** {@code dueListener} must call {@link #sendBatch}. */
  MirrorFeed(
      NodeServices node,
      Store store,
      CacheLoads loads,
      MirrorSource source,
      Consumer<MirrorFeed> dueListener) {
    this.node = node;
    this.missReader = new MissReader(store.getMemoryReader());
    this.loads = loads;
    this.dueListener = dueListener;
    followSource(source);
  }

  /** Continues a standby's feed under its leadership. */
  void changeSource(MirrorSource source, Consumer<MirrorFeed> newDueListener) {
    dueListener = newDueListener;
    followSource(source);
    scheduleBatch(0);
  }

  private void followSource(MirrorSource source) {
    PendingWrites pending = source.getPendingWrites();
    isStandby = source.findStandbyDescriptor() != null;
    isUnderReadLease = pending == null && !isStandby;
    addedWrites.addAll(pending == null ? List.of() : pending.listWrites());
  }

  /** Holds {@code poll} until a batch is due. Returns false if it is out of sequence. */
  boolean holdPoll(Request.PollMirror poll, Consumer<Response> reply) {
    if (heldReply != null || poll.receivedCount() != sentCount) {
      return false;
    }
    heldReply = reply;
    misses = poll.misses();
    if (poll.load() != null) {
      TailShape tailShape = poll.loadedTailShape();
      loadRanges =
          tailShape == null ? List.of(poll.load()) : tailShape.listStoreRanges(poll.load());
      loads.readMirrorChunk(
          poll.load(),
          tailShape,
          isStandby,
          chunk -> {
            load = new MirrorBatch.Load(chunk);
            scheduleBatch(0);
          });
    }
    pollNanos = node.getMonotonicNanos();
    unacknowledgedIndex = NONE;
    if (!lastBatchGrantedLease) {
      grantedTimestamp = 0;
      leaseExpiryNanos = Long.MIN_VALUE;
    }
    boolean isIdle =
        sentCount > 0
            && load == null
            && addedWrites.isEmpty()
            && removedWriteIds.isEmpty()
            && misses.isEmpty();
    scheduleBatch(isIdle ? IDLE_DELAY_NANOS : BATCH_DELAY_NANOS);
    return true;
  }

  void addWrite(long index, MirrorBatch.PendingWrite write) {
    unsentIndex = Math.min(unsentIndex, index);
    addedWrites.add(write);
    if (addedWrites.size() == 1) {
      scheduleBatch(BATCH_DELAY_NANOS);
    }
  }

  void removeWrite(long id) {
    removedWriteIds.add(id);
    if (removedWriteIds.size() == 1) {
      scheduleBatch(BATCH_DELAY_NANOS);
    }
  }

  void addVersion(KeyValue version) {
    if (!clearsCache) {
      versions.add(version);
      versionBytes += version.key().length() + version.value().length();
      if (versionBytes > MAX_VERSION_BYTES) {
        clearCache();
      } else if (isStandby && versionBytes > MAX_VERSION_BYTES / 16) {
        scheduleBatch(0);
      }
    }
  }

  void clearCache() {
    clearsCache = true;
    versions.clear();
  }

  /** Sends a batch within {@code delayNanos}, if a poll is held. */
  void scheduleBatch(long delayNanos) {
    long nanos = node.getMonotonicNanos() + delayNanos;
    if (heldReply != null && nanos < dueNanos) {
      cancelTimer();
      dueNanos = nanos;
      timer = node.schedule(delayNanos, () -> dueListener.accept(this));
    }
  }

  /** Returns when the lease that the held poll asks for would expire. */
  long getRequestedExpiryNanos() {
    return pollNanos + Timeouts.addDriftMargin(Timeouts.MIRROR_LEASE_NANOS);
  }

  long getLeaseExpiryNanos() {
    return leaseExpiryNanos;
  }

  /** Raises the clock above the reads of the mirror, whose lease has ended. */
  void observeReads() {
    node.getClock().observeTimestamp(grantedTimestamp);
  }

  boolean hasLease() {
    return node.getMonotonicNanos() < leaseExpiryNanos;
  }

  /** Returns whether the mirror could serve the keys of the entry at {@code index} without it. */
  boolean blocksEntry(long index) {
    return index >= Math.min(unsentIndex, unacknowledgedIndex) && hasLease();
  }

  /** Returns whether the mirror has given up on its last poll, or has stopped polling. */
  boolean isAbandoned() {
    return heldReply == null && node.getMonotonicNanos() - pollNanos > 2 * Timeouts.ATTEMPT_NANOS;
  }

  /**
   * Answers the held poll, with a lease unless {@code terms} is null.
   *
   * @param standbyDescriptor set if the source is a standby, which sends chunks without a lease
   */
  void sendBatch(
      DirectReadPermit.@Nullable Terms terms, @Nullable GroupDescriptor standbyDescriptor) {
    GroupDescriptor descriptor = terms == null ? standbyDescriptor : terms.descriptor();
    MirrorBatch.Scope scope = null;
    MirrorBatch.Lease lease = null;
    if (terms != null) {
      if (terms.epoch() != sentEpoch) {
        sentEpoch = terms.epoch();
        clearsCache |= isUnderReadLease;
        scope = new MirrorBatch.Scope(terms.descriptor(), terms.fences());
      }
      // A leader's next write is only above its clock, but a read lease is revoked before any.
      long leadNanos = isUnderReadLease ? Timeouts.MIRROR_LEASE_NANOS - IDLE_DELAY_NANOS : 0;
      long maxTimestamp =
          Math.min(terms.maxTimestamp(), node.getClock().getTimestamp() + leadNanos);
      grantedTimestamp = Math.max(grantedTimestamp, maxTimestamp);
      lease = new MirrorBatch.Lease(terms.minTimestamp(), terms.readTimestamp(), maxTimestamp);
      leaseExpiryNanos = getRequestedExpiryNanos();
    }

    MirrorBatch batch =
        new MirrorBatch(
            clearsCache,
            addedWrites,
            versions,
            removedWriteIds,
            scope,
            lease,
            terms == null ? List.of() : missReader.readEntries(misses, terms.descriptor()),
            descriptor == null ? null : takeLoad(descriptor));
    lastBatchGrantedLease = lease != null;
    unacknowledgedIndex = unsentIndex;
    unsentIndex = NONE;
    sentCount++;
    clearsCache = false;
    addedWrites = new ArrayList<>();
    versions = new ArrayList<>();
    versionBytes = 0;
    removedWriteIds = new ArrayList<>();
    answerPoll(new Response.Mirrored(batch));
  }

  /** Keys that the group has gained since the read need no check, since that clears the cache. */
  private MirrorBatch.@Nullable Load takeLoad(GroupDescriptor descriptor) {
    MirrorBatch.Load result = load;
    load = null;
    return result == null || loadRanges.stream().allMatch(range -> ownsRange(descriptor, range))
        ? result
        : new MirrorBatch.Load(null);
  }

  private static boolean ownsRange(GroupDescriptor descriptor, Span storeRange) {
    return descriptor.spans().stream()
        .anyMatch(span -> Mvcc.getStoreRanges(span).getFirst().contains(storeRange));
  }

  void close() {
    answerPoll(new Response.Unavailable());
  }

  /** Sends {@code response} if a poll is held. */
  private void answerPoll(Response response) {
    Consumer<Response> reply = heldReply;
    heldReply = null;
    cancelTimer();
    if (reply != null) {
      reply.accept(response);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    dueNanos = NONE;
  }
}
