package dev.muro.txn.server.mirror;

import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.RowCache;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.protocol.MirrorBatch;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.commit.PendingWrites;
import dev.muro.txn.server.read.CacheLoads;
import dev.muro.txn.server.read.DirectReadPermit;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The mirrors of one {@link MirrorSource}. While a {@link Mirror} may hold a lease:
 *
 * <ul>
 *   <li>A leader applies no write, and so neither shows nor acknowledges one, before the mirror has
 *       acknowledged its keys.
 *   <li>Raft lets no other replica lead.
 *   <li>No split, merge or fence is proposed.
 *   <li>The holder of a read lease does not confirm its revocation.
 * </ul>
 */
public final class MirrorFeeds implements PendingWrites.Listener {

  /** Each feed adds a few percent to the CPU time of a write. */
  public static final int MAX_FEED_COUNT = 4;

  /** Otherwise one node would serve a large site's reads of a reference table. */
  private static final int MAX_FEED_COUNT_WITHOUT_WRITES = 64;

  private static final long MIN_TICKS_WITHOUT_WRITES =
      2000 * Timeouts.MILLISECOND / Timeouts.TICK_NANOS;

  /** No lease is granted this soon after a revocation, so that its cause can proceed. */
  private static final long QUIET_PERIOD_NANOS = 100 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final Store store;
  private final CacheLoads loads;
  private final MirrorSource source;
  private final Runnable wakeListener;
  private final Map<Long, MirrorFeed> feedsByMirrorId = new LinkedHashMap<>();
  private long quietUntilNanos = Long.MIN_VALUE;
  private long ticksSinceWrite = MIN_TICKS_WITHOUT_WRITES;

  /** {@code wakeListener} is called when a revocation may have completed. */
  public MirrorFeeds(
      NodeServices node,
      Store store,
      CacheLoads loads,
      MirrorSource source,
      Runnable wakeListener) {
    this.node = node;
    this.store = store;
    this.loads = loads;
    this.source = source;
    this.wakeListener = wakeListener;
  }

  public void handlePoll(Request.PollMirror poll, Consumer<Response> reply) {
    MirrorFeed feed = feedsByMirrorId.get(poll.mirrorId());
    int maxFeedCount =
        ticksSinceWrite < MIN_TICKS_WITHOUT_WRITES ? MAX_FEED_COUNT : MAX_FEED_COUNT_WITHOUT_WRITES;
    if (feed == null && poll.receivedCount() == 0 && feedsByMirrorId.size() < maxFeedCount) {
      feed = new MirrorFeed(node, store, loads, source, this::sendBatch);
      feedsByMirrorId.put(poll.mirrorId(), feed);
    }
    if (feed == null || !feed.holdPoll(poll, reply)) {
      reply.accept(new Response.Unavailable());
    } else if (!feed.hasLease()) {
      shortenReservation();
    }
  }

  /**
   * Takes over the feeds of {@code standby}, whose follower has just become this leader. Their
   * mirrors keep their rows, and get a lease with the next batch.
   */
  public void adoptFeeds(MirrorFeeds standby) {
    standby.feedsByMirrorId.values().forEach(feed -> feed.changeSource(source, this::sendBatch));
    feedsByMirrorId.putAll(standby.feedsByMirrorId);
    standby.feedsByMirrorId.clear();
  }

  public void removeFeed(long mirrorId) {
    MirrorFeed feed = feedsByMirrorId.remove(mirrorId);
    if (feed != null) {
      feed.close();
      shortenReservation();
    }
  }

  private void shortenReservation() {
    source.reserveLease(findLastExpiryNanos());
    wakeListener.run();
  }

  @Override
  public void onWriteAdded(long index, MirrorBatch.PendingWrite write) {
    ticksSinceWrite = 0;
    for (MirrorFeed feed : feedsByMirrorId.values()) {
      feed.addWrite(index, write);
    }
  }

  @Override
  public void onWriteRemoved(long id) {
    for (MirrorFeed feed : feedsByMirrorId.values()) {
      feed.removeWrite(id);
    }
  }

  public boolean mayApply(long index) {
    for (MirrorFeed feed : feedsByMirrorId.values()) {
      if (feed.blocksEntry(index)) {
        return false;
      }
    }
    return true;
  }

  /** Forwards the newest versions in {@code batch}, which this task writes to the store. */
  public void recordBatch(WriteBatch batch) {
    if (feedsByMirrorId.isEmpty()) {
      return;
    }
    if (RowCache.isClearedBy(batch)) {
      clearCaches();
    }
    batch
        .getPointWrites()
        .forEach(
            (key, value) -> {
              if (value != null && RowCache.isCacheable(key)) {
                KeyValue version = new KeyValue(key, value);
                feedsByMirrorId.values().forEach(feed -> feed.addVersion(version));
              }
            });
  }

  public void clearCaches() {
    feedsByMirrorId.values().forEach(MirrorFeed::clearCache);
  }

  /** Starts to revoke all leases. Returns whether none is left. */
  public boolean revokeLeases() {
    long nowNanos = node.getMonotonicNanos();
    long expiryNanos = findLastExpiryNanos();
    if (nowNanos >= expiryNanos) {
      feedsByMirrorId.values().forEach(MirrorFeed::observeReads);
      quietUntilNanos = nowNanos + QUIET_PERIOD_NANOS;
      return true;
    }
    if (quietUntilNanos < expiryNanos) {
      quietUntilNanos = expiryNanos + QUIET_PERIOD_NANOS;
      feedsByMirrorId.values().forEach(feed -> feed.scheduleBatch(0));
      node.schedule(expiryNanos - nowNanos, wakeListener);
    }
    return false;
  }

  boolean isEmpty() {
    return feedsByMirrorId.isEmpty();
  }

  public void runTick() {
    ticksSinceWrite++;
    for (Iterator<MirrorFeed> feeds = feedsByMirrorId.values().iterator(); feeds.hasNext(); ) {
      MirrorFeed feed = feeds.next();
      if (feed.isAbandoned()) {
        feed.observeReads();
        feed.close();
        feeds.remove();
      }
    }
  }

  public void close() {
    feedsByMirrorId.values().forEach(MirrorFeed::close);
    feedsByMirrorId.clear();
  }

  private void sendBatch(MirrorFeed feed) {
    DirectReadPermit.Terms terms = source.refreshTerms();
    boolean isGranted =
        terms != null
            && node.getMonotonicNanos() >= quietUntilNanos
            && source.reserveLease(Math.max(findLastExpiryNanos(), feed.getRequestedExpiryNanos()));
    feed.sendBatch(isGranted ? terms : null, source.findStandbyDescriptor());
  }

  private long findLastExpiryNanos() {
    long expiryNanos = Long.MIN_VALUE;
    for (MirrorFeed feed : feedsByMirrorId.values()) {
      expiryNanos = Math.max(expiryNanos, feed.getLeaseExpiryNanos());
    }
    return expiryNanos;
  }
}
