package dev.muro.simenv;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.common.Membership;
import dev.muro.common.NodeAddress;
import dev.muro.common.NodeId;
import dev.muro.common.VersionRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in one thread on virtual time. The same seed and the same calls give the same run. An
 * exception from a node's task ends the run: it propagates from the {@code run} method.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed, ClusterTopology.createUniform(3, 1));
 * Host host = simulation.getNode(id).start((environment, transport) -> new Host(environment, transport));
 * simulation.runUntil(host::isLeader, Duration.ofSeconds(5));
 * simulation.getNode(id).crash();
 * }</pre>
 */
public final class Simulation {
  private final long seed;
  private final ClusterTopology topology;
  private final Scheduler scheduler = new Scheduler();
  private final RandomGenerator random;
  private final SplittableRandom source;
  private final SimulatedNetwork network;
  private final Map<NodeId, SimulatedNode> nodes = new TreeMap<>();

  /** Creates the nodes of {@code topology}, stopped and with empty disks. */
  public Simulation(long seed, ClusterTopology topology) {
    this.seed = seed;
    this.topology = topology;
    source = new SplittableRandom(seed);
    random = source.split();
    network = new SimulatedNetwork(scheduler, topology, source.split());
    for (NodeId id : topology.getNodeIds()) {
      nodes.put(id, new SimulatedNode(id, scheduler, network, source.split()));
    }
  }

  /**
   * Makes a stopped node with an empty disk a joining member. An unknown {@code siteName} opens a
   * site.
   */
  public NodeId addNode(String siteName) {
    Membership grown =
        topology
            .getMembership()
            .withNewMember(
                siteName + "-joined-" + nodes.size(),
                siteName,
                new NodeAddress("127.0.0.1", nodes.size()),
                Bytes.EMPTY,
                VersionRange.UNKNOWN);
    NodeId id = grown.members().getLast().id();
    nodes.put(id, new SimulatedNode(id, scheduler, network, source.split()));
    topology.update(grown);
    return id;
  }

  public ClusterTopology getTopology() {
    return topology;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedNode getNode(NodeId id) {
    return Objects.requireNonNull(nodes.get(id), () -> "unknown node " + id);
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  /** Returns the test's own random stream, for workloads and faults. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns true time since the start, which no node can see. */
  public long getNowNanos() {
    return scheduler.getNowNanos();
  }

  /** Returns a hash of every event's time and every message so far. */
  public long getTraceHash() {
    return scheduler.getTraceHash();
  }

  /** Schedules an action of the test, which no crash or pause affects. */
  public void schedule(Duration delay, Runnable action) {
    scheduler.schedule(delay.toNanos(), action);
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, and throws AssertionError if it does not within {@code
   * timeout}.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          "the condition did not hold within " + timeout + " with seed " + seed);
    }
  }

  /**
   * Tests {@code condition} after every event, and returns whether it held within {@code timeout}.
   */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long limitNanos = scheduler.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (!scheduler.runNextEvent(limitNanos)) {
        return condition.getAsBoolean();
      }
    }
    return true;
  }

  /** Runs until {@code future} is complete; returns its result or throws its failure. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future, Duration timeout) {
    runUntil(future::isDone, timeout);
    return Futures.await(future);
  }
}
