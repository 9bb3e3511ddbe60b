package dev.muro.catalog.postgres;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.NameString;
import java.util.ArrayList;
import java.util.List;

/** A text such as {@code vault.pay(int, numeric(10, 2))}. */
record RoutineSignature(NameString name, List<String> typeNames) {
  /** Fails with 22P02 unless {@code text} ends with one list of types. */
  static RoutineSignature parse(String text) {
    String signature = text.strip();
    List<String> parts = new ArrayList<>();
    int depth = 0;
    int partStart = 0;
    boolean isQuoted = false;
    for (int index = 0; index < signature.length(); index++) {
      char character = signature.charAt(index);
      isQuoted ^= character == '"';
      if (isQuoted) {
        continue;
      }
      depth += character == '(' ? 1 : 0;
      if (depth == 1 && "(,)".indexOf(character) >= 0) {
        parts.add(signature.substring(partStart, index).strip());
        partStart = index + 1;
      }
      if (character == ')' && --depth <= 0) {
        break;
      }
    }
    if (depth != 0 || parts.isEmpty() || partStart != signature.length()) {
      throw new MuroException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "expected a name and its types in parentheses: \"" + text + "\"");
    }
    List<String> typeNames = parts.subList(1, parts.size());
    return new RoutineSignature(
        NameString.parse(parts.getFirst()),
        typeNames.equals(List.of("")) ? List.of() : List.copyOf(typeNames));
  }
}
