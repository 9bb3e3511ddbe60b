package dev.muro.exec.operator.join;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.column.Vector;
import dev.muro.exec.kernel.VectorFilter;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.plan.JoinKind;
import dev.muro.exec.plan.JoinSpecification;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Applies a join's residual condition and kind to candidate pairs of rows, and outputs them in the
 * order in which they were added. The hash and path joins differ only in how they find candidates.
 */
final class JoinPairs {
  private static final int NO_ROW = -1;

  private final JoinKind kind;
  private final int probeWidth;
  private final int[] outputColumns;
  private final @Nullable VectorFilter residual;
  private final boolean hasSideEffects;
  private final int[] residualColumns;
  private final ColumnBatch residualInput;
  private final ColumnBatch output;

  /** Whether an entry must mark the end of each probe row's candidates. */
  private final boolean tracksProbeRows;

  /** The entries. One with a single row means that this row has no further candidates. */
  private int[] probeRows = new int[16];

  private int[] buildRows = new int[16];
  private int entryCount;
  private int[] scratchRows = {};
  private boolean[] buildMatches = {};

  /** Whether the probe row whose candidates are being flushed has a match. */
  private boolean hasProbeMatch;

  /** The probe rows that matched in earlier chunks of the build side, or null without chunks. */
  private @Nullable BitSet earlierMatches;

  private boolean isLastChunk;

  /** Follows the rows of the last flush; see {@link RowFailures}. */
  private @Nullable MuroException failure;

  /** The probe rows before the current batch. */
  private long probeOffset;

  JoinPairs(JoinSpecification specification, EvaluationContext evaluation) {
    kind = specification.kind();
    probeWidth = specification.probeWidth();
    outputColumns = Rows.toIntArray(specification.outputColumns());
    Expression condition = specification.residual();
    residual =
        condition.equals(Expression.Constant.TRUE) ? null : new VectorFilter(condition, evaluation);
    hasSideEffects = GatewayFunctions.hasSideEffects(condition);
    residualColumns = Expressions.getReferencedColumns(condition).stream().toArray();
    residualInput = new ColumnBatch(residual == null ? 0 : probeWidth + specification.buildWidth());
    output = new ColumnBatch(outputColumns.length);
    tracksProbeRows = kind.outputsProbeRow(true) || kind.outputsProbeRow(false);
  }

  /** Creates the error 21000 of {@link JoinKind#SINGLE}. */
  static MuroException createCardinalityError() {
    return new MuroException(
        SqlState.CARDINALITY_VIOLATION,
        "more than one row returned by a subquery used as an expression");
  }

  /** Throws the error that ended the last flush. Must precede any further entry, and the end. */
  void checkFailure() {
    RowFailures.throwIfPresent(failure);
  }

  boolean isEmpty() {
    return entryCount == 0;
  }

  boolean isFull() {
    return entryCount >= ColumnBatch.TARGET_ROW_COUNT;
  }

  /** Starts a pass over the same probe rows for another chunk of the build side. */
  void startChunk(boolean isLast) {
    earlierMatches = earlierMatches == null ? new BitSet() : earlierMatches;
    isLastChunk = isLast;
    probeOffset = 0;
  }

  /** Moves past a probe batch of {@code rowCount} rows. There must be no entries. */
  void skipProbeRows(int rowCount) {
    probeOffset += rowCount;
  }

  /** Starts on a build side of {@code rowCount} unmatched rows. There must be no entries. */
  void resetBuildRows(int rowCount) {
    if (kind.preservesBuildSide()) {
      buildMatches = buildMatches.length < rowCount ? new boolean[rowCount] : buildMatches;
      Arrays.fill(buildMatches, 0, rowCount, false);
    }
  }

  /**
   * Adds a candidate. Returns false if the further candidates of {@code probeRow} can't change the
   * result, given that probe rows with one key list the same candidates in the same order.
   */
  boolean addPair(int probeRow, int buildRow) {
    if (kind.outputsPairs()) {
      addEntry(probeRow, buildRow);
      return true;
    }
    if (tracksProbeRows) {
      // Only the first entry can continue the probe row of the previous flush.
      boolean isDecided = hasProbeMatch && entryCount == 0;
      addEntry(probeRow, buildRow);
      return residual != null && !isDecided;
    }
    if (residual == null) {
      boolean isFirstMatch = !buildMatches[buildRow];
      buildMatches[buildRow] = true;
      return isFirstMatch;
    }
    addEntry(probeRow, buildRow);
    return true;
  }

  /** Adds the only candidate of each probe row of an inner join, unless it is negative. */
  void addOnlyCandidates(int[] candidates, int probeRowCount) {
    reserveEntries(probeRowCount);
    int count = entryCount;
    for (int row = 0; row < probeRowCount; row++) {
      probeRows[count] = row;
      buildRows[count] = candidates[row];
      count += ~candidates[row] >>> 31;
    }
    entryCount = count;
  }

  /**
   * Adds the only candidate of a range of probe rows. Returns false if each needs {@link #addPair}.
   */
  boolean tryAddOnlyCandidate(int probeStart, int probeEnd, int buildRow) {
    if (tracksProbeRows) {
      return false;
    }
    if (!kind.outputsPairs() && residual == null) {
      buildMatches[buildRow] = true;
      return true;
    }
    int count = probeEnd - probeStart;
    reserveEntries(count);
    for (int index = 0; index < count; index++) {
      probeRows[entryCount + index] = probeStart + index;
      buildRows[entryCount + index] = buildRow;
    }
    entryCount += count;
    return true;
  }

  /** Records that {@code probeRow} has no further candidates. */
  void finishProbeRow(int probeRow) {
    if (tracksProbeRows) {
      addEntry(probeRow, NO_ROW);
    }
  }

  /** Records that {@code buildRow} is a candidate of no further probe row. */
  void finishBuildRow(int buildRow) {
    if (kind.preservesBuildSide()) {
      addEntry(NO_ROW, buildRow);
    }
  }

  /** Removes the entries and returns their output rows, or null if there are none. */
  @Nullable ColumnBatch flushEntries(ColumnBatch probe, ColumnBatch build) {
    if (residual != null) {
      applyResidual(residual, probe, build);
    }
    int count = kind == JoinKind.INNER ? entryCount : applyKind();
    entryCount = 0;
    if (count == 0) {
      checkFailure();
      return null;
    }
    for (int index = 0; index < outputColumns.length; index++) {
      gatherColumn(outputColumns[index], probe, build, count, output.getColumn(index));
    }
    output.setRowCount(count);
    return output;
  }

  private void reserveEntries(int count) {
    if (probeRows.length < entryCount + count) {
      probeRows = Arrays.copyOf(probeRows, (entryCount + count) / 2 * 3);
      buildRows = Arrays.copyOf(buildRows, probeRows.length);
    }
  }

  private void addEntry(int probeRow, int buildRow) {
    reserveEntries(1);
    probeRows[entryCount] = probeRow;
    buildRows[entryCount++] = buildRow;
  }

  /** Removes the pairs that fail the condition. */
  private void applyResidual(VectorFilter filter, ColumnBatch probe, ColumnBatch build) {
    for (int column : residualColumns) {
      gatherColumn(column, probe, build, entryCount, residualInput.getColumn(column));
    }
    int[] pairs = getScratchRows();
    int pairCount = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      if (isPair(entry)) {
        pairs[pairCount++] = entry;
      }
    }
    int passedCount;
    int[] passed;
    try {
      passedCount = filter.selectRows(residualInput, pairs, pairCount);
      passed = filter.getSelectedRows();
    } catch (MuroException error) {
      if (hasSideEffects || !RowFailures.isCausedByRow(error)) {
        throw error;
      }
      passed = new int[entryCount];
      passedCount = selectPairsBeforeFailure(filter, passed);
    }
    int nextPassed = 0;
    int keptCount = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      boolean hasPassed = nextPassed < passedCount && passed[nextPassed] == entry;
      nextPassed += hasPassed ? 1 : 0;
      if (hasPassed || !isPair(entry)) {
        moveEntry(entry, keptCount++);
      }
    }
    entryCount = keptCount;
  }

  /** Tests the pairs one by one, and drops the entries from the first that fails. */
  private int selectPairsBeforeFailure(VectorFilter filter, int[] passed) {
    int passedCount = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      try {
        if (isPair(entry) && filter.selectRows(residualInput, new int[] {entry}, 1) == 1) {
          passed[passedCount++] = entry;
        }
      } catch (MuroException error) {
        if (!RowFailures.isCausedByRow(error)) {
          throw error;
        }
        failure = error;
        entryCount = entry;
      }
    }
    return passedCount;
  }

  /** Keeps the entries that are output rows, and returns their count. */
  private int applyKind() {
    boolean outputsPairs = kind.outputsPairs();
    boolean preservesBuildSide = kind.preservesBuildSide();
    int keptCount = 0;
    for (int entry = 0; entry < entryCount; entry++) {
      boolean isOutput = outputsPairs;
      if (probeRows[entry] == NO_ROW) {
        isOutput = kind.outputsBuildRow(buildMatches[buildRows[entry]]);
      } else if (buildRows[entry] == NO_ROW) {
        isOutput = decideProbeRow(probeRows[entry]);
        hasProbeMatch = false;
      } else if (hasProbeMatch && kind == JoinKind.SINGLE) {
        throw createCardinalityError();
      } else {
        hasProbeMatch = tracksProbeRows;
        if (preservesBuildSide) {
          buildMatches[buildRows[entry]] = true;
        }
      }
      if (isOutput) {
        moveEntry(entry, keptCount++);
      }
    }
    return keptCount;
  }

  /** Returns whether {@code probeRow}, which has no further candidates, is output alone. */
  private boolean decideProbeRow(int probeRow) {
    if (earlierMatches == null) {
      return kind.outputsProbeRow(hasProbeMatch);
    }
    int index = Math.toIntExact(probeOffset + probeRow);
    if (hasProbeMatch && earlierMatches.get(index) && kind == JoinKind.SINGLE) {
      throw createCardinalityError();
    }
    if (hasProbeMatch) {
      earlierMatches.set(index);
    }
    return isLastChunk && kind.outputsProbeRow(earlierMatches.get(index));
  }

  private void gatherColumn(
      int column, ColumnBatch probe, ColumnBatch build, int count, Vector target) {
    boolean isProbe = column < probeWidth;
    int[] rows = isProbe ? probeRows : buildRows;
    ColumnBatch source = isProbe ? probe : build;
    if (source.getRowCount() == 0) {
      target.fillNulls(count);
      return;
    }
    Vector values = source.getColumn(isProbe ? column : column - probeWidth);
    if (!(isProbe ? kind.preservesBuildSide() : tracksProbeRows)) {
      target.gather(values, rows, count);
      return;
    }
    int[] validRows = getScratchRows();
    int missing = 0;
    for (int index = 0; index < count; index++) {
      validRows[index] = Math.max(rows[index], 0);
      missing |= rows[index];
    }
    target.gather(values, validRows, count);
    if (missing < 0) {
      boolean[] nulls = target.enableNulls();
      for (int index = 0; index < count; index++) {
        nulls[index] |= rows[index] == NO_ROW;
      }
    }
  }

  private int[] getScratchRows() {
    if (scratchRows.length < probeRows.length) {
      scratchRows = new int[probeRows.length];
    }
    return scratchRows;
  }

  private boolean isPair(int entry) {
    return probeRows[entry] != NO_ROW && buildRows[entry] != NO_ROW;
  }

  private void moveEntry(int source, int target) {
    probeRows[target] = probeRows[source];
    buildRows[target] = buildRows[source];
  }
}
