package dev.muro.types;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * The values {@code -infinity} and {@code infinity} of date, timestamp and timestamptz.
 *
 * <p>They are the {@code MIN} and {@code MAX} of each Java class, so comparisons need no special
 * case. They are far outside the finite range, so the range checks of {@link DateTimes} reject any
 * result of calendar arithmetic on them.
 */
public final class Infinities {
  private static final long MIN_EPOCH_SECOND = Instant.MIN.getEpochSecond();
  private static final long MAX_EPOCH_SECOND = Instant.MAX.getEpochSecond();

  private Infinities() {}

  /** Returns 1 for {@code infinity}, -1 for {@code -infinity}, and 0 for any other SQL value. */
  public static int getSign(@Nullable Object value) {
    if (value instanceof Instant instant) {
      return getInstantSign(instant);
    }
    if (value instanceof LocalDateTime timestamp) {
      return getDateSign(timestamp.toLocalDate());
    }
    return value instanceof LocalDate date ? getDateSign(date) : 0;
  }

  /** Returns whether {@code value} is an infinite date, timestamp or timestamptz. */
  public static boolean isInfinite(@Nullable Object value) {
    return getSign(value) != 0;
  }

  /** Returns an infinity of {@code kind}, which is date, timestamp or timestamptz. */
  public static Object getValue(TypeKind kind, boolean isPositive) {
    return switch (kind) {
      case DATE -> isPositive ? LocalDate.MAX : LocalDate.MIN;
      case TIMESTAMP -> isPositive ? LocalDateTime.MAX : LocalDateTime.MIN;
      case TIMESTAMPTZ -> isPositive ? Instant.MAX : Instant.MIN;
      default -> throw new IllegalArgumentException("kind=" + kind + " is no date or timestamp");
    };
  }

  /** Returns the infinity of {@code kind} that has the sign of {@code infiniteValue}. */
  public static Object convertValue(Object infiniteValue, TypeKind kind) {
    return getValue(kind, getSign(infiniteValue) > 0);
  }

  static int getInstantSign(Instant instant) {
    long second = instant.getEpochSecond();
    return second == MAX_EPOCH_SECOND ? 1 : second == MIN_EPOCH_SECOND ? -1 : 0;
  }

  static int getDateSign(LocalDate date) {
    return date.equals(LocalDate.MAX) ? 1 : date.equals(LocalDate.MIN) ? -1 : 0;
  }
}
