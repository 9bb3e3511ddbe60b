package dev.muro.common;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Set operations on span lists. Every result is normalized: sorted, disjoint and not adjacent. */
public final class SpanSets {
  private SpanSets() {}

  /** Sorts {@code spans}, drops empty ones and merges those that overlap or are adjacent. */
  public static List<Span> normalize(List<Span> spans) {
    List<Span> sorted = new ArrayList<>(spans);
    sorted.sort(Comparator.comparing(Span::start));
    List<Span> merged = new ArrayList<>();
    for (Span span : sorted) {
      if (span.isEmpty()) {
        continue;
      }
      if (merged.isEmpty() || merged.getLast().end().compareTo(span.start()) < 0) {
        merged.add(span);
      } else if (merged.getLast().end().compareTo(span.end()) < 0) {
        merged.add(new Span(merged.removeLast().start(), span.end()));
      }
    }
    return List.copyOf(merged);
  }

  /** Returns the keys that are in {@code left} or in {@code right}. */
  public static List<Span> union(List<Span> left, List<Span> right) {
    List<Span> all = new ArrayList<>(left);
    all.addAll(right);
    return normalize(all);
  }

  /** Returns the keys that are in {@code left} and not in {@code right}. */
  public static List<Span> subtract(List<Span> left, List<Span> right) {
    List<Span> removed = normalize(right);
    List<Span> result = new ArrayList<>();
    int firstIndex = 0;
    for (Span span : normalize(left)) {
      Bytes start = span.start();
      while (firstIndex < removed.size() && removed.get(firstIndex).end().compareTo(start) <= 0) {
        firstIndex++;
      }
      for (Span hole : removed.subList(firstIndex, removed.size())) {
        if (hole.start().compareTo(span.end()) >= 0) {
          break;
        }
        if (start.compareTo(hole.start()) < 0) {
          result.add(new Span(start, hole.start()));
        }
        start = hole.end();
      }
      if (start.compareTo(span.end()) < 0) {
        result.add(new Span(start, span.end()));
      }
    }
    return List.copyOf(result);
  }

  /** Returns the keys that are in both {@code left} and {@code right}. */
  public static List<Span> intersect(List<Span> left, List<Span> right) {
    return subtract(left, subtract(left, right));
  }

  /**
   * Returns the first index of {@code sorted}, whose spans are disjoint, that ends above {@code
   * key}.
   */
  public static <T> int findFirstEndingAbove(List<T> sorted, Function<T, Span> getSpan, Bytes key) {
    int low = 0;
    for (int high = sorted.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getSpan.apply(sorted.get(middle)).end().compareTo(key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the element of {@code normalizedSpans} that contains {@code key}, or null. */
  public static @Nullable Span findContaining(List<Span> normalizedSpans, Bytes key) {
    int low = 0;
    int high = normalizedSpans.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Span span = normalizedSpans.get(middle);
      if (key.compareTo(span.start()) < 0) {
        high = middle - 1;
      } else if (key.compareTo(span.end()) >= 0) {
        low = middle + 1;
      } else {
        return span;
      }
    }
    return null;
  }
}
