package dev.muro.allocator.search;

import dev.muro.common.Span;
import dev.muro.cost.Placement;
import java.util.List;

/**
 * A placement for a group, or for the group without some of its key spaces.
 *
 * @param remainingSpans the keys to split off first, which keep the present placement; empty if the
 *     whole group moves
 * @param movedBytes the size of one copy of the rows that get the placement
 * @param gain the predicted fall of the score; 0 if negligible
 */
record MoveOption(Placement target, List<Span> remainingSpans, long movedBytes, double gain) {}
