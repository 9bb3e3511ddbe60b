package dev.muro.txn.gateway;

import dev.muro.common.NodeId;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Response;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.ReadGuards.Outcome;
import dev.muro.txn.server.read.SiteReads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link GuardedSnapshot}s of a gateway that may hold guards, and their messages to the lease
 * holders. Thread-safe, unless a method says otherwise.
 */
final class GuardClient {
  /** The period at which old snapshots are found, and releases are sent without another request. */
  private static final long SWEEP_INTERVAL_NANOS = 10 * Timeouts.MILLISECOND;

  /**
   * An older snapshot starts its round without a need. That limits the time in which the failure of
   * a lease holder can cost it a guard, and most blocks have ended long before.
   */
  private static final long MAX_UNFIXED_NANOS = 25 * Timeouts.MILLISECOND;

  /**
   * A backlog makes all blocks old, and their comparisons would add to it. Further ones wait for a
   * later sweep, up to the next limit.
   */
  private static final int MAX_FIXED_COUNT_PER_SWEEP = 2;

  private static final long MAX_POSTPONED_NANOS = 1000 * Timeouts.MILLISECOND;

  /** Well within the time for which a lease holder waits for an answer. */
  private static final long ANSWER_DELAY_NANOS = 100 * Timeouts.MILLISECOND;

  /** The round, which can end without a silent node, then takes the place of its guards. */
  private static final long REQUEST_TIMEOUT_NANOS = 100 * Timeouts.MILLISECOND;

  private final NodeServices node;
  private final AtomicLong lastSequence = new AtomicLong();
  private final Map<Long, GuardedSnapshot> snapshots = new ConcurrentHashMap<>();
  private final Map<NodeId, Queue<TransactionId>> unsentReleases = new ConcurrentHashMap<>();
  private final AtomicBoolean isSweepScheduled = new AtomicBoolean();

  /** The value of {@link #lastSequence} at the last sweep. */
  private long sweptSequence;

  /** At or above the timestamp of every snapshot that is fixed. Only the node loop raises it. */
  private volatile long fixedTimestamp;

  GuardClient(NodeServices node) {
    this.node = node;
  }

  GuardedSnapshot beginSnapshot(GatewayContext gateway, long schemaVersion) {
    long sequence = lastSequence.incrementAndGet();
    GuardedSnapshot snapshot =
        new GuardedSnapshot(
            gateway,
            new TransactionId(node.getSelf(), node.getIncarnation(), sequence),
            schemaVersion);
    snapshots.put(sequence, snapshot);
    scheduleSweep();
    return snapshot;
  }

  /** Guards {@code reads} for {@code block}. {@code holderListener} learns of each node first. */
  CompletableFuture<Outcome> addGuards(
      TransactionId block, List<ReadRequest> reads, Consumer<NodeId> holderListener) {
    holderListener.accept(node.getSelf());
    Outcome local = node.getReadGuards().addGuards(block, reads);
    if (local != Outcome.REFUSED) {
      return CompletableFuture.completedFuture(local);
    }
    Map<NodeId, List<ReadRequest>> readsByHolder = new LinkedHashMap<>();
    for (ReadRequest read : reads) {
      NodeId holder =
          SiteReads.findHolderInSite(
              node, node.getLayout().locateKey(KeyRange.ofRead(read).start()));
      if (holder == null) {
        return CompletableFuture.completedFuture(Outcome.REFUSED);
      }
      readsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>(reads.size())).add(read);
    }
    CompletableFuture<Outcome> worst = CompletableFuture.completedFuture(Outcome.GRANTED);
    for (Map.Entry<NodeId, List<ReadRequest>> part : readsByHolder.entrySet()) {
      holderListener.accept(part.getKey());
      worst =
          worst.thenCombine(
              askHolder(part.getKey(), block, part.getValue()),
              (first, second) -> first.compareTo(second) > 0 ? first : second);
    }
    return worst;
  }

  /** Returns the leader of all {@code reads} if this site has a lease for none of them, or null. */
  @Nullable NodeId findDistantLeader(List<ReadRequest> reads) {
    NodeId leader = null;
    for (ReadRequest read : reads) {
      GroupRoute route = node.getLayout().locateKey(KeyRange.ofRead(read).start());
      if (SiteReads.findHolderInSite(node, route) != null
          || (leader != null && !leader.equals(route.leader()))) {
        return null;
      }
      leader = route.leader();
    }
    return leader;
  }

  /** The request precedes those that the caller hands to the node loop afterwards. */
  CompletableFuture<Outcome> addDistantGuards(
      NodeId leader, TransactionId block, List<ReadRequest> reads) {
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    node.execute(
        () ->
            sendRequest(leader, new Request.AddGuards(block, reads, takeReleases(leader)), result));
    return result;
  }

  private CompletableFuture<Outcome> askHolder(
      NodeId holder, TransactionId block, List<ReadRequest> reads) {
    if (holder.equals(node.getSelf())) {
      return CompletableFuture.completedFuture(node.getReadGuards().addGuards(block, reads));
    }
    Request.AddGuards request = new Request.AddGuards(block, reads, takeReleases(holder));
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    node.getDirectReader()
        .guardOnCaller(
            holder,
            request,
            outcome -> {
              if (outcome == null) {
                node.execute(() -> sendRequest(holder, request, result));
              } else {
                result.complete(outcome);
              }
            });
    return result;
  }

  private void sendRequest(
      NodeId holder, Request.AddGuards request, CompletableFuture<Outcome> result) {
    node.sendRequest(
        holder,
        request,
        TrafficClass.FOREGROUND,
        REQUEST_TIMEOUT_NANOS + node.getRoundTripNanos(holder),
        response ->
            result.complete(
                switch (response) {
                  case Response.Done _ -> Outcome.GRANTED;
                  case Response.Waiting _ -> Outcome.BUSY;
                  case null, default -> Outcome.REFUSED;
                }));
  }

  private Request.ReleaseGuards takeReleases(NodeId holder) {
    List<TransactionId> blocks = new ArrayList<>();
    Queue<TransactionId> queue = unsentReleases.get(holder);
    for (TransactionId block; queue != null && (block = queue.poll()) != null; ) {
      blocks.add(block);
    }
    return new Request.ReleaseGuards(blocks, fixedTimestamp);
  }

  /** Orders the writers that wait for a later release above {@code timestamp}. Node loop only. */
  void recordFixedTimestamp(long timestamp) {
    node.getDirectReader().observeTimestamp(timestamp);
    fixedTimestamp = Math.max(fixedTimestamp, timestamp);
  }

  /** A writer at another node does not wait for the batch with this release, since it asks. */
  void releaseGuards(TransactionId block, List<NodeId> holders) {
    snapshots.remove(block.sequence());
    for (NodeId holder : holders) {
      if (holder.equals(node.getSelf())) {
        node.getReadGuards().releaseGuards(block);
      } else {
        unsentReleases.computeIfAbsent(holder, _ -> new ConcurrentLinkedQueue<>()).add(block);
        scheduleSweep();
      }
    }
  }

  /** Serves {@link Request.AwaitGuardRelease}. Confined to the node loop. */
  void awaitRelease(TransactionId block, Consumer<Response> reply) {
    GuardedSnapshot snapshot =
        block.incarnation() == node.getIncarnation() ? snapshots.get(block.sequence()) : null;
    if (snapshot == null) {
      reply.accept(new Response.Done());
      return;
    }
    CompletableFuture<Response> answer = new CompletableFuture<>();
    node.schedule(ANSWER_DELAY_NANOS, () -> answer.complete(new Response.Waiting(false)));
    node.getLoop()
        .onComplete(snapshot.requestRelease(), (_, _) -> answer.complete(new Response.Done()));
    node.getLoop().detach(answer.thenAccept(reply));
  }

  /** Implements {@link dev.muro.txn.api.KvClient#fixBlockSnapshots}. */
  CompletableFuture<Long> fixSnapshots() {
    return CompletableFuture.allOf(
            snapshots.values().stream()
                .map(GuardedSnapshot::requestRelease)
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> fixedTimestamp);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled.get() && isSweepScheduled.compareAndSet(false, true)) {
      node.execute(() -> node.schedule(SWEEP_INTERVAL_NANOS, this::runSweep));
    }
  }

  private void runSweep() {
    long sequence = lastSequence.get();
    boolean isBusy = sequence != sweptSequence;
    sweptSequence = sequence;
    if (isBusy) {
      // This spares the sessions a wake-up of the loop.
      node.schedule(SWEEP_INTERVAL_NANOS, this::runSweep);
    } else {
      isSweepScheduled.set(false);
    }
    long nowNanos = node.getMonotonicNanos();
    int fixedCount = 0;
    for (GuardedSnapshot snapshot : snapshots.values()) {
      long maxAgeNanos =
          fixedCount < MAX_FIXED_COUNT_PER_SWEEP ? MAX_UNFIXED_NANOS : MAX_POSTPONED_NANOS;
      if (nowNanos - snapshot.getStartNanos() >= maxAgeNanos && !snapshot.hasStartedRound()) {
        var _ = snapshot.fixTimestamp();
        fixedCount++;
      }
      scheduleSweep();
    }
    for (NodeId holder : unsentReleases.keySet()) {
      Request.ReleaseGuards releases = takeReleases(holder);
      if (!releases.blocks().isEmpty()) {
        node.sendNotification(holder, releases);
      }
    }
  }
}
