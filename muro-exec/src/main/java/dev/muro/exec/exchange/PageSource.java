package dev.muro.exec.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A blocking sequence of pages. */
@FunctionalInterface
public interface PageSource {
  /** Returns the next page, or null after the last one. */
  @Nullable Page readPage();

  /** Returns a source of {@code pages}. */
  static PageSource of(List<Page> pages) {
    Iterator<Page> remaining = pages.iterator();
    return () -> remaining.hasNext() ? remaining.next() : null;
  }

  /** Returns the pages of each of {@code sources} in turn. */
  static PageSource concatenate(List<PageSource> sources) {
    Deque<PageSource> remaining = new ArrayDeque<>(sources);
    return () -> {
      for (; !remaining.isEmpty(); remaining.remove()) {
        Page page = remaining.element().readPage();
        if (page != null) {
          return page;
        }
      }
      return null;
    };
  }
}
