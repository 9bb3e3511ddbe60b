package dev.muro.types.window;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The functions that OVER can follow. */
public enum WindowFunction {
  ROW_NUMBER,
  RANK,
  DENSE_RANK,
  PERCENT_RANK,
  CUME_DIST,
  NTILE,
  LAG,
  LEAD,
  FIRST_VALUE,
  LAST_VALUE,
  NTH_VALUE,
  /** Any aggregate, over the frame. */
  AGGREGATE;

  /** Returns the function with the lower-case {@code name}, unless that is an aggregate. */
  public static Optional<WindowFunction> findByName(String name) {
    return Arrays.stream(values())
        .filter(function -> function != AGGREGATE && function.getName().equals(name))
        .findFirst();
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
