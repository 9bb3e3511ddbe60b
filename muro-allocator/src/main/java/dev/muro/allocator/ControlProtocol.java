package dev.muro.allocator;

import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.Decision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's requests to the global allocator. */
final class ControlProtocol {
  private ControlProtocol() {}

  /** Every request is idempotent. */
  sealed interface Request {}

  /** Reads the stored policy again. With {@code releasesGroups}, no group stays held. */
  record ReloadPolicy(boolean releasesGroups) implements Request {}

  record StartMove(Decision decision) implements Request {}

  record CancelMove(long moveId) implements Request {}

  /** A dry run; without {@code alpha}, for that of the policy. */
  record ProposeLayout(@Nullable Double alpha) implements Request {}

  record PlanCapacity(CapacityPlan.Scenario scenario) implements Request {}

  record ListHeadrooms() implements Request {}

  sealed interface Response {}

  /** The node is not the allocator, is not ready, or the group is moving. */
  record Retry() implements Response {}

  record Proposed(AllocatorControl.Proposal proposal) implements Response {}

  record Done() implements Response {}

  record MoveStarted(long moveId) implements Response {}

  record CapacityPlanned(List<CapacityPlan.NodeUtilization> nodes) implements Response {}

  record HeadroomsListed(List<CapacityPlan.Headroom> headrooms) implements Response {}
}
