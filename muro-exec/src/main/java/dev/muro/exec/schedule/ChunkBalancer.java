package dev.muro.exec.schedule;

import static java.util.Objects.requireNonNull;

import dev.muro.common.GroupId;
import dev.muro.common.Invariants;
import dev.muro.common.NodeId;
import dev.muro.exec.plan.StagePlacement;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which node owns each chunk of a stage, and decides which unread chunks move. A chunk has
 * one owner at a time: it changes only when the owner has confirmed that it will not read the
 * chunk, or is lost and its output discarded. Not thread-safe.
 */
public final class ChunkBalancer {
  /**
   * A report is about this old, so its node is further than it says. A move must gain this much.
   */
  private static final double MOVE_SECONDS = 0.08;

  /**
   * No new owner begins sooner: the revocation takes a wide-area round trip, the assignment half of
   * one, and the read protocol at a follower another.
   */
  private static final double HANDOVER_SECONDS = 0.2;

  /** A node keeps its chunks unless it would end this much later than another. Rates are noisy. */
  private static final double TOLERATED_IMBALANCE = 1.2;

  /** A node counts as having the median rate unless its own is this many times lower. */
  private static final double SLOW_NODE_RATIO = 3;

  /** That must show in this many successive rounds, since other stages share the cores. */
  private static final int MIN_SLOW_ROUND_COUNT = 3;

  /** A node that has begun this many chunks has a rate, however soon it did so. */
  private static final int MIN_FAST_CHUNK_COUNT = 3;

  /** A build of blocks depresses a node's measured rate for this many rounds after its end. */
  private static final int BUILD_ROUND_COUNT = 5;

  private static final class Entry {
    final SizedChunk sized;
    final ScanHistory.Readers readers;

    /** The nodes that had read the chunk before this query. */
    final List<NodeId> cachingNodes;

    NodeId owner;
    boolean isStarted;
    boolean isFinished;

    /** The node that gets the chunk if the revocation in flight succeeds. */
    @Nullable NodeId target;

    /** The stage's nodes that store the chunk. */
    List<NodeId> copies = List.of();

    /** Those of them that the plan has chosen. */
    List<NodeId> chosenCopies = List.of();

    boolean hasCopyOutsideStage;

    Entry(SizedChunk sized, NodeId owner, ScanHistory.Readers readers) {
      this.sized = sized;
      this.owner = owner;
      this.readers = readers;
      cachingNodes = readers.listNodes();
    }

    /** Returns whether {@code node} would have to build blocks that the owner has. */
    boolean needsRebuildAt(NodeId node) {
      return cachingNodes.contains(owner) && !cachingNodes.contains(node);
    }
  }

  private static final class Worker {
    final RateEstimator rate = new RateEstimator();
    long startedBytes;
    double setupSeconds;
    int slowRoundCount;
    boolean isSlow;

    /** Whether one of the chunks that it began last has no blocks there. */
    boolean isBuilding;

    int roundCountSinceBuild = BUILD_ROUND_COUNT;
    double bytesPerSecond;
    double remainingSeconds;
  }

  private final StagePlacement.AtData placement;
  private final SchedulingContext context;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<NodeId, Worker> workers = new TreeMap<>();
  private final Set<NodeId> lostNodes = new HashSet<>();
  private final long totalBytes;
  private long layoutVersion = -1;
  private int movedChunkCount;
  private int redoneChunkCount;

  public ChunkBalancer(
      ChunkAssignment assignment, StagePlacement.AtData placement, SchedulingContext context) {
    this.placement = placement;
    this.context = context;
    assignment.nodes().forEach(node -> workers.put(node, new Worker()));
    for (SizedChunk sized : assignment.chunks()) {
      int chunkId = sized.chunk().id();
      entries.add(
          new Entry(sized, assignment.owners().get(chunkId), assignment.readers().get(chunkId)));
    }
    totalBytes = assignment.chunks().stream().mapToLong(SizedChunk::sizeBytes).sum();
  }

  public int getMovedChunkCount() {
    return movedChunkCount;
  }

  public int getRedoneChunkCount() {
    return redoneChunkCount;
  }

  /**
   * Records that {@code node} has begun {@code chunkIds}, after {@code workNanos} in all, and that
   * a run of its operators takes {@code setupNanos} to start.
   */
  public void recordProgress(NodeId node, List<Integer> chunkIds, long workNanos, long setupNanos) {
    Worker worker = getWorker(node);
    worker.setupSeconds = Math.max(worker.setupSeconds, setupNanos / 1e9);
    for (int chunkId : chunkIds) {
      entries.get(chunkId).isStarted = true;
      worker.startedBytes += entries.get(chunkId).sized.sizeBytes();
    }
    if (!chunkIds.isEmpty()) {
      worker.isBuilding =
          chunkIds.stream().anyMatch(chunkId -> !entries.get(chunkId).cachingNodes.contains(node));
    }
    worker.rate.recordProgress(workNanos, (double) worker.startedBytes);
  }

  /** Records that the output of {@code chunkId} at {@code node} counts. */
  public void finishChunk(NodeId node, int chunkId) {
    Entry entry = entries.get(chunkId);
    Invariants.check(
        entry.owner.equals(node), "%s read chunk %d of %s", node, chunkId, entry.owner);
    entry.isStarted = true;
    entry.isFinished = true;
    entry.readers.recordRead(node);
  }

  /**
   * Returns how long the other copies would take to build the blocks that only {@code node} has.
   */
  public double estimateRebuildSeconds(NodeId node) {
    refreshCopies();
    return entries.stream()
        .filter(entry -> entry.cachingNodes.equals(List.of(node)))
        .mapToDouble(
            entry ->
                ScanHistory.estimateBuildSeconds(entry.sized)
                    / Math.max(1, entry.copies.size() - 1))
        .sum();
  }

  /**
   * Returns the share of the stage that is unread and has moved to nodes outside the stage. Its
   * owners would read it over the network.
   */
  public double computeStrandedShare() {
    refreshCopies();
    long strandedBytes = 0;
    for (Entry entry : entries) {
      if (!entry.isStarted && entry.copies.isEmpty() && entry.hasCopyOutsideStage) {
        strandedBytes += entry.sized.sizeBytes();
      }
    }
    return totalBytes < 2 * ChunkCutter.MIN_CHUNK_BYTES ? 0 : (double) strandedBytes / totalBytes;
  }

  /** Returns the share of the stage's bytes that its nodes have begun to read. */
  public double computeStartedShare() {
    return (double) workers.values().stream().mapToLong(worker -> worker.startedBytes).sum()
        / totalBytes;
  }

  /** Returns the chunks to revoke from each node, for {@link #completeRevocation}. */
  public Map<NodeId, List<Integer>> planRevocations() {
    refreshCopies();
    boolean hasRates = estimateRemainingTimes();
    Map<NodeId, List<Integer>> revocations = new TreeMap<>();
    Map<List<NodeId>, List<NodeId>> idleNodesByCopies = new HashMap<>();
    // Owners read in ascending order, so their last chunks are the likeliest to be unread.
    for (Entry entry : entries.reversed()) {
      if (entry.isStarted || entry.target != null || entry.copies.isEmpty()) {
        continue;
      }
      Worker owner = getWorker(entry.owner);
      List<NodeId> candidates =
          owner.isSlow || entry.chosenCopies.isEmpty() ? entry.copies : entry.chosenCopies;
      NodeId target =
          findEarliestNode(
              idleNodesByCopies.computeIfAbsent(candidates, context::removeBusyNodes), entry);
      double imbalance = revocations.containsKey(entry.owner) ? 1 : TOLERATED_IMBALANCE;
      // The rate of a build says nothing about the chunks whose blocks the owner has.
      boolean isRateMisleading =
          owner.roundCountSinceBuild < BUILD_ROUND_COUNT && entry.needsRebuildAt(target);
      boolean isFaster =
          hasRates
              && !isRateMisleading
              && imbalance * Math.max(HANDOVER_SECONDS, estimateEndSeconds(target, entry))
                      + MOVE_SECONDS
                      + getWorker(target).setupSeconds
                  < owner.remainingSeconds;
      if (isFaster || !entry.copies.contains(entry.owner)) {
        entry.target = target;
        owner.remainingSeconds -= entry.sized.sizeBytes() / owner.bytesPerSecond;
        getWorker(target).remainingSeconds = estimateEndSeconds(target, entry);
        revocations.computeIfAbsent(entry.owner, _ -> new ArrayList<>()).add(getId(entry));
      }
    }
    return revocations;
  }

  /** Records which {@code requestedIds} an owner gave up; returns the chunks of the new owners. */
  public Map<NodeId, List<Chunk>> completeRevocation(
      List<Integer> requestedIds, List<Integer> revokedIds) {
    Map<NodeId, List<Chunk>> assignments = new TreeMap<>();
    for (int chunkId : revokedIds) {
      Entry entry = entries.get(chunkId);
      NodeId target = requireNonNull(entry.target, "target");
      assignChunk(entry, lostNodes.contains(target) ? entry.owner : target, assignments);
      movedChunkCount++;
    }
    requestedIds.forEach(chunkId -> entries.get(chunkId).target = null);
    return assignments;
  }

  /** Returns whether any node of the stage other than {@code node} is left. */
  public boolean hasOtherNode(NodeId node) {
    return workers.keySet().stream()
        .anyMatch(other -> !other.equals(node) && !lostNodes.contains(other));
  }

  /** Gives the unfinished chunks of the lost {@code node} to others, and returns them. */
  public Map<NodeId, List<Chunk>> removeNode(NodeId node) {
    lostNodes.add(node);
    layoutVersion = -1;
    refreshCopies();
    estimateRemainingTimes();
    List<NodeId> liveNodes = new ArrayList<>(workers.keySet());
    liveNodes.removeAll(lostNodes);
    Map<NodeId, List<Chunk>> assignments = new TreeMap<>();
    for (Entry entry : entries) {
      if (entry.owner.equals(node) && !entry.isFinished) {
        NodeId target = findEarliestNode(entry.copies.isEmpty() ? liveNodes : entry.copies, entry);
        getWorker(target).remainingSeconds = estimateEndSeconds(target, entry);
        entry.isStarted = false;
        entry.target = null;
        assignChunk(entry, target, assignments);
        redoneChunkCount++;
      }
    }
    return assignments;
  }

  private static int getId(Entry entry) {
    return entry.sized.chunk().id();
  }

  private static void assignChunk(Entry entry, NodeId owner, Map<NodeId, List<Chunk>> assignments) {
    entry.owner = owner;
    assignments.computeIfAbsent(owner, _ -> new ArrayList<>()).add(entry.sized.chunk());
  }

  private Worker getWorker(NodeId node) {
    return requireNonNull(workers.get(node), "worker");
  }

  private NodeId findEarliestNode(List<NodeId> nodes, Entry entry) {
    return Collections.min(
        nodes, Comparator.comparingDouble(node -> estimateEndSeconds(node, entry)));
  }

  /** Returns when {@code node} would end if it also read {@code entry}. */
  private double estimateEndSeconds(NodeId node, Entry entry) {
    Worker worker = getWorker(node);
    return worker.remainingSeconds
        + entry.sized.sizeBytes() / worker.bytesPerSecond
        + (entry.needsRebuildAt(node) ? ScanHistory.estimateBuildSeconds(entry.sized) : 0);
  }

  /** Returns false if no node's rate is known yet; all are then taken to be equal. */
  private boolean estimateRemainingTimes() {
    double halfChunkBytes = totalBytes / (2.0 * entries.size());
    workers
        .values()
        .forEach(
            each ->
                each.bytesPerSecond =
                    each.rate.estimateRate(
                        halfChunkBytes, MIN_FAST_CHUNK_COUNT * 2 * halfChunkBytes));
    double medianRate =
        RateEstimator.findMedian(
            workers.values().stream().map(worker -> worker.bytesPerSecond).toList());
    double medianSetupSeconds =
        RateEstimator.findMedian(
            workers.values().stream().map(worker -> worker.setupSeconds).toList());
    for (Worker worker : workers.values()) {
      if (Double.isNaN(worker.bytesPerSecond)) {
        // A node that has not reached its first chunk shows its speed only in its setup.
        worker.bytesPerSecond =
            medianRate * (medianSetupSeconds + MOVE_SECONDS) / (worker.setupSeconds + MOVE_SECONDS);
      }
      worker.roundCountSinceBuild = worker.isBuilding ? 0 : worker.roundCountSinceBuild + 1;
      boolean hasLowRate = worker.bytesPerSecond < medianRate / SLOW_NODE_RATIO;
      worker.slowRoundCount = hasLowRate ? worker.slowRoundCount + 1 : 0;
      worker.isSlow = worker.slowRoundCount >= MIN_SLOW_ROUND_COUNT;
      if (!worker.isSlow) {
        worker.bytesPerSecond = Double.isNaN(medianRate) ? 1 : medianRate;
      }
      // A node is, on average, halfway through the chunk that it has begun.
      worker.remainingSeconds = halfChunkBytes / worker.bytesPerSecond;
    }
    for (Entry entry : entries) {
      if (!entry.isStarted) {
        NodeId node = entry.target == null ? entry.owner : entry.target;
        getWorker(node).remainingSeconds = estimateEndSeconds(node, entry);
      }
    }
    return !Double.isNaN(medianRate);
  }

  private void refreshCopies() {
    Layout layout = context.copies().getLayout();
    if (layout.getVersion() == layoutVersion) {
      return;
    }
    layoutVersion = layout.getVersion();
    Map<GroupId, List<CopySource.Copy>> copiesByGroup = new HashMap<>();
    for (Entry entry : entries) {
      GroupRoute route = layout.locateKey(entry.sized.locator());
      List<CopySource.Copy> copies =
          copiesByGroup.computeIfAbsent(
              route.getGroupId(),
              _ ->
                  context.listCopies(placement, route, 1).stream()
                      .filter(copy -> !lostNodes.contains(copy.node()))
                      .toList());
      entry.copies =
          copies.stream().map(CopySource.Copy::node).filter(workers::containsKey).toList();
      entry.chosenCopies =
          copies.stream()
              .filter(copy -> !copy.isStandby())
              .map(CopySource.Copy::node)
              .filter(workers::containsKey)
              .toList();
      entry.hasCopyOutsideStage = entry.copies.size() < copies.size();
    }
  }
}
