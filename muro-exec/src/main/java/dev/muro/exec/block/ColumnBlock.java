package dev.muro.exec.block;

import dev.muro.common.Span;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The rows of a span: a base in a file, overridden by a patch on the heap. Apart from the keys that
 * the index lists as changed, these are the newest versions. Immutable except for its time of use
 * and its changes.
 */
final class ColumnBlock {
  final Span span;

  /** The indexes of the stored table columns, ascending. The timestamp and the key follow. */
  final int[] columns;

  final BlockFile base;

  /** The highest timestamp of a row of the base. */
  final long baseTimestamp;

  /** The base may lack rows that a reader below this timestamp must see. */
  final long deletionTimestamp;

  final BlockPatch patch;

  /** The {@link SourceView#openedSequence} of the last view that contributed. */
  final long viewSequence;

  /** Guarded by the index. */
  long usedAtNanos;

  /** Guarded by the index. */
  final PackedChanges changes = new PackedChanges();

  ColumnBlock(
      Span span,
      int[] columns,
      BlockFile base,
      long baseTimestamp,
      long deletionTimestamp,
      BlockPatch patch,
      long viewSequence) {
    this.span = span;
    this.columns = columns;
    this.base = base;
    this.baseTimestamp = baseTimestamp;
    this.deletionTimestamp = deletionTimestamp;
    this.patch = patch;
    this.viewSequence = viewSequence;
  }

  /** Returns the width of a row with {@code columns}, its version's timestamp and its key. */
  static int computeWidth(int[] columns) {
    return columns.length + 2;
  }

  BitSet getColumnSet() {
    BitSet set = new BitSet();
    Arrays.stream(columns).forEach(set::set);
    return set;
  }

  long estimateHeapBytes() {
    return 400
        + 80L * columns.length
        + span.start().length()
        + span.end().length()
        + patch.estimateHeapBytes();
  }
}
