package dev.muro.engine.slice;

import dev.muro.common.Bytes;
import dev.muro.common.Clock;
import dev.muro.types.Infinities;
import dev.muro.types.KeyCodec;
import dev.muro.types.TypeKind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between the values of a time column of one {@code kind} and the months of UTC. */
record Months(TypeKind kind) {
  static boolean isTime(TypeKind kind) {
    return List.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE).contains(kind);
  }

  static LocalDateTime getNow(Clock clock) {
    Instant now = Instant.EPOCH.plusNanos(clock.getWallNanos()).truncatedTo(ChronoUnit.MICROS);
    return LocalDateTime.ofInstant(now, ZoneOffset.UTC);
  }

  /** Returns null unless {@code value} is a finite date or timestamp. */
  static @Nullable LocalDateTime toDateTime(@Nullable Object value) {
    if (Infinities.isInfinite(value)) {
      return null;
    }
    return switch (value) {
      case Instant instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
      case LocalDateTime dateTime -> dateTime;
      case LocalDate date -> date.atStartOfDay();
      case null, default -> null;
    };
  }

  /** As {@link #toDateTime}, for a bound in the key format, which may be empty. */
  static @Nullable LocalDateTime decodeBound(Bytes bound) {
    return KeyCodec.skipValue(bound, 0) < 0 ? null : toDateTime(KeyCodec.decode(bound).getFirst());
  }

  Bytes encodeTime(LocalDateTime time) {
    Object value =
        switch (kind) {
          case TIMESTAMPTZ -> time.toInstant(ZoneOffset.UTC);
          case DATE -> time.toLocalDate();
          default -> time;
        };
    return KeyCodec.encode(value);
  }

  Bytes encodeStart(YearMonth month) {
    return encodeTime(month.atDay(1).atStartOfDay());
  }

  boolean isMonthStart(Bytes bound) {
    LocalDateTime time = decodeBound(bound);
    return time != null && encodeStart(YearMonth.from(time)).equals(bound);
  }
}
