package dev.muro.types.regex;

import dev.muro.types.regex.RegexNode.Preference;
import dev.muro.types.regex.RegexNode.Repetition;
import dev.muro.types.regex.RegexNode.Sequence;
import dev.muro.types.regex.RegexNode.Traits;
import java.util.Arrays;
import java.util.List;

/**
 * Divides a match among the capturing groups. Earlier parts of the pattern choose first, each the
 * longest or the shortest text with which the rest still matches.
 */
final class GroupAssigner {
  private final CharSequence text;
  private final int[] bounds;

  /** {@code bounds} receives the start and the end of each group. */
  GroupAssigner(CharSequence text, int[] bounds) {
    this.text = text;
    this.bounds = bounds;
  }

  /** Assigns the groups of {@code node}, which matches from {@code start} to {@code end}. */
  void assignGroups(RegexNode node, int start, int end) {
    if (!node.traits().hasGroups()) {
      return;
    }
    switch (node) {
      case RegexNode.Atom _ -> {}
      case RegexNode.Group(int number, RegexNode body, _) -> {
        bounds[2 * number] = start;
        bounds[2 * number + 1] = end;
        assignGroups(body, start, end);
      }
      case RegexNode.Alternation(var branches, _) ->
          assignGroups(
              branches.stream()
                  .filter(branch -> matchesRange(branch, start, end))
                  .findFirst()
                  .orElseThrow(),
              start,
              end);
      case Sequence(var items, _) -> assignSequence(items, start, end);
      case Repetition repetition when repetition.minCount() > 0 ->
          assignGroups(
              repetition.body(),
              findBoundary(repetition.removeIteration(), repetition.body(), start, end),
              end);
      case Repetition repetition -> assignLastIteration(repetition, start, end);
    }
  }

  /** Consecutive items without groups and with one preference choose their text together. */
  private void assignSequence(List<RegexNode> items, int start, int end) {
    int position = start;
    int index = 0;
    while (index < items.size()) {
      int next = Math.max(index + 1, findPlainRunEnd(items, index));
      RegexNode part =
          next == index + 1 ? items.get(index) : Sequence.of(items.subList(index, next));
      int boundary =
          next == items.size()
              ? end
              : findBoundary(part, Sequence.of(items.subList(next, items.size())), position, end);
      assignGroups(part, position, boundary);
      position = boundary;
      index = next;
    }
  }

  private static int findPlainRunEnd(List<RegexNode> items, int startIndex) {
    Traits traits = Traits.PLAIN;
    for (int index = startIndex; index < items.size(); index++) {
      traits = traits.combine(items.get(index).traits());
      if (traits.hasGroups() || traits.isMixed()) {
        return index;
      }
    }
    return items.size();
  }

  /** The iterations of an optional node are not empty, and follow the preference of its body. */
  private void assignLastIteration(Repetition repetition, int start, int end) {
    RegexNode body = repetition.body();
    if (start == end
        && (body.traits().preference() == Preference.SHORTEST || !matchesRange(body, start, end))) {
      return;
    }
    PositionSearch backwards = new PositionSearch(text, end, start);
    Repetition rest = repetition.removeIteration();
    int[] restLengths = backwards.findLengths(rest);
    int lastStart = start;
    int position = start;
    while (position < end) {
      lastStart = position;
      position = chooseBoundary(body, 1, restLengths, position, end);
      if (rest.maxCount() != Repetition.UNBOUNDED) {
        rest = rest.removeIteration();
        restLengths = backwards.findLengths(rest);
      }
    }
    assignGroups(body, lastStart, end);
  }

  private int findBoundary(RegexNode first, RegexNode rest, int start, int end) {
    return chooseBoundary(
        first, 0, new PositionSearch(text, end, start).findLengths(rest), start, end);
  }

  /** Returns the preferred end of {@code first} that leaves one of {@code restLengths}. */
  private int chooseBoundary(
      RegexNode first, int minLength, int[] restLengths, int start, int end) {
    int[] lengths = new PositionSearch(text, start, end).findLengths(first);
    boolean isAscending = first.traits().preference() == Preference.SHORTEST;
    for (int index = 0; index < lengths.length; index++) {
      int length = lengths[isAscending ? index : lengths.length - 1 - index];
      if (length >= minLength && Arrays.binarySearch(restLengths, end - start - length) >= 0) {
        return start + length;
      }
    }
    throw new IllegalStateException(
        "the match from " + start + " to " + end + " cannot be divided");
  }

  private boolean matchesRange(RegexNode node, int start, int end) {
    return Arrays.binarySearch(new PositionSearch(text, start, end).findLengths(node), end - start)
        >= 0;
  }
}
