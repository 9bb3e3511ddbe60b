package dev.muro.engine.feed;

import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.Span;
import java.util.List;

/**
 * Asks a node for a page of the {@link ValueHistory}s in its replicas.
 *
 * @param spansByGroup normalized spans, of one group in each list
 * @param afterTimestamp the timestamp just below the range
 * @param includesUnchanged whether the keys without a version in the range are requested too
 * @param pageBytes the size after which the page ends
 */
record HistoryRequest(
    List<List<Span>> spansByGroup,
    long afterTimestamp,
    long timestamp,
    boolean includesUnchanged,
    int pageBytes) {
  /** The answer to a request. */
  sealed interface Response {}

  /**
   * A page of histories.
   *
   * @param histories a compressed sequence of them, so that the node loops only copy it
   * @param remainingSpans what a full page lacks
   * @param unavailableSpans those of the groups that the node cannot serve now
   */
  record Page(Bytes histories, List<Span> remainingSpans, List<Span> unavailableSpans)
      implements Response {}

  /** A group may have collected versions of the range. */
  record Collected(GroupId group) implements Response {}

  /** The history of one key does not fit in a message. A shorter range has fewer versions. */
  record RangeTooLong() implements Response {}
}
