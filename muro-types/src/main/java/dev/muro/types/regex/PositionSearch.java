package dev.muro.types.regex;

import dev.muro.common.CancellationScope;
import dev.muro.common.resource.HeapGuard;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds all positions that a node reaches in a text, forwards or backwards. It advances sets of
 * positions, so it neither backtracks nor recurses per repetition. A set is an ascending array of
 * distances from {@code origin}. For a node with back references it can have further positions.
 */
final class PositionSearch {
  private static final int[] ORIGIN = {0};

  private final CharSequence text;
  private final int origin;
  private final int maxDistance;
  private final boolean isBackward;
  private int backReferenceDepth;

  /** Creates a search from {@code origin} towards {@code limit}, which may precede it. */
  PositionSearch(CharSequence text, int origin, int limit) {
    this.text = text;
    this.origin = origin;
    maxDistance = Math.abs(limit - origin);
    isBackward = limit < origin;
  }

  /** Returns the lengths of the matches of {@code node} at the origin. */
  int[] findLengths(RegexNode node) {
    return advance(node, ORIGIN);
  }

  /** Returns where the matches of {@code node} end that begin at one of {@code distances}. */
  int[] advance(RegexNode node, int[] distances) {
    if (distances.length == 0) {
      return distances;
    }
    return switch (node) {
      case RegexNode.Atom atom ->
          atom.isConstraint() && backReferenceDepth > 0
              ? distances
              : advanceOverAtom(atom, distances);
      case RegexNode.BackReference reference -> {
        // Nested references to constraints read no text, and so would not be cancelled.
        CancellationScope.checkCancellation();
        backReferenceDepth++;
        int[] results = advanceRepeatedly(reference.copies(), distances);
        backReferenceDepth--;
        yield results;
      }
      case RegexNode.Group group -> advance(group.body(), distances);
      case RegexNode.Repetition repetition -> advanceRepeatedly(repetition, distances);
      case RegexNode.Sequence(var items, _) -> {
        int[] current = distances;
        for (RegexNode item : isBackward ? items.reversed() : items) {
          current = advance(item, current);
        }
        yield current;
      }
      case RegexNode.Alternation(var branches, _) -> {
        Union union = new Union(distances[0]);
        branches.forEach(branch -> union.addDistances(advance(branch, distances)));
        yield union.toArray();
      }
    };
  }

  private int[] advanceOverAtom(RegexNode.Atom atom, int[] distances) {
    int[] results = allocateSet(distances.length);
    int count = 0;
    for (int distance : distances) {
      int position = isBackward ? origin - distance : origin + distance;
      if (atom.isConstraint()) {
        if (atom.getPattern()
            .matcher(text)
            .region(position, text.length())
            .useTransparentBounds(true)
            .useAnchoringBounds(false)
            .lookingAt()) {
          results[count++] = distance;
        }
      } else if (distance < maxDistance) {
        int codePoint =
            isBackward
                ? Character.codePointBefore(text, position)
                : Character.codePointAt(text, position);
        if (atom.matchesCharacter(codePoint)) {
          results[count++] = distance + Character.charCount(codePoint);
        }
      }
    }
    return truncateSet(results, count);
  }

  private int[] advanceRepeatedly(RegexNode.Repetition repetition, int[] distances) {
    int[] frontier = distances;
    for (int count = 0; count < repetition.minCount(); count++) {
      int[] next = advance(repetition.body(), frontier);
      if (Arrays.equals(next, frontier)) {
        return next;
      }
      frontier = next;
    }
    // A position is reached first with the fewest iterations, so it is expanded only once.
    Union reached = new Union(distances[0]);
    reached.addDistances(frontier);
    for (int count = repetition.minCount();
        count < repetition.maxCount() && frontier.length > 0;
        count++) {
      frontier = reached.addDistances(advance(repetition.body(), frontier));
    }
    return reached.toArray();
  }

  static int[] allocateSet(int size) {
    HeapGuard.PROCESS.checkRoomFor((long) size * Integer.BYTES);
    return new int[size];
  }

  private static int[] truncateSet(int[] distances, int count) {
    return count == distances.length ? distances : Arrays.copyOf(distances, count);
  }

  /** A growing set of distances, none of which is below {@code base}. */
  private static final class Union {
    private final int base;
    private final BitSet members = new BitSet();

    Union(int base) {
      this.base = base;
    }

    /** Adds {@code distances}, and returns those that are new. */
    int[] addDistances(int[] distances) {
      int[] added = allocateSet(distances.length);
      int count = 0;
      for (int distance : distances) {
        if (!members.get(distance - base)) {
          members.set(distance - base);
          added[count++] = distance;
        }
      }
      return truncateSet(added, count);
    }

    int[] toArray() {
      int[] distances = allocateSet(members.cardinality());
      int member = -1;
      for (int index = 0; index < distances.length; index++) {
        member = members.nextSetBit(member + 1);
        distances[index] = base + member;
      }
      return distances;
    }
  }
}
