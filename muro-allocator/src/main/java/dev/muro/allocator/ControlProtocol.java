package dev.muro.allocator;

import dev.muro.allocator.search.Decision;

/** An operator's requests to the global allocator. */
final class ControlProtocol {
  private ControlProtocol() {}

  /** Every request is idempotent. */
  sealed interface Request {}

  /** Reads the stored policy again. With {@code releasesGroups}, no group stays held. */
  record ReloadPolicy(boolean releasesGroups) implements Request {}

  record StartMove(Decision decision) implements Request {}

  record CancelMove(long moveId) implements Request {}

  sealed interface Response {}

  /** The node is not the allocator, is not ready, or the group is moving. */
  record Retry() implements Response {}

  record Done() implements Response {}

  record MoveStarted(long moveId) implements Response {}
}
