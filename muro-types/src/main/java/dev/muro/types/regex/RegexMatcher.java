package dev.muro.types.regex;

import dev.muro.common.resource.HeapGuard;
import dev.muro.types.EvaluationContext;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of a {@link Regex} in one text. The JDK's matcher, which is faster, finds where
 * a match starts. It would take the first match there that its backtracking reaches, whereas
 * PostgreSQL takes the longest or the shortest.
 */
public final class RegexMatcher {
  private static final int MIN_WINDOW_LENGTH = 64;

  private final Regex regex;
  private final CharSequence text;
  private final Matcher jdkMatcher;

  /** The start and the end of the match and of each group, or -1. */
  private final int[] bounds;

  private int searchStart;

  /** The distances of all starts of matches from the end, if the JDK cannot find them. */
  private int @Nullable [] startDistances;

  public RegexMatcher(Regex regex, String text, EvaluationContext context) {
    this.regex = regex;
    this.text = new CancellableText(text, context);
    jdkMatcher =
        regex.jdkPattern.matcher(this.text).useTransparentBounds(true).useAnchoringBounds(false);
    bounds = new int[2 * (jdkMatcher.groupCount() + 1)];
  }

  /** Returns whether the text has any match. */
  public boolean hasMatch() {
    return runSearch(() -> findStart() >= 0);
  }

  /** Moves to the next match, or returns false. */
  public boolean findNext() {
    return searchStart <= text.length() && runSearch(this::findMatch);
  }

  public int getStart() {
    return bounds[0];
  }

  public int getEnd() {
    return bounds[1];
  }

  public int getGroupCount() {
    return jdkMatcher.groupCount();
  }

  /** Returns the text of a group, or of the match for 0. */
  public @Nullable String getGroup(int number) {
    return bounds[2 * number] < 0
        ? null
        : text.subSequence(bounds[2 * number], bounds[2 * number + 1]).toString();
  }

  private static boolean runSearch(BooleanSupplier search) {
    try {
      return search.getAsBoolean();
    } catch (StackOverflowError _) {
      throw Regex.createUnsupportedError("a match with this many repetitions of a group");
    }
  }

  private boolean findMatch() {
    int start = findStart();
    if (start < 0) {
      return false;
    }
    if (!regex.root.traits().hasBackReferences()) {
      Arrays.fill(bounds, -1);
      boolean prefersShortest = regex.root.traits().preference() == RegexNode.Preference.SHORTEST;
      bounds[0] = start;
      bounds[1] = start + findLength(start, prefersShortest);
      new GroupAssigner(text, bounds).assignGroups(regex.root, start, getEnd());
    }
    searchStart = Math.max(getEnd(), start + 1);
    return true;
  }

  /** Returns the start of the first match from {@code searchStart} on, or -1. */
  private int findStart() {
    int firstStart = searchStart;
    int start = findPossibleStart();
    while (start >= 0 && regex.root.traits().hasBackReferences() && !matchBackReferences(start)) {
      searchStart = start + 1;
      start = searchStart > text.length() ? -1 : findPossibleStart();
    }
    return start == text.length()
            && regex.root.traits().hasBackReferences()
            && skipsTextEnd(firstStart)
        ? -1
        : start;
  }

  /**
   * With back references, PostgreSQL tries the starts in ranges. Each range ends with the earliest
   * end of a possible match, and no further range begins at the end of the text. Returns whether a
   * search from {@code start} therefore misses an empty match there.
   */
  private boolean skipsTextEnd(int start) {
    int rangeStart = start;
    while (true) {
      int rangeEnd = findEarliestEnd(rangeStart);
      if (rangeEnd == text.length()) {
        return false;
      }
      rangeStart = Character.offsetByCodePoints(text, rangeEnd, 1);
      if (rangeStart == text.length()) {
        return true;
      }
    }
  }

  /** Returns the earliest end of a possible match from {@code start} on, or the end of the text. */
  private int findEarliestEnd(int start) {
    for (long windowLength = 1; ; windowLength *= 2) {
      int limit = (int) Math.min(text.length(), start + windowLength);
      HeapGuard.PROCESS.checkRoomFor((long) (limit - start) * Integer.BYTES);
      int[] starts =
          IntStream.rangeClosed(0, limit - start)
              .filter(distance -> isCharacterBoundary(start + distance))
              .toArray();
      int[] ends = new PositionSearch(text, start, limit).advance(regex.root, starts);
      // An end beyond the limit only completes a surrogate pair, so it is still the earliest.
      if (ends.length > 0 || limit == text.length()) {
        return ends.length > 0 ? start + ends[0] : limit;
      }
    }
  }

  private int findPossibleStart() {
    if (startDistances == null && regex.needsPositionSearch) {
      startDistances = listStartDistances();
    }
    int[] distances = startDistances;
    if (distances == null) {
      try {
        return findStartByBacktracking();
      } catch (StackOverflowError _) {
        // The JDK's matcher recurses once per repetition of a group.
        distances = listStartDistances();
        startDistances = distances;
      }
    }
    int index = findStartIndex(distances);
    return index < 0 ? -1 : text.length() - distances[index];
  }

  /**
   * Returns the index in {@code distances} of the first start from {@code searchStart} on, or -1.
   */
  private int findStartIndex(int[] distances) {
    int index = Arrays.binarySearch(distances, text.length() - searchStart);
    return index < 0 ? -index - 2 : index;
  }

  private int findStartByBacktracking() {
    for (int from = searchStart; jdkMatcher.find(from); from = jdkMatcher.start() + 1) {
      if (isCharacterBoundary(jdkMatcher.start())) {
        return jdkMatcher.start();
      }
    }
    return -1;
  }

  private int[] listStartDistances() {
    int[] ends = PositionSearch.allocateSet(Character.codePointCount(text, 0, text.length()) + 1);
    for (int index = 1; index < ends.length; index++) {
      ends[index] =
          ends[index - 1] + (isCharacterBoundary(text.length() - ends[index - 1] - 1) ? 1 : 2);
    }
    return new PositionSearch(text, text.length(), 0).advance(regex.root, ends);
  }

  private boolean isCharacterBoundary(int position) {
    return position == text.length() || !Character.isLowSurrogate(text.charAt(position));
  }

  /** Looks for a shortest match in a growing window, so that it does not read the whole text. */
  private int findLength(int start, boolean prefersShortest) {
    int windowLength = prefersShortest ? MIN_WINDOW_LENGTH : text.length();
    int limit;
    do {
      limit = Math.min(text.length(), start + windowLength);
      int[] lengths = new PositionSearch(text, start, limit).findLengths(regex.root);
      if (lengths.length > 0) {
        return lengths[prefersShortest ? 0 : lengths.length - 1];
      }
      windowLength *= 2;
    } while (limit < text.length());
    throw new IllegalStateException("the match at " + start + " has no end");
  }

  /**
   * Sets {@code bounds} to the preferred match at {@code start} whose back references hold, if any.
   */
  private boolean matchBackReferences(int start) {
    GroupAssigner assigner = new GroupAssigner(text, bounds);
    IntPredicate isMatch =
        end -> {
          Arrays.fill(bounds, -1);
          bounds[0] = start;
          bounds[1] = end;
          return assigner.assignGroups(regex.root, start, end);
        };
    if (startDistances == null) {
      try {
        return streamJdkEnds(start)
            .filter(end -> assigner.matchesRange(regex.root, start, end))
            .anyMatch(isMatch);
      } catch (StackOverflowError _) {
        // Sets of positions need no stack, but leave more ends to try.
      }
    }
    return Arrays.stream(assigner.listEnds(regex.root, start, text.length())).anyMatch(isMatch);
  }

  /**
   * Returns the ends that the JDK accepts for the match that it has found, the most preferred
   * first.
   */
  private IntStream streamJdkEnds(int start) {
    int limit = jdkMatcher.end();
    IntStream ends;
    if (regex.root.traits().preference() == RegexNode.Preference.SHORTEST) {
      ends = IntStream.rangeClosed(start, text.length()).takeWhile(end -> mayReachEnd(start, end));
    } else {
      for (int step = 1; limit < text.length() && mayReachEnd(start, limit); step *= 2) {
        limit = Math.min(text.length(), limit + step);
      }
      ends = IntStream.iterate(limit, end -> end >= start, end -> end - 1);
    }
    return ends.filter(end -> isCharacterBoundary(end) && jdkMatcher.region(start, end).matches());
  }

  @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
  private boolean mayReachEnd(int start, int end) {
    return !isCharacterBoundary(end)
        || jdkMatcher.region(start, end).matches()
        || jdkMatcher.hitEnd();
  }

  /** Lets a statement be cancelled while the matcher backtracks. */
  private static final class CancellableText implements CharSequence {
    private static final int READS_PER_CHECK = 1 << 16;

    private final String text;
    private final EvaluationContext context;
    private int readCount;

    CancellableText(String text, EvaluationContext context) {
      this.text = text;
      this.context = context;
    }

    @Override
    public char charAt(int index) {
      if (++readCount % READS_PER_CHECK == 0) {
        context.checkCancellation();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
