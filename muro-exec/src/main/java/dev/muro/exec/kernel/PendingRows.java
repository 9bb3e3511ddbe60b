package dev.muro.exec.kernel;

import org.jspecify.annotations.Nullable;

/** The rows of a short-circuiting expression that have no result yet. */
final class PendingRows {
  /** Each row's index in the input batch. */
  int[] rows = {};

  /** Each row's index in the result. */
  int[] positions = {};

  void reset(int @Nullable [] inputRows, int count) {
    if (rows.length < count) {
      rows = new int[count];
      positions = new int[count];
    }
    for (int index = 0; index < count; index++) {
      rows[index] = inputRows == null ? index : inputRows[index];
      positions[index] = index;
    }
  }

  void moveRow(int sourceIndex, int targetIndex) {
    rows[targetIndex] = rows[sourceIndex];
    positions[targetIndex] = positions[sourceIndex];
  }
}
