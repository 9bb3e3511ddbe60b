package dev.muro.storage.buffer;

import dev.muro.common.Span;
import java.util.List;

/** The net effect of consecutive batches: range deletions, and then one write per key. */
public interface NetWrites {
  /** Receives writes whose key and value are adjacent in {@code data}, which it must not change. */
  @FunctionalInterface
  interface Visitor {
    void visitWrite(byte[] data, int keyOffset, int valueOffset, int endOffset, boolean isDeletion);
  }

  List<Span> getDeletedRanges();

  /** Returns an upper bound of the number of writes. */
  int getEntryCount();

  /** Returns an upper bound of the size of their keys and values. */
  int getSizeBytes();

  /**
   * Visits the writes in key order, in which a skip list inserts fastest, and returns their count.
   */
  int visitWrites(Visitor visitor);
}
