package dev.muro.txn.gateway;

import dev.muro.common.GroupId;
import dev.muro.replica.GroupRoute;
import dev.muro.txn.protocol.Contender;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.routing.StatementDeadline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The transactions and snapshots that are running at this gateway. */
final class ActivityRegistry {
  /** How long a failure is expected to repeat. */
  private static final long FAILURE_MEMORY_NANOS = 3000 * Timeouts.MILLISECOND;

  private record RunningTransaction(
      StatementDeadline deadline, DeadlockDetector deadlocks, Runnable lockReclaimer) {}

  private record OpenSnapshot(Snapshot snapshot, long openedNanos) {}

  private record OpenReadSet(ReadSet reads, long openedNanos) {}

  private final NodeServices node;
  private final Map<TransactionId, OpenReadSet> readSets = new LinkedHashMap<>();
  private final Map<TransactionId, RunningTransaction> runningTransactions = new LinkedHashMap<>();
  private final Queue<OpenSnapshot> snapshots = new ConcurrentLinkedQueue<>();

  /** Most snapshots are closed before the next one reads, and so never enter {@link #snapshots}. */
  private final AtomicReference<@Nullable Snapshot> newestSnapshot = new AtomicReference<>();

  private final Map<GroupId, Long> unavailableUntilNanos = new LinkedHashMap<>();
  private final Queue<SampleRecorder> finishedSamples = new ConcurrentLinkedQueue<>();
  private long lastSequence;
  private long lastPinNanos;
  private long preferFreshUntilNanos;

  ActivityRegistry(NodeServices node) {
    this.node = node;
    lastPinNanos = node.getMonotonicNanos();
  }

  /** Returns an identifier that leaders never ask about, unless its transaction is started. */
  TransactionId createTransactionId() {
    return new TransactionId(node.getSelf(), node.getIncarnation(), ++lastSequence);
  }

  TransactionId startTransaction(
      StatementDeadline deadline, DeadlockDetector deadlocks, Runnable lockReclaimer) {
    TransactionId id = createTransactionId();
    runningTransactions.put(id, new RunningTransaction(deadline, deadlocks, lockReclaimer));
    return id;
  }

  void endTransaction(TransactionId id) {
    runningTransactions.remove(id);
    readSets.remove(id);
  }

  /**
   * Pins the versions by which a leader validates {@code reads} of {@code id} that lose their
   * locks.
   */
  void addReadSet(TransactionId id, ReadSet reads) {
    if (!readSets.containsKey(id) && isRunning(id)) {
      readSets.put(id, new OpenReadSet(reads, node.getMonotonicNanos()));
    }
  }

  void recordLockWait(Request.ReportLockWait report) {
    for (Contender party : List.of(report.waiter(), report.holder())) {
      RunningTransaction running = runningTransactions.get(party.id());
      if (running != null) {
        running.deadlocks().recordWait(report, party.id());
      }
    }
  }

  void handleDeadlockProbe(Request.ProbeDeadlock probe) {
    RunningTransaction running = runningTransactions.get(probe.target());
    if (running != null) {
      running.deadlocks().handleProbe(probe);
    }
  }

  void reclaimLocks(TransactionId holder) {
    RunningTransaction running = runningTransactions.get(holder);
    if (running != null) {
      running.lockReclaimer().run();
    }
  }

  boolean isRunning(TransactionId id) {
    return runningTransactions.containsKey(id);
  }

  void visitTransactions(BiConsumer<TransactionId, BooleanSupplier> visitor) {
    runningTransactions.forEach(
        (id, running) -> visitor.accept(id, running.deadline().getCancellation()));
  }

  /** Pins the versions of {@code snapshot} until it is closed. Thread-safe. */
  void addSnapshot(Snapshot snapshot) {
    retainIfOpen(newestSnapshot.getAndSet(snapshot));
  }

  private void retainIfOpen(@Nullable Snapshot snapshot) {
    if (snapshot != null && !snapshot.isClosed()) {
      snapshots.add(new OpenSnapshot(snapshot, node.getMonotonicNanos()));
    }
  }

  /**
   * Reports the sample of a snapshot at the next tick, which spares the loop a wake-up.
   * Thread-safe.
   */
  void addFinishedSample(SampleRecorder sample) {
    finishedSamples.add(sample);
  }

  void recordAvailability(GroupId group, boolean available) {
    if (available) {
      unavailableUntilNanos.remove(group);
    } else {
      unavailableUntilNanos.put(group, node.getMonotonicNanos() + FAILURE_MEMORY_NANOS);
    }
  }

  /** Records that a copy could not prove a stale snapshot's age, as after a split or a move. */
  void recordUnprovenAge() {
    preferFreshUntilNanos = node.getMonotonicNanos() + FAILURE_MEMORY_NANOS;
  }

  /** Returns whether a stale snapshot would probably fail as the last one did. */
  boolean hasRecentUnprovenAge() {
    return node.getMonotonicNanos() < preferFreshUntilNanos;
  }

  /** Returns whether {@code group} timed out lately and still has no reachable majority. */
  boolean isKnownUnavailable(GroupRoute route) {
    return unavailableUntilNanos.containsKey(route.getGroupId()) && !node.reachesMajority(route);
  }

  /** Drops closed snapshots, and tells every node about the oldest long-running one or read set. */
  void runTick() {
    long nowNanos = node.getMonotonicNanos();
    for (SampleRecorder sample; (sample = finishedSamples.poll()) != null; ) {
      sample.reportSample(List.of(), true);
    }
    retainIfOpen(newestSnapshot.getAndSet(null));
    snapshots.removeIf(open -> open.snapshot().isClosed());
    for (OpenSnapshot open : snapshots) {
      if (nowNanos - open.openedNanos() >= Timeouts.TICK_NANOS / 2
          && open.snapshot() instanceof FixedSnapshot fixed) {
        fixed.requestAgeProofs();
      }
    }
    unavailableUntilNanos.values().removeIf(untilNanos -> nowNanos >= untilNanos);
    if (nowNanos - lastPinNanos < Timeouts.PIN_INTERVAL_NANOS) {
      return;
    }
    lastPinNanos = nowNanos;
    LongStream.concat(
            snapshots.stream()
                .filter(open -> nowNanos - open.openedNanos() >= Timeouts.PIN_INTERVAL_NANOS)
                .mapToLong(open -> open.snapshot().getTimestamp()),
            readSets.values().stream()
                .filter(open -> nowNanos - open.openedNanos() >= Timeouts.PIN_INTERVAL_NANOS)
                .flatMap(open -> open.reads().listReads().stream())
                .mapToLong(read -> read.stamp().timestamp()))
        .filter(timestamp -> timestamp > 0)
        .min()
        .ifPresent(oldest -> node.notifyAllNodes(new Request.PinVersions(oldest)));
  }
}
