package dev.muro.types;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The smallest field that a type such as {@code interval day} keeps. */
public enum IntervalField {
  YEAR(1 << 2),
  MONTH(1 << 1),
  DAY(1 << 3),
  HOUR(1 << 10),
  MINUTE(1 << 11),
  SECOND(1 << 12);

  private static final int FULL_PRECISION = 0xffff;
  private static final int MONTHS_PER_YEAR = 12;

  /** The bit of this field in PostgreSQL's type modifier. */
  private final int mask;

  IntervalField(int mask) {
    this.mask = mask;
  }

  /** Returns the field to which the interval {@code type} is restricted. */
  public static Optional<IntervalField> findRestriction(SqlType type) {
    return type.kind() == TypeKind.INTERVAL && type.hasModifiers()
        ? Arrays.stream(values())
            .filter(field -> field.getTypeModifier() == type.precision())
            .findFirst()
        : Optional.empty();
  }

  /** Returns the modifiers for {@link SqlType#resolveName}, as PostgreSQL's parser has them. */
  public List<Integer> listModifiers() {
    return List.of(mask, FULL_PRECISION);
  }

  int getTypeModifier() {
    return mask << Short.SIZE | FULL_PRECISION;
  }

  public String getKeyword() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns {@code value} without its smaller fields. */
  Interval truncateValue(Interval value) {
    return switch (this) {
      case YEAR -> new Interval(value.months() / MONTHS_PER_YEAR * MONTHS_PER_YEAR, 0, 0);
      case MONTH -> new Interval(value.months(), 0, 0);
      case DAY -> new Interval(value.months(), value.days(), 0);
      case HOUR -> truncateMicros(value, DateTimes.MICROS_PER_HOUR);
      case MINUTE -> truncateMicros(value, DateTimes.MICROS_PER_MINUTE);
      case SECOND -> value;
    };
  }

  private static Interval truncateMicros(Interval value, long unitMicros) {
    return new Interval(value.months(), value.days(), value.micros() / unitMicros * unitMicros);
  }
}
