package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Orders, compares and hashes SQL values.
 *
 * <p>A value is null for NULL, or else: Long for every integer type, BigDecimal (with a scale of at
 * least 0) for numeric, Double, String for text, varchar and unknown, {@link PaddedString} for
 * char, Boolean, LocalDate, LocalDateTime for timestamp, Instant for timestamptz, {@link Interval},
 * UUID, Bytes for bytea, Float for real, LocalTime, Long for oid, String for name and "char",
 * {@link NamedOid}, {@link NetworkAddress}, {@link Json} or {@link SqlArray}.
 */
public final class Values {
  /** Bounds the heap that one computed string can take. */
  public static final int MAX_TEXT_LENGTH = 16 * 1024 * 1024;

  private Values() {}

  /**
   * Fails with 54000 if a computed string of {@code length} characters is too long, or with 53200
   * if it does not fit.
   */
  public static void checkTextLength(long length) {
    if (length > MAX_TEXT_LENGTH) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length " + length + " exceeds the limit of " + MAX_TEXT_LENGTH);
    }
    HeapGuard.PROCESS.checkRoomFor(length);
  }

  /** Compares two values of the same Java class. NULL equals NULL and sorts last. */
  public static int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long value -> Long.compare(value, (Long) right);
      case String value -> compareCodePoints(value, (String) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      case Instant value -> value.compareTo((Instant) right);
      case LocalDate value -> value.compareTo((LocalDate) right);
      case LocalDateTime value -> value.compareTo((LocalDateTime) right);
      case Boolean value -> Boolean.compare(value, (Boolean) right);
      // Adding 0.0 turns -0.0 into 0.0.
      case Double value -> Double.compare(value + 0.0, (Double) right + 0.0);
      case Interval value -> value.compareTo((Interval) right);
      case UUID value -> compareUnsigned(value, (UUID) right);
      case Bytes value -> value.compareTo((Bytes) right);
      case PaddedString value -> compareCodePoints(value.text(), ((PaddedString) right).text());
      case Float value -> Float.compare(value + 0.0f, (Float) right + 0.0f);
      case LocalTime value -> value.compareTo((LocalTime) right);
      case NamedOid value -> NamedOid.ORDER.compare(value, (NamedOid) right);
      case NetworkAddress value ->
          value.toSortKey().compareTo(((NetworkAddress) right).toSortKey());
      // Equal text needs no sort key, which not every json value has.
      case Json value ->
          value.equals(right) ? 0 : value.toSortKey().compareTo(((Json) right).toSortKey());
      case SqlArray value -> value.compareTo((SqlArray) right);
      default -> throw createUnsupportedClassError(left);
    };
  }

  /** Returns whether the values are not distinct: NULL equals NULL, and 1.0 equals 1.00. */
  public static boolean areEqual(@Nullable Object left, @Nullable Object right) {
    return left instanceof String text ? text.equals(right) : compare(left, right) == 0;
  }

  /** Returns an object whose {@code equals} and {@code hashCode} agree with {@link #areEqual}. */
  public static @Nullable Object toEqualityKey(@Nullable Object value) {
    return switch (value) {
      case BigDecimal number -> number.stripTrailingZeros();
      case Double number -> number + 0.0;
      case PaddedString padded -> padded.text();
      case Interval interval -> List.of(interval.getWholeDays(), interval.getRemainderMicros());
      case Float number -> number + 0.0f;
      case NamedOid named ->
          named.fraction().isEmpty() ? named.oid() : List.of(named.oid(), named.fraction());
      case NetworkAddress address -> address.toSortKey();
      case Json json -> json.isJsonb() ? json.toSortKey() : json.text();
      case SqlArray array -> {
        List<@Nullable Object> keys = array.mapElements(Values::toEqualityKey).getElements();
        yield array.isZeroBased() ? Map.entry(array.getLowerBound(), keys) : keys;
      }
      case null, default -> value;
    };
  }

  /** Returns a well-mixed hash that agrees with {@link #areEqual} and is equal on all nodes. */
  public static long hash(@Nullable Object value) {
    long bits =
        switch (value) {
          case null -> 0x9e3779b97f4a7c15L;
          case Long number -> number;
          case Instant instant -> DateTimes.toEpochMicros(instant);
          case LocalDate date -> date.toEpochDay();
          case LocalDateTime timestamp -> DateTimes.toEpochMicros(timestamp);
          default -> Objects.hashCode(toEqualityKey(value));
        };
    // The finalizer of MurmurHash3.
    bits = (bits ^ (bits >>> 33)) * 0xff51afd7ed558ccdL;
    bits = (bits ^ (bits >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return bits ^ (bits >>> 33);
  }

  /** Estimates the heap bytes that {@code value} retains, for memory budgets. */
  public static int estimateHeapBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> 40 + text.length();
      case PaddedString padded -> 64 + padded.text().length() + padded.spaceCount();
      case Bytes bytes -> 40 + bytes.length();
      case BigDecimal number -> 40 + number.precision() / 2;
      case NetworkAddress _ -> 104;
      case LocalDateTime _ -> 72;
      case Json json -> 64 + json.text().length();
      case SqlArray array -> {
        long sizeBytes = 80;
        for (Object element : array.getElements()) {
          sizeBytes += 4 + estimateHeapBytes(element);
        }
        yield (int) Math.min(sizeBytes, Integer.MAX_VALUE);
      }
      default -> 24;
    };
  }

  /** Returns {@code value}, or fails with 22003 if it exceeds the integer type {@code kind}. */
  public static long checkIntegerRange(long value, TypeKind kind) {
    if ((kind == TypeKind.INT4 && value != (int) value)
        || (kind == TypeKind.INT2 && value != (short) value)) {
      throw createOutOfRangeError(kind);
    }
    return value;
  }

  /** Returns {@code value} as an oid, which wraps a negative integer, or fails with 22003. */
  public static long checkOidRange(long value) {
    if (value < Integer.MIN_VALUE || value >= 1L << Integer.SIZE) {
      throw createOutOfRangeError(TypeKind.OID);
    }
    return Integer.toUnsignedLong((int) value);
  }

  /** Creates the error 22003 for a result that exceeds {@code kind}. */
  public static MuroException createOutOfRangeError(TypeKind kind) {
    return new MuroException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, kind.getSqlName() + " out of range");
  }

  /** Creates the error for an object that is not a SQL value, which is a bug in the caller. */
  public static IllegalArgumentException createUnsupportedClassError(Object value) {
    return new IllegalArgumentException(value.getClass() + " is not the class of a SQL value");
  }

  private static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static int compareUnsigned(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }
}
