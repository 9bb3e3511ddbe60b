package dev.muro.types.regex;

import static dev.muro.types.regex.CharacterClasses.WORD;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.regex.RegexNode.Preference;
import dev.muro.types.regex.RegexNode.Repetition;
import dev.muro.types.regex.RegexNode.Sequence;
import dev.muro.types.regex.RegexNode.Traits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses one of PostgreSQL's regular expressions, and translates it into one of the JDK. */
final class RegexParser {
  private static final Pattern EMBEDDED_OPTIONS = Pattern.compile("\\(\\?([a-z]+)\\)");
  private static final Pattern QUANTIFIER =
      Pattern.compile("(?:[*+?]|\\{([0-9]{1,9})(,[0-9]{0,9})?})(\\?)?");
  private static final Pattern QUANTIFIER_START = Pattern.compile("[*+?]|\\{[0-9]");
  private static final Pattern CONSTRAINT = Pattern.compile("([$^]|\\\\[AZmMyY]|\\[\\[:[<>]:]])");
  private static final Pattern LOOKAROUND = Pattern.compile("(\\(\\?<?[=!])");
  private static final Pattern BACK_REFERENCE = Pattern.compile("\\\\([1-9][0-9]{0,8})");
  private static final Pattern COMMENT = Pattern.compile("(\\(\\?#[^)]*\\)?)");
  private static final Pattern EXPANDED_SPACE =
      Pattern.compile("(" + CharacterClasses.SPACE + "+|#[^\\n]*)");

  /**
   * Matches the empty text. The JDK's lookbehind steps back by UTF-16 units unless the pattern has
   * an unescaped supplementary character after its start.
   */
  private static final String CODE_POINT_MODE =
      Character.toString(Character.MIN_SUPPLEMENTARY_CODE_POINT) + "{0}";

  private static final String WORD_START = "(?=" + WORD + ")(?<!" + CODE_POINT_MODE + WORD + ")";
  private static final String WORD_END = "(?!" + WORD + ")(?<=" + CODE_POINT_MODE + WORD + ")";

  private static final int MAX_LOOKAROUND_REPETITIONS = 1 << 24;

  private final RegexLexer lexer;
  private final StringBuilder translation = new StringBuilder();
  private final Map<String, RegexNode> atoms = new HashMap<>();
  private final Map<Integer, RegexNode> closedGroups = new HashMap<>();
  private boolean ignoresCase;
  private boolean excludesNewline;
  private boolean anchorsAtNewline;
  private boolean isLiteral;
  private boolean isExpanded;
  private int groupCount;
  private int lookaroundDepth;
  private final BitSet repeatedGroups = new BitSet();
  private final BitSet nestedRepeatedGroups = new BitSet();
  private boolean needsPositionSearch;

  RegexParser(String pattern, String options) {
    lexer = new RegexLexer(pattern);
    applyOptions(options);
  }

  RegexNode parsePattern() {
    isLiteral = isLiteral || lexer.accept("***=");
    if (!isLiteral) {
      lexer.accept("***:");
      applyOptions(Objects.requireNonNullElse(lexer.acceptMatch(EMBEDDED_OPTIONS), ""));
    }
    if (isLiteral) {
      List<RegexNode> characters = new ArrayList<>();
      while (!lexer.isAtEnd()) {
        characters.add(addAtom(lexer.translateLiteral(ignoresCase), false));
      }
      return Sequence.of(characters);
    }
    RegexNode root = parseAlternation();
    if (!lexer.isAtEnd()) {
      throw Regex.createError("parentheses () not balanced");
    }
    return root;
  }

  Pattern compileTranslation() {
    return Pattern.compile(translation.toString(), Pattern.DOTALL);
  }

  boolean needsPositionSearch() {
    return needsPositionSearch;
  }

  private void applyOptions(String options) {
    for (int index = 0; index < options.length(); index++) {
      char option = options.charAt(index);
      switch (option) {
        case 'g' -> {}
        case 'i', 'c' -> ignoresCase = option == 'i';
        case 'n', 'm', 'p', 's', 'w' -> {
          excludesNewline = option != 's' && option != 'w';
          anchorsAtNewline = option != 's' && option != 'p';
        }
        case 'q' -> isLiteral = true;
        case 'x', 't' -> isExpanded = option == 'x';
        default ->
            throw new MuroException(
                "be".indexOf(option) >= 0
                    ? SqlState.FEATURE_NOT_SUPPORTED
                    : SqlState.INVALID_PARAMETER_VALUE,
                "regular expression option \"" + option + "\" is not supported");
      }
    }
  }

  private RegexNode parseAlternation() {
    List<RegexNode> branches = new ArrayList<>(List.of(parseBranch()));
    while (lexer.accept("|")) {
      translation.append('|');
      branches.add(parseBranch());
    }
    return branches.size() == 1
        ? branches.getFirst()
        : new RegexNode.Alternation(branches, Traits.of(Preference.LONGEST).combineAll(branches));
  }

  private RegexNode parseBranch() {
    List<RegexNode> items = new ArrayList<>();
    for (skipComments(); !lexer.isAtEnd() && !lexer.isAt("|") && !lexer.isAt(")"); skipComments()) {
      items.add(parseItem());
    }
    // PostgreSQL ignores the preference of {1,1} on a last group that has none of its own.
    if (!items.isEmpty()
        && items.getLast() instanceof Repetition last
        && last.minCount() == 1
        && last.maxCount() == 1
        && last.body().traits().needsDivision()
        && last.body().traits().preference() == Preference.NONE) {
      items.set(items.size() - 1, last.body());
    }
    return Sequence.of(items);
  }

  private RegexNode parseItem() {
    String constraint = lexer.acceptMatch(CONSTRAINT);
    if (constraint != null) {
      return addAtom(translateConstraint(constraint), true);
    }
    Matcher reference = lexer.peekMatch(BACK_REFERENCE);
    // Several digits are an octal escape unless the pattern has that many groups.
    if (reference != null && Integer.parseInt(reference.group(1)) <= Math.max(9, groupCount)) {
      return parseBackReference(Integer.parseInt(reference.group(1)));
    }
    String opening = lexer.acceptMatch(LOOKAROUND);
    int firstGroup = groupCount + 1;
    RegexNode item = opening == null ? parseQuantifier(parseAtom()) : parseLookaround(opening);
    if (item instanceof Repetition repetition) {
      needsPositionSearch |= repetition.minCount() > 1 && mayMatchEmptyText(repetition);
      if (repetition.maxCount() > 1) {
        int firstNestedGroup =
            repetition.body() instanceof RegexNode.Group ? firstGroup + 1 : firstGroup;
        nestedRepeatedGroups.set(firstNestedGroup, groupCount + 1);
      }
      repeatedGroups.set(firstGroup, groupCount + 1);
    }
    return item;
  }

  private void skipComments() {
    boolean hasSkipped = true;
    while (hasSkipped) {
      hasSkipped =
          lexer.acceptMatch(COMMENT) != null
              || (isExpanded && lexer.acceptMatch(EXPANDED_SPACE) != null);
    }
  }

  private String translateConstraint(String constraint) {
    return switch (constraint) {
      case "^" -> anchorsAtNewline ? "(?<![^\\n])" : "\\A";
      case "$" -> anchorsAtNewline ? "(?![^\\n])" : "\\z";
      case "\\A" -> "\\A";
      case "\\Z" -> "\\z";
      case "\\m", "[[:<:]]" -> WORD_START;
      case "\\M", "[[:>:]]" -> WORD_END;
      default -> (constraint.equals("\\y") ? "(?:" : "(?!") + WORD_START + "|" + WORD_END + ")";
    };
  }

  private RegexNode parseLookaround(String opening) {
    int start = translation.length();
    lookaroundDepth++;
    parseParenthesized(opening.contains("<") ? opening + CODE_POINT_MODE : opening);
    lookaroundDepth--;
    return new RegexNode.Atom(translation.substring(start), true);
  }

  private RegexNode parseAtom() {
    if (lexer.peekMatch(QUANTIFIER_START) != null) {
      throw Regex.createError("quantifier operand invalid");
    }
    if (lexer.accept("(?:") || (lookaroundDepth > 0 && lexer.accept("("))) {
      return parseParenthesized("(?:");
    }
    if (lexer.accept("(")) {
      int number = ++groupCount;
      RegexNode body = parseParenthesized("(");
      closedGroups.put(number, body);
      return new RegexNode.Group(
          number, body, new Traits(Preference.NONE, false, true, false).combine(body.traits()));
    }
    if (lexer.accept(".")) {
      return addAtom(excludesNewline ? "[^\\n]" : ".", false);
    }
    return addAtom(
        lexer.accept("[")
            ? lexer.translateBrackets(excludesNewline, ignoresCase)
            : lexer.translateCharacter(ignoresCase),
        false);
  }

  private RegexNode parseBackReference(int number) {
    RegexNode body = closedGroups.get(number);
    if (lookaroundDepth > 0 || body == null) {
      throw Regex.createError("invalid backreference number");
    }
    translation
        .append(ignoresCase ? "(?iu:\\" : "(?:\\")
        .append(lexer.acceptMatch(BACK_REFERENCE))
        .append(')');
    RegexNode copy = new Sequence(List.of(body), new Traits(Preference.NONE, false, false, true));

    Repetition oneCopy = new Repetition(copy, 1, 1, copy.traits());
    needsPositionSearch |=
        nestedRepeatedGroups.get(number)
            || (repeatedGroups.get(number) && mayMatchEmptyText(oneCopy));
    // Only the quantifier {0} gives another node than a repetition.
    return parseQuantifier(oneCopy) instanceof Repetition copies
        ? new RegexNode.BackReference(number, copies, ignoresCase)
        : Sequence.of(List.of());
  }

  private static boolean mayMatchEmptyText(Repetition repetition) {
    // Inside a back reference, the search assumes that all constraints hold.
    return new PositionSearch("", 0, 0)
            .findLengths(new RegexNode.BackReference(0, repetition, false))
            .length
        > 0;
  }

  private RegexNode parseParenthesized(String opening) {
    translation.append(opening);
    RegexNode body = parseAlternation();
    if (!lexer.accept(")")) {
      throw Regex.createError("parentheses () not balanced");
    }
    translation.append(')');
    return body;
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    skipComments();
    Matcher quantifier = lexer.peekMatch(QUANTIFIER);
    if (quantifier == null) {
      return atom;
    }
    String text = quantifier.group();
    lexer.accept(text);
    Preference preference = quantifier.group(3) == null ? Preference.LONGEST : Preference.SHORTEST;
    int minCount = text.startsWith("+") ? 1 : 0;
    int maxCount = text.startsWith("?") ? 1 : Repetition.UNBOUNDED;
    if (quantifier.group(1) != null) {
      minCount = Integer.parseInt(quantifier.group(1));
      String upperBound = quantifier.group(2);
      if (upperBound == null) {
        maxCount = minCount;
        preference = Preference.NONE;
      } else if (upperBound.length() > 1) {
        maxCount = Integer.parseInt(upperBound.substring(1));
      }
    }
    // The JDK adds the maximum lengths in a lookbehind, and overflows with unbounded ones.
    translation.append(
        lookaroundDepth > 0 && maxCount == Repetition.UNBOUNDED
            ? "{" + minCount + "," + MAX_LOOKAROUND_REPETITIONS + "}"
            : text);
    return maxCount == 0
        ? Sequence.of(List.of())
        : new Repetition(atom, minCount, maxCount, Traits.of(preference).combine(atom.traits()));
  }

  private RegexNode addAtom(String source, boolean isConstraint) {
    translation.append(source);
    return atoms.computeIfAbsent(source, _ -> new RegexNode.Atom(source, isConstraint));
  }
}
