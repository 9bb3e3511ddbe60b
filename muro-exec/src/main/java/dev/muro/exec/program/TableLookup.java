package dev.muro.exec.program;

import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.join.JoinMatcher;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.table.read.CompiledSeek;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.SeekExecution;
import dev.muro.table.read.TableCursor;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The seek of an index, with the filter and the output columns of its plan node. Thread-safe. */
record TableLookup(CompiledAccess access, CompiledSeek seek, CompiledRead read) {
  /** Implements {@link ProgramStep} for an index seek. */
  @Nullable List<@Nullable Object[]> seekRows(
      SeekExecution execution, EvaluationContext evaluation, long rowLimit) {
    List<TableCursor.Match> matches =
        readMatches(access.evaluateRanges(Rows.EMPTY, evaluation), rowLimit, execution);
    if (matches == null) {
      return null;
    }
    List<@Nullable Object[]> rows = new ArrayList<>(matches.size());
    for (int index = 0; index < matches.size(); index++) {
      @Nullable Object[] row = read.toOutputRow(matches.get(index).getRow(), evaluation);
      if (row != null) {
        rows.add(row);
      }
    }
    if (rows.size() < rowLimit && matches.size() >= rowLimit) {
      // The filter has rejected rows, and the range may have any number of further ones.
      execution.markOversized();
      return null;
    }
    return rows;
  }

  /** Returns the lookup join of {@code probeRows}, or null if the program gives up. */
  @Nullable List<@Nullable Object[]> joinRows(
      List<@Nullable Object[]> probeRows,
      JoinMatcher matcher,
      SeekExecution execution,
      EvaluationContext evaluation) {
    List<IndexRange> ranges = new ArrayList<>(probeRows.size());
    int[] rangeEnds = new int[probeRows.size()];
    for (int index = 0;
        index < rangeEnds.length && ranges.size() <= CompiledSeek.MAX_ROW_COUNT;
        index++) {
      ranges.addAll(access.evaluateRanges(probeRows.get(index), evaluation));
      rangeEnds[index] = ranges.size();
    }
    List<TableCursor.Match> matches = readMatches(ranges, Long.MAX_VALUE, execution);
    if (matches == null) {
      return null;
    }
    RowBatch output = new RowBatch(new ArrayList<>(matches.size()));
    int position = 0;
    for (int index = 0; index < rangeEnds.length; index++) {
      boolean hasMatch = false;
      for (;
          position < matches.size() && matches.get(position).getRangeIndex() < rangeEnds[index];
          position++) {
        @Nullable Object[] row = read.toOutputRow(matches.get(position).getRow(), evaluation);
        if (row != null) {
          hasMatch = matcher.joinPair(probeRows.get(index), hasMatch, row, output);
        }
      }
      matcher.finishProbeRow(probeRows.get(index), hasMatch, output);
    }
    return output.getRows();
  }

  private @Nullable List<TableCursor.Match> readMatches(
      List<IndexRange> ranges, long rowLimit, SeekExecution execution) {
    if (ranges.size() > CompiledSeek.MAX_ROW_COUNT) {
      execution.markOversized();
      return null;
    }
    return seek.readRows(ranges, rowLimit, execution);
  }
}
