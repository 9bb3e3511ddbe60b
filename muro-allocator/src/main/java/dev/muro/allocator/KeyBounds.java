package dev.muro.allocator;

import dev.muro.common.Bytes;
import dev.muro.types.EnumType;
import dev.muro.types.KeyCodec;
import dev.muro.types.NamedOid;
import dev.muro.types.SqlArray;
import dev.muro.types.format.TextFormat;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a bound of storage keys into an SQL condition on the key's columns. */
final class KeyBounds {
  private static final int MAX_FIXED_VALUE_BYTES = 16;

  private KeyBounds() {}

  /**
   * Returns the condition for the keys from {@code suffix} on if {@code isStart}, or else for those
   * below it. Empty if {@code suffix} has no value.
   */
  static Optional<String> formatBound(List<KeyColumn> columns, Bytes suffix, boolean isStart) {
    boolean isPrefixEnd = !hasWholeValues(suffix);
    Optional<Bytes> key = isPrefixEnd ? findPrecedingPrefix(suffix) : Optional.of(suffix);
    if (key.isEmpty()) {
      return Optional.of("true /* and a bound inside a value */");
    }
    List<@Nullable Object> values = KeyCodec.decode(key.get());
    List<Comparison> comparisons =
        IntStream.range(0, Math.min(values.size(), columns.size()))
            .mapToObj(
                index ->
                    new Comparison(
                        columns.get(index),
                        values.get(index),
                        isStart != columns.get(index).descending()))
            .toList();
    // An ancestor's row sorts before a cut among its descendants.
    boolean inclusive = isStart != (isPrefixEnd || comparisons.size() < values.size());
    return comparisons.isEmpty()
        ? Optional.empty()
        : Optional.of(formatLexicographic(comparisons, inclusive));
  }

  private static boolean hasWholeValues(Bytes suffix) {
    int offset = 0;
    while (offset >= 0 && offset < suffix.length()) {
      offset = KeyCodec.skipValue(suffix, offset);
    }
    return offset >= 0;
  }

  /** Returns the whole values whose keys end at {@code end}, as in {@code Span.ofPrefix}. */
  private static Optional<Bytes> findPrecedingPrefix(Bytes end) {
    int lastIndex = end.length() - 1;
    if (end.get(lastIndex) == 0) {
      return Optional.empty();
    }
    return Stream.iterate(
            end.slice(0, lastIndex).concat(Bytes.of((end.get(lastIndex) & 0xff) - 1)),
            prefix -> prefix.concat(Bytes.of(0xff)))
        .limit(MAX_FIXED_VALUE_BYTES + 1)
        .filter(KeyBounds::hasWholeValues)
        .findFirst();
  }

  private static String formatLexicographic(List<Comparison> comparisons, boolean inclusive) {
    Comparison first = comparisons.getFirst();
    if (comparisons.size() == 1) {
      return first.formatOrder(inclusive);
    }
    if (comparisons.stream().allMatch(each -> each.greater == first.greater && !each.hasNull())) {
      return "(%s) %s (%s)"
          .formatted(
              comparisons.stream()
                  .map(each -> each.column.name())
                  .collect(Collectors.joining(", ")),
              first.formatOperator(inclusive),
              comparisons.stream()
                  .map(Comparison::formatLiteral)
                  .collect(Collectors.joining(", ")));
    }
    return "(%s OR %s AND %s)"
        .formatted(
            first.formatOrder(false),
            first.formatEquality(),
            formatLexicographic(comparisons.subList(1, comparisons.size()), inclusive));
  }

  /** Compares {@code column} with {@code value} as keys do: NULL is the greatest value. */
  private record Comparison(KeyColumn column, @Nullable Object value, boolean greater) {
    boolean hasNull() {
      return value == null || column.nullable();
    }

    String formatOperator(boolean inclusive) {
      return (greater ? ">" : "<") + (inclusive ? "=" : "");
    }

    String formatEquality() {
      return column.name() + (value == null ? " IS NULL" : " = " + formatLiteral());
    }

    String formatOrder(boolean inclusive) {
      if (value == null) {
        return greater == inclusive
            ? column.name() + (greater ? " IS NULL" : " IS NOT NULL")
            : String.valueOf(inclusive);
      }
      String condition = column.name() + " " + formatOperator(inclusive) + " " + formatLiteral();
      return greater && column.nullable()
          ? "(%s OR %s IS NULL)".formatted(condition, column.name())
          : condition;
    }

    String formatLiteral() {
      return switch (value) {
        case null -> "NULL";
        case Long _, Boolean _ -> value.toString();
        case BigDecimal number -> number.toPlainString();
        default ->
            "'" + TextFormat.format(restoreLabels(value), ZoneOffset.UTC).replace("'", "''") + "'";
      };
    }

    /** A key holds only the position of an enum label. */
    private Object restoreLabels(Object decoded) {
      EnumType enumType = column.type().enumType();
      if (enumType != null && decoded instanceof NamedOid position) {
        return enumType.labels().stream()
            .filter(label -> NamedOid.ORDER.compare(label, position) == 0)
            .findFirst()
            .orElse(position);
      }
      return decoded instanceof SqlArray array ? array.mapElements(this::restoreLabels) : decoded;
    }
  }
}
