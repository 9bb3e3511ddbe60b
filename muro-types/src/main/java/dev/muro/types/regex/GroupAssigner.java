package dev.muro.types.regex;

import dev.muro.types.regex.RegexNode.BackReference;
import dev.muro.types.regex.RegexNode.Preference;
import dev.muro.types.regex.RegexNode.Repetition;
import dev.muro.types.regex.RegexNode.Sequence;
import dev.muro.types.regex.RegexNode.Traits;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Divides a match among the capturing groups. Earlier parts of the pattern choose first, each the
 * longest or the shortest text with which the rest still matches. If a back reference then fails,
 * they choose their next text. As in PostgreSQL, each text of a part is divided in only one way.
 */
final class GroupAssigner {
  private final CharSequence text;
  private final int[] bounds;

  /** {@code bounds} receives the start and the end of each group. */
  GroupAssigner(CharSequence text, int[] bounds) {
    this.text = text;
    this.bounds = bounds;
  }

  /**
   * Assigns the groups of {@code node}, for an {@code end} from {@link #listEnds}. Returns false if
   * its back references do not match.
   */
  boolean assignGroups(RegexNode node, int start, int end) {
    if (!node.traits().needsDivision()) {
      return true;
    }
    return switch (node) {
      case RegexNode.Atom _ -> true;
      case BackReference reference -> matchesCopies(reference, start, end);
      case RegexNode.Group(int number, RegexNode body, _) -> {
        bounds[2 * number] = start;
        bounds[2 * number + 1] = end;
        yield assignGroups(body, start, end);
      }
      case RegexNode.Alternation(var branches, _) -> {
        for (RegexNode branch : branches) {
          if (matchesRange(branch, start, end) && assignGroups(branch, start, end)) {
            yield true;
          }
          clearGroups(branch);
        }
        yield false;
      }
      case Sequence(var items, _) -> assignSequence(items, start, end);
      case Repetition repetition when repetition.minCount() == 1 && repetition.maxCount() == 1 ->
          assignGroups(repetition.body(), start, end);
      case Repetition repetition
          when repetition.minCount() > 0 && !node.traits().hasBackReferences() ->
          assignGroups(
              repetition.body(),
              listBoundaries(repetition.removeIterations(1), repetition.body(), start, end)[0],
              end);
      case Repetition repetition ->
          start == end
              ? assignEmptyIteration(repetition, start)
              : assignIterations(repetition, start, end);
    };
  }

  /** Returns where {@code node} may end, from the most preferred position on. */
  int[] listEnds(RegexNode node, int start, int limit) {
    int[] lengths = new PositionSearch(text, start, limit).findLengths(node);
    boolean isAscending = node.traits().preference() == Preference.SHORTEST;
    int[] ends = PositionSearch.allocateSet(lengths.length);
    Arrays.setAll(ends, index -> start + lengths[isAscending ? index : lengths.length - 1 - index]);
    return ends;
  }

  /** Consecutive items without groups and with one preference choose their text together. */
  private boolean assignSequence(List<RegexNode> items, int start, int end) {
    int position = start;
    int index = 0;
    while (true) {
      int next = Math.max(index + 1, findPlainRunEnd(items, index));
      RegexNode part =
          next == index + 1 ? items.get(index) : Sequence.of(items.subList(index, next));
      if (next == items.size()) {
        return assignGroups(part, position, end);
      }
      RegexNode rest = Sequence.of(items.subList(next, items.size()));
      if (part.traits().combine(rest.traits()).hasBackReferences()) {
        return assignByBacktracking(part, rest, position, end);
      }
      int boundary = listBoundaries(part, rest, position, end)[0];
      assignGroups(part, position, boundary);
      position = boundary;
      index = next;
    }
  }

  private boolean assignByBacktracking(RegexNode first, RegexNode rest, int start, int end) {
    for (int boundary : listBoundaries(first, rest, start, end)) {
      if (assignGroups(first, start, boundary) && assignGroups(rest, boundary, end)) {
        return true;
      }
      clearGroups(first);
      clearGroups(rest);
    }
    return false;
  }

  private static int findPlainRunEnd(List<RegexNode> items, int startIndex) {
    Traits traits = Traits.PLAIN;
    for (int index = startIndex; index < items.size(); index++) {
      traits = traits.combine(items.get(index).traits());
      if (traits.needsDivision() || traits.isMixed()) {
        return index;
      }
    }
    return items.size();
  }

  private boolean assignEmptyIteration(Repetition repetition, int position) {
    RegexNode body = repetition.body();
    boolean isOptional = repetition.minCount() == 0;
    if ((isOptional
            ? body.traits().preference() != Preference.SHORTEST
            : repetition.minCount() == 1)
        && matchesRange(body, position, position)
        && assignGroups(body, position, position)) {
      return true;
    }
    clearGroups(body);
    return isOptional;
  }

  /** Searches depth first, by the preference of the body. The groups keep the last iteration. */
  private boolean assignIterations(Repetition repetition, int start, int end) {
    // By iteration count, the distances from the end that no search has failed from yet.
    Map<Integer, BitSet> restLengths = new HashMap<>();
    int[] starts = PositionSearch.allocateSet(end - start + repetition.minCount() + 1);
    starts[0] = start;
    int count = 0;
    while (count >= 0 && starts[count] < end) {
      BitSet untriedLengths =
          restLengths.computeIfAbsent(
              repetition.maxCount() == Repetition.UNBOUNDED
                  ? Math.min(count + 1, repetition.minCount())
                  : count + 1,
              doneCount -> findRestLengths(repetition.removeIterations(doneCount), start, end));
      int position = starts[count];
      int missingCount = repetition.minCount() - count - 1;
      IntPredicate isAllowed =
          boundary ->
              untriedLengths.get(end - boundary)
                  // An iteration is empty only if the minimum cannot be reached otherwise.
                  && (boundary > position || hasAtMostCharacters(position, end, missingCount))
                  && (boundary < end || missingCount <= 0);
      int boundary = assignIteration(repetition.body(), position, end, isAllowed);
      if (boundary < 0) {
        count--;
      } else {
        untriedLengths.clear(end - boundary);
        starts[++count] = boundary;
      }
    }
    return count >= 0;
  }

  private boolean hasAtMostCharacters(int start, int end, int maxCount) {
    return end - start <= 2L * maxCount && Character.codePointCount(text, start, end) <= maxCount;
  }

  private BitSet findRestLengths(RegexNode rest, int start, int end) {
    BitSet lengths = new BitSet();
    Arrays.stream(new PositionSearch(text, end, start).findLengths(rest)).forEach(lengths::set);
    return lengths;
  }

  /** Returns the first allowed end with which {@code body} matches, or -1. */
  private int assignIteration(RegexNode body, int start, int limit, IntPredicate isAllowed) {
    for (int end : listEnds(body, start, limit)) {
      if (isAllowed.test(end)) {
        clearGroups(body);
        if (assignGroups(body, start, end)) {
          return end;
        }
      }
    }
    return -1;
  }

  private boolean matchesCopies(BackReference reference, int start, int end) {
    int groupStart = bounds[2 * reference.number()];
    int groupLength = bounds[2 * reference.number() + 1] - groupStart;
    if (groupLength == 0) {
      return groupStart >= 0 && start == end;
    }
    int copyCount = (end - start) / groupLength;
    if ((end - start) % groupLength != 0
        || copyCount < reference.copies().minCount()
        || copyCount > reference.copies().maxCount()) {
      return false;
    }
    for (int offset = 0;
        offset < end - start;
        offset += Character.charCount(Character.codePointAt(text, start + offset))) {
      int expected = Character.codePointAt(text, groupStart + offset % groupLength);
      int actual = Character.codePointAt(text, start + offset);
      if (reference.ignoresCase()
          ? Character.toLowerCase(expected) != Character.toLowerCase(actual)
          : expected != actual) {
        return false;
      }
    }
    return true;
  }

  private void clearGroups(RegexNode node) {
    switch (node) {
      case RegexNode.Atom _, BackReference _ -> {}
      case RegexNode.Group(int number, RegexNode body, _) -> {
        Arrays.fill(bounds, 2 * number, 2 * number + 2, -1);
        clearGroups(body);
      }
      case RegexNode.Alternation(var branches, _) -> branches.forEach(this::clearGroups);
      case Sequence(var items, _) -> items.forEach(this::clearGroups);
      case Repetition repetition -> clearGroups(repetition.body());
    }
  }

  /** Returns the ends of {@code first} from which {@code rest} may reach {@code end}. */
  private int[] listBoundaries(RegexNode first, RegexNode rest, int start, int end) {
    BitSet restLengths = findRestLengths(rest, start, end);
    return Arrays.stream(listEnds(first, start, end))
        .filter(boundary -> restLengths.get(end - boundary))
        .toArray();
  }

  boolean matchesRange(RegexNode node, int start, int end) {
    return Arrays.binarySearch(new PositionSearch(text, start, end).findLengths(node), end - start)
        >= 0;
  }
}
