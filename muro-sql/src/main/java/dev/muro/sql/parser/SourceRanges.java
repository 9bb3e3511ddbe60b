package dev.muro.sql.parser;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** The offsets of the call arguments and GROUP BY lists of one parsed text, by identity. */
public final class SourceRanges {
  /** The characters from {@code start} up to {@code end}. */
  public record Range(int start, int end) {}

  private final IdentityHashMap<Object, Range> ranges = new IdentityHashMap<>();

  public @Nullable Range findRange(Object node) {
    return ranges.get(node);
  }

  void recordRange(Object node, int start, int end) {
    ranges.put(node, new Range(start, end));
  }
}
