package dev.muro.replica.host.admin;

import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupAdminException.Reason;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.host.admin.AdminProtocol.Failed;
import dev.muro.replica.host.admin.AdminProtocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * A change that a leader drives within one term. It keeps no durable state: each step is derived
 * from the group's current state, so a later leader continues where this one stopped.
 */
public interface GroupOperation {
  /** Takes the next step if one is due. Returns the final outcome, or null to be called again. */
  @Nullable Outcome advance();

  default long getCopiedBytes() {
    return 0;
  }

  /** Returns whether the operation must not be aborted yet, because its entry is in the log. */
  default boolean hasPendingProposal() {
    return false;
  }

  /** Called once, after the last {@link #advance}, also when the operation is aborted. */
  default void close() {}

  /** Returns a failure if {@code descriptor} does not have {@code expectedGeneration}. */
  static @Nullable Failed checkGeneration(GroupDescriptor descriptor, long expectedGeneration) {
    if (expectedGeneration == GroupAdmin.ANY_GENERATION
        || expectedGeneration == descriptor.generation()) {
      return null;
    }
    return new Failed(
        Reason.GENERATION_MISMATCH,
        "%s has generation %d, but expectedGeneration is %d"
            .formatted(descriptor.groupId(), descriptor.generation(), expectedGeneration));
  }
}
