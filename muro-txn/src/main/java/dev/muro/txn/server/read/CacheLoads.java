package dev.muro.txn.server.read;

import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.StandbyRule;
import dev.muro.replica.GroupDescriptor;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.CacheEntry;
import dev.muro.storage.cache.RowCache;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.CacheLoadRequest;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupServer;
import dev.muro.txn.server.mirror.Mirror;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Loads a key space's part of a group into the row cache or a mirror once it is read often, so that
 * a peak does not begin with the first read of every row. The follower that would succeed a busy
 * leader loads the same.
 */
public final class CacheLoads {

  private static final int SAMPLES_PER_LOAD = 8;

  /** Every few seconds at thousands of reads per second. */
  private static final int SAMPLES_PER_STANDBY_LOAD = 64;

  private static final long STEP_INTERVAL_NANOS = 5 * Timeouts.MILLISECOND;

  /** Loads may replace half of the cache in this time, and one load a sixth. */
  private static final long BUDGET_PERIOD_NANOS = 600_000 * Timeouts.MILLISECOND;

  /** The reads that one load serves. {@code direction} is null for point reads. */
  record Shape(Span span, @Nullable Direction direction) {
    static Shape of(CacheLoadRequest request) {
      if (!(request.example() instanceof ReadRequest.Scan scan)) {
        return new Shape(request.span(), null);
      }
      return new Shape(request.span(), scan.reverse() ? Direction.REVERSE : Direction.FORWARD);
    }
  }

  private record Sample(DirectReads.PermittedSpan permitted, ReadRequest read) {}

  private final NodeServices node;
  private final Store store;
  private final int roundsPerSample;
  private final Map<GroupId, GroupServer> servers;

  /**
   * The cache's appended bytes at each load for a leader. Nothing here reads those entries, so they
   * age out.
   */
  private final Map<Shape, Long> standbyPositions = new HashMap<>();

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final List<CacheLoad> runningLoads = new ArrayList<>();
  private @Nullable CacheLoad localLoad;

  /** Any thread increments it, and a lost increment is harmless. */
  private int roundCount;

  private long recentlyLoadedBytes;
  private long capacityBytes;

  public CacheLoads(
      NodeServices node, Store store, int roundsPerSample, Map<GroupId, GroupServer> servers) {
    this.node = node;
    this.store = store;
    this.roundsPerSample = roundsPerSample;
    this.servers = servers;
  }

  /** Returns {@code read} within the limits of a cached result, or null if none can serve it. */
  public static @Nullable ReadRequest limitToCacheable(ReadRequest read) {
    if (!(read instanceof ReadRequest.Scan scan)) {
      return read;
    }
    int maxRows = Math.min(scan.maxRows(), RowCache.MAX_SCAN_ENTRY_COUNT);
    return scan.span().end().equals(scan.span().start().prefixEnd())
        ? new ReadRequest.Scan(
            scan.span(), scan.reverse(), maxRows, scan.maxBytes(), scan.rowKeySpaceId())
        : null;
  }

  /** Counts a round whose {@code reads} were admitted under {@code spans}. Thread-safe. */
  void recordRound(ReadRequest[] reads, DirectReads.PermittedSpan[] spans) {
    if (++roundCount % roundsPerSample == 0) {
      int index = Math.floorMod(roundCount / roundsPerSample, reads.length);
      samples.add(new Sample(spans[index], reads[index]));
    }
  }

  /** Must be called with each batch that a replica applies. */
  public void recordBatch(WriteBatch batch) {
    for (int index = 0; index < runningLoads.size(); index++) {
      runningLoads.get(index).recordBatch(batch);
    }
  }

  /**
   * Returns a load from this node's store, which the caller must finish or cancel; or null without
   * a replica.
   */
  public @Nullable CacheLoad startLoad(CacheLoadRequest request) {
    GroupServer owner = servers.get(request.group());
    if (owner == null) {
      return null;
    }
    runningLoads.add(new CacheLoad(owner, request));
    return runningLoads.getLast();
  }

  /** Leaves half of the budget to this node's own reads. The leader repeats its request. */
  public void loadForStandby(CacheLoadRequest request) {
    RowCache cache = store.getRowCache();
    if (cache == null || localLoad != null) {
      return;
    }
    capacityBytes = cache.getCapacityBytes();
    long position = cache.getAppendedBytes();
    standbyPositions.values().removeIf(loaded -> position - loaded > capacityBytes / 4 * 3);
    if (recentlyLoadedBytes < capacityBytes / 4
        && standbyPositions.putIfAbsent(Shape.of(request), position) == null) {
      startLocalLoad(request, cache);
    }
  }

  /** Adds the {@code entries} of a load to {@code cache}. */
  public void putEntries(RowCache cache, List<CacheEntry> entries) {
    for (CacheEntry entry : entries) {
      cache.putEntry(entry);
      recentlyLoadedBytes += entry.getSizeBytes();
    }
  }

  public void runTick() {
    runningLoads.removeIf(CacheLoad::isFinished);
    recentlyLoadedBytes -=
        Math.min(
            recentlyLoadedBytes, capacityBytes / 2 / (BUDGET_PERIOD_NANOS / Timeouts.TICK_NANOS));
    for (Sample sample; (sample = samples.poll()) != null; ) {
      RowCache cache = sample.permitted().permit().getCache();
      boolean isUserKey = Span.USER.contains(KeyRange.ofRead(sample.read()).start());
      ReadRequest example = isUserKey ? limitToCacheable(sample.read()) : null;
      if (cache != null && example != null) {
        countSample(sample.permitted(), cache, example);
      }
    }
  }

  private void countSample(
      DirectReads.PermittedSpan permitted, RowCache cache, ReadRequest example) {
    capacityBytes = cache.getCapacityBytes();
    Mirror mirror = permitted.permit().getMirror();
    Span span =
        permitted.span().intersect(PackedWrites.getKeySpace(KeyRange.ofRead(example).start()));
    DirectReadPermit.Terms terms = permitted.findTerms();
    if (span == null || terms == null) {
      return;
    }
    CacheLoadRequest request =
        new CacheLoadRequest(terms.descriptor().groupId(), span, example, capacityBytes / 6);
    Map<Shape, Long> sampleCounts = permitted.permit().getSampleCounts();
    long count = sampleCounts.getOrDefault(Shape.of(request), 0L) + 1;
    if (count == SAMPLES_PER_LOAD) {
      if (recentlyLoadedBytes > capacityBytes / 2
          || (mirror == null ? localLoad != null : mirror.isLoading())) {
        return;
      }
      if (mirror == null) {
        startLocalLoad(request, cache);
      } else {
        mirror.requestLoad(request);
      }
    } else if (mirror == null && count % SAMPLES_PER_STANDBY_LOAD == 0) {
      notifyStandby(terms.descriptor(), request);
    }
    sampleCounts.put(Shape.of(request), count);
  }

  private void notifyStandby(GroupDescriptor descriptor, CacheLoadRequest request) {
    Map<NodeId, Long> roundTripNanos = new TreeMap<>();
    for (NodeId voter : descriptor.voters()) {
      if (!voter.equals(node.getSelf()) && node.isReachable(voter)) {
        roundTripNanos.put(voter, node.getRoundTripNanos(voter));
      }
    }
    NodeId standby = StandbyRule.chooseStandby(roundTripNanos);
    if (standby != null && descriptor.readLeaseHolders().isEmpty()) {
      node.sendNotification(standby, new Request.LoadStandbyCache(request));
    }
  }

  private void startLocalLoad(CacheLoadRequest request, RowCache cache) {
    localLoad = startLoad(request);
    if (localLoad != null) {
      continueLocalLoad(localLoad, cache);
    }
  }

  private void continueLocalLoad(CacheLoad load, RowCache cache) {
    putEntries(cache, load.takeEntries());
    if (load.isFinished()) {
      localLoad = null;
    } else {
      node.schedule(STEP_INTERVAL_NANOS, () -> continueLocalLoad(load, cache));
    }
  }
}
