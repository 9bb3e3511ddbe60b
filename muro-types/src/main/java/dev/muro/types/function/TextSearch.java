package dev.muro.types.function;

import dev.muro.common.resource.HeapGuard;
import java.util.stream.Stream;

/** Finds a substring in time that is linear in the text, which {@link String#indexOf} is not. */
final class TextSearch {
  /** Up to this length, the worst case of the JDK's search is faster. */
  private static final int MAX_SHORT_LENGTH = 16;

  private final String target;

  /** For each prefix of a long target, the length of its longest proper suffix that is a prefix. */
  private final int[] borderLengths;

  TextSearch(String target) {
    this.target = target;
    HeapGuard.PROCESS.checkRoomFor((long) Integer.BYTES * target.length());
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

  /** Returns the fields of {@code text}, one at a time. An empty target separates none. */
  Stream<String> streamFields(String text) {
    return Stream.iterate(
            findField(text, 0),
            field -> field.start() <= text.length(),
            field -> findField(text, field.end() + Math.max(1, target.length())))
        .map(field -> text.substring(field.start(), field.end()));
  }

  private record Field(int start, int end) {}

  private Field findField(String text, int start) {
    int end = target.isEmpty() ? -1 : findNext(text, start);
    return new Field(start, end < 0 ? text.length() : end);
  }

  private int extendMatch(int matchedLength, char next) {
    int length = matchedLength;
    while (length > 0 && target.charAt(length) != next) {
      length = borderLengths[length - 1];
    }
    return target.charAt(length) == next ? length + 1 : 0;
  }
}
