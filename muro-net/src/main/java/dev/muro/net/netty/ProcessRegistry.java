package dev.muro.net.netty;

import dev.muro.common.NodeId;
import dev.muro.common.SuspensionDetector;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Detects two processes that act as one node, as when a replaced host returns. Each could form a
 * majority with other voters. Confined to the node loop.
 *
 * <p>A process is <em>fenced</em> once another process of its node is known to have run after it
 * started. That needs neither a trusted disk nor a wall clock, and never holds after an ordinary
 * restart. All times are bounds on this node's {@link BootClock}.
 */
final class ProcessRegistry {
  /** The ratio of a clock that is 5% fast to one that is 5% slow. */
  private static final double MAX_RATE_RATIO = 1.11;

  private static final int MAX_PROCESSES_PER_NODE = 8;
  private static final long NEVER = Long.MIN_VALUE;

  /** An admitted process that ran at most {@code ageNanos} before its report was sent. */
  record Observation(NodeId node, long processId, long ageNanos) {}

  private static final class Lifetime {
    long startedBeforeNanos = Long.MAX_VALUE;

    /**
     * When this node first heard of the process. It compares with later times whatever the clocks
     * did.
     */
    long firstSeenNanos = Long.MAX_VALUE;

    /** Advances only while the process is admitted, so a refused one fences no other. */
    long aliveAfterNanos = NEVER;

    /** The value of {@link ProcessRegistry#version} after its first admission. */
    long admittedVersion;
  }

  private final long localProcessId = new SecureRandom().nextLong();
  private final LongSupplier bootNanos;
  private final SuspensionDetector suspensions;
  private final long startNanos;
  private final Map<NodeId, Map<Long, Lifetime>> processes = new HashMap<>();
  private long version;

  ProcessRegistry(LongSupplier bootNanos, LongSupplier wallNanos) {
    this.bootNanos = bootNanos;
    suspensions = new SuspensionDetector(bootNanos, wallNanos);
    startNanos = bootNanos.getAsLong();
  }

  long getLocalProcessId() {
    return localProcessId;
  }

  /** Returns the admitted process of {@code node} that is known to have run last, or 0. */
  long findLastProcessId(NodeId node) {
    return processes.getOrDefault(node, Map.of()).entrySet().stream()
        .filter(entry -> entry.getValue().aliveAfterNanos != NEVER)
        .max(Comparator.comparingLong(entry -> entry.getValue().aliveAfterNanos))
        .map(Map.Entry::getKey)
        .orElse(0L);
  }

  long getUptimeNanos() {
    return bootNanos.getAsLong() - startNanos;
  }

  /** Returns a number that grows whenever a further process is known to have been admitted. */
  long getVersion() {
    return version;
  }

  void recordUptime(NodeId node, long processId, long uptimeNanos) {
    Lifetime lifetime = getLifetime(node, processId);
    lifetime.startedBeforeNanos =
        Math.min(
            lifetime.startedBeforeNanos,
            bootNanos.getAsLong() - (long) (uptimeNanos / MAX_RATE_RATIO));
  }

  /** Records that an admitted process ran at or after {@code nanos}. */
  void recordAlive(NodeId node, long processId, long nanos) {
    Lifetime lifetime = getLifetime(node, processId);
    if (lifetime.aliveAfterNanos == NEVER) {
      lifetime.admittedVersion = ++version;
    }
    lifetime.aliveAfterNanos = Math.max(lifetime.aliveAfterNanos, nanos);
  }

  /** Records what a peer has reported at or after {@code requestNanos}. */
  void recordObservation(Observation observation, long requestNanos) {
    recordAlive(
        observation.node(),
        observation.processId(),
        requestNanos - (long) (observation.ageNanos() * MAX_RATE_RATIO));
  }

  /** Returns the admitted processes that became known after {@code knownVersion}. */
  List<Observation> listObservations(long knownVersion) {
    List<Observation> observations = new ArrayList<>();
    if (knownVersion < version) {

      processes.forEach(
          (node, lifetimes) ->
              lifetimes.forEach(
                  (processId, lifetime) -> {
                    if (lifetime.admittedVersion > knownVersion) {
                      observations.add(
                          new Observation(node, processId, computeMaxAgeNanos(lifetime)));
                    }
                  }));
    }
    return observations;
  }

  List<Long> listFencedProcesses(NodeId node) {
    Map<Long, Lifetime> lifetimes = processes.getOrDefault(node, Map.of());
    List<Long> fenced = new ArrayList<>();
    lifetimes.forEach(
        (processId, lifetime) -> {
          if (lifetimes.values().stream()
              .anyMatch(other -> !other.equals(lifetime) && hasRunAfterStart(other, lifetime))) {
            fenced.add(processId);
          }
        });
    return fenced;
  }

  private boolean hasRunAfterStart(Lifetime other, Lifetime started) {
    return other.aliveAfterNanos > started.firstSeenNanos
        || (other.aliveAfterNanos > started.startedBeforeNanos
            && bootNanos.getAsLong() - computeMaxAgeNanos(other) > started.startedBeforeNanos);
  }

  /** Includes a suspension of this machine that only its wall clock shows. */
  private long computeMaxAgeNanos(Lifetime admitted) {
    return suspensions.getMonotonicUpperBoundNanos(admitted.aliveAfterNanos)
        - admitted.aliveAfterNanos;
  }

  private Lifetime getLifetime(NodeId node, long processId) {
    Map<Long, Lifetime> lifetimes = processes.computeIfAbsent(node, _ -> new HashMap<>());
    if (lifetimes.size() == MAX_PROCESSES_PER_NODE && !lifetimes.containsKey(processId)) {
      lifetimes
          .values()
          .remove(
              Collections.min(
                  lifetimes.values(), Comparator.comparingLong(known -> known.aliveAfterNanos)));
    }
    Lifetime lifetime = lifetimes.computeIfAbsent(processId, _ -> new Lifetime());
    lifetime.firstSeenNanos = Math.min(lifetime.firstSeenNanos, bootNanos.getAsLong());
    return lifetime;
  }
}
