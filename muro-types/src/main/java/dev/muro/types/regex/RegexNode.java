package dev.muro.types.regex;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A part of a parsed regular expression. */
sealed interface RegexNode {
  Traits traits();

  /** Which of several possible matches a node takes. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /**
   * What decides how a match is divided.
   *
   * @param isMixed whether the node has parts of both preferences
   */
  record Traits(
      Preference preference, boolean isMixed, boolean hasGroups, boolean hasBackReferences) {
    static final Traits PLAIN = of(Preference.NONE);

    static Traits of(Preference preference) {
      return new Traits(preference, false, false, false);
    }

    /** Returns whether the parts of the node need bounds of their own. */
    boolean needsDivision() {
      return hasGroups || hasBackReferences;
    }

    /** Returns the traits of both, with the first preference. */
    Traits combine(Traits next) {
      boolean conflicts =
          preference != Preference.NONE
              && next.preference != Preference.NONE
              && preference != next.preference;
      return new Traits(
          preference == Preference.NONE ? next.preference : preference,
          isMixed || next.isMixed || conflicts,
          hasGroups || next.hasGroups,
          hasBackReferences || next.hasBackReferences);
    }

    Traits combineAll(List<RegexNode> nodes) {
      Traits result = this;
      for (RegexNode node : nodes) {
        result = result.combine(node.traits());
      }
      return result;
    }
  }

  /** Nodes that match one after the other. */
  record Sequence(List<RegexNode> items, Traits traits) implements RegexNode {
    static Sequence of(List<RegexNode> items) {
      return new Sequence(items, Traits.PLAIN.combineAll(items));
    }
  }

  /** Alternatives, of which the earlier wins if several match the same text. */
  record Alternation(List<RegexNode> branches, Traits traits) implements RegexNode {}

  /** A capturing group. */
  record Group(int number, RegexNode body, Traits traits) implements RegexNode {}

  /**
   * Copies of the text that group {@code number} has matched.
   *
   * @param copies repeats the group's pattern, which matches each copy if its constraints are
   *     ignored
   */
  record BackReference(int number, Repetition copies, boolean ignoresCase) implements RegexNode {
    @Override
    public Traits traits() {
      return copies.traits();
    }
  }

  /** A quantified node. */
  record Repetition(RegexNode body, int minCount, int maxCount, Traits traits)
      implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Returns the repetition that remains after {@code count} iterations. */
    Repetition removeIterations(int count) {
      return new Repetition(
          body,
          Math.max(0, minCount - count),
          maxCount == UNBOUNDED ? UNBOUNDED : maxCount - count,
          traits);
    }
  }

  /** One character, or a constraint that takes none, in the JDK's syntax. Thread-safe. */
  final class Atom implements RegexNode {
    private static final int ASCII_COUNT = 128;

    private final String source;
    private final boolean isConstraint;

    /**
     * Filled on demand, like {@code pattern}. Threads race benignly, as they store equal values.
     */
    private final @Nullable Boolean[] asciiResults = new Boolean[ASCII_COUNT];

    private volatile @Nullable Pattern pattern;

    Atom(String source, boolean isConstraint) {
      this.source = source;
      this.isConstraint = isConstraint;
    }

    @Override
    public Traits traits() {
      return Traits.PLAIN;
    }

    boolean isConstraint() {
      return isConstraint;
    }

    Pattern getPattern() {
      Pattern compiled = pattern;
      if (compiled == null) {
        compiled = Pattern.compile(source, Pattern.DOTALL);
        pattern = compiled;
      }
      return compiled;
    }

    boolean matchesCharacter(int codePoint) {
      Boolean result = codePoint < ASCII_COUNT ? asciiResults[codePoint] : null;
      if (result == null) {
        result = getPattern().matcher(Character.toString(codePoint)).matches();
        if (codePoint < ASCII_COUNT) {
          asciiResults[codePoint] = result;
        }
      }
      return result;
    }
  }
}
