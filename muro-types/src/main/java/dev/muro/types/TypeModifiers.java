package dev.muro.types;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Enforces the precision, scale or maximum length of a type on its values. */
public final class TypeModifiers {
  /** PostgreSQL rounds a timestamp half away from 2000-01-01. */
  private static final long ROUNDING_ORIGIN_MICROS = 946_684_800_000_000L;

  private TypeModifiers() {}

  /**
   * Returns {@code value} rounded or truncated to fit {@code type}. For an enum type, it turns a
   * label into its value.
   *
   * @param explicit whether a long string is truncated instead of rejected with 22001
   */
  public static Object apply(Object value, SqlType type, boolean explicit) {
    EnumType enumType = type.enumType();
    if (!type.hasModifiers() && enumType == null && type.rowType() == null) {
      return value;
    }
    return switch (value) {
      case BigDecimal number -> Numerics.applyModifiers(number, type);
      case String label when enumType != null -> enumType.parseLabel(label);
      case NamedOid named when enumType != null -> enumType.restoreLabel(named);
      case String text -> applyMaxLength(text, type, explicit);
      case PaddedString padded -> {
        String text = PaddedString.of(applyMaxLength(padded.text(), type, explicit)).text();
        yield new PaddedString(text, type.precision() - text.codePointCount(0, text.length()));
      }
      case Instant instant ->
          DateTimes.toInstant(roundMicros(DateTimes.toEpochMicros(instant), type.precision()));
      case LocalDateTime timestamp ->
          DateTimes.toLocalDateTime(
              roundMicros(DateTimes.toEpochMicros(timestamp), type.precision()));
      case LocalTime time ->
          DateTimes.toTime(
              roundMicros(ROUNDING_ORIGIN_MICROS + DateTimes.toMicros(time), type.precision())
                  - ROUNDING_ORIGIN_MICROS);
      case Interval interval ->
          IntervalField.findRestriction(type).orElseThrow().truncateValue(interval);
      // A key has neither field names nor labels.
      case SqlArray fields when type.kind() == TypeKind.COMPOSITE ->
          fields.isComposite() ? fields : restoreComposite(fields, type);
      case SqlArray array ->
          array.mapElements(element -> apply(element, type.getElementType(), explicit));
      default -> value;
    };
  }

  private static SqlArray restoreComposite(SqlArray fields, SqlType type) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Object field : fields.getElements()) {
      values.add(
          field == null ? null : apply(field, type.getFields().get(values.size()).type(), false));
    }
    return SqlArray.of(requireNonNull(type.rowType()).listFieldNames(), values);
  }

  private static String applyMaxLength(String text, SqlType type, boolean explicit) {
    int maxLength = type.precision();
    if (text.length() <= maxLength || text.codePointCount(0, text.length()) <= maxLength) {
      return text;
    }
    int end = text.offsetByCodePoints(0, maxLength);
    if (!explicit && text.chars().skip(end).anyMatch(character -> character != ' ')) {
      throw new MuroException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
    }
    return text.substring(0, end);
  }

  private static long roundMicros(long epochMicros, int fractionalDigits) {
    if (DateTimes.isInfiniteMicros(epochMicros)) {
      return epochMicros;
    }
    long unitMicros = DateTimes.MICROS_PER_SECOND / Math.powExact(10L, fractionalDigits);
    long offset = epochMicros - ROUNDING_ORIGIN_MICROS;
    return ROUNDING_ORIGIN_MICROS
        + (offset + Long.signum(offset) * (unitMicros / 2)) / unitMicros * unitMicros;
  }
}
