package dev.muro.exec.operator.join;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.RowIterator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.FetchBudget;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.TableCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Seeks the matches of many probe rows in one parallel round, each distinct key once. Matches
 * stream, so a key with millions of rows needs no more memory than one with a few.
 */
public final class LookupJoinOperator implements Operator {
  private static final long MAX_PROBE_BYTES = 2 << 20;
  private static final int REQUEST_ROWS = 4096;

  /** A probe row whose matches are being read. */
  private static final class ProbeRow {
    final @Nullable Object[] values;
    boolean hasMatch;

    ProbeRow(@Nullable Object[] values) {
      this.values = values;
    }
  }

  private final TaskContext context;
  private final RowIterator probe;
  private final CompiledRead read;
  private final CompiledAccess access;
  private final JoinMatcher matcher;

  private final List<ProbeRow> probeRows = new ArrayList<>();
  private List<List<ProbeRow>> probeRowsByRange = List.of();
  private @Nullable TableCursor cursor;
  private @Nullable FetchBudget budget;
  private @Nullable MuroException probeFailure;
  private Iterator<TableCursor.Match> matches = Collections.emptyIterator();

  public LookupJoinOperator(
      TaskContext context,
      Operator probe,
      CompiledRead read,
      CompiledAccess access,
      JoinMatcher matcher) {
    this.context = context;
    this.probe = new RowIterator(probe);
    this.read = read;
    this.access = access;
    this.matcher = matcher;
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    RowBatch output = new RowBatch();
    if (!matches.hasNext()) {
      if (cursor == null) {
        RowFailures.throwIfPresent(probeFailure);
        if (!probe.hasRow()) {
          return null;
        }
        cursor = seekProbeRows();
      }
      List<TableCursor.Match> nextMatches =
          budget == null
              ? cursor.readNext(REQUEST_ROWS)
              : budget.readNext(cursor, Math.max(1, probeRowsByRange.size()), REQUEST_ROWS);
      if (nextMatches == null) {
        probeRows.forEach(row -> matcher.finishProbeRow(row.values, row.hasMatch, output));
        cursor = null;
        return output;
      }
      matches = nextMatches.iterator();
    }
    while (matches.hasNext() && !output.isFull()) {
      joinMatch(matches.next(), output);
    }
    return output;
  }

  private TableCursor seekProbeRows() {
    Map<IndexRange, List<ProbeRow>> ranges = new LinkedHashMap<>();
    probeRows.clear();
    long probeBytes = 0;
    while (ranges.size() < FetchBudget.getMaxRangeCount(budget)
        && probeRows.size() < REQUEST_ROWS
        && probeBytes < MAX_PROBE_BYTES
        && hasFurtherProbeRow()) {
      ProbeRow row = new ProbeRow(probe.takeRow());
      probeRows.add(row);
      probeBytes += MemoryAccount.estimateRowBytes(row.values);
      for (IndexRange range : access.evaluateRanges(row.values, context.evaluation())) {
        ranges.computeIfAbsent(range, _ -> new ArrayList<>(1)).add(row);
      }
    }
    probeRowsByRange = new ArrayList<>(ranges.values());
    budget = FetchBudget.createIfNeeded(budget, ranges.size(), context);
    return context
        .tableReader()
        .seek(read.getScan(context.evaluation()), new ArrayList<>(ranges.keySet()));
  }

  private boolean hasFurtherProbeRow() {
    try {
      return probe.hasRow();
    } catch (MuroException error) {
      if (!RowFailures.isCausedByRow(error)) {
        throw error;
      }
      probeFailure = error;
      return false;
    }
  }

  private void joinMatch(TableCursor.Match match, RowBatch output) {
    @Nullable Object[] values = read.toOutputRow(match.getRow(), context.evaluation());
    if (values != null) {

      for (ProbeRow row : probeRowsByRange.get(match.getRangeIndex())) {
        row.hasMatch = matcher.joinPair(row.values, row.hasMatch, values, output);
      }
    }
  }
}
