package dev.muro.types.function;

import java.util.ArrayList;
import java.util.List;

/** Finds a substring in time that is linear in the text, which {@link String#indexOf} is not. */
final class TextSearch {
  /** Up to this length, the worst case of the JDK's search is faster. */
  private static final int MAX_SHORT_LENGTH = 16;

  private final String target;

  /** For each prefix of a long target, the length of its longest proper suffix that is a prefix. */
  private final int[] borderLengths;

  TextSearch(String target) {
    this.target = target;
    borderLengths = new int[target.length() > MAX_SHORT_LENGTH ? target.length() : 0];
    for (int index = 1; index < borderLengths.length; index++) {
      borderLengths[index] = extendMatch(borderLengths[index - 1], target.charAt(index));
    }
  }

  /** Returns the index of the first occurrence in {@code text} from {@code start} on, or -1. */
  int findNext(String text, int start) {
    if (borderLengths.length == 0) {
      return text.indexOf(target, start);
    }
    int matchedLength = 0;
    for (int index = start; index < text.length(); index++) {
      matchedLength = extendMatch(matchedLength, text.charAt(index));
      if (matchedLength == target.length()) {
        return index + 1 - matchedLength;
      }
    }
    return -1;
  }

  /** Splits {@code text} into at most {@code maxCount} fields. An empty target separates none. */
  List<String> splitText(String text, int maxCount) {
    List<String> fields = new ArrayList<>();
    int start = 0;
    for (int end = target.isEmpty() ? -1 : findNext(text, 0);
        end >= 0 && fields.size() + 1 < maxCount;
        end = findNext(text, start)) {
      fields.add(text.substring(start, end));
      start = end + target.length();
    }
    fields.add(text.substring(start));
    return fields;
  }

  private int extendMatch(int matchedLength, char next) {
    int length = matchedLength;
    while (length > 0 && target.charAt(length) != next) {
      length = borderLengths[length - 1];
    }
    return target.charAt(length) == next ? length + 1 : 0;
  }
}
