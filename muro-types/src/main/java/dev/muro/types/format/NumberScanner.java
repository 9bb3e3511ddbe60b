package dev.muro.types.format;

import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.util.List;

/**
 * Reads a number by a {@link NumberTemplate}. As in PostgreSQL, each item of the template consumes
 * about one character, whether or not it matches.
 */
final class NumberScanner {
  private final String text;
  private final List<String> items;
  private final boolean isPadded;
  private final StringBuilder digits = new StringBuilder();
  private String sign = "";
  private int position;
  private int digitCount;

  /** The number of digits read after the decimal point, or -1 before it. */
  private int scale = -1;

  NumberScanner(String text, List<String> items, boolean isPadded) {
    this.isPadded = isPadded;
    this.text = text;
    this.items = items;
  }

  /** Fails with 22003 if the number has more than {@code integerCount} digits before the point. */
  Object readNumber(int integerCount, int fractionCount) {
    for (String item : items) {
      switch (item) {
        case "9", "0", "." -> readDigitOrPoint(!item.equals("."), fractionCount);
        case "," -> position += (isPadded && isAt(0, ",")) ? 1 : 0;
        case "L" -> skipNonNumeric();
        case "MI" -> {
          if (isAt(0, "-")) {
            sign = "-";
            position++;
          } else {
            skipNonNumeric();
          }
        }
        case "S", "PR" -> {}
        default -> position += item.length() - 1;
      }
    }
    int resultScale = Math.max(0, scale);
    return TextFormat.parse(
        sign + digits,
        new SqlType(TypeKind.NUMERIC, integerCount + resultScale, resultScale),
        EvaluationContext.EMPTY);
  }

  private void readDigitOrPoint(boolean acceptsSign, int fractionCount) {
    position += isAt(0, " ") ? 1 : 0;
    if (acceptsSign && digitCount == 0 && readSign(0, items.contains("PR") ? "+-<" : "+-")) {
      position++;
    }
    int previousLength = digits.length();
    if (isAt(0, "0123456789")) {
      if (scale == fractionCount) {
        position++;
        return;
      }
      digits.append(text.charAt(position));
      digitCount++;
      scale += scale < 0 ? 0 : 1;
    } else if (isAt(0, ".") && scale < 0 && items.contains(".")) {
      digits.append('.');
      scale = 0;
    }
    if (digitCount > 0) {
      boolean wasRead = digits.length() > previousLength;
      if (wasRead && items.contains("S")) {
        position += readSign(1, "+-") ? 1 : 0;
      } else if (!wasRead && items.contains("MI")) {
        var _ = readSign(0, "+-");
      }
    }
    position++;
  }

  private boolean readSign(int offset, String signs) {
    if (!sign.isEmpty() || !isAt(offset, signs)) {
      return false;
    }
    sign = isAt(offset, "+") ? "+" : "-";
    return true;
  }

  private void skipNonNumeric() {
    position += isAt(0, "0123456789.,+-") ? 0 : 1;
  }

  private boolean isAt(int offset, String characters) {
    return position + offset < text.length()
        && characters.indexOf(text.charAt(position + offset)) >= 0;
  }
}
