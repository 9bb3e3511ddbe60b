package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.WorkClass;
import dev.muro.common.resource.BackgroundClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.storage.Store;
import dev.muro.storage.cache.CacheChunk;
import dev.muro.storage.cache.ReadSampler;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.CacheLoadRequest;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.server.GroupServer;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the spans with the most reads per byte resident, in the store's cache and in mirrors, one
 * chunk at a time. The follower that would succeed a busy leader loads the same spans. Confined to
 * the node loop. See journal/resident-spans.md.
 */
public final class CacheLoads {
  private static final Logger LOG = LoggerFactory.getLogger(CacheLoads.class);

  /** Each chunk waits for a turn of the node loop, so smaller ones stall on a saturated node. */
  private static final int MAX_CHUNK_BYTES = 512 << 10;

  /**
   * The limit for a mirror's chunk while the source keeps up. The copies of a larger one need new
   * pages of the heap, and its encoding holds up the node loop.
   */
  private static final int MAX_MIRROR_CHUNK_BYTES = 96 << 10;

  /** The CPU time of a read. On a saturated node, its duration is mostly a wait for a core. */
  private static final long READ_NANOS_PER_BYTE = 10;

  /** The same for tails, for which the read passes over many rows. */
  private static final long TAIL_READ_NANOS_PER_BYTE = 100;

  /** A seek in the store costs about this many point reads. */
  private static final int SCAN_WEIGHT = 3;

  private static final double MIN_LOAD_WEIGHT = 7.5;

  /** The update of a resident page costs this share of a point read of the store. */
  private static final double WRITE_COST = 0.4;

  /** The pages of a smaller span stay in the processor's cache, so its writes are cheap. */
  private static final long MIN_COSTLY_WRITE_BYTES = 64 << 10;

  /** A span is evicted once its writes cost this multiple of what its reads save. */
  private static final double MAX_WRITE_COST_RATIO = 3;

  /** A load costs as much as one miss per 2 KiB. It starts earlier, to precede a peak. */
  private static final double MAX_BYTES_PER_READ = 32 << 10;

  /** While transactions queue, a load must repay its cost within about three minutes. */
  private static final double MAX_CONSTRAINED_BYTES_PER_READ = 4 << 10;

  private static final double HALF_LIFE_SECONDS = 60;
  private static final double DECAY_PER_TICK = computeDecayPerTick(HALF_LIFE_SECONDS);

  /** A surge raises a weight with this half-life. See journal/failover-at-the-peak.md. */
  private static final double RECENT_HALF_LIFE_SECONDS = 2;

  private static final double RECENT_DECAY_PER_TICK = computeDecayPerTick(RECENT_HALF_LIFE_SECONDS);

  /** At a steady rate, a weight is this multiple of the recent one. */
  private static final double RECENT_WEIGHT_FACTOR = HALF_LIFE_SECONDS / RECENT_HALF_LIFE_SECONDS;

  /** These recent reads, about 350 a second, are no surge. Their misses cost little. */
  private static final double MIN_SURGE_READ_COUNT = 1000;

  /** A span without resident keys is forgotten below this weight. */
  private static final double MIN_RETAINED_WEIGHT = 0.5;

  /**
   * A span displaces another only with this multiple of its weight per byte, so none oscillates.
   */
  private static final double DISPLACEMENT_RATIO = 2;

  private static final int SAMPLES_PER_STANDBY_REPORT = 64;

  /** An eviction frees the limit divided by this, and loads leave twice that for writes. */
  private static final int EVICTION_DIVISOR = 64;

  /**
   * Mirrors and tails keep deleted keys, so they reload a span once those exceed half of it by
   * this.
   */
  private static final long MIN_RELOAD_DELETED_BYTES = 16 << 10;

  private static final long RETRY_DELAY_NANOS = 3_000 * Timeouts.MILLISECOND;

  /** The limit follows the heap's size, and a span must not be loaded again with each change. */
  private static final long RELOAD_DELAY_NANOS = 30_000 * Timeouts.MILLISECOND;

  private static final long TICKS_PER_TAIL_CLEANUP =
      60_000 * Timeouts.MILLISECOND / Timeouts.TICK_NANOS;

  private final NodeServices node;
  private final Store store;
  private final int readsPerSample;
  private final Map<GroupId, GroupServer> servers;
  private final @Nullable CacheTarget localTarget;
  private final StandbyReports standbyReports;

  private final Map<CacheTarget, ResidencyCandidates> candidatesByTarget = new LinkedHashMap<>();

  private final Set<CacheTarget> loadingTargets = new HashSet<>();

  /** The recent weight of the spans that this node leads. */
  private double recentLeaderWeight;

  private long tickCount;

  /** When the next chunk of a large span is overdue. */
  private long loadingEndNanos = Long.MIN_VALUE;

  private final class LocalTarget implements CacheTarget {
    @Override
    public RowCache getCache() {
      return Objects.requireNonNull(store.getRowCache());
    }

    @Override
    public int getMissCost() {
      return 1;
    }

    @Override
    public @Nullable GroupDescriptor findGroup(Bytes userKey) {
      GroupServer server = servers.get(node.getLayout().locateKey(userKey).getGroupId());
      return server == null ? null : server.getContext().replica().getDescriptor();
    }

    @Override
    public void readChunk(
        Span range, @Nullable TailShape tailShape, Consumer<@Nullable CacheChunk> callback) {
      readLocalChunk(range, tailShape, MAX_CHUNK_BYTES, callback);
    }
  }

  public CacheLoads(
      NodeServices node, Store store, int readsPerSample, Map<GroupId, GroupServer> servers) {
    this.node = node;
    this.store = store;
    this.readsPerSample = readsPerSample;
    this.servers = servers;
    standbyReports = new StandbyReports(node);
    localTarget = store.getRowCache() == null ? null : new LocalTarget();
    if (localTarget != null) {
      addTarget(localTarget);
    }
  }

  private static double computeDecayPerTick(double halfLifeSeconds) {
    return Math.pow(0.5, Timeouts.TICK_NANOS / (halfLifeSeconds * 1e9));
  }

  /** Starts to sample the reads of the present cache of {@code target}. */
  public void addTarget(CacheTarget target) {
    target.getCache().getSampler().setReadsPerSample(readsPerSample);
    candidatesByTarget.put(target, new ResidencyCandidates(target));
  }

  /** Frees the spans of the present cache of {@code target}. */
  public void removeTarget(CacheTarget target) {
    target.getCache().removeAllSpans();
    candidatesByTarget.remove(target);
  }

  /**
   * Reads a chunk for a mirror in the background. The callback gets null after a failure.
   *
   * @param isStandby whether this node only follows the group, so that the chunk delays no commit
   */
  public void readMirrorChunk(
      Span range,
      @Nullable TailShape tailShape,
      boolean isStandby,
      Consumer<@Nullable CacheChunk> callback) {
    ResidencyCandidate local =
        localTarget == null || tailShape == null
            ? null
            : getCandidates(localTarget).findCandidate(toUserKey(range.start()), tailShape);
    if (local != null
        && local.span.getRemainder().contains(range.start())
        && node.getMonotonicNanos() < local.lastChunkNanos + RETRY_DELAY_NANOS) {
      // This node is building the same tails, and can soon copy them.
      callback.accept(new CacheChunk(List.of(), local.remainingBytes));
      return;
    }
    boolean isUrgent = isStandby || node.getControls().background().isConstrained();
    readLocalChunk(range, tailShape, isUrgent ? MAX_CHUNK_BYTES : MAX_MIRROR_CHUNK_BYTES, callback);
  }

  private void readLocalChunk(
      Span range,
      @Nullable TailShape tailShape,
      int limitBytes,
      Consumer<@Nullable CacheChunk> callback) {
    long nanosPerByte = tailShape == null ? READ_NANOS_PER_BYTE : TAIL_READ_NANOS_PER_BYTE;

    RowCache cache = store.getRowCache();
    int maxBytes =
        cache == null ? limitBytes : (int) Math.min(limitBytes, computeEvictionBytes(cache));
    record PacedChunk(CacheChunk chunk, long pauseNanos) {}
    // The view keeps the store open.
    node.offloadRead(
        WorkClass.REBALANCE,
        store.openScanView(),
        () -> {
          long startNanos = node.getMonotonicNanos();
          CacheChunk chunk = CacheChunk.readChunk(store, range, tailShape, maxBytes);
          return new PacedChunk(
              chunk,
              node.getControls()
                  .background()
                  .chargeWork(
                      BackgroundClass.CACHE_LOADS,
                      Math.min(node.getMonotonicNanos() - startNanos, maxBytes * nanosPerByte)));
        },
        paced -> {
          if (paced == null) {
            callback.accept(null);
          } else {
            node.schedule(paced.pauseNanos(), () -> callback.accept(paced.chunk()));
          }
        });
  }

  /** Handles the report of {@code leader} to this follower. */
  public void loadForStandby(NodeId leader, CacheLoadRequest request) {
    // The foreign key checks of a load would make its followers scan and update the parent tables.
    if (localTarget != null && !store.isLoading()) {
      raiseStandbyWeight(localTarget, request);
      standbyReports.forwardReport(leader, request);
    }
  }

  /** Loads the span of {@code request} into {@code target} as if that had served its reads. */
  public void raiseStandbyWeight(CacheTarget target, CacheLoadRequest request) {
    ResidencyCandidate candidate =
        getCandidates(target).findOrAddCandidate(request.key(), request.tailShape());
    if (candidate != null) {
      candidate.standbyWeight = request.weight();
      candidate.recentStandbyWeight = request.weight() / RECENT_WEIGHT_FACTOR;
      continueLoad(target);
    }
  }

  public StandbyReports getStandbyReports() {
    return standbyReports;
  }

  /** Returns whether a large span is being loaded. */
  public boolean isLoading() {
    return node.getMonotonicNanos() < loadingEndNanos;
  }

  public void runTick() {
    tickCount++;
    standbyReports.runTick();
    recentLeaderWeight *= RECENT_DECAY_PER_TICK;
    candidatesByTarget.forEach(
        (target, candidates) -> {
          candidates.stream().forEach(this::ageCandidate);
          candidates.dropRemovedSpans();
          if (tickCount % TICKS_PER_TAIL_CLEANUP == 0) {
            target.getCache().removeUnusedTails();
          }
          target.getCache().getSampler().drainSamples(sample -> countSample(target, sample));
        });
    for (CacheTarget target : List.copyOf(candidatesByTarget.keySet())) {
      RowCache cache = target.getCache();
      var _ =
          evictDownTo(
              cache, cache.getResidentSpans().getResidentLimitBytes(), Double.POSITIVE_INFINITY);
      continueLoad(target);
    }
  }

  private void ageCandidate(ResidencyCandidate candidate) {
    double surgeWeight =
        (candidate.recentWeight - MIN_SURGE_READ_COUNT / readsPerSample) * RECENT_WEIGHT_FACTOR;
    candidate.sampleWeight = Math.max(candidate.sampleWeight * DECAY_PER_TICK, surgeWeight);
    candidate.recentWeight *= RECENT_DECAY_PER_TICK;
    candidate.standbyWeight *= DECAY_PER_TICK;
    candidate.recentStandbyWeight *= RECENT_DECAY_PER_TICK;
    int writeCount = candidate.span.getWriteCount();
    candidate.decayedWriteCount =
        candidate.decayedWriteCount * DECAY_PER_TICK + (writeCount - candidate.lastWriteCount);
    candidate.lastWriteCount = writeCount;
    long sizeBytes = candidate.span.getSizeBytes();
    boolean isUnused = sizeBytes == 0 && candidate.getWeight() < MIN_RETAINED_WEIGHT;
    if (isUnused) {
      candidate.spans.removeSpan(candidate.span);
    } else if (sizeBytes > 0 && computeWriteCostRatio(candidate) > MAX_WRITE_COST_RATIO) {
      candidate.evictBytes(computeEvictionBytes(candidate.target.getCache()));
    } else if ((!candidate.target.equals(localTarget) || candidate.spans.getTailShape() != null)
        && candidate.span.getDeletedBytes() > sizeBytes / 2 + MIN_RELOAD_DELETED_BYTES) {
      candidate.evictBytes(sizeBytes);
    }
  }

  /** Returns what the writes of a resident span cost, over what its reads save. */
  private double computeWriteCostRatio(ResidencyCandidate candidate) {
    if (candidate.span.getSizeBytes() + candidate.remainingBytes < MIN_COSTLY_WRITE_BYTES) {
      return 0;
    }
    double weight = Math.max(MIN_LOAD_WEIGHT, limitToRecentReads(candidate, candidate.getWeight()));
    return WRITE_COST
        * candidate.decayedWriteCount
        / (weight * readsPerSample * candidate.target.getMissCost());
  }

  private void countSample(CacheTarget target, ReadSampler.Sample sample) {
    Bytes key = toUserKey(sample.key());
    TailShape tailShape = sample.tailShape();
    ResidencyCandidate candidate = getCandidates(target).findOrAddCandidate(key, tailShape);
    if (candidate == null) {
      return;
    }
    int weight = (sample.isScan() ? SCAN_WEIGHT : 1) + computeRowWeight(tailShape);
    candidate.sampleWeight += weight;
    candidate.recentWeight += weight;
    if (!target.equals(localTarget)) {
      return;
    }
    GroupRoute route = node.getLayout().locateKey(key);
    if (node.getSelf().equals(route.leader()) && route.descriptor().readLeaseHolders().isEmpty()) {
      recentLeaderWeight += weight;
      if (++candidate.unreportedSampleCount >= SAMPLES_PER_STANDBY_REPORT) {
        candidate.unreportedSampleCount = 0;
        standbyReports.reportWeight(
            route,
            key,
            tailShape,
            limitToRecentReads(candidate, candidate.sampleWeight),
            recentLeaderWeight * readsPerSample * Math.log(2) / RECENT_HALF_LIFE_SECONDS);
      }
    }
  }

  /** Returns what the miss of a tail costs beyond one seek. Most slices are cheap segments. */
  private static int computeRowWeight(@Nullable TailShape shape) {
    if (shape == null || shape.sortColumns().isEmpty()) {
      return 0;
    }
    return shape.sources().size() > 1 ? SCAN_WEIGHT : shape.rowCount();
  }

  /** A store key is a section byte and the user key. */
  private static Bytes toUserKey(Bytes storeKey) {
    return storeKey.slice(1, storeKey.length());
  }

  private ResidencyCandidates getCandidates(CacheTarget target) {
    return Objects.requireNonNull(candidatesByTarget.get(target));
  }

  private void continueLoad(CacheTarget target) {
    ResidencyCandidates candidates = candidatesByTarget.get(target);
    if (candidates == null || loadingTargets.contains(target)) {
      return;
    }
    RowCache cache = target.getCache();
    long maxBytes =
        cache.getResidentSpans().getResidentLimitBytes() - 2 * computeEvictionBytes(cache);
    candidates.stream()
        .filter(this::isWorthLoading)
        .max(Comparator.comparingDouble(ResidencyCandidate::getWeightPerByte))
        .filter(best -> evictDownTo(cache, maxBytes, best.getWeightPerByte() / DISPLACEMENT_RATIO))
        .ifPresent(this::loadChunk);
  }

  private boolean isWorthLoading(ResidencyCandidate candidate) {
    return candidate.getWeight() >= MIN_LOAD_WEIGHT
        && hasEnoughReads(candidate)
        && computeWriteCostRatio(candidate) <= 1
        && !candidate.span.isRemoved()
        && !candidate.span.getRemainder().isEmpty()
        && node.getMonotonicNanos() >= candidate.retryNanos;
  }

  /** A node with a backlog loads nothing ahead of a peak or a failover. */
  private boolean hasEnoughReads(ResidencyCandidate candidate) {
    boolean isConstrained = node.getControls().background().isConstrained();
    double weight = isConstrained ? candidate.sampleWeight : candidate.getWeight();
    return candidate.scalePerByte(limitToRecentReads(candidate, weight))
            * readsPerSample
            * (isConstrained ? MAX_CONSTRAINED_BYTES_PER_READ : MAX_BYTES_PER_READ)
        >= 1;
  }

  /**
   * Keeps a past burst, such as the misses after a restart, from loading a large span for minutes.
   */
  private double limitToRecentReads(ResidencyCandidate candidate, double weight) {
    double recentWeight = Math.max(candidate.recentWeight, candidate.recentStandbyWeight);
    return Math.min(
        weight, (recentWeight + MIN_SURGE_READ_COUNT / readsPerSample) * RECENT_WEIGHT_FACTOR);
  }

  /**
   * Evicts spans below {@code maxWeightPerByte}. Returns whether at most {@code maxBytes} remain.
   */
  private boolean evictDownTo(RowCache cache, long maxBytes, double maxWeightPerByte) {
    while (cache.getResidentSpans().getResidentBytes() > maxBytes) {
      Optional<ResidencyCandidate> victim =
          candidatesByTarget.values().stream()
              .flatMap(ResidencyCandidates::stream)
              .filter(
                  candidate ->
                      candidate.span.getSizeBytes() > 0
                          && candidate.getWeightPerByte() < maxWeightPerByte)
              .min(Comparator.comparingDouble(ResidencyCandidate::getWeightPerByte));
      if (victim.isEmpty()) {
        return false;
      }
      victim.get().evictBytes(computeEvictionBytes(cache));
      if (maxWeightPerByte == Double.POSITIVE_INFINITY) {
        victim.get().retryNanos = node.getMonotonicNanos() + RELOAD_DELAY_NANOS;
      }
    }
    return true;
  }

  private static long computeEvictionBytes(RowCache cache) {
    return cache.getResidentSpans().getResidentLimitBytes() / EVICTION_DIVISOR;
  }

  private void loadChunk(ResidencyCandidate candidate) {
    Span remainder = candidate.span.getRemainder();
    if (candidate.span.getSizeBytes() == 0) {
      loadingEndNanos = Math.max(loadingEndNanos, node.getMonotonicNanos() + Timeouts.TICK_NANOS);
      LOG.debug(
          "Loading {} into {} with tail {}: {} reads, {} for a failover, {} writes",
          remainder,
          candidate.target.equals(localTarget) ? "the store's cache" : "a mirror",
          candidate.spans.getTailShape(),
          Math.round(candidate.sampleWeight * readsPerSample),
          Math.round(candidate.standbyWeight * readsPerSample),
          Math.round(candidate.decayedWriteCount));
    }
    loadingTargets.add(candidate.target);
    candidate.spans.beginChunk(candidate.span);
    candidate.target.readChunk(
        remainder,
        candidate.spans.getTailShape(),
        chunk -> {
          loadingTargets.remove(candidate.target);
          if (chunk == null) {
            candidate.spans.removeSpan(candidate.span);
            return;
          }
          candidate.appendChunk(chunk);
          if (chunk.remainingBytes() > MAX_CHUNK_BYTES) {
            loadingEndNanos = node.getMonotonicNanos() + RETRY_DELAY_NANOS + Timeouts.ATTEMPT_NANOS;
          }
          if (candidate.span.getRemainder().equals(remainder)) {
            candidate.retryNanos = node.getMonotonicNanos() + RETRY_DELAY_NANOS;
          } else {
            candidate.lastChunkNanos = node.getMonotonicNanos();
          }
          continueLoad(candidate.target);
        });
  }
}
