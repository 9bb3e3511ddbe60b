package dev.muro.allocator;

import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.moves.MoveStep;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.Decision;
import dev.muro.allocator.search.LayoutProposal;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.GroupDirectory;
import dev.muro.replica.GroupRoute;
import dev.muro.replica.Layout;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lets an operator at any node instruct the global allocator. Requests follow its failover.
 * Thread-safe. Cancelling a returned future ends the wait, but not a move that has started.
 */
public final class AllocatorControl {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RPC_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Covers an allocator's failover, and a short move of the same group. */
  private static final long ACCEPT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Covers the gossip that tells this node's directory of a move. */
  private static final long DIRECTORY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A copy of the largest group over the slowest link ends sooner. */
  private static final long MOVE_TIMEOUT_NANOS = TimeUnit.DAYS.toNanos(7);

  /** The result of a dry run on the present traffic of {@code operationsPerSecond}. */
  public record Proposal(List<LayoutProposal.Part> parts, double operationsPerSecond) {}

  private final Environment environment;
  private final ClusterTopology topology;
  private final Rpc<ControlProtocol.Request, ControlProtocol.Response> rpc;
  private final GroupDirectory directory;
  private final AllocatorStore store;

  AllocatorControl(
      Environment environment,
      ClusterTopology topology,
      Rpc<ControlProtocol.Request, ControlProtocol.Response> rpc,
      AllocatorDependencies dependencies) {
    this.environment = environment;
    this.topology = topology;
    this.rpc = rpc;
    this.directory = dependencies.directory();
    this.store = dependencies.store();
  }

  public long getWallNanos() {
    return environment.clock().getWallNanos();
  }

  public CompletableFuture<AllocatorPolicy> readPolicy() {
    return store.readPolicy();
  }

  /** Changes the policy, and completes once the allocator follows it. */
  public CompletableFuture<Void> updatePolicy(UnaryOperator<AllocatorPolicy> change) {
    return store.updatePolicy(change).thenCompose(_ -> reloadPolicy());
  }

  /** Completes once the allocator follows the stored policy and uncommitted constraints. */
  CompletableFuture<Void> reloadPolicy() {
    return sendUntilAccepted(new ControlProtocol.ReloadPolicy(false)).thenAccept(_ -> {});
  }

  /** Returns the publisher for one transaction. */
  public ConstraintPublisher createConstraintPublisher() {
    return new ConstraintPublisher(environment, store, this);
  }

  /** Ends a pause, and returns the groups of forced and cancelled moves to the allocator. */
  public CompletableFuture<Void> resumeAllocator() {
    return store
        .updatePolicy(policy -> policy.withPaused(false))
        .thenCompose(_ -> sendUntilAccepted(new ControlProtocol.ReloadPolicy(true)))
        .thenAccept(_ -> {});
  }

  /**
   * Returns the layout that the search aims at with {@code alpha}, or with the policy's if null.
   */
  public CompletableFuture<Proposal> proposeLayout(@Nullable Double alpha) {
    return sendUntilAccepted(new ControlProtocol.ProposeLayout(alpha))
        .thenApply(response -> ((ControlProtocol.Proposed) response).proposal());
  }

  /** See {@link CapacityPlan#predictUtilization}. */
  public CompletableFuture<List<CapacityPlan.NodeUtilization>> planCapacity(
      CapacityPlan.Scenario scenario) {
    topology.requireActive(ClusterFeature.ALLOCATOR_MEASUREMENTS);
    return sendUntilAccepted(new ControlProtocol.PlanCapacity(scenario))
        .thenApply(response -> ((ControlProtocol.CapacityPlanned) response).nodes());
  }

  /** Returns how far the rate of each site with requests can rise, also after its loss. */
  public CompletableFuture<List<CapacityPlan.Headroom>> listHeadrooms() {
    topology.requireActive(ClusterFeature.ALLOCATOR_MEASUREMENTS);
    return sendUntilAccepted(new ControlProtocol.ListHeadrooms())
        .thenApply(response -> ((ControlProtocol.HeadroomsListed) response).headrooms());
  }

  /**
   * Returns a warning if {@code peak} would saturate a node, also with its site lost. It is empty
   * too if the allocator cannot tell within a few seconds.
   */
  public CompletableFuture<Optional<String>> checkPeak(AllocatorPolicy.Peak peak) {
    SiteId lostSite = topology.getSites().size() < 3 ? null : peak.site();
    return findOverload(new CapacityPlan.Scenario(peak.site(), peak.operationsPerSecond(), null))
        .thenCombine(
            findOverload(
                new CapacityPlan.Scenario(peak.site(), peak.operationsPerSecond(), lostSite)),
            (withSite, withoutSite) -> withSite.or(() -> withoutSite));
  }

  /** Returns the warnings of {@link #checkPeak} for the highest coming peak of each site. */
  public CompletableFuture<List<String>> checkAnnouncedPeaks() {
    return store
        .readPolicy()
        .thenCompose(
            policy -> {
              Map<SiteId, AllocatorPolicy.Peak> highest = new TreeMap<>();
              policy.peaks().stream()
                  .filter(
                      peak ->
                          peak.endNanos() > getWallNanos()
                              && topology.getSites().contains(peak.site()))
                  .sorted(Comparator.comparingDouble(AllocatorPolicy.Peak::operationsPerSecond))
                  .forEach(peak -> highest.put(peak.site(), peak));
              return Futures.collectAll(highest.values().stream().map(this::checkPeak).toList());
            })
        .thenApply(warnings -> warnings.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<String>> findOverload(CapacityPlan.Scenario scenario) {
    if (!topology.isActive(ClusterFeature.ALLOCATOR_MEASUREMENTS)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return pollUntilPresent(
            () -> sendRequest(new ControlProtocol.PlanCapacity(scenario)),
            DIRECTORY_TIMEOUT_NANOS,
            "the allocator is unreachable")
        .handle(
            (response, _) ->
                response instanceof ControlProtocol.CapacityPlanned(var nodes)
                    ? nodes.stream()
                        .filter(node -> !node.fits())
                        .findFirst()
                        .map(node -> describeOverload(scenario, node))
                    : Optional.empty());
  }

  private String describeOverload(
      CapacityPlan.Scenario scenario, CapacityPlan.NodeUtilization node) {
    return String.format(
        Locale.ROOT,
        "The peak of %.0f operations/s at %s does not fit%s: node %s would need %.0f%% of its cores.",
        scenario.operationsPerSecond(),
        topology.getSiteName(scenario.site()),
        scenario.lostSite() == null ? "" : " if that site is lost",
        topology.getNode(node.node()).name(),
        100 * node.utilization());
  }

  /** Starts {@code decision} as soon as its groups are idle, and returns the move's identifier. */
  public CompletableFuture<Long> startMove(Decision decision) {
    return sendUntilAccepted(new ControlProtocol.StartMove(decision))
        .thenApply(response -> ((ControlProtocol.MoveStarted) response).moveId());
  }

  /** Returns the record of the move once it has ended, or fails with 42704 if there is none. */
  public CompletableFuture<MoveRecord> awaitMove(long moveId) {
    return pollUntilPresent(
        () -> findOutcome(moveId), MOVE_TIMEOUT_NANOS, "move " + moveId + " has not ended");
  }

  /** Cancels the move and returns its record, whose state is DONE if it was too late. */
  public CompletableFuture<MoveRecord> cancelMove(long moveId) {
    return pollUntilPresent(
        () ->
            sendRequest(new ControlProtocol.CancelMove(moveId))
                .thenCompose(_ -> findOutcome(moveId)),
        ACCEPT_TIMEOUT_NANOS,
        "move " + moveId + " has not ended its present step");
  }

  /** Completes when this node's directory shows the result of {@code decision}, or soon anyway. */
  public CompletableFuture<Void> awaitDirectory(Decision decision) {
    Supplier<CompletableFuture<Optional<GroupRoute>>> check =
        () -> {
          Layout layout = directory.getLayout();
          return CompletableFuture.completedFuture(
              Optional.ofNullable(layout.findGroup(decision.groupId()))
                  .filter(
                      group ->
                          MoveStep.findNext(decision.action(), group, layout, topology, _ -> true)
                              instanceof MoveStep.Done));
        };
    // An election may have undone the move already.
    return pollUntilPresent(check, DIRECTORY_TIMEOUT_NANOS, "the directory is stale")
        .handle((_, _) -> null);
  }

  private CompletableFuture<Optional<MoveRecord>> findOutcome(long moveId) {
    return store
        .findMove(moveId)
        .handle(
            (move, failure) -> {
              if (failure != null) {
                return Optional.empty();
              }
              if (move.isEmpty()) {
                throw new MuroException(
                    SqlState.UNDEFINED_OBJECT, "move " + moveId + " does not exist");
              }
              return move.filter(record -> record.state() != MoveRecord.State.RUNNING);
            });
  }

  private CompletableFuture<ControlProtocol.Response> sendUntilAccepted(
      ControlProtocol.Request request) {
    return pollUntilPresent(
        () -> sendRequest(request),
        ACCEPT_TIMEOUT_NANOS,
        "the allocator or a group's leader is unreachable, or another move of the group is running"
            + " (see muro.moves)");
  }

  /** The result is empty if the request must be repeated. */
  private CompletableFuture<Optional<ControlProtocol.Response>> sendRequest(
      ControlProtocol.Request request) {
    GroupRoute systemGroup = directory.getLayout().findGroup(GroupDescriptor.SYSTEM_GROUP);
    if (systemGroup == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return rpc.call(systemGroup.leader(), request, TrafficClass.QUERY, RPC_TIMEOUT_NANOS)
        .handle(
            (response, _) ->
                Optional.ofNullable(response)
                    .filter(other -> !(other instanceof ControlProtocol.Retry)));
  }

  private <T> CompletableFuture<T> pollUntilPresent(
      Supplier<CompletableFuture<Optional<T>>> attempt, long timeoutNanos, String timeoutMessage) {
    CompletableFuture<T> result = new CompletableFuture<>();
    environment
        .loop()
        .execute(
            () ->
                pollOnce(
                    attempt,
                    result,
                    environment.clock().getMonotonicNanos() + timeoutNanos,
                    timeoutMessage));
    return result;
  }

  private <T> void pollOnce(
      Supplier<CompletableFuture<Optional<T>>> attempt,
      CompletableFuture<T> result,
      long deadlineNanos,
      String timeoutMessage) {
    Futures.logFailure(
        attempt
            .get()
            .whenCompleteAsync(
                (value, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(Futures.unwrap(failure));
                  } else if (value.isPresent()) {
                    result.complete(value.get());
                  } else if (environment.clock().getMonotonicNanos() > deadlineNanos) {
                    result.completeExceptionally(
                        new MuroException(SqlState.OBJECT_IN_USE, timeoutMessage));
                  } else if (!result.isDone()) {
                    environment
                        .loop()
                        .schedule(
                            POLL_INTERVAL_NANOS,
                            () -> pollOnce(attempt, result, deadlineNanos, timeoutMessage));
                  }
                },
                environment.loop()));
  }
}
