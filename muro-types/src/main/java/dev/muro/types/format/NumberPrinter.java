package dev.muro.types.format;

import java.util.List;

/** Writes one number by a {@link NumberTemplate}. Each digit and the point take one slot. */
final class NumberPrinter {
  private final List<String> items;
  private final List<String> slots;
  private final boolean isPadded;
  private final boolean isNegative;
  private final StringBuilder output = new StringBuilder();

  /** The characters of the slots from {@code leadingCount} on. */
  private final String digits;

  private final int leadingCount;

  /** The first slot that shows a leading zero, or -1. */
  private final int firstZeroSlot;

  /** The index in {@code digits} after which FM omits zeros, or -1 if it omits none. */
  private final int lastKeptIndex;

  private boolean needsLeadingSign;
  private boolean followsDigit;

  /** {@code number} is already rounded to the template's scale. */
  NumberPrinter(List<String> items, boolean isPadded, int integerCount, String number) {
    this.items = items;
    this.isPadded = isPadded;
    slots = items.stream().filter(NumberPrinter::isSlot).toList();
    isNegative = number.startsWith("-");
    String magnitude = number.substring(isNegative ? 1 : 0);
    int integerLength = (magnitude + ".").indexOf('.');
    leadingCount = Math.max(0, integerCount - integerLength);
    digits =
        integerLength <= integerCount
            ? magnitude
            : "#".repeat(integerCount)
                + "."
                + "#".repeat(Math.max(0, magnitude.length() - integerLength - 1));
    firstZeroSlot = slots.subList(0, integerCount).indexOf("0");
    lastKeptIndex =
        (isPadded || !slots.contains(".") || !digits.contains(".")) ? -1 : findLastKeptIndex();
    needsLeadingSign = !items.contains("MI") && (isNegative || isPadded || items.contains("S"));
  }

  private static boolean isSlot(String item) {
    return NumberTemplate.isDigit(item) || item.equals(".");
  }

  private int findLastKeptIndex() {
    int lastZeroSlot = slots.lastIndexOf("0");
    int index = digits.length() - 1;
    while (digits.charAt(index) == '0' && index + leadingCount > lastZeroSlot) {
      index--;
    }
    return index;
  }

  String printNumber() {
    boolean hasTrailingSign = items.contains("S") && isSignTrailing();
    boolean hasBrackets = items.contains("PR") && needsLeadingSign;
    int usedSlotCount =
        Math.min(slots.size(), leadingCount + digits.length() + (digits.contains(".") ? 0 : 1));
    int slot = 0;
    for (String item : items) {
      if (!isSlot(item)) {
        output.append(formatSymbol(item));
        continue;
      }
      int index = slot - leadingCount;
      if (index >= digits.length() && !isOmitted(index, item)) {
        // PostgreSQL's output ends where the number has no character for a slot.
        break;
      }
      printSlot(slot++, hasTrailingSign);
      if (slot == usedSlotCount && hasTrailingSign) {
        output.append(isNegative ? '-' : '+');
      } else if (slot == usedSlotCount && hasBrackets) {
        output.append(isNegative ? '>' : ' ');
      }
    }
    return output.toString();
  }

  /** S is a trailing sign unless an integer digit follows it. */
  private boolean isSignTrailing() {
    int end = items.contains(".") ? items.indexOf(".") : items.size();
    return items.subList(Math.min(items.indexOf("S"), end), end).stream()
        .noneMatch(NumberTemplate::isDigit);
  }

  private boolean isOmitted(int index, String item) {
    return lastKeptIndex >= 0 && index > lastKeptIndex && !item.equals("0");
  }

  private void printSlot(int slot, boolean hasTrailingSign) {
    int index = slot - leadingCount;
    boolean isLeadingZero = index < 0 && firstZeroSlot >= 0 && slot >= firstZeroSlot;
    boolean isZeroBeforePoint = index == 0 && firstZeroSlot < 0 && digits.startsWith("0.");
    boolean isBlank = (index < 0 && !isLeadingZero) || (isZeroBeforePoint && lastKeptIndex != 1);
    followsDigit = false;
    if (isBlank) {
      output.append(getBlank());
      return;
    }
    if (needsLeadingSign && !hasTrailingSign) {
      output.append(
          isNegative ? (items.contains("PR") ? '<' : '-') : (items.contains("S") ? '+' : ' '));
      needsLeadingSign = false;
    }
    if (!isOmitted(index, slots.get(slot))) {
      char character = isLeadingZero ? '0' : digits.charAt(index);
      output.append(character);
      followsDigit = character != '.' && !isZeroBeforePoint;
    }
  }

  private String formatSymbol(String item) {
    return switch (item) {
      case "," -> followsDigit ? item : getBlank();
      case "L" -> " ";
      case "MI" -> isNegative ? "-" : getBlank();
      case "S", "PR" -> "";
      default -> item.substring(1);
    };
  }

  private String getBlank() {
    return isPadded ? " " : "";
  }
}
