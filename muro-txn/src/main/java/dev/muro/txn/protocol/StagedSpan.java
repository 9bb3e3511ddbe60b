package dev.muro.txn.protocol;

import dev.muro.common.Span;

/**
 * A span that a large transaction locks for its staged writes, which include deletions if {@code
 * hasDeletions}.
 */
public record StagedSpan(Span span, boolean hasDeletions) {
  public KeyRange toRange() {
    return KeyRange.ofSpan(span);
  }
}
