package dev.muro.schema.sequence;

import dev.muro.catalog.SequenceDescriptor;
import dev.muro.replica.GroupRoute;
import dev.muro.schema.sequence.SequenceCounters.Block;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of the sequence service. */
final class SequenceProtocol {
  private SequenceProtocol() {}

  /** A message to the sequence service of a node. */
  sealed interface Request {}

  /** The answer to a {@link Request}. */
  sealed interface Response {}

  /** Asks a node to discard its blocks from before {@code epoch}, or all if that is null. */
  record Invalidation(long counterId, @Nullable Long epoch) implements Request {}

  /**
   * Applies {@code returns} in order, and then asks for one grant for each of {@code counts}.
   *
   * @param catalogVersion the version of a catalog that contains {@code sequence}
   */
  record TakeValues(
      SequenceDescriptor sequence,
      long catalogVersion,
      List<ValueReturn> returns,
      List<Long> counts)
      implements Request {}

  /** Asks a node to issue no more values under the lease {@code leaseId}. Idempotent. */
  record ReleaseLease(long counterId, long leaseId) implements Request {}

  /** Answers {@link Invalidation}. */
  record UnusedBlocks(List<Block> blocks) implements Response {}

  /** Answers {@link TakeValues}. After a failure it lacks the last grants, whose callers retry. */
  record Granted(List<Grant> grants) implements Response {}

  /** Answers {@link TakeValues} at a node that does not lead the counter's group. */
  record NotLeader(GroupRoute route) implements Response {}

  /** Answers {@link TakeValues} if the counter's fence requires {@code minimumVersion}. */
  record Fenced(long minimumVersion) implements Response {}

  /** Answers {@link ReleaseLease}. {@code position} is null if the node has no such lease. */
  record Released(@Nullable Position position) implements Response {}

  /** The last issued {@code value} of {@code definition}, or its next unless {@code isCalled}. */
  record Position(SequenceDescriptor definition, long value, boolean isCalled) {}

  /**
   * {@code count} consecutive values. They are fewer than requested if they end at the sequence's
   * bound, and none if it is exhausted.
   *
   * @param previousId the grant that is the last one again if all these values are returned
   * @param previousCount the values of that grant that were not returned
   */
  record Grant(long id, long firstValue, long count, long previousId, long previousCount) {
    static final Grant EMPTY = new Grant(0, 0, 0, 0, 0);
  }

  /**
   * Returns the values of {@code grant} after the first {@code keptCount}, unless a later value is
   * in use. Idempotent.
   */
  record ValueReturn(Grant grant, long keptCount) {}
}
