package dev.muro.exec.operator.join;

import dev.muro.common.MuroException;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.RowIterator;
import dev.muro.exec.operator.RowLimitEvaluator;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.FetchBudget;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.exec.operator.scan.CompiledAccess;
import dev.muro.exec.operator.scan.CompiledRead;
import dev.muro.exec.plan.IndexAccess;
import dev.muro.exec.plan.PlanNode;
import dev.muro.exec.plan.RowLimit;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.MatchCursor;
import dev.muro.table.read.TableCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Seeks the matches of many probe rows in one parallel round per lookup. Matches stream, so a key
 * with millions of rows needs no more memory than one with a few. A semijoin or antijoin stops
 * reading a key at its first match.
 */
public final class LookupJoinOperator implements Operator {
  private static final long MAX_PROBE_BYTES = 2 << 20;
  private static final int MAX_REQUEST_ROWS = 4096;

  /** Each request beyond the expected rows is this many times larger, since it costs a trip. */
  private static final int GROWTH_FACTOR = 4;

  /** The compiled form of a {@link PlanNode.LookupJoin.Lookup}. */
  private record Lookup(CompiledRead read, CompiledAccess access, JoinMatcher.Factory matcher) {}

  /** A probe row whose matches are being read. */
  private static final class ProbeRow {
    final int index;
    final @Nullable Object[] values;
    boolean hasMatch;

    ProbeRow(int index, @Nullable Object[] values) {
      this.index = index;
      this.values = values;
    }
  }

  /** The ranges of one lookup for one batch of probe rows. */
  private final class Seek {
    final Lookup lookup;
    final List<IndexRange> ranges = new ArrayList<>();
    final List<List<ProbeRow>> probeRowsByRange = new ArrayList<>();
    final Map<IndexRange, List<ProbeRow>> sharedRanges = new HashMap<>();
    final JoinMatcher matcher;

    Seek(Lookup lookup) {
      this.lookup = lookup;
      this.matcher = new JoinMatcher(lookup.matcher(), context.evaluation());
    }

    void addProbeRow(ProbeRow row) {
      for (IndexRange range : lookup.access().evaluateRanges(row.values, context.evaluation())) {
        (sortsMatches ? addRange(range) : sharedRanges.computeIfAbsent(range, this::addRange))
            .add(row);
      }
    }

    boolean hasAllMatches(int rangeIndex) {
      return probeRowsByRange.get(rangeIndex).stream().allMatch(row -> row.hasMatch);
    }

    private List<ProbeRow> addRange(IndexRange range) {
      ranges.add(range);
      probeRowsByRange.add(new ArrayList<>(1));
      return probeRowsByRange.getLast();
    }
  }

  private final TaskContext context;
  private final RowIterator probe;
  private final List<Lookup> lookups;

  /** Whether the consumer may stop early, so that no probe row is read ahead. */
  private final boolean hasLimit;

  private final boolean needsAllMatches;

  /** Whether the pairs are output in probe order. Each probe row then has ranges of its own. */
  private final boolean sortsMatches;

  private final List<ProbeRow> probeRows = new ArrayList<>();
  private final Queue<Seek> seeks = new ArrayDeque<>();
  private int finishedRowCount;
  private int maxProbeRowCount;
  private int requestRowCount;
  private @Nullable MatchCursor cursor;
  private @Nullable FetchBudget budget;
  private @Nullable MuroException probeFailure;
  private Iterator<TableCursor.Match> matches = Collections.emptyIterator();

  private LookupJoinOperator(
      TaskContext context,
      PlanNode.LookupJoin node,
      Operator probe,
      List<Lookup> lookups,
      long expectedRowCount) {
    this.context = context;
    this.probe = new RowIterator(probe);
    this.lookups = lookups;
    this.hasLimit = node.expectedRows() != null;
    this.needsAllMatches = node.specification().kind().outputsPairs();
    this.sortsMatches = hasLimit && needsAllMatches;
    this.maxProbeRowCount = Math.clamp(expectedRowCount, 1, MAX_REQUEST_ROWS);
  }

  /** Returns a factory whose context must have the reader for {@code node.read()}. */
  public static BiFunction<TaskContext, Operator, Operator> compile(PlanNode.LookupJoin node) {
    List<Lookup> lookups = new ArrayList<>();
    for (PlanNode.LookupJoin.Lookup lookup : node.listLookups()) {
      IndexAccess access = lookup.access();
      lookups.add(
          new Lookup(
              new CompiledRead(lookup.read(), access.index(), access.reverse()),
              new CompiledAccess(access),
              new JoinMatcher.Factory(lookup.specification())));
    }
    RowLimitEvaluator expectedRows =
        new RowLimitEvaluator(Objects.requireNonNullElse(node.expectedRows(), RowLimit.NONE));
    return (context, probe) ->
        new LookupJoinOperator(
            context,
            node,
            probe,
            lookups,
            expectedRows.evaluateInputRowCount(context.evaluation()));
  }

  @Override
  public @Nullable RowBatch nextBatch() {
    context.checkpoint();
    RowBatch output = new RowBatch();
    if (seeks.isEmpty()) {
      RowFailures.throwIfPresent(probeFailure);
      if (!probe.hasRow()) {
        return null;
      }
      readProbeRows();
    }
    Seek seek = seeks.element();
    if (!matches.hasNext() && !readMatches(seek)) {
      seeks.remove();
      if (seeks.isEmpty()) {
        finishProbeRows(probeRows.size(), seek, output);
      }
    }
    while (matches.hasNext() && !output.isFull()) {
      joinMatch(matches.next(), seek, output);
    }
    return output;
  }

  private void readProbeRows() {
    probeRows.clear();
    finishedRowCount = 0;
    lookups.forEach(lookup -> seeks.add(new Seek(lookup)));
    long probeBytes = 0;
    int rangeCount = 0;
    while (rangeCount < FetchBudget.getMaxRangeCount(budget)
        && probeRows.size() < maxProbeRowCount
        && probeBytes < MAX_PROBE_BYTES
        && hasFurtherProbeRow()) {
      ProbeRow row = new ProbeRow(probeRows.size(), probe.takeRow());
      probeRows.add(row);
      probeBytes += MemoryAccount.estimateRowBytes(row.values);
      for (Seek seek : seeks) {
        seek.addProbeRow(row);
        rangeCount = Math.max(rangeCount, seek.ranges.size());
      }
    }
    budget = FetchBudget.createIfNeeded(budget, rangeCount, context);
    requestRowCount = needsAllMatches ? maxProbeRowCount : 1;
    maxProbeRowCount = Math.min(MAX_REQUEST_ROWS, maxProbeRowCount * GROWTH_FACTOR);
  }

  private boolean hasFurtherProbeRow() {
    try {
      return hasLimit ? probe.hasBufferedRow() : probe.hasRow();
    } catch (MuroException error) {
      if (!RowFailures.isCausedByRow(error)) {
        throw error;
      }
      probeFailure = error;
      return false;
    }
  }

  /** Reads the next round of {@code seek} into {@link #matches}. Returns false at its end. */
  private boolean readMatches(Seek seek) {
    if (cursor == null) {
      cursor =
          seek.lookup.access().openCursor(context, seek.lookup.read(), seek.ranges, sortsMatches);
    }
    if (!needsAllMatches) {
      cursor.skipRanges(seek::hasAllMatches);
    }
    int rangeCount = Math.max(1, seek.ranges.size());
    List<TableCursor.Match> nextMatches =
        budget == null
            ? cursor.readNext(requestRowCount)
            : budget.readNext(cursor, rangeCount, requestRowCount);
    if (nextMatches == null) {
      cursor = null;
      return false;
    }
    requestRowCount =
        Math.min(MAX_REQUEST_ROWS, Math.max(requestRowCount, rangeCount) * GROWTH_FACTOR);
    matches = nextMatches.iterator();
    return true;
  }

  private void joinMatch(TableCursor.Match match, Seek seek, RowBatch output) {
    @Nullable Object[] values =
        seek.lookup.read().toOutputRow(match.getRow(), context.evaluation());
    if (values == null) {
      return;
    }
    for (ProbeRow row : seek.probeRowsByRange.get(match.getRangeIndex())) {
      if (sortsMatches) {
        finishProbeRows(row.index, seek, output);
      }
      row.hasMatch = seek.matcher.joinPair(row.values, row.hasMatch, values, output);
    }
  }

  private void finishProbeRows(int endIndex, Seek seek, RowBatch output) {
    for (; finishedRowCount < endIndex; finishedRowCount++) {
      ProbeRow row = probeRows.get(finishedRowCount);
      seek.matcher.finishProbeRow(row.values, row.hasMatch, output);
    }
  }
}
