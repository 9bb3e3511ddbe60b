package dev.muro.exec.block;

import dev.muro.common.Span;
import dev.muro.storage.StoreView;

/**
 * A view of the store from which blocks are built and patched.
 *
 * @param span the keys for which the view has every write up to {@code timestamp}
 * @param requestSequence taken before the view was opened
 * @param openedSequence taken after that
 */
record SourceView(
    StoreView store, Span span, long timestamp, long requestSequence, long openedSequence) {
  /** Returns whether this view has everything that the view of {@code block} had. */
  boolean isAtOrAfter(ColumnBlock block) {
    return openedSequence == block.viewSequence || requestSequence > block.viewSequence;
  }
}
